package clickledger.raft.rig;

import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A member's storage, which keeps just what {@link Write} asks of it. Its checkpoint is a file apart from the log. */
public final class MemberDisk {
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private Write.Ballot ballot;
    private ModelLog log;
    private Base checkpoint;
    private long syncedWrites;
    private boolean bootMark = true;

    /** All that is durable, which the boot mark is not. */
    public record Image(Write.Ballot ballot, ModelLog log, Base checkpoint) {}

    public MemberDisk(DurableState stored) {
        ballot = stored.ballot();
        log = new ModelLog(stored.base(), stored.entries()).copy();
        checkpoint = stored.base();
    }

    public Write.Ballot ballot() {
        return ballot;
    }

    public Base checkpoint() {
        return checkpoint;
    }

    /** The log as a start would find it. */
    public ModelLog history() {
        return log.behind(checkpoint);
    }

    public int unsyncedWrites() {
        return unsynced.size();
    }

    /** Deletes what the checkpoint covers. Only for a member that is down. */
    public void compact() {
        log = history().copy();
    }

    public boolean hasBootMark() {
        return bootMark;
    }

    public Image image() {
        return new Image(ballot, log.copy(), checkpoint);
    }

    /** Only for a member that is down. */
    public void bootFrom(Image image) {
        ballot = image.ballot();
        log = image.log().copy();
        checkpoint = image.checkpoint();
        bootMark = false;
    }

    void write(Write write) {
        unsynced.add(write);
    }

    /** Makes the oldest writes durable, and says how many are since the start. */
    long sync(int writes) {
        for (int i = 0; i < writes; i++) {
            apply(unsynced.removeFirst());
        }
        syncedWrites += writes;
        return syncedWrites;
    }

    /** Keeps the oldest writes and, unless {@code tornEntries} is negative, the next one's truncation and that many entries. */
    void losePower(int keptWrites, int tornEntries) {
        sync(keptWrites);
        if (tornEntries >= 0 && unsynced.peek() instanceof Write.Entries(long firstIndex, List<Entry> entries)) {
            apply(new Write.Entries(firstIndex, entries.subList(0, Math.min(tornEntries, entries.size()))));
        }
        unsynced.clear();
        syncedWrites = 0;
    }

    void save(Base newer) {
        if (newer.index() > checkpoint.index()) {
            checkpoint = newer;
        }
    }

    DurableState stored() {
        return new DurableState(ballot, log.base(), List.copyOf(log.entries()));
    }

    private void apply(Write write) {
        switch (write) {
            case Write.Proven _ -> bootMark = true;
            case Write.Ballot next -> ballot = next;
            case Write.Reset(Base base) -> log = new ModelLog(base, new ArrayList<>());
            case Write.Entries(long firstIndex, List<Entry> entries) -> {
                if (firstIndex <= log.base().index() || firstIndex > log.lastIndex() + 1) {
                    throw new AssertionError("a write at " + firstIndex + " doesn't fit " + log);
                }
                List<Entry> all = log.entries();
                all.subList((int) (firstIndex - log.base().index() - 1), all.size())
                        .clear();
                all.addAll(entries);
            }
        }
    }
}
