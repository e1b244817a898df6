package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.storage.runs.PackedRunStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One ledger replica, leader or follower, once stores a wrong entry. It mends itself, and the whole audit passes. */
class WrongLedgerTest {
    private static final int SEEDS = 24;
    private static final List<Consumer<Row>> FLIPS = List.of(entry -> entry.costLow ^= 2, entry -> entry.period ^= 2);

    @Test
    void oneWrongBitInOneReplicasPublishLeavesNoTrace() {
        Runs.all(IntStream.range(0, SEEDS).boxed().toList(), seed -> "seed " + seed, WrongLedgerTest::run);
    }

    @Test
    void aLeaderThatAloneCannotWriteItsStatementHoldsUpNoSeal() {
        Runs.all(
                        IntStream.range(0, 4).boxed().toList(),
                        seed -> "seed " + seed,
                        seed -> sealWithoutItsStatement(seed, true))
                .forEach(leader -> assertThat(leader.report().mends())
                        .anyMatch(mend -> mend.lastDetail().endsWith("so it copied another replica's state")));
    }

    @Test
    void ifItMayTurnToStoringItGetsTheStatementToo() {
        assertThat(sealWithoutItsStatement(0, false).dataDisk().paths("ledger-0/files/.*statement"))
                .isNotEmpty();
    }

    private static SimulatedNode sealWithoutItsStatement(int seed, boolean mustCompute) {
        AtomicInteger wrongNode = new AtomicInteger();
        FaultSchedule schedule = new FaultSchedule(seed, Setup.small(16, false, 200), real -> (context, checkpoint) -> {
            Replica.Factory ledger = LedgerReplica.factory(
                    (files, mends) -> Interposer.wrap(
                            RunStore.class, new PackedRunStore(files, mends), "writeStatement", (period, write) -> {
                                if (context.node() == wrongNode.get()) {
                                    throw new IllegalStateException("planted");
                                }
                                return write.apply(period);
                            }),
                    LedgerLimits.TINY);
            return (context.shard().equals(ShardId.ledger(0)) ? ledger : real).open(context, checkpoint);
        });
        for (int step = 0; step < 20; step++) {
            schedule.sendThenSkip(8, 60_000);
        }
        schedule.world().scheduler().runFor(60_000);
        if (mustCompute) {
            schedule.world().group(ShardId.ledger(0)).keepAllComputing();
        }
        SimulatedNode leader = schedule.world().group(ShardId.ledger(0)).members().stream()
                .filter(SimulatedMember::believesItLeads)
                .findAny()
                .orElseThrow()
                .node();
        leader.noteWrongState();
        wrongNode.set(leader.id());

        long endMs = schedule.sealAll();
        schedule.world().scheduler().runFor(60_000);

        schedule.audit(endMs);
        return leader;
    }

    private static FaultSchedule.Outcome run(int seed) {
        int wrongNode = 1 + seed % 3;
        AtomicInteger entriesUntilFlip = new AtomicInteger(1 + seed);
        AtomicReference<World> world = new AtomicReference<>();
        Consumer<Row> flip = FLIPS.get(seed % FLIPS.size());
        Replica.Factory wrong = LedgerReplica.factory(
                (files, mends) -> Interposer.wrap(
                        RunStore.class,
                        new PackedRunStore(files, mends),
                        "pack",
                        (_, pack) -> Interposer.wrap(
                                RunStore.Packer.class, (RunStore.Packer) pack.apply(null), "add", (entry, add) -> {
                                    if (entriesUntilFlip.decrementAndGet() != 0) {
                                        return add.apply(entry);
                                    }
                                    world.get().nodes().stream()
                                            .filter(node -> node.id() == wrongNode)
                                            .forEach(SimulatedNode::noteMiscount);
                                    Row flipped = new Row();
                                    flipped.set((Row) entry);
                                    flip.accept(flipped);
                                    return add.apply(flipped);
                                })),
                LedgerLimits.TINY);
        FaultSchedule schedule = new FaultSchedule(
                seed,
                Setup.small(16, false, 200),
                real -> (context, checkpoint) -> (context.shard().kind() == ShardId.Kind.LEDGER
                                        && context.node() == wrongNode
                                ? wrong
                                : real)
                        .open(context, checkpoint));
        world.set(schedule.world());

        for (int step = 0; step < 20; step++) {
            schedule.sendThenSkip(8, 60_000);
        }
        long endMs = schedule.sealAll();
        schedule.world().scheduler().runFor(20_000);

        assertThat(entriesUntilFlip.get()).as("the bit was flipped").isNotPositive();
        return schedule.audit(endMs);
    }
}
