package clickledger.core.clicks.verdicts;

import static clickledger.core.clicks.verdicts.VerdictStore.NOT_WAITING;
import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.Sha256;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Applies verdicts, and valid attempts, to the histories in a {@link VerdictStore}. It is deterministic. */
public final class Verdicts {
    /** Bounds the memory of one log entry, and still lets many rows of one id share a decoding. */
    private static final int MAX_OPEN_HISTORIES = 64;

    /** Stands for a miss of every key. */
    private static final String LOST_MISSES = nameApart("missed any");

    /** A history while it is decoded. */
    private static final class Open {
        VerdictHistory history;
        final long storedWaitingSinceMs;
        boolean changed;
        boolean hasRecalled;

        Open(VerdictHistory history) {
            this.history = history;
            storedWaitingSinceMs = history.waitingSinceMs();
        }
    }

    /** Tells what the stored verdicts mean for further ones, at one stamp. It changes nothing. */
    public final class Outlook {
        private final long stampMs;

        private Outlook(long stampMs) {
            this.stampMs = stampMs;
        }

        public Rehearsal of(String clickId) {
            return of(clickId, Lull.NONE);
        }

        public Rehearsal of(String clickId, Lull lull) {
            return new Rehearsal(clickId, lull, stampMs);
        }

        /** See {@link VerdictStore#lulls}. */
        public @Nullable Function<String, Lull> lulls() {
            return store.lulls(stampMs);
        }

        /** For {@link Verdicts#noteMisses}, if a history with this stamp is lost. It is empty if that was noted since. */
        public List<String> missesLostAt(long lostMs) {
            return isNotedAfter(LOST_MISSES, lostMs, stampMs) ? List.of() : List.of(LOST_MISSES);
        }
    }

    /** A copy of one click id's history, on which verdicts can be tried out. It is read when it is first needed. */
    public final class Rehearsal {
        private final String clickId;
        private final Lull lull;
        private final long stampMs;
        private @Nullable VerdictHistory copy;
        private long waitingVoids;
        private final Set<String> misses = new LinkedHashSet<>();

        private Rehearsal(String clickId, Lull lull, long stampMs) {
            this.clickId = clickId;
            this.lull = lull;
            this.stampMs = stampMs;
        }

        /** Whether a retraction would find a void with its key, withdrawn already or not. */
        public boolean hasVoid(FraudVerdict retraction) {
            return keyOf(retraction).isRetractableAt(stampMs);
        }

        /** Whether a void would only repeat another, or follow its retraction. */
        public boolean holdsKey(FraudVerdict verdict) {
            return holdsKeyFor(verdict, 0);
        }

        /** The same, for so long from now. */
        public boolean holdsKeyFor(FraudVerdict verdict, long durationMs) {
            if (history().hasNoKey()) {
                return false;
            }
            VerdictKey key = keyOf(verdict);
            return key.holdsVoidAt(stampMs + durationMs) || key.holdsRetractionAt(stampMs + durationMs);
        }

        /** Whether a retraction would only repeat another. */
        public boolean holdsRetraction(FraudVerdict retraction) {
            return keyOf(retraction).holdsRetractionAt(stampMs);
        }

        /** Whether a retraction that was to be stored only with its void has come before and was not stored. */
        public boolean hasMissed(FraudVerdict retraction) {
            return misses.contains(missName(retraction)) || hasMissedAfter(retraction, Long.MIN_VALUE);
        }

        /** Whether the note of such a miss may be lost. */
        public boolean mayHaveMissed(FraudVerdict retraction) {
            return isNotedAfter(LOST_MISSES, Long.MIN_VALUE, stampMs)
                    || isNotedAfter(doubtName(retraction), Long.MIN_VALUE, stampMs);
        }

        /** Keeps that doubt for as long as the retraction is repeated, as its miss would be kept. */
        public void assumeDoubt(FraudVerdict retraction) {
            misses.add(doubtName(retraction));
        }

