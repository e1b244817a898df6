package clickledger.core.mending;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.ToldVerdict;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoidsDigestTest {
    private static final long CLICKED_MS = 21_000 * DAY_MS;

    /** Release 0.2.0 kept only the event time of a click that it had reinstated. */
    @Test
    void aClickThatAnEarlierReleaseReinstatedTurnsVoidOnce() {
        Charge click = new Charge(17, 4, CLICKED_MS, 250_000);
        Moment voided = new Moment(1, CLICKED_MS);
        Moment retracted = new Moment(2, CLICKED_MS);
        Moment again = new Moment(3, CLICKED_MS + 59 * DAY_MS);
        VerdictStory story = new VerdictStory(
                List.of(
                        new ToldVerdict(
                                voided, ItemStatus.ACCEPTED, new Charge(0, 0, CLICKED_MS, 0), voided, retracted, false),
                        new ToldVerdict(retracted, ItemStatus.ACCEPTED, null, null, null, false),
                        new ToldVerdict(again, ItemStatus.ACCEPTED, click, again, null, false)),
                List.of(click));
        FraudVerdict verdict = new FraudVerdict("second", "c", FraudVerdict.Action.VOID, null, CLICKED_MS, "analyst");
        long endMs = again.stampMs() + DAY_MS;

        VoidsDigest digest = VoidsDigest.of(
                List.of(new VerdictRow(again.position(), again.stampMs(), verdict)),
                _ -> story,
                new Billed(21_059, again.stampMs(), endMs, again.stampMs(), endMs));

        long recounted = Judged.ofVoid(3, CLICKED_MS) + WindowDigest.of(17, 4, CLICKED_MS, -1, 1, -250_000);
        assertThat(digest).isEqualTo(new VoidsDigest(recounted, true, true));
    }
}
