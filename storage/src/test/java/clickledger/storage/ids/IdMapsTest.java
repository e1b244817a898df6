package clickledger.storage.ids;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for what backfilled rows repeat, against a model. It counts reads, and not time. */
class IdMapsTest {
    private static final long SEGMENT_MS = 300_000;

    private final MemoryFileStore files = new MemoryFileStore();
    private final ModelArchive archive = new ModelArchive();
    private final Map<String, List<Long>> validTimesMs = new HashMap<>();
    private final AtomicLong reads = new AtomicLong();
    private SegmentedIdIndex index = open(new IdHash(7));
    private boolean diskIsFull;
    private long nowMs = CheckedIndex.START_MS;

    @AfterEach
    void close() {
        index.close();
    }

    @Test
    void aRowCostsAFewReadsAmongHundredsOfSegmentsWithNoMemory() {
        storeSegments(600, 200);
        long readsOfNew = 0;
        for (int request = 0; request < 300; request++) {
            List<Attempt> rows = rows("new-" + request + "-", 20);
            var _ = index.history().prepareNearStored(rows);
            reads.set(0);
            assertThat(index.history().nearStored(rows, 0).isEmpty()).isTrue();
            readsOfNew += reads.get();
            // The backfill's own segments must be searched too.
            store(rows);
            roll();
        }

        assertThat(readsOfNew / (300 * 20)).isLessThan(10);
        assertThat(assertRight(rows("c300-", 200)).cardinality()).isEqualTo(200);
    }

    /** With a narrow hash, blocks overflow. */
    @ParameterizedTest
    @ValueSource(ints = {40, 39, 12, 7})
    void everyAnswerIsTheModels(int hashBits) {
        index.close();
        index = open(new IdHash(hashBits, -1L << (Long.SIZE - hashBits)));
        Random random = new Random(hashBits);
        List<Runnable> lateSearches = new ArrayList<>();
        for (int segment = 0; segment < 560; segment++) {
            nowMs += random.nextInt(100) == 0 ? random.nextLong(25 * DAY_MS) : random.nextLong(4 * SEGMENT_MS);
            index.expire(nowMs);
            store(randomRows(random, random.nextInt(8) == 0));
            if (random.nextInt(10) == 0) {
                List<Attempt> rows = randomRows(random, true);
                BitSet expected = assertRight(rows);
                IdHistory history = index.history();
                lateSearches.add(() -> {
                    var _ = history.prepareNearStored(rows);
                    assertThat(history.nearStored(rows, 0)).isEqualTo(expected);
                });
            }
            roll();
            if (lateSearches.size() > 1) {
                lateSearches.removeFirst().run();
            }
        }
    }

    @Test
    void searchesSideBySideShareTheFiles() {
        storeSegments(300, 200);
        List<Attempt> rows = rows("c150-", 400);
        IdHistory history = index.history();

        List<BitSet> found = IntStream.range(0, 8)
                .parallel()
                .peek(_ -> history.prepareNearStored(rows))
                .mapToObj(_ -> history.nearStored(rows, 0))
                .toList();

        assertThat(found).containsOnly(expected(rows));
        assertThat(history.prepareNearStored(rows)).isFalse();
    }

    @Test
    void aLookupOnTheLoopWritesNoFile() {
        storeSegments(20, 200);
        nowMs += DAY_MS;

        assertThat(store(rows("c10-", 300)).duplicates()).hasSize(200);

        assertThat(maps()).isEmpty();
    }

    @Test
    void aDamagedOrLostMapIsMadeAgain() {
        storeSegments(20, 200);
        List<Attempt> rows = rows("c10-", 300);
        assertRight(rows);

        for (Runnable harm : List.<Runnable>of(
                () -> maps().forEach(name -> files.bytes(name)[5] ^= 1), () -> maps().forEach(files::delete))) {
            harm.run();
            assertRight(rows);
            assertThat(index.history().prepareNearStored(rows)).isTrue();
            assertRight(rows);
            assertThat(index.history().prepareNearStored(rows)).isFalse();
        }
    }

    @Test
    void aFullDiskOnlySlowsTheSearchForAWhile() {
        storeSegments(20, 200);
        List<Attempt> rows = rows("c10-", 300);
        diskIsFull = true;
        assertRight(rows);
        assertThat(index.history().prepareNearStored(rows)).isFalse();
        diskIsFull = false;

        for (int step = 0; step < 3; step++) {
            nowMs += IdMaps.KEPT_MS / 2;
            index.expire(nowMs);
            assertRight(rows);
        }

        assertThat(maps()).isNotEmpty();
    }

