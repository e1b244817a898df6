package clickledger.core.clicks.verdicts;

import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;

/** A verdict and the answer that it got. */
public record AnsweredVerdict(Verdict verdict, long stampMs, long position, ItemStatus status) {}
