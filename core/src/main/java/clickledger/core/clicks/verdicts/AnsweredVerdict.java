package clickledger.core.clicks.verdicts;

import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import org.jspecify.annotations.Nullable;

/** A verdict and the answer that it got. {@code foundMs} is the event time of the click that a void found at once. */
public record AnsweredVerdict(
        Verdict verdict,
        long stampMs,
        long position,
        ItemStatus status,
        @Nullable Long foundMs) {}
