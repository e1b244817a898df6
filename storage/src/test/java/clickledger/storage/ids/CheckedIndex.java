package clickledger.storage.ids;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Drives an index beside a model made of hash maps, and fails at the first answer that differs. */
final class CheckedIndex implements AutoCloseable {
    static final long START_MS = 1_800_000_000_000L;

    final MemoryFileStore files = new MemoryFileStore();
    final ModelArchive archive = new ModelArchive();
    final SegmentedIdIndex.Settings settings;
    SegmentedIdIndex index;
    long nowMs = START_MS;

    private final Map<String, KnownClick> known = new HashMap<>();
    private final Map<String, Long> lastAttemptsMs = new HashMap<>();
    private final Map<String, List<StoredAttempt>> stories = new HashMap<>();
    private final Map<ClickKey, StoredAttempt> clicks = new HashMap<>();

    /** Whatever was ever read ahead. However stale it is, it must change no answer. */
    private final Map<String, FiledClick> filed = new HashMap<>();

    private final List<Object> log = new ArrayList<>();
    private final long firstPosition;
    private long rolled;
    private long archived;

    CheckedIndex(SegmentedIdIndex.Settings settings) {
        this(settings, 0);
    }

    CheckedIndex(SegmentedIdIndex.Settings settings, long firstPosition) {
        this.settings = settings;
        this.firstPosition = firstPosition;
        index = new SegmentedIdIndex(
                settings, files, archive, new IndexState(IndexState.EMPTY.borders(), firstPosition, List.of()));
    }

    static SegmentedIdIndex.Settings settings(int segmentRows, long budgetBytes) {
        return new SegmentedIdIndex.Settings(segmentRows, budgetBytes, budgetBytes / 8, new IdHash(7), 128);
    }

    Attempt attempt(String id) {
        return new Attempt(id, 17, 4211, nowMs, 250_000, "pub-88");
    }

    void advance(long ms) {
        nowMs += ms;
        index.expire(nowMs);
    }

    /** Attempts that were probed, and wait for their entry. */
    record Probed(List<Attempt> attempts, IdIndex.Probe probe) {}

    Probed probe(List<Attempt> attempts) {
        return new Probed(attempts, index.probe(new AttemptRows(AttemptRows.pack(attempts))));
    }

    /** As a leader whose entry is lost. Half of the time another leader's entry, of some of the attempts, comes in its place. */
    void lookUpAndLose(List<Attempt> attempts) {
        List<Attempt> others = attempts.subList(attempts.size() / 3, attempts.size());
        byte[] packed = AttemptRows.pack(others);
        Repeats repeats = index.lookUp(new AttemptRows(packed), nowMs).repeats();
        index.lookUp(new AttemptRows(AttemptRows.pack(attempts)), nowMs);
        checkFind(attempts.getLast().clickId());
        if (attempts.size() % 2 == 0) {
            others.forEach(attempt -> apply(attempt, expectedClick(attempt.clickId())));
            index.appendAttempts(new AttemptRows(packed), nowMs, repeats, (_, _) -> {});
        }
    }

    List<Decision> append(List<Attempt> attempts) {
        return appendProbed(List.of(probe(attempts)));
    }

    /** As a follower, which looks nothing up. */
    void appendNew(List<Attempt> attempts) {
        attempts.forEach(attempt -> apply(attempt, null));
        Repeats none = new Repeats(new int[0], new int[0], new int[0]);
        index.appendAttempts(new AttemptRows(AttemptRows.pack(attempts)), nowMs, none, (_, _) -> {});
    }

    List<Decision> appendProbed(List<Probed> parts) {
        List<Attempt> attempts =
                parts.stream().flatMap(part -> part.attempts().stream()).toList();
        assertEquals(nextPosition(), index.nextPosition());
        List<Decision> decisions = new ArrayList<>();
        // As in an entry, each part keeps its own blocks.
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        parts.forEach(part -> joined.writeBytes(AttemptRows.pack(part.attempts())));
        byte[] packed = joined.toByteArray();
        attempts.forEach(attempt -> decisions.add(apply(attempt, expectedClick(attempt.clickId()))));

        IdIndex.Lookup lookup = index.lookUp(
                new AttemptRows(packed), parts.stream().map(Probed::probe).toList(), nowMs);
        Repeats repeats = lookup.repeats();
        assertArrayEquals(
                IntStream.range(0, attempts.size())
                        .filter(place -> decisions.get(place) == Decision.DUPLICATE)
                        .toArray(),
                repeats.duplicates());
        for (Attempt attempt : attempts.subList(0, Math.min(20, attempts.size()))) {
            checkClick(attempt.clickId(), lookup.clickOf(attempt.clickId(), filed.get(attempt.clickId())));
        }
        index.appendAttempts(new AttemptRows(packed), nowMs, repeats, (_, _) -> {});
        if (index.openIsFullWith(0, 0, 1)) {
            roll();
        }
        return decisions;
    }

    void append(FraudVerdict verdict) {
        log.add(new VerdictRow(nextPosition(), nowMs, verdict));
        index.appendVerdict(verdict, nowMs);
    }

    void roll() {
        if (index.openRows() > 0) {
            assertEquals(rolled++, index.roll().info().number());
        }
    }

