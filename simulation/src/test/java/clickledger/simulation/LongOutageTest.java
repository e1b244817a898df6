package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region is away for 14.5 hours on the real clock, across a cut. It returns with no operator, and its senders send what they kept. */
class LongOutageTest {
    private static final int HALF_HOURS = 29;
    private static final int CLICKS_A_REQUEST = 6;

    enum Outage {
        CUT_OFF,
        NO_POWER,
        PAUSED
    }

    @ParameterizedTest
    @CsvSource({"CUT_OFF, a, 5", "NO_POWER, a, 5", "PAUSED, b, 5", "CUT_OFF, c, 3", "NO_POWER, b, 3", "NO_POWER, c, 5"})
    void everyClickIsBilledOnce(Outage outage, String region, int replicas) {
        Runs.all(
                LongStream.range(0, Integer.getInteger("regions.seeds", 2))
                        .boxed()
                        .toList(),
                seed -> "seed " + seed,
                seed -> {
                    run(seed, outage, region, Layout.regions("aabbc", replicas));
                    return seed;
                });
    }

    private static void run(long seed, Outage outage, String region, Layout layout) {
        Setup drawn = Setup.onTheRealClock().in(layout);
        FaultSchedule schedule = new FaultSchedule(seed, drawn, factory -> factory);
        World world = schedule.world();
        Timekeeper time = schedule.time();
        Writers writers = schedule.writers();
        time.setOperatorAway(true);
        world.scheduler().runFor(20_000);
        schedule.sendThenSkip(CLICKS_A_REQUEST, Duration.ofHours(9).toMillis());

        // The answer to this request never leaves the region, so it is kept too.
        List<List<Attempt>> spool = new ArrayList<>(List.of(clicks("under-way", time.nowMs())));
        writers.sendAttempts(spool.getFirst());
        world.scheduler().runFor(world.scheduler().random().nextInt(30));
        List<SimulatedNode> away = RegionsTest.nodesOf(world, region);
        away.forEach(
                switch (outage) {
                    case CUT_OFF -> world.network()::isolate;
                    case NO_POWER -> SimulatedNode::cutPower;
                    case PAUSED -> SimulatedNode::pause;
                });
        for (int halfHour = 0; halfHour < HALF_HOURS; halfHour++) {
            spool.add(clicks("kept-" + halfHour, time.nowMs()));
            schedule.sendThenSkip(CLICKS_A_REQUEST, Duration.ofMinutes(30).toMillis());
            world.scheduler().runFor(1000);
        }
        new Inspector(world)
                .await(ShardId.CONTROL, new GetPeriod(world.spec().firstPeriod()), status -> status.seal() != null);

        world.network().heal();
        away.forEach(node -> {
            node.resume();
            node.start();
        });
        for (List<Attempt> request : spool) {
            writers.sendAttempts(request);
            schedule.sendThenSkip(CLICKS_A_REQUEST, 1000);
        }
        schedule.faults().awaitRecovery();

        RegionsTest.nodesOf(world, region.equals("a") ? "b" : "a").forEach(SimulatedNode::kill);
        schedule.clickAds(20);
        assertThat(world.scheduler().runUntil(writers::allAnswered, 10_000))
                .as("it stands in for another region")
                .isTrue();
        world.nodes().forEach(SimulatedNode::start);

        schedule.audit(schedule.sealAll());
        assertThat(writers.confirmed)
                .filteredOn(told ->
                        told.item() instanceof Attempt click && click.clickId().matches("(kept|under-way).*"))
                .allMatch(told -> told.status() == ItemStatus.ACCEPTED || told.status() == ItemStatus.DUPLICATE)
                .hasSize((spool.size() + 1) * CLICKS_A_REQUEST);
    }

    private static List<Attempt> clicks(String name, long eventMs) {
        return IntStream.rangeClosed(1, CLICKS_A_REQUEST)
                .mapToObj(ad -> new Attempt(name + "-" + ad, 1, ad, eventMs, 1000, null))
                .toList();
    }
}
