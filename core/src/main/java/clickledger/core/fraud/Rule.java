package clickledger.core.fraud;

import clickledger.core.io.Format;
import clickledger.core.tokens.Token.Act;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** A fraud rule and how far it has got. Rules are numbered from 1, and never change their terms. */
@Format("rules.rule")
public record Rule(
        long id, RuleTerms terms, Act created, @Nullable Act retracted, Outcome outcome) {
    private static final String AUTHOR_PREFIX = "rule:";

    /** The first three follow each other. Any but the last two can turn into {@link #RETRACTING}. */
    public enum State {
        /** It is voiding the clicks that were stored before it. */
        APPLYING,
        /** It voids matching clicks as they arrive. */
        WATCHING,
        /** No valid click can match any more. */
        DONE,
        /** It has stopped for good; its voids so far stand. */
        FAILED,
        RETRACTING,
        RETRACTED
    }

    /**
     * What a rule has done. The figures count each click once, also one that another verdict had voided.
     *
     * @param checkedThroughMs every matching click stamped before this time has its void
     */
    public record Outcome(
            State state,
            long voidedClicks,
            BigInteger voidedCostMicros,
            @Nullable Long checkedThroughMs,
            @Nullable String problem) {
        static final Outcome NEW = new Outcome(State.APPLYING, 0, BigInteger.ZERO, null, null);

        Outcome in(State newState, @Nullable String newProblem) {
            return new Outcome(newState, voidedClicks, voidedCostMicros, checkedThroughMs, newProblem);
        }
    }

    /** What its verdicts give as their author. No token's name has a colon. */
    public String author() {
        return AUTHOR_PREFIX + id;
    }

    /** Of the rule that is this author, if one is. */
    static @Nullable Long idOf(String author) {
        return author.startsWith(AUTHOR_PREFIX) ? Long.valueOf(author.substring(AUTHOR_PREFIX.length())) : null;
    }

    boolean isVoiding() {
        return outcome.state() == State.APPLYING || outcome.state() == State.WATCHING;
    }

    Rule with(Outcome newOutcome) {
        return new Rule(id, terms, created, retracted, newOutcome);
    }
}
