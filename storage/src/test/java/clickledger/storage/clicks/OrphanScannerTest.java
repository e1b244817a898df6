package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.resend.RescuedVerdicts;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The requests in which a click replica stores again what it drops. */
class OrphanScannerTest {
    private final LoneShard shard = LoneShard.onManualClock();

    @Test
    void verdictsWithLongReasonsFitALogEntry() {
        for (int first = 0; first < 4000; first += 500) {
            shard.store(IntStream.range(first, first + 500)
                    .mapToObj(id -> voidOf("c" + id, "不".repeat(800)))
                    .toArray(FraudVerdict[]::new));
        }
        shard.store(new Attempt("last", 1, 1, START_MS, 5, null));

        List<RescuedVerdicts> lots = shard.orphansFrom(0).stream()
                .filter(RescuedVerdicts.class::isInstance)
                .map(RescuedVerdicts.class::cast)
                .toList();

        assertThat(lots.stream().mapToInt(lot -> lot.rows().size()).sum()).isEqualTo(4000);
        assertThat(lots.stream().map(lot -> Wire.encode(lot).length))
                .allMatch(bytes -> bytes < StoreAttempts.MAX_BYTES);
    }

    @Test
    void aVoidThatWasNeverCommittedDoesNotOutliveItsUndo() {
        Attempt click = new Attempt("c", 1, 1, START_MS, 5, null);
        shard.store(click);
        shard.store(voidOf("c", "bot"));
        LoneShard successor = LoneShard.onManualClock();
        successor.store(click);
        FraudVerdict undo = new FraudVerdict("v", "c", FraudVerdict.Action.RETRACT, null, null, "ann");
        successor.call(new StoreVerdicts(List.of(undo), List.of(0)));

        successor.call(shard.resendFrom(0));

        assertThat(successor.netClicks()).as("billable clicks after the undo").isOne();
    }

    @Test
    void aRetractionThatWasNeverCommittedWithdrawsNoVoidThatFollowedItsMiss() {
        Attempt click = new Attempt("c", 1, 1, START_MS, 5, null);
        FraudVerdict undo = new FraudVerdict("v", "c", FraudVerdict.Action.RETRACT, null, null, "ann");
        shard.store(click);
        shard.call(new StoreVerdicts(List.of(voidOf("c", "bot"), undo), List.of(1)));
        LoneShard successor = LoneShard.onManualClock();
        successor.store(click);
        successor.call(new StoreVerdicts(List.of(undo), List.of(0)));
        successor.store(voidOf("c", "bot"));

        successor.call(shard.resendFrom(0));

        assertThat(successor.netClicks()).isZero();
    }

    private static FraudVerdict voidOf(String clickId, String reason) {
        return new FraudVerdict(
                "v", clickId, FraudVerdict.Action.VOID, reason, null, "ann", null, reason, ClickRules.VERSION);
    }
}
