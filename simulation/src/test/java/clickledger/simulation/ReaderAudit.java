package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedMember;
import clickledger.testkit.CountingModel.Change;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares all that the only click shard tells its readers, and all that rules did there, with the truth. */
record ReaderAudit(Inspector inspector, Truth truth) {
    private static final ClickFilter ALL = new ClickFilter(null, null, null, 0, Long.MAX_VALUE / 2);

    List<Attempt> clicks() {
        return truth.rows().stream()
                .filter(row -> row.item() instanceof Attempt && row.status() == ItemStatus.ACCEPTED)
                .map(row -> (Attempt) row.item())
                .toList();
    }

    /** The list of raw clicks, and each click's story and explanation, with this member as the leader. */
    void checkClicks(SimulatedMember leader) {
        Map<Long, ItemStatus> listed = new TreeMap<>();
        for (long from = 0; from < truth.rows().size(); ) {
            Search.Attempts page = inspector.askAsLeader(
                    leader, new Search.SelectAttempts(ALL, from, truth.rows().size(), 1000, false));
            page.attempts()
                    .forEach(row -> listed.put(
                            row.position(),
                            row.decision() == Decision.CLICK ? ItemStatus.ACCEPTED : ItemStatus.DUPLICATE));
            from = page.nextPosition();
        }
        listed.forEach((position, status) -> assertThat(status)
                .as("row %d on node %d", position, leader.node().id())
                .isEqualTo(statusAt(position)));
        assertThat(listed.values().stream().filter(ItemStatus.ACCEPTED::equals)).hasSameSizeAs(clicks());
        for (Attempt click : clicks()) {
            ClickStory story = inspector.askAsLeader(leader, new ReadStory(click.clickId(), click.eventTimeMs()));
            assertThat(story.click().attempt()).isEqualTo(click);
            assertThat(story.click().isVoid())
                    .as("whether %s is void on node %d", click, leader.node().id())
                    .isEqualTo(isVoid(click));
            story.attempts().forEach(told -> assertThat(told.status()).isEqualTo(statusAt(told.position())));
            assertThat(inspector
                            .askAsLeader(leader, new ChangeReads.ReadChanges(click.clickId(), click.eventTimeMs()))
                            .changes()
                            .stream()
                            .map(change -> change.kind() + " at " + change.stampMs()))
                    .as("the changes of %s on node %d", click, leader.node().id())
                    .containsExactlyElementsOf(changesOf(click).stream()
                            .map(change -> change.kind() + " at " + change.stampMs())
                            .toList());
        }
    }

    void checkRule(Rule rule) {
        List<Attempt> matching = FraudRulesTest.matching(rule.terms(), truth.rows());
        Set<String> standing = new HashSet<>();
        for (Truth.Judged row : truth.rows()) {
            if (row.item() instanceof FraudVerdict verdict && verdict.author().equals(rule.author())) {
                String key = verdict.verdictId() + " " + verdict.clickId();
                if (verdict.action() == FraudVerdict.Action.RETRACT) {
                    standing.remove(key);
                } else if (row.status() != ItemStatus.RETRACTED) {
                    standing.add(key);
                }
            }
        }
        assertThat(standing)
                .as("the voids of %s", rule)
                .containsExactlyInAnyOrderElementsOf(matching.stream()
                        .map(click -> rule.verdictId(click.eventTimeMs()) + " " + click.clickId())
                        .toList());
        assertThat(matching).allMatch(this::isVoid).hasSize((int) rule.outcome().voidedClicks());
        assertThat(rule.outcome().voidedCostMicros().longValue())
                .isEqualTo(matching.stream().mapToLong(Attempt::costMicros).sum());
        List<RuleRequests.PeriodShare> preview = inspector
                .ask(ShardId.CONTROL, new RuleRequests.Preview(rule.terms()))
                .periods();
        assertThat(preview).allMatch(share -> share.clicks() == 0);
        assertThat(preview.stream()
                        .mapToLong(RuleRequests.PeriodShare::alreadyVoid)
                        .sum())
                .isEqualTo(matching.size());
    }

    private ItemStatus statusAt(long position) {
        return truth.rows().get((int) position).status();
    }

    private boolean isVoid(Attempt click) {
        return Truth.sum(changesOf(click)).voided() == 1;
    }

    private List<Change> changesOf(Attempt click) {
        return truth.changes().stream()
                .filter(change -> change.click().equals(click))
                .toList();
    }
}
