package clickledger.core.fraud;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the control shard's leader answers about fraud rules. */
public final class RuleRequests {
    /** How long one request for a preview may take. */
    public static final long PREVIEW_TIMEOUT_MS = 120_000;

    private RuleRequests() {}

    /**
     * A repeat with the same {@code key} gives the rule that the first made. So does one with the same terms by the same
     * caller, unless that rule has failed or was retracted: a client can't know whether its first try took effect. From format
     * version 2 on, a key that was answered with a rule keeps that rule, and one that was refused makes none.
     */
    @Format("rules.create")
    public record Create(String key, RuleTerms terms, String by) implements Request<Rule> {}

    /** Stops the rule, and withdraws every void that it gave. */
    @Format("rules.retract")
    public record Retract(long id, String by, @Since(3) Rule.@Nullable Reasons reasons) implements Request<Rule> {
        public Retract(long id, String by) {
            this(id, by, null);
        }
    }

    /** From a node of release 0.3.0: voids of the rule were stored without its knowledge. If it is retracted, now or later, it withdraws them too. */
    @Format(value = "rules.adopt-voids", since = 2)
    public record AdoptVoids(long id) implements Request<Rule> {}

    @Format("rules.get-rule")
    public record GetRule(long id) implements Request<Rule> {}

    /** Newest first. */
    @Format("rules.list-rules")
    public record ListRules(long belowId, int limit) implements Request<Rules> {}

    @Format("rules")
    public record Rules(List<Rule> rules) {}

    /** What a rule would void of the clicks stored so far. It changes nothing. */
    @Format("rules.preview")
    public record Preview(RuleTerms terms, @Since(3) boolean bySource) implements Request<Touched> {
        public Preview(RuleTerms terms) {
            this(terms, false);
        }
    }

    /** By service period, oldest first, and if asked for, the dearest of {@code sourceCount} sources. */
    @Format("rules.touched")
    public record Touched(
            List<PeriodShare> periods,
            @Since(3) @Nullable List<SourceShare> sources,
            @Since(3) int sourceCount) {}

    /** Of the clicks that are not void yet. */
    public record SourceShare(@Nullable String source, long clicks, BigInteger costMicros) {}

    /** The matching clicks that are void already are counted apart, since they would change no figure. Their cost is null amid an upgrade. */
    public record PeriodShare(
            int period,
            long clicks,
            BigInteger costMicros,
            long alreadyVoid,
            @Since(5) @Nullable BigInteger alreadyVoidCostMicros) {
        public static @Nullable BigInteger voidCostOf(List<PeriodShare> shares) {
            BigInteger total = BigInteger.ZERO;
            for (PeriodShare share : shares) {
                if (share.alreadyVoidCostMicros == null) {
                    return null;
                }
                total = total.add(share.alreadyVoidCostMicros);
            }
            return total;
        }
    }
}