        /** Whether such a miss with the verdict's key was noted with a later stamp. */
        public boolean hasMissedAfter(FraudVerdict verdict, long afterMs) {
            return isNotedAfter(missName(verdict), afterMs, stampMs);
        }

        /** From now on the answers are as if this miss were noted. */
        public void assumeMiss(FraudVerdict retraction) {
            misses.add(missName(retraction));
        }

        /** For {@link Verdicts#noteMisses}. */
        public Set<String> assumedMisses() {
            return misses;
        }

        public long waitingVoids() {
            history();
            return waitingVoids;
        }

        /** From now on the answers are as if this verdict were stored. */
        public void assume(FraudVerdict verdict, List<Candidate> candidates) {
            VerdictKey key = keyOf(verdict);
            waitingVoids -= history().waitsHere(key, stampMs) ? 1 : 0;
            history().add(key, verdict, new Moment(Long.MAX_VALUE, stampMs), candidates, VoidChanges.UNHEARD);
            waitingVoids += history().waitsHere(key, stampMs) ? 1 : 0;
        }

        private VerdictKey keyOf(FraudVerdict verdict) {
            return key(history(), verdict, stampMs);
        }

        private VerdictHistory history() {
            if (copy == null) {
                VerdictHistory loaded = load(clickId, lull, stampMs);
                copy = loaded;
                for (VerdictKey key : loaded.keys.values()) {
                    waitingVoids += loaded.waitsHere(key, stampMs) ? 1 : 0;
                }
            }
            return copy;
        }
    }

    private final VerdictStore store;
    private final VoidChanges changes;
    private Upkeep upkeep = Upkeep.OF_FORMAT_4;

    /** Least recently used first. */
    private final SequencedMap<String, Open> open = new LinkedHashMap<>(16, 0.75f, true);

    public Verdicts(VerdictStore store, VoidChanges changes) {
        this.store = store;
        this.changes = changes;
    }

    /** For the log entry that is about to be applied. */
    public void follow(Upkeep ofEntry) {
        upkeep = ofEntry;
    }

    /** Reads the history for the {@link #add} that comes next, with the reads that the lull leaves. */
    public void recall(String clickId, Lull lull, long stampMs) {
        open(clickId, lull, stampMs);
    }

    /** Applies a verdict by the rules of its own version. Call {@link #commit} before the stamp moves. */
    public ItemStatus add(FraudVerdict verdict, Moment now, List<Candidate> candidates) {
        Open id = open(verdict.clickId(), now.stampMs());
        id.changed = true;
        return id.history.add(key(id.history, verdict, now.stampMs()), verdict, now, candidates, changes);
    }

    /** The click that the void with this verdict's key keeps void. Like {@link #add}, it sees what is not committed. */
    public @Nullable Charge voidClick(FraudVerdict verdict, long stampMs) {
        VerdictKey key = key(open(verdict.clickId(), stampMs).history, verdict, stampMs);
        return key.state == VerdictKey.State.STANDING ? key.click : null;
    }

    /** The position from which the id may have voids that wait for a backfill, and that {@link Upkeep#OF_FORMAT_2} put out of reach. */
    public OptionalLong strayVoidsFrom(String clickId, long stampMs) {
        long sinceMs = stampMs - ClickRules.BACKFILL_WAIT_MS;
        if (!store.mayBePutSince(clickId, sinceMs)) {
            return OptionalLong.empty();
        }
        VerdictHistory history = load(clickId, stampMs);
        return history.told.size() >= VerdictHistory.MAX_TOLD && history.shedMs >= sinceMs
                ? OptionalLong.of(history.told.getLast().stored().position() + 1)
                : OptionalLong.empty();
    }

