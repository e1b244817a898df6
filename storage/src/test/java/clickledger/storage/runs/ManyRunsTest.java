package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.DamagedFileException;
import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.BillingCalendar;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts over so many runs that a page is summed in shares. Late clicks put a step's rows into several of them. */
class ManyRunsTest {
    private static final long START_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int RUNS = 400;
    private static final long RUN_MS = 12 * 3_600_000;
    private static final LedgerLimits NO_MERGES = new LedgerLimits(4096, 200, 64, 2048, 1, 16, 1, 1, 4, 1000, 8);

    private final TestShard shard = new TestShard(TestShard.spec("America/New_York", START_MS, 1, true), NO_MERGES);
    private final LedgerModel model = new LedgerModel();

    @BeforeEach
    void publish() {
        Random random = new Random(1);
        BillingCalendar calendar = shard.spec().calendar();
        for (int run = 1; run <= RUNS; run++) {
            long nowMs = START_MS + run * RUN_MS;
            List<Delta> deltas = new ArrayList<>();
            for (int i = 0; i < 6; i++) {
                long eventMs = nowMs - 1 - random.nextLong(i < 4 ? RUN_MS : Math.min(run, 100) * RUN_MS);
                int period = Math.max(calendar.periodOf(eventMs), calendar.firstUncutPeriod(nowMs - RUN_MS));
                int kind = i < 4 ? DeltaRows.ON_TIME : DeltaRows.LATE;
                deltas.add(
                        new Delta(17, 1 + i % 2, (int) (eventMs / 60_000), period, kind, 1, 1 + random.nextInt(999)));
            }
            shard.deliver(0, new DeltaBatch(run, nowMs, run * 100L, Delta.pack(deltas)));
            shard.loop().run(0);
            model.pending.addAll(deltas);
            model.publish(nowMs, nowMs);
        }
        assertThat(shard.status().runs()).isEqualTo(RUNS);
    }

    @Test
    void everyPageAgreesWithTheModel() {
        for (int limit : new int[] {70, 150, 1000}) {
            ReadChecks checks = new ReadChecks(shard, model, 17, TimeRange.ALL, limit);
            for (Step step : Step.values()) {
                checks.counts(null, step, null);
                checks.counts(2L, step, START_MS + 300 * RUN_MS);
            }
        }
    }

    @Test
    void aShareThatFailsFailsThePage() {
        shard.restart();
        shard.files().delete("publishes-390-390.run");

        assertThatThrownBy(this::days).isInstanceOf(DamagedFileException.class);
    }

    private Counts days() {
        return shard.call(new ReadCounts(17, null, TimeRange.ALL, Step.DAY, null, Page.first(1000)));
    }
}
