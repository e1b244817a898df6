package clickledger.storage.runs;

import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Runs of many pages, in which a wide advertiser and a hot ad are rolled up in some hours and not in others. */
class RollUpTest {
    private static final long START_MS = Instant.parse("2027-01-05T18:00:00Z").toEpochMilli();
    private static final int FIRST_MINUTE = (int) (START_MS / 60_000) - 300;

    @Test
    void readsAgreeWithTheModel() {
        Random random = new Random(1);
        LedgerModel model = new LedgerModel();
        TestShard shard = new TestShard(
                TestShard.spec("Asia/Kolkata", START_MS, 1, true),
                new LedgerLimits(1 << 20, 1 << 20, 1 << 10, 1 << 20, 2, 100, 1_000_000, 1000, 1 << 20, 1000, 8));
        for (int publish = 1; publish <= 43; publish++) {
            List<Delta> deltas = new ArrayList<>();
            for (int i = 0; i < 2000; i++) {
                int minute = FIRST_MINUTE + (random.nextInt(50) == 0 ? random.nextInt(300) : 120 + random.nextInt(100));
                long advertiserId = random.nextInt(3) == 0 ? 1 + random.nextInt(40) : 17;
                long adId = random.nextInt(4) == 0 ? 500 : 1 + random.nextInt(3000);
                deltas.add(new Delta(
                        advertiserId,
                        adId,
                        minute,
                        shard.spec().firstPeriod(),
                        DeltaRows.LATE,
                        1,
                        random.nextInt(1_000_000)));
            }
            shard.deliver(0, new DeltaBatch(publish, START_MS + publish, publish, Delta.pack(deltas)));
            model.pending.addAll(deltas);
            model.publish(START_MS + publish, START_MS + publish);
            // The same question after each publish, and after some merges, is answered from the ranking before.
            if (publish % 5 != 0) {
                new ReadChecks(shard, model, 17, new TimeRange(0, START_MS), 1500).topAds(null);
            }
            // So is a range that slides, grows or shrinks, and an earlier watermark.
            long fromMs = (FIRST_MINUTE + 110 + publish % 7 * 9) * 60_000L;
            TimeRange sliding = new TimeRange(fromMs, fromMs + (70 + publish % 3 * 20) * 60_000L);
            new ReadChecks(shard, model, 17, sliding, 1500).topAds(publish % 4 == 0 ? START_MS + publish - 2 : null);
            if (publish % 11 == 0 || publish == 43) {
                checkReads(shard, model, random, START_MS + random.nextInt(publish));
            }
        }
    }

    private static void checkReads(TestShard shard, LedgerModel model, Random random, long asOfMs) {
        long fromMs = (FIRST_MINUTE + random.nextInt(180)) * 60_000L;
        for (TimeRange range : List.of(TimeRange.ALL, new TimeRange(fromMs, fromMs + 100 * 60_000))) {
            for (long advertiserId : new long[] {17, 18}) {
                ReadChecks checks = new ReadChecks(shard, model, advertiserId, range, 700);
                for (Long moment : new Long[] {null, asOfMs}) {
                    checks.topAds(moment);
                    checks.counts(null, Step.HOUR, moment);
                    checks.counts(500L, Step.MINUTE, moment);
                    checks.counts(501L, Step.MINUTE, moment);
                }
                checks.entries(500L, null);
            }
        }
    }
}
