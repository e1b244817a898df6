package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the nodes that are up have told of their {@link Absences}. One node's view may be spoilt by its own links, or its restart. */
record Witnesses(Map<Integer, Absences.Report> byNode) {
    static CompletableFuture<Witnesses> ask(Shards shards, Roster roster) {
        return NodePoll.ofThoseUp(shards, roster, new Absences.Read()).thenApply(Witnesses::new);
    }

    /** One that has heard from the machine within the last second. */
    Optional<Integer> reaching(Member member) {
        return byNode.entrySet().stream()
                .filter(told ->
                        Absences.msOf(member, told.getValue().absences()).isEmpty())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** For how long most of them have missed it. */
    long absentMs(Member member) {
        return byNode.values().stream()
                .mapToLong(report -> Absences.msOf(member, report.absences()).orElse(0))
                .sorted()
                .skip(Math.max(0, byNode.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    }

    /** The longest that any is set to. */
    long healAfterMs() {
        return byNode.values().stream()
                .mapToLong(Absences.Report::healAfterMs)
                .max()
                .orElse(Long.MAX_VALUE);
    }

    boolean showAnUpgrade() {
        List<ReleaseReport> runs =
                byNode.values().stream().map(Absences.Report::runs).toList();
        return runs.stream().map(ReleaseReport::release).distinct().count() > 1
                || runs.stream().anyMatch(ReleaseReport::isAhead);
    }
}
