package clickledger.core.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts and verdicts with one click id, in log order, duplicates and invalid attempts included.
 *
 * @param click null if no attempt was counted
 * @param unlistedVoidsMs if only verdicts were asked for, the event times of the clicks on which a void stands that is not among them
 * @param voids if they were asked for
 */
@Format("explain.click-story")
public record ClickStory(
        List<StoredAttempt> attempts,
        List<AnsweredVerdict> verdicts,
        @Nullable Click click,
        @Since(2) @Nullable List<Long> unlistedVoidsMs,
        @Since(3) @Nullable VoidStates voids) {

    public ClickStory(List<StoredAttempt> attempts, List<AnsweredVerdict> verdicts, @Nullable Click click) {
        this(attempts, verdicts, click, null, null);
    }

    /** An attempt and the answer that it got. */
    public record StoredAttempt(Attempt attempt, long stampMs, long position, ItemStatus status) {}

    /** The attempt that counts, and where it was counted and billed. */
    public record Click(
            Attempt attempt, long stampMs, long windowStartMs, int billingPeriod, boolean late, boolean isVoid) {}
}
