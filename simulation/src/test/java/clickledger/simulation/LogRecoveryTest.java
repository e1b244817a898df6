package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.TestLog;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Other schedules seldom cut the power amid a write of several sectors, and their marks make up for damage that passes for a torn
 * tail. These aim at both, while the log's files are recycled.
 */
class LogRecoveryTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final String LOG = SHARD + "/log";

    @Test
    void noTornWriteCostsAVoteAndNoDamagePassesForOne() {
        List<Integer> confirmed = Runs.all(
                LongStream.range(0, Integer.getInteger("simulation.schedules", 100))
                        .boxed()
                        .toList(),
                seed -> "seed " + seed,
                seed -> new Run(seed).play());

        assertThat(confirmed).allMatch(count -> count > 0);
    }

    @Test
    @KnownIssue(failsWith = "INTACT_DISK_IS_BELIEVED")
    void aShardResumesThoughPowerCutsLeaveTornBlocksUnreadableOnAllItsDisks() {
        Runs.all(
                LongStream.range(0, Integer.getInteger("simulation.schedules", 30))
                        .boxed()
                        .toList(),
                seed -> "seed " + seed,
                seed -> new Run(seed).cutAllPowerAmidWrites());
    }

    static final class Run {
        private final Scheduler scheduler;
        private final World world;
        private final List<Long> confirmed = new ArrayList<>();

        Run(long seed) {
            scheduler = new Scheduler(seed);
            world = Product.worldOfLists(scheduler, 3, NumberList::new);
        }

        int play() {
            keepAdding(0);
            SimulatedNode victim = world.node(1 + scheduler.random().nextInt(3));
            victim.crashWhen(step -> step.contains("renames " + LOG + "/log_"));
            await(() -> !victim.running());
            for (int cuts = 0; cuts < 20; cuts++) {
                victim.crashWhen(step -> step.matches(".*syncs " + LOG + "/log_\\d+\\.v2") && scheduler.chance(0.4));
                victim.start();
                await(() -> !victim.running());
                victim.cutPower();
            }
            victim.crashWhen(null);
            damageTheLastFile(victim);
            victim.start();
            return audit();
        }

        int cutAllPowerAmidWrites() {
            keepAdding(0);
            world.nodes().forEach(node -> node.dataDisk().makeTearsUnreadable());
            for (int cuts = 0; cuts < 10; cuts++) {
                int before = confirmed.size();
                await(() -> confirmed.size() > before && world.nodes().stream().allMatch(SimulatedNode::ready));
                world.nodes()
                        .forEach(node -> node.crashWhen(step -> step.matches(".*syncs " + LOG + "/log_\\d+\\.v2")));
                scheduler.runFor(100);
                for (SimulatedNode node : world.nodes()) {
                    node.crashWhen(null);
                    node.cutPower();
                    node.start();
                }
            }
            return audit();
        }

        private int audit() {
            await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
            List<Long> expected = List.copyOf(confirmed);
            assertThat(new Inspector(world)
                            .ask(SHARD, new NumberList.Read(true))
                            .all())
                    .containsAll(expected);
            return expected.size();
        }

        private void damageTheLastFile(SimulatedNode victim) {
            SimulatedDisk disk = victim.dataDisk();
            LogFolder folder = new LogFolder(disk, LOG);
            String path;
            try {
                path = LOG + "/" + TestLog.segmentsInUse(folder).getLast();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            victim.expectDamageAt(List.of(path));
            if (scheduler.chance(0.2)) {
                boolean hasRecords = TestLog.hasRecordsInItsFirstSector(path, disk.peek(path));
                disk.flipBit(path, scheduler.random().nextInt(SimulatedDisk.SECTOR_BYTES), 0);
                if (!hasRecords) {
                    // The cut has taken that sector of the file's first write, and a tear could leave the same bytes.
                    return;
                }
            } else if (!disk.loseWrite(path) || !disk.holdsHarmedFile()) {
                victim.promises().mayLoseTail(path);
                return;
            }
            assertThatThrownBy(() -> folder.recover(Base.EMPTY)).isInstanceOf(UnreadableException.class);
        }

        private void keepAdding(long number) {
            var _ = world.outside()
                    .callLeader(
                            SHARD, new NumberList.Add(number, scheduler.random().nextInt(900)), 2000)
                    .thenAccept(_ -> confirmed.add(number));
            scheduler.after(scheduler.random().nextInt(40), () -> keepAdding(number + 1));
        }

        private void await(BooleanSupplier condition) {
            assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
        }
    }
}
