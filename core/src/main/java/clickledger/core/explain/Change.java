package clickledger.core.explain;

import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.Since;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.Attempt;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A click being counted, turning void or being reinstated, as it is found again in what a click shard stored.
 *
 * @param position that of the attempt or verdict with which it happened. A void that waited happens with its click
 * @param turn that of the publish which holds it, among those that took its position
 */
public record Change(
        Kind kind,
        long position,
        long stampMs,
        int billingPeriod,
        Attempt click,
        long clickStampMs,
        @Nullable VerdictRow verdict,
        @Since(2) long turn) {

    /** What happened to the click. */
    public enum Kind {
        ON_TIME,
        LATE,
        VOID,
        REINSTATE;

        Amounts deltaOf(long costMicros) {
            BigInteger cost = BigInteger.valueOf(costMicros);
            return switch (this) {
                case ON_TIME, LATE -> new Amounts(1, 0, cost);
                case VOID -> new Amounts(-1, 1, cost.negate());
                case REINSTATE -> new Amounts(1, -1, cost);
            };
        }
    }

    /** The kinds of change that an entry holds, given all that its publish gave its window. */
    public static Set<Kind> kindsIn(LedgerEntry entry, List<LedgerEntry> publishedTogether) {
        // An entry for verdicts that stands alone holds them all, since format version 1 may net them.
        boolean alone = publishedTogether.stream()
                        .filter(other -> other.billingPeriod() == entry.billingPeriod())
                        .filter(other -> other.reason() == Reason.FRAUD || other.reason() == Reason.REINSTATED)
                        .count()
                == 1;
        return switch (entry.reason()) {
            case ON_TIME -> EnumSet.of(Kind.ON_TIME);
            case LATE -> EnumSet.of(Kind.LATE);
            case FRAUD -> alone ? EnumSet.of(Kind.VOID, Kind.REINSTATE) : EnumSet.of(Kind.VOID);
            case REINSTATED -> alone ? EnumSet.of(Kind.VOID, Kind.REINSTATE) : EnumSet.of(Kind.REINSTATE);
            case RECOUNT -> EnumSet.noneOf(Kind.class);
        };
    }

    /** The one that holds this change, of the entries that its publish gave its window. */
    public Optional<LedgerEntry> entryAmong(List<LedgerEntry> publishedTogether) {
        return publishedTogether.stream()
                .filter(entry -> entry.billingPeriod() == billingPeriod
                        && kindsIn(entry, publishedTogether).contains(kind))
                .findAny();
    }

    /** The most that its verdict's reasons take in UTF-8. The rest of a change is small. */
    public long reasonBytes() {
        return verdict == null
                ? 0
                : 3L
                        * (Objects.toString(verdict.verdict().reason(), "").length()
                                + Objects.toString(verdict.verdict().publicReason(), "")
                                        .length());
    }

    public Amounts delta() {
        return kind.deltaOf(click.costMicros());
    }
}
