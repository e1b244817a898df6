package clickledger.core.clicks.verdicts;

import clickledger.core.io.Since;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import org.jspecify.annotations.Nullable;

/**
 * A verdict and the answer that it got.
 *
 * @param clickEventTimeMs of the click that a void took effect on
 */
public record AnsweredVerdict(
        FraudVerdict verdict,
        long stampMs,
        long position,
        ItemStatus status,
        @Since(2) @Nullable Long clickEventTimeMs) {}