    /** Tells on any thread whether a row is a void that waits for a backfill, and whose key was once shed. */
    public Predicate<VerdictRow> shedWaits(long stampMs) {
        VerdictStore.Reader reader = store.reader();
        return row -> {
            String name = shedName(
                    row.verdict().clickId(), VerdictKey.idOf(row.verdict().verdictId()));
            return HistoryCodec.decode(reader.get(name), stampMs).keys.values().stream()
                    .anyMatch(key -> key.voidPosition == row.position() && key.waitsForBackfillAt(stampMs));
        };
    }

    /** The id's history with the keys of these verdicts brought back, or null if it has them all. It changes nothing. */
    public @Nullable Rejudged withKeys(String clickId, List<FraudVerdict> verdicts, long stampMs) {
        VerdictHistory history = load(clickId, stampMs);
        int keys = history.keys.size();
        verdicts.forEach(verdict -> key(history, verdict, stampMs));
        return history.keys.size() == keys ? null : new Rejudged(clickId, HistoryCodec.encode(history, stampMs), false);
    }

    /** Puts a history in place of the stored one. The ledger hears nothing, since each period's recount corrects it. */
    public void replace(Rejudged right, long stampMs) {
        // A mend's entry is the same in every format.
        follow(Upkeep.OF_FORMAT_3);
        Open id = open(right.clickId(), stampMs);
        id.history = HistoryCodec.decode(right.history(), stampMs);
        id.changed = true;
        commit(stampMs);
    }

    /** Each is kept apart from its click id's history, which must follow from the archive alone. */
    public void noteMisses(List<String> names, long stampMs) {
        names.forEach(name -> note(name, stampMs));
    }

    /** A note is a history with one retraction, so it is read for as long as that holds its key. */
    private void note(String name, long stampMs) {
        VerdictHistory note = new VerdictHistory();
        note.key(new UUID(0, 0)).lastRetractionMs = stampMs;
        put(name, note, stampMs, NOT_WAITING, NOT_WAITING);
    }

    private boolean isNotedAfter(String name, long afterMs, long stampMs) {
        return load(name, stampMs).keys.values().stream()
                .anyMatch(key -> key.holdsRetractionAt(stampMs) && key.lastRetractionMs > afterMs);
    }

    /**
     * Whether the id's list has had room for every verdict that still holds a key. Its length can't tell, since it shrinks as
     * old verdicts are forgotten.
     */
    static boolean tellsAll(String clickId, VerdictHistory history, Function<String, VerdictHistory> load) {
        return !history.isFull() && load.apply(fullName(clickId)).keys.isEmpty();
    }

    /** Misses are not archived. So a store that is made from the archive must take any key to have had one up to this stamp. */
    public static void noteLostMisses(VerdictStore rebuilt, long stampMs) {
        new Verdicts(rebuilt, VoidChanges.UNHEARD).noteMisses(List.of(LOST_MISSES), stampMs);
    }

    public Rejudging rejudging(IdHistory rows, Moment now) {
        return new Rejudging(rows, store.reader(), now);
    }

    /** Stores what {@link #add} changed. Call it before any other method. */
    public void commit(long stampMs) {
        while (!open.isEmpty()) {
            closeOldest(stampMs);
        }
    }

    /**
     * Lets any voids that wait for these attempts take effect. The index has them already.
     *
     * @param links gives what {@link Links} has for a row
     * @param first that of the first row
     */
    public void addAttempts(
            AttemptColumns rows,
            IntFunction<ItemStatus> statuses,
            IntFunction<@Nullable Charge> links,
            Moment first,
            IdIndex ids) {
        if (store.anyWaiting(first.stampMs()) || rows.hasBackfilled()) {
            BitSet awaited = store.mayBeWaiting(rows);
            for (int row = 0; row < rows.size(); row++) {
                if (rows.isBackfilled(row) || awaited.get(row)) {
                    addAttempt(
                            rows,
                            row,
                            statuses.apply(row),
                            links.apply(row),
                            new Moment(first.position() + row, first.stampMs()),
                            ids);
                }
            }
            commit(first.stampMs());
        }
    }

