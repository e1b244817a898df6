package clickledger.core.explain;

import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.model.Attempt;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A click being counted, turning void or being reinstated, as it is found again in what a click shard stored.
 *
 * @param position that of the attempt or verdict with which it happened. A void that waited happens with its click
 */
public record Change(
        Kind kind,
        long position,
        long stampMs,
        int billingPeriod,
        Attempt click,
        long clickStampMs,
        @Nullable AnsweredVerdict verdict) {

    /** What happened to the click. */
    public enum Kind {
        ON_TIME,
        LATE,
        VOID,
        REINSTATE
    }

    /** Whether an entry of the same window and publish holds this change. */
    public boolean isSummedInto(LedgerEntry entry) {
        return entry.billingPeriod() == billingPeriod
                && switch (entry.reason()) {
                    case ON_TIME -> kind == Kind.ON_TIME;
                    case LATE -> kind == Kind.LATE;
                    case FRAUD, REINSTATED -> kind == Kind.VOID || kind == Kind.REINSTATE;
                    case RECOUNT -> false;
                };
    }

    public Amounts delta() {
        BigInteger cost = BigInteger.valueOf(click.costMicros());
        return switch (kind) {
            case ON_TIME, LATE -> new Amounts(1, 0, cost);
            case VOID -> new Amounts(-1, 1, cost.negate());
            case REINSTATE -> new Amounts(1, -1, cost);
        };
    }
}
