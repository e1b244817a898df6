package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A checkpoint that was outvoted is neither started from nor offered, even after a restart, unless an operator says so. */
class OutvotedStateTest {
    private static final ShardId SHARD = ShardId.ledger(0);

    /** The nodes on which the shard's replica has started. */
    private final List<Integer> starts = new ArrayList<>();

    /** The second start is the replay, which does not help: what is wrong lies in the checkpoint. */
    private int wrongStarts;

    private boolean nextIsUndecodable;
    private Runnable whenOutvoted = () -> {};

    private final FaultSchedule schedule = new FaultSchedule(
            1,
            Setup.small(16, false, 200),
            real -> (context, checkpoint) ->
                    context.shard().equals(SHARD) ? open(real, context, checkpoint) : real.open(context, checkpoint));
    private final World world = schedule.world();
    private final SimulatedNode sound = world.node(1);
    private final SimulatedNode wrong = world.node(2);
    private final SimulatedNode needy = world.node(3);

    @Test
    void afterARestartItWaitsForASoundReplicaAndSoDoesOneThatNeedsACopy() {
        outvote();
        leaveNoSoundCheckpointInReach();

        sound.start();
        schedule.audit(schedule.sealAll());

        assertNoneHalts();
        assertThat(wrong.report().mends()).singleElement().satisfies(mend -> {
            assertThat(mend.kind()).isEqualTo("ledger_run");
            assertThat(mend.lastDetail()).contains("planted differs from a majority's");
        });
        world.network().isolate(wrong);
        starts.clear();
        restart(wrong);
        assertThat(starts).as("starts from the copy").containsExactly(wrong.id());
    }

    @Test
    void aNoteThatAFullDiskRefusedIsWrittenOnceThereIsRoom() {
        wrong.expectDiskErrors();
        whenOutvoted = () -> wrong.dataDisk().setFull(true);
        outvote();
        assertThat(wrong.dataDisk().exists(SHARD + "/outvoted")).isFalse();
        wrong.dataDisk().setFull(false);
        world.scheduler().runFor(10_000);

        leaveNoSoundCheckpointInReach();
    }

    @Test
    void anOperatorWhoDeletesTheNoteLetsTheShardGoOnFromThatCheckpoint() throws IOException {
        outvote();
        leaveNoSoundCheckpointInReach();

        wrong.crash();
        // The disk would report the step to the program that has died.
        wrong.dataDisk().onStep(_ -> {});
        wrong.dataDisk().delete(SHARD + "/outvoted");
        start(wrong);

        assertThat(List.of(wrong, needy))
                .allMatch(node -> world.group(SHARD).on(node.id()).serving());
        sound.start();
        schedule.audit(schedule.sealAll());
        assertNoneHalts();
    }

    /** The node is cut off at that moment, so it can't copy. */
    private void outvote() {
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(8, 60_000);
            world.scheduler().runFor(1500);
        }
        wrongStarts = 2;
        restart(wrong);
        assertHalted(wrong, "planted differs from a majority's");
    }

    private void leaveNoSoundCheckpointInReach() {
        sound.crash();
        starts.clear();
        nextIsUndecodable = true;
        restart(needy);
        world.network().heal();
        restart(wrong);

        assertThat(starts).isEmpty();
        assertHalted(wrong, "planted differs from a majority's");
        assertHalted(needy, "it cannot decode its state");
    }

    private Replica open(Replica.Factory real, ReplicaContext context, Checkpoint checkpoint) {
        if (nextIsUndecodable && context.node() == needy.id()) {
            nextIsUndecodable = false;
            return real.open(context, new Checkpoint(checkpoint.index(), new byte[] {1}, checkpoint.files()));
        }
        starts.add(context.node());
        boolean isWrong = wrongStarts > 0 && context.node() == wrong.id();
        context.report(StateDigest.ofPart(Derived.LEDGER_RUN, "planted", isWrong ? 1 : 0));
        Replica replica = real.open(context, checkpoint);
        if (!isWrong || --wrongStarts > 0) {
            return replica;
        }
        return Interposer.around(Replica.class, replica, (method, _, call) -> {
            if (method.equals("close")) {
                world.network().isolate(wrong);
                whenOutvoted.run();
            }
            return call.get();
        });
    }

    private void restart(SimulatedNode node) {
        node.noteWrongState();
        node.crash();
        start(node);
    }

    /** The word counts only where a power cut has left the node waiting for one. */
    private void start(SimulatedNode node) {
        node.start();
        TrustingOperator operator = new TrustingOperator(world, any -> !any.running(), _ -> true);
        for (int seconds = 0; seconds < 20; seconds++) {
            world.scheduler().runFor(1000);
            operator.look();
        }
    }

    private static void assertHalted(SimulatedNode node, String reason) {
        assertThat(node.report().halts()).singleElement().satisfies(halt -> {
            assertThat(halt.shard()).isEqualTo(SHARD);
            assertThat(halt.reason()).contains(reason);
        });
    }

    private void assertNoneHalts() {
        assertThat(world.nodes()).allMatch(node -> node.report().halts().isEmpty());
    }
}