    /** The places of those of an entry's duplicates that may end the wait of a void. It changes nothing. */
    public BitSet awaited(AttemptRows row, int[] duplicates, IdHistory stored, long stampMs) {
        record Duplicate(int place, long eventTimeMs, boolean isBackfilled) {}
        Map<String, List<Duplicate>> byId = new LinkedHashMap<>();
        for (int place = 0, next = 0; next < duplicates.length && row.next(); place++) {
            if (duplicates[next] == place) {
                next++;
                if (row.backfill() != null || store.mayBeWaiting(row.array(), row.start())) {
                    byId.computeIfAbsent(ClickIds.unpack(row.array(), row.start()), _ -> new ArrayList<>())
                            .add(new Duplicate(place, row.eventTimeMs(), row.backfill() != null));
                }
            }
        }
        BitSet awaited = new BitSet();
        byId.forEach((clickId, ofId) -> {
            if (!store.mayBePutSince(clickId, stampMs - ClickRules.BACKFILL_WAIT_MS)) {
                return;
            }
            VerdictHistory history = load(clickId, stampMs);
            if (ofId.stream().anyMatch(Duplicate::isBackfilled)) {
                recallWaits(history, stored, stampMs);
            }
            for (Duplicate one : ofId) {
                awaited.set(
                        one.place(),
                        history.keys.values().stream()
                                .anyMatch(key -> key.waitsFor(one.eventTimeMs(), one.isBackfilled(), stampMs)));
            }
        });
        return awaited;
    }

    public Outlook outlook(long stampMs) {
        return new Outlook(stampMs);
    }

    /** Gives the story of a click id on any thread, as it is now or later. */
    public Function<String, VerdictStory> reader(long stampMs) {
        VerdictStore.Reader reader = store.reader();
        return clickId -> HistoryCodec.decode(reader.get(clickId), stampMs).story();
    }

    public VoidStates voidStates(String clickId, long stampMs) {
        VerdictHistory history = load(clickId, stampMs);
        return history.voidStates(stampMs, tellsAll(clickId, history, name -> load(name, stampMs)));
    }

    /** Gives on any thread the position of the void with a verdict's key, or -1. */
    public ToLongFunction<FraudVerdict> voidPositions(long stampMs) {
        VerdictStore.Reader reader = store.reader();
        Function<String, VerdictHistory> load = name -> HistoryCodec.decode(reader.get(name), stampMs);
        return verdict -> {
            VerdictKey key = key(load.apply(verdict.clickId()), verdict, stampMs, load);
            return key.voidMs == VerdictKey.NEVER ? -1 : key.voidPosition;
        };
    }

    private void addAttempt(
            AttemptColumns rows, int row, ItemStatus status, @Nullable Charge linked, Moment now, IdIndex ids) {
        if (status != ItemStatus.ACCEPTED && status != ItemStatus.DUPLICATE) {
            return;
        }
        String clickId = ClickIds.unpack(rows.array(), rows.start(row));
        boolean backfilled = rows.isBackfilled(row);
        if (backfilled && !store.mayBePutSince(clickId, now.stampMs() - ClickRules.BACKFILL_WAIT_MS)) {
            return;
        }
        Open id = open(clickId, now.stampMs());
        if (backfilled && !id.hasRecalled && id.history.shedMs != VerdictKey.NEVER) {
            id.hasRecalled = true;
            recallWaits(id.history, ids.history(), now.stampMs());
        }
        if (id.history.waitingSinceMs() == NOT_WAITING) {
            return;
        }
        Charge attempt =
                new Charge(rows.advertiserId(row), rows.adId(row), rows.eventTimeMs(row), rows.costMicros(row));
        Charge click = status == ItemStatus.ACCEPTED ? attempt : linked;
        if (!backfilled && (status == ItemStatus.ACCEPTED || linked == null)) {
            id.changed |= id.history.addAttempt(attempt, status == ItemStatus.ACCEPTED, now, changes);
        } else if (click != null && isKeptByAll(click, now.stampMs())) {
            id.changed |= id.history.addLinked(click, attempt.eventTimeMs(), backfilled, now, changes);
        }
    }

