package clickledger.raft;

import java.util.ArrayList;
import java.util.List;

/** A member's log as it will be once its writes are durable. Only {@link Raft} changes it. */
public final class Log {
    /** What an entry weighs besides its payload, so that limits in bytes bound small entries too. */
    public static final int ENTRY_BYTES = 1 << 10;

    /**
     * Each entry carries the voters in force at it, so no truncation can leave outdated ones behind.
     *
     * @param endBytes the weight of all entries up to this one
     */
    private record Slot(Entry entry, Voters voters, long changeIndex, long endBytes) {}

    private final List<Slot> slots = new ArrayList<>();
    private long baseIndex;
    private long commitIndex;

    Log(Base base, List<Entry> entries) {
        reset(base);
        entries.forEach(this::append);
    }

    /** The entry before the first that it holds. */
    public long baseIndex() {
        return baseIndex;
    }

    public long lastIndex() {
        return baseIndex + slots.size() - 1;
    }

    public long commitIndex() {
        return commitIndex;
    }

    /** For an index past the base. */
    public Entry entry(long index) {
        if (index == baseIndex) {
            throw new IllegalArgumentException("entry " + index + " has been trimmed");
        }
        return slot(index).entry();
    }

    /** What a checkpoint at this index must record. */
    public Base baseAt(long index) {
        return new Base(index, term(index), slot(index).voters());
    }

    public Base end() {
        return baseAt(lastIndex());
    }

    /** The voters of the last entry, which are in force even before it is committed. */
    public Voters voters() {
        return slots.getLast().voters();
    }

    /** Whether no change of voters is under way. */
    public boolean hasSettledVoters() {
        return !voters().isJoint() && changeIndex() <= commitIndex;
    }

    /** The weight of the entries that it holds after the first index, up to the second. */
    public long bytesBetween(long afterIndex, long lastIndex) {
        return slot(Math.max(baseIndex, lastIndex)).endBytes()
                - slot(Math.max(baseIndex, afterIndex)).endBytes();
    }

    long changeIndex() {
        return slots.getLast().changeIndex();
    }

    long term(long index) {
        return slot(index).entry().term();
    }

    long lastTerm() {
        return term(lastIndex());
    }

    public boolean has(long index, long term) {
        return index >= baseIndex && index <= lastIndex() && term(index) == term;
    }

    boolean isLaterThan(long lastIndex, long lastTerm) {
        return end().isLaterThan(lastIndex, lastTerm);
    }

    /** The last place at which this log can agree with one that has this entry. It lies before the base if none is held. */
    long lastPossibleMatch(long index, long term) {
        long match = Math.min(index, lastIndex());
        while (match >= baseIndex && term(match) > term) {
            match--;
        }
        return match;
    }

    /** At least one entry, and more while they fit. */
    List<Entry> entriesFrom(long firstIndex, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long index = firstIndex;
        do {
            entries.add(entry(index++));
        } while (index <= lastIndex() && bytesBetween(firstIndex - 1, index) <= maxBytes);
        return entries;
    }

    void append(Entry entry) {
        Slot last = slots.getLast();
        long endBytes = last.endBytes() + ENTRY_BYTES;
        slots.add(
                switch (entry) {
                    case Entry.Command command ->
                        new Slot(
                                entry,
                                last.voters(),
                                last.changeIndex(),
                                endBytes + command.payload().sizeBytes());
                    case Entry.Change change -> new Slot(entry, change.voters(), lastIndex() + 1, endBytes);
                });
    }

    void dropFrom(long index) {
        if (index <= commitIndex) {
            throw new IllegalStateException("entry " + index + " is committed, and a leader has another");
        }
        slots.subList(place(index), slots.size()).clear();
    }

    void commit(long index) {
        if (index > lastIndex()) {
            throw new IllegalStateException("entry " + index + " is committed, but the log ends at " + lastIndex());
        }
        commitIndex = Math.max(commitIndex, index);
    }

    void trim(long index) {
        if (index > commitIndex) {
            throw new IllegalArgumentException("entry " + index + " is not committed");
        }
        if (index > baseIndex) {
            slots.subList(0, place(index)).clear();
            baseIndex = index;
        }
    }

    void reset(Base base) {
        slots.clear();
        slots.add(new Slot(new Entry.Change(base.term(), base.voters()), base.voters(), base.index(), 0));
        baseIndex = base.index();
        commitIndex = base.index();
    }

    private Slot slot(long index) {
        return slots.get(place(index));
    }

    private int place(long index) {
        return Math.toIntExact(index - baseIndex);
    }
}