    @Test
    void theFilesGoOnceUnusedAndWithTheirIndex() {
        storeSegments(300, 200);
        List<Attempt> rows = rows("c10-", 300);
        assertRight(rows);
        index.expire(nowMs + IdMaps.KEPT_MS);
        assertThat(maps()).hasSizeGreaterThan(2);

        IntStream.range(0, 100).forEach(tick -> index.expire(nowMs + IdMaps.KEPT_MS + 1 + tick));
        assertThat(maps()).isEmpty();

        assertRight(rows);
        storeSegments(5, 200);
        IdHistory history = index.history();
        index.close();
        assertThatThrownBy(() -> history.prepareNearStored(rows)).isInstanceOf(Refusal.class);
        assertThat(maps()).isEmpty();
        index = open(new IdHash(7));
    }

    private SegmentedIdIndex open(IdHash hash) {
        FileStore watched = new FileStore() {
            @Override
            public Sink create(String name) {
                if (diskIsFull) {
                    throw new UncheckedIOException(new IOException("No space left on device"));
                }
                return files.create(name);
            }

            @Override
            public void read(String name, long position, byte[] into, int offset, int length) {
                reads.incrementAndGet();
                files.read(name, position, into, offset, length);
            }

            @Override
            public List<String> list() {
                return files.list();
            }

            @Override
            public void delete(String name) {
                files.delete(name);
            }
        };
        return new SegmentedIdIndex(
                new SegmentedIdIndex.Settings(1000, 64 << 20, 0, hash, 16), watched, archive, IndexState.EMPTY);
    }

    private List<String> maps() {
        return files.list().stream().filter(name -> name.endsWith(".map")).toList();
    }

    private void storeSegments(int segments, int clicks) {
        for (int segment = 0; segment < segments; segment++) {
            nowMs += SEGMENT_MS;
            index.expire(nowMs);
            String prefix = "c" + segment + "-";
            store(IntStream.range(0, clicks)
                    .mapToObj(id -> new Attempt(prefix + id, 1, 1, nowMs, 1, null))
                    .toList());
            roll();
        }
    }

    /** Their time is near that of all the stored segments. */
    private static List<Attempt> rows(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> new Attempt(prefix + id, 1, 1, CheckedIndex.START_MS + DAY_MS, 1, null))
                .map(row -> row.backfilledAs("outage"))
                .toList();
    }

    /** A few ids are in nearly every segment. Some rows are invalid. */
    private List<Attempt> randomRows(Random random, boolean backfilled) {
        List<Attempt> rows = new ArrayList<>();
        for (int row = random.nextInt(60); row >= 0; row--) {
            long ageMs = random.nextLong((backfilled ? ClickRules.MAX_BACKFILL_AGE_MS : DAY_MS) * 11 / 10);
            Attempt attempt =
                    new Attempt("c" + (int) Math.pow(20_000, random.nextDouble()), 1, 1, nowMs - ageMs, 1, null);
            rows.add(backfilled ? attempt.backfilledAs("outage") : attempt);
        }
        return rows;
    }

    private Repeats store(List<Attempt> attempts) {
        byte[] packed = AttemptRows.pack(attempts);
        IdIndex.Lookup lookup = index.lookUp(new AttemptRows(packed), nowMs);
        Repeats repeats = lookup.repeats();
        index.appendAttempts(new AttemptRows(packed), nowMs, repeats, (_, _) -> {});
        attempts.stream()
                .filter(attempt -> attempt.validityAt(nowMs) == ItemStatus.ACCEPTED)
                .forEach(attempt -> validTimesMs
                        .computeIfAbsent(attempt.clickId(), _ -> new ArrayList<>())
                        .add(attempt.eventTimeMs()));
        return repeats;
    }

    private void roll() {
        RawSegment rolled = index.roll();
        archive.keep(rolled);
        index.checkpointSaved(index.checkpoint().get());
    }

    private BitSet assertRight(List<Attempt> rows) {
        var _ = index.history().prepareNearStored(rows);
        BitSet found = index.history().nearStored(rows, 0);
        assertThat(found).isEqualTo(expected(rows));
        return found;
    }

    private BitSet expected(List<Attempt> rows) {
        BitSet near = new BitSet();
        for (int place = 0; place < rows.size(); place++) {
            Attempt row = rows.get(place);
            near.set(
                    place,
                    validTimesMs.getOrDefault(row.clickId(), List.of()).stream()
                            .anyMatch(timeMs -> ClickRules.areNear(timeMs, row.eventTimeMs())));
        }
        return near;
    }
}
