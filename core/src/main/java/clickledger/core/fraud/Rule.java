package clickledger.core.fraud;

import static clickledger.core.model.FraudVerdict.RULE_AUTHOR_PREFIX;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.RuleVerdictIds;
import clickledger.core.tokens.Token.Act;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A fraud rule and how far it has got. Rules are numbered from 1, and never change their terms.
 *
 * @param retractedFor null unless its retraction gave a reason
 * @param salt of its {@link RuleVerdictIds verdict ids}
 */
@Format("rules.rule")
public record Rule(
        long id,
        RuleTerms terms,
        Act created,
        @Nullable Act retracted,
        Outcome outcome,
        @Since(3) @Nullable Reasons retractedFor,
        @Since(3) @Nullable String salt) {

    /** Kept with each verdict. Only staff see the first. */
    public record Reasons(@Nullable String reason, @Nullable String publicReason) {
        public static final Reasons NONE = new Reasons(null, null);
    }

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

    /** What its verdicts give as their author. */
    public String author() {
        return RULE_AUTHOR_PREFIX + id;
    }

    /** Of the rule that is this author, if one is. */
    public static @Nullable Long idOf(String author) {
        return author.startsWith(RULE_AUTHOR_PREFIX)
                ? Long.valueOf(author.substring(RULE_AUTHOR_PREFIX.length()))
                : null;
    }

    public String verdictId(long eventTimeMs) {
        return verdictId(eventTimeMs, 0);
    }

    String verdictId(long eventTimeMs, int round) {
        return RuleVerdictIds.of(id, eventTimeMs, salt, round);
    }

    public Reasons retractionReasons() {
        return retractedFor == null ? Reasons.NONE : retractedFor;
    }

    /** Whether a request for these terms is answered with this rule, and makes none. */
    public boolean isRepeatedBy(RuleTerms asked, String by) {
        return terms.equals(asked) && created.by().equals(by) && retracted == null && outcome.state() != State.FAILED;
    }

    static Rule created(long id, RuleTerms terms, Act created, @Nullable String salt) {
        return new Rule(id, terms, created, null, Outcome.NEW, null, salt);
    }

    Rule retracting(Act act, @Nullable Reasons reasons) {
        return new Rule(id, terms, created, act, outcome.in(State.RETRACTING, null), reasons, salt);
    }

    boolean isVoiding() {
        return outcome.state() == State.APPLYING || outcome.state() == State.WATCHING;
    }

    Rule with(Outcome newOutcome) {
        return new Rule(id, terms, created, retracted, newOutcome, retractedFor, salt);
    }
}
