package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.model.Attempt;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dashboard's read, which the reader's own node has confirmed while the leader answers. */
class WitnessedReadTest {
    private static final Setup SETUP = Setup.small(16, false, 0);
    private static final ShardId LEDGER = SETUP.spec().initialMap().ledgerShardOf(1);
    private static final int ROUND_TRIP_MS = 150;

    private World world;
    private Scheduler scheduler;
    private Readers readers;
    private Writers writers;
    private Timekeeper time;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void takesOneRoundTripBeyondItsNode(int nodes) {
        start(1, nodes);
        showClick("first", world.node(1));
        for (int step = 0; step < 15; step++) {
            world.network().lengthen(ROUND_TRIP_MS / 30);
            scheduler.runFor(2000);
        }

        for (SimulatedNode gateway : world.nodes()) {
            List<Long> tookMs = new ArrayList<>();
            // They overlap, so one that waited for another's round would be late.
            for (int i = 0; i < 20; i++) {
                long sentMs = scheduler.nowMs();
                var _ = read(gateway).thenRun(() -> tookMs.add(scheduler.nowMs() - sentMs));
                scheduler.runFor(20);
            }
            scheduler.runFor(1000);
            // The reader is as far from its node as the nodes are from each other.
            assertThat(tookMs).as("through node %d", gateway.id()).hasSize(20).allMatch(ms -> ms < 2.5 * ROUND_TRIP_MS);
        }
    }

    /** The readers themselves fail the run if an answer goes back. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void aDeposedLeaderAndItsMinorityShowNothingOlder(int nodes, boolean cutOff) {
        for (int seed = 0; seed < 5; seed++) {
            start(seed, nodes);
            showClick("first", world.node(1));
            SimulatedNode leader = world.group(LEDGER).leaders().getFirst().node();
            List<SimulatedNode> rest = new ArrayList<>(world.nodes());
            rest.remove(leader);
            List<SimulatedNode> minority =
                    nodes == 3 ? List.of(leader) : List.of(leader, rest.remove(seed % rest.size()));
            minority.forEach(SimulatedNode::pause);
            if (cutOff) {
                minority.forEach(one -> rest.forEach(other -> {
                    world.network().cut(one.id(), other.id());
                    world.network().cut(other.id(), one.id());
                }));
            }
            showClick("second", rest.getFirst());

            List<CompletableFuture<Counts>> reads =
                    new ArrayList<>(minority.stream().map(this::read).toList());
            scheduler.runFor(20);
            minority.forEach(SimulatedNode::resume);
            for (int i = 0; i < 20; i++) {
                minority.forEach(node -> reads.add(read(node)));
                scheduler.runFor(5);
            }
            scheduler.runFor(5000);

            assertThat(reads).allMatch(read -> cutOff ? read.isCompletedExceptionally() : clicks(read) == 2);
        }
    }

    private void start(long seed, int nodes) {
        scheduler = new Scheduler(seed);
        world = new World(scheduler, SETUP.spec(), nodes, SETUP.soundReplicas());
        new Faults(world).awaitRecovery();
        time = new Timekeeper(world);
        readers = new Readers(world, time);
        writers = new Writers(world);
    }

    private void showClick(String id, SimulatedNode gateway) {
        long expected = writers.confirmed.size() + 1L;
        writers.sendAttempts(List.of(new Attempt(id, 1, 1, time.nowMs(), 1000, null)));
        long shown = 0;
        for (int tries = 0; tries < 100 && shown < expected; tries++) {
            CompletableFuture<Counts> read = read(gateway);
            scheduler.runFor(500);
            shown = clicks(read);
        }
        assertThat(shown).isEqualTo(expected);
    }

    private CompletableFuture<Counts> read(SimulatedNode gateway) {
        return readers.readCountsThrough(gateway, 1, 1);
    }

    private static long clicks(CompletableFuture<Counts> read) {
        return read.isDone() && !read.isCompletedExceptionally()
                ? read.join().windows().stream()
                        .mapToLong(window -> window.total().clicks())
                        .sum()
                : 0;
    }
}
