package clickledger.simulation;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** When a day is closed, its files leave the checkpoint's own list for a part's. */
class RelistedFileTest {
    private static final ShardId SHARD = ShardId.click(0);

    private final FaultSchedule schedule = new FaultSchedule(0, Setup.small(4, false, 1000), UnaryOperator.identity());
    private final World world = schedule.world();
    private final Scheduler scheduler = world.scheduler();
    private final SimulatedMember member = world.group(SHARD).members().getFirst();
    private boolean seemedHealthy;

    @Test
    void aFileThatNoReplicaHasStaysReportedWhenItsDayIsClosed() {
        for (int request = 0; request < 3; request++) {
            schedule.sendThenSkip(4, 1000);
        }
        scheduler.runFor(5000);
        FileRef lost = member.disk().checkpoint().files().stream()
                .filter(file -> file.name().endsWith(FileStore.ARCHIVE_SUFFIX))
                .skip(1)
                .findFirst()
                .orElseThrow();
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            node.expectDamagedFiles();
            node.dataDisk().takeTargetAway(SHARD + "/files/" + lost.name());
            node.setScrubsSlowly(true);
        }
        world.nodes().forEach(SimulatedNode::start);
        scheduler.runFor(5000);
        watchStatus();

        for (int day = 0; day < 3; day++) {
            schedule.sendThenSkip(4, DAY_MS);
            scheduler.runFor(12_000);
        }

        assertThat(member.disk().checkpoint().files()).doesNotContain(lost);
        assertThat(seemedHealthy).isFalse();
    }

    private void watchStatus() {
        seemedHealthy |= world.nodes().stream().anyMatch(DiskFaults::isHealthy);
        scheduler.after(10, this::watchStatus);
    }
}
