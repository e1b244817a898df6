package clickledger.simulation;

import static clickledger.simulation.world.Invariant.COUNTED_EXACTLY_ONCE;
import static clickledger.testkit.CountingModel.REACH_MS;

import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.ledger.Amounts;
import clickledger.core.model.Attempt;
import clickledger.core.replica.ShardId;
import clickledger.testkit.CountingModel.Change;
import clickledger.testkit.CountingModel.Kind;
import java.util.Arrays;
import java.util.List;

/** Asks for the stories of each shard's oldest clicks within reach, which by now are mostly in the archive alone. */
record StoryAudit(Inspector inspector) {
    static final int STORIES_A_SHARD = 4;

    void run(List<Truth> truths, long endMs, int storiesAShard) {
        List<Change> all =
                truths.stream().flatMap(truth -> truth.changes().stream()).toList();
        for (int shard = 0; shard < truths.size(); shard++) {
            List<Change> changes = truths.get(shard).changes();
            List<Change> clicks = changes.stream()
                    .filter(change -> change.kind() == Kind.ON_TIME || change.kind() == Kind.LATE)
                    .filter(change -> change.click().eventTimeMs() > endMs + Inspector.PATIENCE_MS - REACH_MS)
                    .limit(storiesAShard)
                    .toList();
            for (Change clicked : clicks) {
                check(inspector.world().shardMap().clickShardOf(clicked.click().clickId()), clicked, all);
            }
        }
    }

    private void check(ShardId shard, Change clicked, List<Change> changes) {
        Attempt click = clicked.click();
        Amounts net = Truth.sum(
                changes.stream().filter(change -> change.click().equals(click)).toList());
        ClickStory.Click told = inspector
                .ask(shard, new ReadStory(click.clickId(), click.eventTimeMs()))
                .click();
        inspector.checkEqual(
                told == null
                        ? null
                        : Arrays.asList(told.attempt(), told.stampMs(), told.billingPeriod(), told.isVoid()),
                List.of(click, clicked.stampMs(), clicked.billingPeriod(), net.voided() == 1),
                COUNTED_EXACTLY_ONCE,
                "a click's story");
    }
}
