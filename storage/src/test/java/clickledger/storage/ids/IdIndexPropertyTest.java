package clickledger.storage.ids;

import static org.junit.jupiter.api.Assertions.assertEquals;

import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories, each checked answer by answer against {@link CheckedIndex}'s model. */
@Tag("slow")
class IdIndexPropertyTest {
    private static final long PLENTY = 1 << 30;

    /** Every run soon passes 2^32, which shows a position that is cut to an int. */
    private static final long FIRST_POSITION = (1L << 32) - 100;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithTheModel(long seed) throws Exception {
        run(seed, CheckedIndex.settings(500, PLENTY), 500, 200, 1_200_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWhileTheTableGrowsFastAndSplits(long seed) throws Exception {
        run(seed, CheckedIndex.settings(500, PLENTY), 300, 300, 100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesUnderTinyBudgets(long seed) throws Exception {
        run(seed, CheckedIndex.settings(300, seed % 3 * 10_000), 500, 200, 600_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWhenHashesCollide(long seed) throws Exception {
        // Few lines and few fingerprints, down to one hash for all ids.
        long mask = List.of(0L, 0xE000_0000_0300_0000L, 0xFF80_0000_0000_0000L).get((int) (seed % 3));
        var settings =
                new SegmentedIdIndex.Settings(40, seed % 2 * PLENTY, seed % 2 * PLENTY, new IdHash(seed, mask), 128);
        run(seed, settings, 250, mask == 0 ? 8 : 40, 1_200_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesWithMoreSegmentsThanTags(long seed) throws Exception {
        run(seed, CheckedIndex.settings(1, seed % 2 * PLENTY), 6_000, 6, 60_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void agreesOverMonths(long seed) throws Exception {
        run(seed, CheckedIndex.settings(100, PLENTY), 600, 40, ClickRules.MAX_AGE_MS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void filesDependOnNeitherMemoryNorRestarts(long seed) throws Exception {
        try (CheckedIndex steady = new CheckedIndex(CheckedIndex.settings(400, PLENTY));
                CheckedIndex troubled = new CheckedIndex(CheckedIndex.settings(400, 0))) {
            Random random = new Random(seed);
            RandomTraffic traffic = new RandomTraffic(random);
            for (int step = 0; step < 200; step++) {
                long ms = random.nextInt(1_500_000);
                var batch = traffic.batch(1 + random.nextInt(150), steady.nowMs + ms);
                for (CheckedIndex replica : List.of(steady, troubled)) {
                    replica.advance(ms);
                    replica.append(batch);
                }
                if (troubled.index.openRows() == 0 && random.nextBoolean()) {
                    troubled.reopen();
                }
            }
            assertEquals(steady.checkpoint().files(), troubled.checkpoint().files());
        }
    }

    private static void run(long seed, SegmentedIdIndex.Settings settings, int steps, int maxBatch, long maxStepMs)
            throws Exception {
        Random random = new Random(seed);
        Random aside = new Random(~seed);
        RandomTraffic traffic = new RandomTraffic(random);
        try (CheckedIndex checked = new CheckedIndex(settings, FIRST_POSITION)) {
            List<CheckedIndex.Probed> waiting = new ArrayList<>();
            for (int step = 0; step < steps; step++) {
                boolean pause = random.nextInt(steps) < 2;
                checked.advance(
                        pause ? ClickRules.HORIZON_MS - random.nextInt(2) * maxStepMs : random.nextLong(maxStepMs));
                checked.append(traffic.batch(1 + random.nextInt(maxBatch), checked.nowMs));
                checked.checkFind(traffic.earlier().clickId());
                if (random.nextInt(4) == 0) {
                    checked.append(traffic.verdict());
                }
                waitAside(checked, waiting, traffic, maxBatch, aside);
                checked.index.table().saveSome();
                if (random.nextInt(steps) < 100) {
                    IdIndex before = checked.index;
                    disturb(checked, traffic, random);
                    if (!checked.index.equals(before)) {
                        waiting.clear();
                    }
                }
            }
            checked.checkAllIds();
            checked.reopen();
            checked.checkAllIds();
        }
    }

    /** Probes wait while segments roll, leave memory and expire. Their reads are made early, late or not at all. */
    private static void waitAside(
            CheckedIndex checked,
            List<CheckedIndex.Probed> waiting,
            RandomTraffic traffic,
            int maxBatch,
            Random random) {
        if (random.nextInt(4) == 0) {
            waiting.add(checked.probe(traffic.batch(1 + random.nextInt(maxBatch), checked.nowMs)));
        }
        if (!waiting.isEmpty() && random.nextInt(5) == 0) {
            checked.lookUpAndLose(waiting.getLast().attempts());
        }
        if (!waiting.isEmpty() && random.nextInt(3) == 0) {
            waiting.get(random.nextInt(waiting.size())).probe().reads().forEach(Runnable::run);
        }
        if (!waiting.isEmpty() && random.nextInt(12) == 0) {
            checked.appendProbed(waiting);
            waiting.clear();
        }
    }

    private static void disturb(CheckedIndex checked, RandomTraffic traffic, Random random) throws Exception {
        switch (random.nextInt(10)) {
            case 0 -> checked.reopen();
            case 1 -> checked.roll();
            case 2, 3 -> checked.archive();
            case 4 -> {
                IdCheckpoint checkpoint = checked.checkpoint();
                assertEquals(
                        checkpoint.files().stream().map(FileRef::name).sorted().toList(), checked.names(".locator"));
            }
            case 5, 6 ->
                checked.checkClicks(
                        IntStream.range(0, 30).mapToObj(i -> traffic.earlier()).toList());
            default -> {
                long fromMs = checked.nowMs - random.nextLong(4 * ClickRules.HORIZON_MS) * random.nextInt(20);
                long toMs = checked.nowMs - random.nextInt(2) * random.nextLong(ClickRules.HORIZON_MS);
                checked.checkStory(traffic.earlier().clickId(), fromMs, toMs, 1 + random.nextInt(20));
            }
        }
    }
}
