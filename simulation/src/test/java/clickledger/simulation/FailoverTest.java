package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers give up on a silent leader soon where the network is quiet, and not at all where it is only noisy. */
class FailoverTest {
    private static final ShardId SHARD = ShardId.click(0);

    /** One sync in a hundred takes up to 200 ms here, and an election needs several in a row. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatGoesSilentIsUsuallyReplacedWithin250Ms(int nodes) {
        List<Long> gapsMs = forSeeds(40, nodes, world -> {
            Scheduler scheduler = world.scheduler();
            SimulatedNode silent = world.group(SHARD).leaders().getFirst().node();
            long sinceMs = scheduler.nowMs();
            silent.pause();
            scheduler.runUntil(
                    () -> world.nodes().stream()
                            .anyMatch(node -> node.running()
                                    && world.group(SHARD).on(node.id()).believesItLeads()),
                    5000);
            return scheduler.nowMs() - sinceMs;
        });

        assertThat(gapsMs)
                .allMatch(gapMs -> gapMs <= 1000)
                .filteredOn(gapMs -> gapMs > 250)
                .hasSizeLessThanOrEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 0.02", "5, 0, 0.02", "3, 60, 0.08", "5, 60, 0.08", "5, 0, 0.2"})
    void lossAndDelayEverywhereStartNoElection(int nodes, int delayMs, double loss) {
        assertThat(forSeeds(3, nodes, world -> {
                    long term = world.group(SHARD).on(1).term().orElseThrow();
                    world.nodes().forEach(node -> world.network().impair(node.id(), delayMs, loss));
                    world.scheduler().runFor(30_000);
                    return world.group(SHARD).on(1).term().orElseThrow() - term;
                }))
                .containsOnly(0L);
    }

    private static List<Long> forSeeds(int seeds, int nodes, Function<World, Long> run) {
        return Runs.all(LongStream.range(0, seeds).boxed().toList(), seed -> "seed " + seed, seed -> {
            Scheduler scheduler = new Scheduler(seed);
            World world = Product.worldOfLists(scheduler, nodes, NumberList::new);
            new Inspector(world).ask(SHARD, new NumberList.Add(0, 0));
            scheduler.runFor(20_000 + scheduler.random().nextInt(1000));
            return run.apply(world);
        });
    }
}
