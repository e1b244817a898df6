package clickledger.core.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.io.Format;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts and verdicts with one click id, in log order, duplicates and invalid attempts included.
 *
 * @param click null if no attempt was counted
 */
@Format("explain.click-story")
public record ClickStory(
        List<StoredAttempt> attempts,
        List<AnsweredVerdict> verdicts,
        @Nullable Click click) {

    /** An attempt and the answer that it got. */
    public record StoredAttempt(Attempt attempt, long stampMs, long position, ItemStatus status) {}

    /** The attempt that counts, and where it was counted and billed. */
    public record Click(
            Attempt attempt, long stampMs, long windowStartMs, int billingPeriod, boolean late, boolean isVoid) {}
}