    /** Archives the rolled segments, and checks that they give back exactly what was stored. */
    void archive() {
        for (; archived < rolled; archived++) {
            RawSegment segment = index.segment(archived);
            SegmentInfo info = segment.info();
            assertEquals(
                    log.subList(
                            (int) (info.firstPosition() - firstPosition), (int) (info.endPosition() - firstPosition)),
                    archive.add(segment));
        }
    }

    IdCheckpoint checkpoint() throws Exception {
        roll();
        archive();
        IdCheckpoint checkpoint = index.checkpoint().get();
        index.checkpointSaved(checkpoint);
        return checkpoint;
    }

    void reopen() throws Exception {
        reopen(checkpoint());
    }

    void reopen(IdCheckpoint checkpoint) {
        index.close();
        index = new SegmentedIdIndex(settings, files, archive, checkpoint.state());
    }

    void checkFind(String id) {
        checkClick(id, index.find(id, nowMs));
        checkClick(id, index.lookUp(new AttemptRows(new byte[0]), nowMs).clickOf(id, filed.get(id)));
        filed.putAll(index.readAhead(List.of(id)).make());
    }

    /** First with what was read ahead long ago, or never, and then with one read of them all. */
    void checkAllIds() {
        stories.keySet().forEach(this::checkFind);
        Map<String, FiledClick> together =
                index.readAhead(List.copyOf(stories.keySet())).make();
        for (String id : stories.keySet()) {
            checkClick(id, index.lookUp(new AttemptRows(new byte[0]), nowMs).clickOf(id, together.get(id)));
        }
    }

    void checkStory(String id, long fromMs, long toMs, int limit) {
        long keptFromMs = Math.max(fromMs, nowMs - IdIndex.HISTORY_MS);
        List<StoredAttempt> expected = stories.getOrDefault(id, List.of()).stream()
                .filter(stored -> stored.stampMs() >= keptFromMs && stored.stampMs() <= toMs)
                .limit(limit)
                .toList();
        assertEquals(expected, index.history().attempts(id, keptFromMs, toMs, limit), id);
    }

    /** Looks up each attempt's id and event time, as a void would. */
    void checkClicks(List<Attempt> attempts) {
        List<ClickKey> keys = attempts.stream()
                .filter(attempt -> attempt.eventTimeMs() >= nowMs - 60 * ClickRules.MAX_AGE_MS)
                .map(attempt -> new ClickKey(attempt.clickId(), attempt.eventTimeMs()))
                .toList();
        Map<ClickKey, StoredAttempt> expected = new HashMap<>();
        keys.stream().filter(clicks::containsKey).forEach(key -> expected.put(key, clicks.get(key)));
        assertEquals(expected, index.history().clicks(keys));
    }

    /** Pages through all valid attempts. */
    void checkSearch(int limit) {
        List<StoredAttempt> found = new ArrayList<>();
        ClickFilter any = new ClickFilter(null, null, null, 0, 2 * nowMs);
        for (long position = firstPosition; position < nextPosition(); ) {
            RowSearch.Found<StoredAttempt> page =
                    index.history().search().attempts(any, position, nextPosition(), limit);
            found.addAll(page.rows());
            position = page.nextPosition();
        }
        assertEquals(
                stories.values().stream()
                        .flatMap(List::stream)
                        .filter(stored -> stored.decision() != Decision.INVALID)
                        .sorted(Comparator.comparingLong(StoredAttempt::position))
                        .toList(),
                found);
    }

    List<String> names(String suffix) {
        return files.list().stream().filter(name -> name.endsWith(suffix)).toList();
    }

    @Override
    public void close() {
        index.close();
    }

    /** The index may or may not remember the fields of a click that is older than its history. */
    private void checkClick(String id, KnownClick found) {
        KnownClick expected = expectedClick(id);
        if (found != null || expected == null || expected.stampMs() >= nowMs - IdIndex.HISTORY_MS) {
            assertEquals(expected, found, id);
        }
    }

    private long nextPosition() {
        return firstPosition + log.size();
    }

    private KnownClick expectedClick(String id) {
        return lastAttemptsMs.getOrDefault(id, Long.MIN_VALUE) + ClickRules.HORIZON_MS >= nowMs ? known.get(id) : null;
    }

    private Decision apply(Attempt attempt, KnownClick click) {
        long ageMs = nowMs - attempt.eventTimeMs();
        boolean valid = ageMs <= ClickRules.MAX_AGE_MS && ageMs >= -ClickRules.MAX_AHEAD_MS;
        Decision decision = !valid ? Decision.INVALID : click == null ? Decision.CLICK : Decision.DUPLICATE;
        StoredAttempt stored = new StoredAttempt(nextPosition(), nowMs, attempt, decision);
        log.add(new ArchivedRows.Row(nextPosition(), nowMs, attempt));
        stories.computeIfAbsent(attempt.clickId(), id -> new ArrayList<>()).add(stored);
        if (decision == Decision.CLICK) {
            clicks.put(new ClickKey(attempt.clickId(), attempt.eventTimeMs()), stored);
            known.put(
                    attempt.clickId(),
                    new KnownClick(
                            attempt.advertiserId(),
                            attempt.adId(),
                            attempt.eventTimeMs(),
                            attempt.costMicros(),
                            nowMs));
        }
        if (valid) {
            lastAttemptsMs.put(attempt.clickId(), nowMs);
        }
        return decision;
    }
}
