package clickledger.core.fraud;

import clickledger.core.fraud.RuleTable.Created;
import clickledger.core.fraud.RuleTable.Stored;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a request for a rule repeats an earlier one, is refused, or makes a new rule. */
final class RuleAdmission {
    private static final int MAX_RULES = 100_000;

    /** Each reads every new click, and each with a limit keeps counts in the leader's memory. */
    static final int MAX_VOIDING = 32;

    private static final int MAX_VOIDING_WITH_LIMIT = 4;

    private final RuleTable table;
    private final AnsweredKeys answered;

    RuleAdmission(RuleTable table, AnsweredKeys answered) {
        this.table = table;
        this.answered = answered;
    }

    Rule answer(Created entry) {
        Rule known = ruleOfKey(entry.key());
        if (known != null) {
            return known;
        }
        Rule same = first(stored -> repeats(entry, stored.rule()));
        if (same != null) {
            answered.note(new AnsweredKeys.Answer(entry.key(), same.id()));
            return same;
        }
        try {
            entry.terms().requireWithinReach(entry.act().atMs());
            requireRoom(entry.terms());
        } catch (Refusal refusal) {
            answered.note(new AnsweredKeys.Answer(entry.key(), null));
            throw refusal;
        }
        if (answered.find(entry.key()) != null) {
            // The console knows the last words.
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "this request was refused before; to make the rule now, give a new Idempotency-Key");
        }
        return table.add(entry);
    }

    /** For an entry that was logged before there was {@link RuleTable.Requested}. */
    Rule create(Created entry) {
        Rule known = first(stored -> stored.key().equals(entry.key()) || repeats(entry, stored.rule()));
        if (known != null) {
            return known;
        }
        requireRoom(entry.terms());
        return table.add(entry);
    }

    private @Nullable Rule ruleOfKey(String key) {
        AnsweredKeys.Answer answer = answered.find(key);
        Long id = answer == null ? null : answer.ruleId();
        return id != null
                ? table.stored(id).rule()
                : first(stored -> stored.key().equals(key));
    }

    private @Nullable Rule first(Predicate<Stored> test) {
        return table.rules().stream().filter(test).findFirst().map(Stored::rule).orElse(null);
    }

    private void requireRoom(RuleTerms terms) {
        List<Rule> voiding = table.rules().stream()
                .map(Stored::rule)
                .filter(rule -> rule.isVoiding() && !table.backfills().watchesAgain(rule))
                .toList();
        long withLimit = voiding.stream()
                .filter(rule -> rule.terms().maxClicksPerMinute() != null)
                .count();
        if (table.rules().size() == MAX_RULES
                || voiding.size() >= MAX_VOIDING
                || (terms.maxClicksPerMinute() != null && withLimit >= MAX_VOIDING_WITH_LIMIT)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "a cluster holds " + MAX_RULES + " rules, of which " + MAX_VOIDING
                            + " may be applying or watching, " + MAX_VOIDING_WITH_LIMIT
                            + " of them with max_clicks_per_minute");
        }
    }

    private static boolean repeats(Created entry, Rule rule) {
        return rule.isRepeatedBy(entry.terms(), entry.act().by());
    }
}
