package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.storage.clicks.RecordingLedger.Slice;
import clickledger.storage.clicks.RecordingLedger.Sum;
import clickledger.testkit.BorderTraffic;
import clickledger.testkit.CountingModel;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The whole click shard against the simple model, on traffic that lands on the borders of the rules. */
@Tag("slow")
class ClickShardPropertyTest {
    private static final int STEPS = 150;

    /** From this seed on, a third of the attempts are backfilled. */
    private static final int FIRST_BACKFILL_SEED = 1_200_000;

    private boolean backfills;
    private Random random;
    private LoneShard shard;
    private CountingModel model;
    private BorderTraffic traffic;

    /** So many are still to be given under version 1 of the rules, as before an upgrade. */
    private int oldVerdicts;

    private long nowMs = LoneShard.START_MS;

    static IntStream seeds() {
        int seeds = Integer.getInteger("seeds", 40);
        return IntStream.concat(
                IntStream.range(0, seeds),
                IntStream.range(FIRST_BACKFILL_SEED, FIRST_BACKFILL_SEED + Integer.getInteger("backfillSeeds", 20)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void statusesAndBatchesFollowTheRules(int seed) {
        begin(seed);
        for (int step = 0; step < 3 * STEPS; step++) {
            step();
        }
        assertLedgersMatchTheModel();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aRestartAfterEveryStepGivesTheSameBatches(int seed) {
        begin(seed);
        for (int step = 0; step < STEPS; step++) {
            shard.ledgers.forEach(ledger -> ledger.losingAnswers = random.nextInt(4) > 0);
            step();
            shard.loop().run(random.nextInt(3) * 100L);
            ClickShardStatus before = shard.status();
            shard.restart();
            assertThat(shard.status().counters()).isEqualTo(before.counters());
            assertThat(shard.status().batches()).isEqualTo(before.batches());
        }
        assertLedgersMatchTheModel();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aReplicaThatReplaysTheWholeLogGivesTheSameBatches(int seed) {
        begin(seed);
        shard.ledgers.forEach(ledger -> ledger.losingAnswers = true);
        for (int step = 0; step < STEPS; step++) {
            step();
        }
        shard.restart();
        shard.settle();
        shard.rebuild();
        assertLedgersMatchTheModel();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyChangeCanBeFoundAgain(int seed) {
        begin(seed);
        for (int step = 1; step <= 2 * STEPS; step++) {
            step();
            if (step % 50 == 0) {
                shard.settle();
                ExplanationChecks checks = new ExplanationChecks(shard, model, nowMs);
                checks.eachClicksChangesAreTheModels();
                shard.ledgers.forEach(ledger -> checks.eachBatchIsTheSumOfItsCauses(List.copyOf(ledger.batches)));
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void historiesThatAreLostAndRebuiltGiveTheSameAnswers(int seed) {
        begin(seed);
        int lost = 0;
        for (int step = 1; step <= 2 * STEPS; step++) {
            step();
            if (step % 100 == 75) {
                shard.call(new SaveCheckpoint());
                shard.settle();
                lost += shard.loseHistories(_ -> seed % 2 == 0 || random.nextBoolean())
                        .size();
                new ExplanationChecks(shard, model, nowMs).eachClicksChangesAreTheModels();
            }
        }
        assertThat(lost > 0 || seed % 2 == 1).isTrue();
        assertLedgersMatchTheModel();
    }

    private void begin(int seed) {
        random = new Random(seed);
        backfills = seed >= FIRST_BACKFILL_SEED;
        String zone = List.of("UTC", "America/New_York", "Asia/Kathmandu").get(random.nextInt(3));
        ClusterSpec.Salting salting = List.of(ClusterSpec.Salting.values()).get(random.nextInt(3));
        ClusterSpec spec = LoneShard.spec(true, zone, salting, 4 + random.nextInt(60));
        oldVerdicts = seed % 3 == 0 ? random.nextInt(STEPS) : 0;
        shard = new LoneShard(spec);
        model = new CountingModel(spec.calendar());
        traffic = new BorderTraffic(random, spec.calendar(), 2 + random.nextInt(12), seed % 4 >= 2);
    }

    private void step() {
        int count = 1 + random.nextInt(4);
        switch (random.nextInt(3)) {
            case 0 -> {
                nowMs = traffic.nextTimeMs(nowMs);
                shard.advanceTo(nowMs);
            }
            case 1 -> {
                Attempt[] attempts = Stream.generate(() -> backfills && oldVerdicts <= 0 && random.nextInt(3) == 0
                                ? traffic.backfilled(nowMs)
                                : traffic.attempt(nowMs))
                        .limit(count)
                        .toArray(Attempt[]::new);
                List<ItemStatus> expected =
                        Stream.of(attempts).map(sent -> model.add(sent, nowMs)).toList();
                assertThat(shard.store(attempts)).as("%s", List.of(attempts)).isEqualTo(expected);
            }
            default -> {
                FraudVerdict[] verdicts = Stream.generate(
                                () -> traffic.verdict(oldVerdicts-- > 0 ? 1 : ClickRules.VERSION))
                        .limit(count)
                        .toArray(FraudVerdict[]::new);
                List<ItemStatus> expected =
                        Stream.of(verdicts).map(sent -> model.add(sent, nowMs)).toList();
                assertThat(shard.store(verdicts)).as("%s", List.of(verdicts)).isEqualTo(expected);
            }
        }
    }

    private void assertLedgersMatchTheModel() {
        shard.ledgers.forEach(ledger -> ledger.losingAnswers = false);
        shard.settle();
        for (int index = 0; index < shard.ledgers.size(); index++) {
            RecordingLedger ledger = shard.ledgers.get(index);
            assertThat(ledger.changedBatches).isEmpty();
            assertThat(ledger.sumsThrough(Long.MAX_VALUE)).isEqualTo(expected(index, Long.MAX_VALUE));
            assertThat(ledger.batches).extracting(DeltaBatch::throughMs).isSorted();
            assertThat(ledger.batches.getLast().throughMs()).isEqualTo(nowMs);

            long throughMs =
                    ledger.batches.get(random.nextInt(ledger.batches.size())).throughMs();
            Map<Slice, Sum> promised = ledger.sumsThrough(throughMs);
            expected(index, throughMs)
                    .forEach((slice, sum) -> assertThat(promised.get(slice).count())
                            .as("changes stamped before a batch's time")
                            .isGreaterThanOrEqualTo(sum.count()));
        }
    }

    private Map<Slice, Sum> expected(int ledgerShard, long beforeMs) {
        Map<Slice, Sum> sums = new HashMap<>();
        for (CountingModel.Change change : model.changes()) {
            Attempt click = change.click();
            int kind = switch (change.kind()) {
                case ON_TIME -> DeltaRows.ON_TIME;
                case LATE -> DeltaRows.LATE;
                case VOID -> DeltaRows.VOID;
                case REINSTATE -> DeltaRows.REINSTATE;
            };
            int minute = (int) (change.windowStartMs() / CountingModel.MINUTE_MS);
            if (change.stampMs() < beforeMs
                    && shard.spec()
                                    .initialMap()
                                    .ledgerShardOf(click.advertiserId())
                                    .index()
                            == ledgerShard) {
                sums.merge(
                        new Slice(click.advertiserId(), click.adId(), minute, change.billingPeriod(), kind),
                        new Sum(1, BigInteger.valueOf(click.costMicros())),
                        Sum::plus);
            }
        }
        return sums;
    }
}
