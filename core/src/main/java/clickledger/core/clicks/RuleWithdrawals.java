package clickledger.core.clicks;

import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.explain.Search.Withdrawn;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.RuleVerdictIds;
import java.math.BigInteger;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the voids of each rule that senders have retracted singly. The rule never hears of those, and may have ended long
 * before. There is at most one count for each rule.
 */
final class RuleWithdrawals {
    private final SortedMap<String, Withdrawn> bySalt = new TreeMap<>();
    private boolean counting;

    RuleWithdrawals(@Nullable List<Withdrawn> saved) {
        if (saved != null) {
            counting = true;
            saved.forEach(rule -> bySalt.put(rule.salt(), rule));
        }
    }

    /** The salt of the rule whose void this verdict retracts, if it is a sender's. */
    static @Nullable String saltOf(FraudVerdict verdict) {
        return verdict.action() == FraudVerdict.Action.RETRACT
                        && !verdict.author().startsWith(FraudVerdict.RULE_AUTHOR_PREFIX)
                ? RuleVerdictIds.saltOf(verdict.verdictId())
                : null;
    }

    /** See {@link ClickEntry.CountWithdrawals}. */
    void begin() {
        counting = true;
    }

    boolean hasBegun() {
        return counting;
    }

    void add(String salt, Charge click) {
        if (counting) {
            bySalt.merge(salt, new Withdrawn(salt, 1, BigInteger.valueOf(click.costMicros())), Withdrawn::plus);
        }
    }

    Withdrawn of(String salt) {
        return bySalt.getOrDefault(salt, Withdrawn.none(salt));
    }

    @Nullable
    List<Withdrawn> saved() {
        return counting ? List.copyOf(bySalt.values()) : null;
    }
}
