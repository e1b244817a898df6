package clickledger.core.clicks.verdicts;

import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Either an attempt or a verdict, and its stamp. */
public record StampedRow(
        @Nullable Attempt attempt, @Nullable FraudVerdict verdict, long stampMs) {
    public static StampedRow of(Attempt attempt, long stampMs) {
        return new StampedRow(attempt, null, stampMs);
    }

    public static StampedRow of(FraudVerdict verdict, long stampMs) {
        return new StampedRow(null, verdict, stampMs);
    }

    public String clickId() {
        return attempt != null
                ? attempt.clickId()
                : Objects.requireNonNull(verdict).clickId();
    }

    public StampedRow at(long otherStampMs) {
        return new StampedRow(attempt, verdict, otherStampMs);
    }
}