    /** Replicas drop old segments at different moments, and must not differ by that. The recount voids an older click. */
    private static boolean isKeptByAll(Charge click, long stampMs) {
        return !click.equals(Links.LOST)
                && click.eventTimeMs() - ClickRules.MAX_AHEAD_MS >= stampMs - IdIndex.HISTORY_MS;
    }

    /** A void's key may be shed after a day, though it still waits for a backfill. */
    private void recallWaits(VerdictHistory history, IdHistory rows, long stampMs) {
        new TreeMap<>(rows.verdictsAt(history.shedWaits(stampMs)))
                .values()
                .forEach(row -> key(history, row.verdict(), stampMs));
    }

    private Open open(String clickId, long stampMs) {
        return open(clickId, Lull.NONE, stampMs);
    }

    private Open open(String clickId, Lull lull, long stampMs) {
        if (open.size() > MAX_OPEN_HISTORIES) {
            closeOldest(stampMs);
        }
        return open.computeIfAbsent(clickId, _ -> new Open(load(clickId, lull, stampMs)));
    }

    private void closeOldest(long stampMs) {
        Map.Entry<String, Open> oldest = open.pollFirstEntry();
        Open id = oldest.getValue();
        if (id.changed) {
            if (upkeep == Upkeep.OF_FORMAT_4 && id.history.isFull()) {
                note(fullName(oldest.getKey()), stampMs);
            }
            id.history.shedKeys(stampMs, upkeep).forEach((keyId, key) -> {
                VerdictHistory alone = new VerdictHistory();
                alone.keys.put(keyId, key);
                put(shedName(oldest.getKey(), keyId), alone, stampMs, NOT_WAITING, NOT_WAITING);
            });
            put(oldest.getKey(), id.history, stampMs, id.storedWaitingSinceMs, id.history.waitingSinceMs());
        }
    }

    private VerdictHistory load(String name, long stampMs) {
        return load(name, Lull.NONE, stampMs);
    }

    private VerdictHistory load(String name, Lull lull, long stampMs) {
        return HistoryCodec.decode(store.get(name, lull), stampMs);
    }

    private void put(String name, VerdictHistory history, long stampMs, long waitedSinceMs, long waitingSinceMs) {
        store.put(name, HistoryCodec.encode(history, stampMs), stampMs, waitedSinceMs, waitingSinceMs);
    }

    /** Brings the verdict's key into the history: from where it was shed to, or else a new one. */
    private VerdictKey key(VerdictHistory history, FraudVerdict verdict, long stampMs) {
        return key(history, verdict, stampMs, name -> load(name, stampMs));
    }

    private static VerdictKey key(
            VerdictHistory history, FraudVerdict verdict, long stampMs, Function<String, VerdictHistory> load) {
        UUID keyId = VerdictKey.idOf(verdict.verdictId());
        if (!history.keys.containsKey(keyId) && stampMs - history.shedMs <= ClickRules.KEY_MEMORY_MS) {
            history.keys.putAll(load.apply(shedName(verdict.clickId(), keyId)).keys);
        }
        return history.key(keyId);
    }

    private static String shedName(String clickId, UUID keyId) {
        return nameApart(keyId + clickId);
    }

    private static String missName(FraudVerdict retraction) {
        return nameApart("missed " + VerdictKey.idOf(retraction.verdictId()) + retraction.clickId());
    }

    private static String doubtName(FraudVerdict retraction) {
        return nameApart("may have " + missName(retraction));
    }

    private static String fullName(String clickId) {
        return nameApart("full " + clickId);
    }

    /** A shed key or a note is stored as the history of a name that no click id can have. */
    private static String nameApart(String text) {
        return "\n" + Sha256.hex(List.of(text.getBytes(US_ASCII))).substring(0, 32);
    }
}
