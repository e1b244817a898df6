package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults that random schedules have found, scripted so that they don't depend on a seed. */
class RecoveryTest {
    private static final ShardId SHARD = ShardId.click(0);

    private final Scheduler scheduler = new Scheduler(1);
    private final World world =
            Product.worldOfLists(scheduler, 3, (context, checkpoint) -> new NumberList(context, checkpoint, true));
    private final Inspector inspector = new Inspector(world);
    private int added;

    @BeforeEach
    void writeUntilLogsAreTrimmed() {
        add(100);
        scheduler.runFor(3000);
    }

    @Test
    void allNodesKeepTheirCheckpointsWhileNothingCanBeRead() {
        for (SimulatedNode node : world.nodes()) {
            node.crash();
            node.expectDamage();
            node.dataDisk().paths(".*").forEach(node.dataDisk()::makeUnreadable);
            node.start();
        }
        scheduler.runFor(5000);
        world.nodes().forEach(node -> node.dataDisk().mendSectors());

        assertThat(world.group(SHARD).members())
                .allMatch(member -> member.disk().isWhole());
        assertThat(inspector.ask(SHARD, new NumberList.Read(true)).all()).hasSize(added);
    }

    /** The others have other bytes, of the same size, in that file and in the part that names it. */
    @Test
    void aFileThatOnlyItsOwnPartNamesIsMendedByCopyingACheckpoint() {
        SimulatedMember member = world.group(SHARD).on(2);
        member.node().expectDamage();
        member.node().dataDisk().flipBit(SHARD + "/files/numbers-1");

        assertThat(inspector
                        .await(SHARD, member, new NumberList.Read(false), _ -> true)
                        .all())
                .hasSize(added);
    }

    @Test
    void aStalledLeaderGivesWayThoughAFollowerWaitsForEntriesFromItsDisk() {
        SimulatedNode leader = world.group(SHARD).leaders().getFirst().node();
        world.network().isolate(world.node(leader.id() % 3 + 1));
        scheduler.runFor(1000);
        add(1);
        leader.stallDisk(60_000);
        world.network().heal();

        CompletableFuture<?> write = world.outside().callLeader(SHARD, new NumberList.Add(added, 0), 5000);
        scheduler.runUntil(write::isDone, 6000);
        assertThat(write).isCompleted();
    }

    @Test
    void aRemovedReplicaIsDeletedThoughItsDiskFailsAtFirst() {
        Scheduler ownScheduler = new Scheduler(1);
        World four = Product.worldOfLists(ownScheduler, 4, NumberList::new);
        SimulatedNode drained = four.node(1);
        drained.expectDiskErrors();
        drained.crashWhen(step -> {
            if (step.contains("disk: deletes") && step.contains(SHARD + "/log/")) {
                drained.crashWhen(null);
                drained.setDiskFaltering(1);
                ownScheduler.after(1000, () -> drained.setDiskFaltering(0));
            }
            return false;
        });

        new Inspector(four).ask(ShardId.CONTROL, new RosterChange.Assign(drained.id(), Roster.Duty.DRAINED));

        assertThat(ownScheduler.runUntil(() -> !drained.dataDisk().exists(SHARD.toString()), Inspector.PATIENCE_MS))
                .isTrue();
    }

    @Test
    void replicasThatAllBeganACopyGoBackToTheirOwnFiles() throws IOException {
        world.nodes().forEach(SimulatedNode::crash);
        for (SimulatedNode node : world.nodes()) {
            node.expectDamage();
            node.start();
            node.dataDisk().replace(SHARD + "/copying", new byte[] {1});
            node.dataDisk().rename(SHARD + "/checkpoint", SHARD + "/displaced/own.checkpoint");
            node.dataDisk().rename(SHARD + "/files/numbers-0", SHARD + "/displaced/numbers-0");
            node.dataDisk().replace(SHARD + "/files/numbers-0", new byte[9]);
        }

        assertThat(inspector.ask(SHARD, new NumberList.Read(true)).all()).hasSize(added);
    }

    @Test
    void aNewcomerThatGaveWayToItsOldLogComesBackWhenItsVoteIsNeeded() {
        SimulatedNode leader = world.group(SHARD).leaders().getFirst().node();
        SimulatedNode renewed = world.node(leader.id() % 3 + 1);
        renewed.crash();
        renewed.expectDamage();
        renewed.dataDisk().paths(SHARD + "/log/.*").forEach(renewed.dataDisk()::makeUnreadable);
        // It is cut off just before it would hear that it votes.
        AtomicBoolean votes = new AtomicBoolean();
        world.onEvent(where -> {
            if (where.equals(leader) && !votes.getAndSet(true)) {
                world.network().isolate(renewed);
            }
        });
        renewed.start();
        assertThat(scheduler.runUntil(votes::get, 30_000)).isTrue();
        add(1);
        renewed.dataDisk().mendSectors();
        scheduler.runFor(20_000);

        leader.crash();
        world.network().heal();

        assertThat(inspector.ask(SHARD, new NumberList.Read(true)).all()).hasSize(added);
    }

    private void add(int count) {
        for (int i = 0; i < count; i++) {
            inspector.ask(SHARD, new NumberList.Add(added++, 1000));
        }
    }
}
