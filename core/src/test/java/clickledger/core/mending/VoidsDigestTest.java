package clickledger.core.mending;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoidsDigestTest {
    @Test
    void aHistoryThatHasLostAVoidAndItsRetractionIsNotSound() {
        List<VerdictRow> rows = List.of(
                new VerdictRow(1, 2000, new Verdict("v", "c", Verdict.Action.VOID, null, null, "admin")),
                new VerdictRow(2, 3000, new Verdict("v", "c", Verdict.Action.RETRACT, null, null, "admin")));

        VoidsDigest digest = VoidsDigest.of(rows, _ -> VerdictStory.NONE, new Billed(1, 1000, 5000, 1500, 5500));

        assertThat(digest.sum()).isZero();
        assertThat(digest.isSound()).isFalse();
    }
}
