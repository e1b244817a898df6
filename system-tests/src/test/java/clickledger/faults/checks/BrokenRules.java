package clickledger.faults.checks;

import clickledger.faults.history.Aftermath;
import clickledger.faults.history.ClientHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules that a history breaks, with the first few cases of each. */
public final class BrokenRules {
    private static final int CASES_KEPT = 3;

    private final Map<CheckedRule, Long> counts = new EnumMap<>(CheckedRule.class);
    private final Map<CheckedRule, List<String>> cases = new EnumMap<>(CheckedRule.class);

    private BrokenRules() {}

    public static BrokenRules of(ClientHistory history, Aftermath aftermath) {
        BrokenRules findings = new BrokenRules();
        Evidence evidence = new Evidence(history, aftermath);
        new AcceptedClicksSurvive(evidence, findings).check();
        new SealsEqualTheRecount(evidence, findings).check();
        new EntriesNeverChange(evidence, findings).check();
        new DashboardsMoveForward(evidence, findings).check();
        new RefusalsAreHonest(evidence, findings).check();
        return findings;
    }

    public Set<CheckedRule> broken() {
        return counts.keySet();
    }

    /** Notes a case unless the rule holds. The facts are turned into text only then. */
    void require(CheckedRule rule, boolean holds, Object... facts) {
        if (!holds && counts.merge(rule, 1L, Long::sum) <= CASES_KEPT) {
            cases.computeIfAbsent(rule, _ -> new ArrayList<>()).add(Arrays.toString(facts));
        }
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(counts.isEmpty() ? "no violation" : "violations:");
        counts.forEach((rule, count) -> {
            text.append("%npromise %d, %s, %d times".formatted(rule.promise(), rule, count));
            cases.get(rule).forEach(facts -> text.append("\n    ").append(facts));
        });
        return text.toString();
    }
}
