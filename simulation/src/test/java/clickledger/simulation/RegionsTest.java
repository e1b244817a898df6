package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.net.Duty;
import clickledger.core.ledger.CountReads.ReadStatus;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Across three regions, leads rest near a majority, and the loss of any region costs seconds. */
class RegionsTest {
    private static final int SEEDS = Integer.getInteger("regions.seeds", 2);

    @Test
    void everyScheduleKeepsEveryInvariantOverDistance() {
        long first = Long.getLong("simulation.seed", 0);
        Runs.all(
                LongStream.range(first, first + Integer.getInteger("simulation.schedules", 100))
                        .boxed()
                        .toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                RegionsTest::runWithFaults);
    }

    static FaultSchedule.Outcome runWithFaults(long seed) {
        Setup drawn = Setup.draw(seed);
        SplittableRandom random = new SplittableRandom(~seed);
        List<String> orders = List.of("abc", "cab", "aabbc", "abcab", "cbbaa");
        String zones = orders.get(random.nextInt(orders.size()));
        Layout layout = Layout.regions(zones, zones.length());
        return new FaultSchedule(
                        seed,
                        drawn.in(random.nextInt(3) == 0 ? layout.withRoundTrips(List.of(30, 70, 90)) : layout),
                        factory -> factory)
                .run();
    }

    @ParameterizedTest
    @CsvSource({"aabbc, 3", "aabbc, 5", "cabab, 5", "aaabbbccc, 3", "abcabcabc, 5"})
    void leadsRestEvenlyInTheNearRegionsAlsoAfterAnyRegionWasAway(String zones, int replicas) {
        forSeeds(Layout.regions(zones, replicas), world -> {
            assertRests(world, "ab");
            for (String lost : List.of("a", "b", "c")) {
                nodesOf(world, lost).forEach(SimulatedNode::kill);
                assertRests(world, "ab".replace(lost, ""));
                nodesOf(world, lost).forEach(SimulatedNode::start);
                assertRests(world, "ab");
            }
        });
    }

    /** The far region's round trip to a majority goes from the same as the others', through the border, to clearly more. */
    @ParameterizedTest
    @ValueSource(ints = {30, 38, 40, 42, 44, 50})
    void leadsRestUnderJitterWhereTheChoiceIsClose(int farMs) {
        forSeeds(Layout.regions("aabbc", 5).withRoundTrips(List.of(30, farMs, farMs)), world -> {
            jitter(world);
            world.scheduler().runFor(60_000);
            assertNoLeadMoves(world, 120_000);
            if (farMs == 30 || farMs == 50) {
                assertEven(world, farMs == 30 ? "abc" : "ab");
            }
        });
    }

    @Test
    void aFarNodeThatComesToLeadPassesItOnWithinSeconds() {
        forSeeds(Layout.regions("aabbc", 5), world -> {
            assertRests(world, "ab");
            Group group = world.group(ShardId.click(1));
            group.passLeadTo(group.on(5));
            assertThat(world.scheduler().runUntil(group.on(5)::believesItLeads, 2000))
                    .isTrue();

            world.scheduler().runFor(5000);
            assertEven(world, "ab");
        });
    }

    /** Five click shards don't divide among four nodes. */
    @Test
    void theNodeThatLeadsMostFollowsLeast() {
        FaultSchedule schedule = busySchedule(0, Layout.regions("aabbc", 5));
        schedule.world().scheduler().runFor(120_000);

        assertThat(schedule.world().nodes().stream()
                        .map(node -> node.reports().stream()
                                .filter(report -> report.shard().kind() == ShardId.Kind.CLICK && !report.storing())
                                .map(report -> report.leading() ? "L" : "f")
                                .sorted()
                                .collect(Collectors.joining())))
                .contains("LL")
                .allMatch(duties -> duties.matches("LL|Lf{1,2}|f{4,5}"));
    }

    /** By the ids, or by who leads least, another region would serve. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReturnsCopiesTheArchiveFromItsOwnRegion(boolean isEmpty) {
        FaultSchedule schedule = busySchedule(0, Layout.regions("cbbaa", 5));
        World world = schedule.world();
        SimulatedNode node = world.node(5);
        node.kill();
        if (isEmpty) {
            node.mount(node.newDisk(), node.configDisk());
        }
        for (int step = 0; step < 10; step++) {
            schedule.sendThenSkip(40, 1000);
        }
        world.scheduler().runFor(10_000);

        List<Integer> sources = new ArrayList<>();
        world.network().watch((from, to, request) -> {
            if (from == node.id() && request.toString().matches("(ReadChunk|StreamFile).*attempts-.*")) {
                sources.add(to);
            }
        });
        node.start();
        world.scheduler().runFor(30_000);

        assertThat(sources).hasSizeGreaterThan(10).containsOnly(4);
    }

    /** Admission would otherwise take the longer answers for a queue. */
    @Test
    void everyNodeKnowsAWritesWayRoundACutLinkWithinSecondsAndNoLeadMoves() {
        forSeeds(Layout.regions("aabbc", 5), world -> {
            world.scheduler().runFor(60_000);
            assertWays(world, Map.of("aa", 10, "ab", 20, "ba", 20, "bb", 10, "ca", 70, "cb", 80));

            for (SimulatedNode one : nodesOf(world, "a")) {
                nodesOf(world, "b").forEach(other -> world.network().cutLink(one.id(), other.id()));
            }
            assertNoLeadMoves(world, 3000);
            assertWays(world, Map.of("aa", 60, "ab", 200, "ba", 190, "bb", 70, "ca", 120, "cb", 140));
            assertNoLeadMoves(world, 20_000);
        });
    }

    /** Its heartbeats pass, and it applies all that it gets. But counts would wait for it. */
    @Test
    void aFollowerWhoseEntriesAreHeldUpIsRelieved() {
        FaultSchedule schedule = busySchedule(0, Layout.regions("aabbc", 5));
        World world = schedule.world();
        Group group = world.group(ShardId.click(1));
        int leader = group.leaders().getFirst().node().id();
        SimulatedMember late = group.members().stream()
                .filter(member ->
                        member.duty() == Duty.COMPUTING && member.node().id() != leader)
                .findFirst()
                .orElseThrow();

        world.network().silenceDataLane(leader, late.node().id());
        for (int step = 0; step < 12; step++) {
            schedule.clickAds(10);
            world.scheduler().runFor(200);
        }

        assertThat(group.members())
                .filteredOn(member -> !member.equals(late) && member.duty() == Duty.COMPUTING)
                .hasSize(3);
    }

    /** By the zones of the gateway and the leader. Each of up to six hops adds up to 4 ms. */
    private static void assertWays(World world, Map<String, Integer> ms) {
        leads(world)
                .forEach((shard, leader) -> world.nodes().forEach(node -> {
                    String zones =
                            world.layout().zoneOf(node.id()) + world.layout().zoneOf(leader);
                    assertThat(node.router().writeWayMs(shard) - ms.get(zones))
                            .as(zones)
                            .isBetween(0L, 24L);
                }));
    }

    @Test
    void leadsFollowALastingChangeOfTheDistances() {
        forSeeds(Layout.regions("aabbc", 5), world -> {
            assertRests(world, "ab");
            world.network().setDistances(world.layout().withRoundTrips(List.of(40, 50, 10)));
            world.scheduler().runFor(60_000);
            assertRests(world, "bc");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "aabbc, 3, a",
        "aabbc, 3, b",
        "aabbc, 3, c",
        "aabbc, 5, a",
        "aabbc, 5, b",
        "aabbc, 5, c",
        "aaabbbccc, 3, a"
    })
    void aLostRegionStopsClicksForUnderThreeSecondsAndCountsForUnderFive(String zones, int replicas, String lost) {
        Runs.all(seeds(), seed -> "seed " + seed, seed -> {
            FaultSchedule schedule = busySchedule(seed, Layout.regions(zones, replicas));
            World world = schedule.world();
            for (Group group : world.groups()) {
                assertThat(group.members().stream()
                                .filter(member -> member.duty() == Duty.COMPUTING)
                                .map(member ->
                                        world.layout().zoneOf(member.node().id()))
                                .distinct())
                        .as("the regions that compute %s", group)
                        .hasSizeGreaterThan(1);
            }
            assertGoesOnWithout(schedule, nodesOf(world, lost));
            return seed;
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 4", "1, 5", "4, 5"})
    void soDoAnyTwoMachinesOfFiveWithFiveReplicas(int one, int other) {
        Runs.all(seeds(), seed -> "seed " + seed, seed -> {
            FaultSchedule schedule = busySchedule(seed, Layout.regions("aabbc", 5));
            assertGoesOnWithout(
                    schedule,
                    List.of(schedule.world().node(one), schedule.world().node(other)));
            return seed;
        });
    }

    private static FaultSchedule busySchedule(long seed, Layout layout) {
        Setup setup = new Setup(Setup.shardsOfEachKind(layout.zones().size()), layout, false, 200);
        FaultSchedule schedule = new FaultSchedule(
                seed,
                setup,
                _ -> Product.withRoster(Product.replicasWithRealOutbox(), World.founding(setup.spec(), layout)));
        for (int second = 0; second < 60; second++) {
            schedule.sendThenSkip(6, 1000);
            schedule.world().scheduler().runFor(800);
        }
        return schedule;
    }

    private static void assertGoesOnWithout(FaultSchedule schedule, List<SimulatedNode> lost) {
        World world = schedule.world();
        Scheduler scheduler = world.scheduler();
        long lostMs = scheduler.nowMs();
        lost.forEach(world.network()::isolate);
        schedule.clickAds(60);
        scheduler.runUntil(schedule.writers()::allAnswered, Inspector.PATIENCE_MS);
        long clicksMs = scheduler.nowMs() - lostMs;

        long throughMs = schedule.time().nowMs() + 1000;
        schedule.time().advanceTo(throughMs + 60_000);
        for (ShardId ledger : world.spec().initialMap().ledgerShards()) {
            new Inspector(world).await(ledger, new ReadStatus(), status -> status.watermarkMs() >= throughMs);
        }
        assertThat(clicksMs).as("until all clicks are confirmed").isLessThan(3000);
        assertThat(scheduler.nowMs() - lostMs).as("until all counts move").isLessThan(5000);

        world.network().heal();
        schedule.audit(schedule.sealAll());
    }

    /** A move is first repeated after 30 s, so a shorter watch would miss leads that go to and fro. */
    private static void assertRests(World world, String zones) {
        world.scheduler().runFor(60_000);
        assertEven(world, zones);
        assertNoLeadMoves(world, 65_000);
    }

    private static void assertNoLeadMoves(World world, long forMs) {
        Map<ShardId, Integer> leads = leads(world);
        for (long ms = 0; ms < forMs; ms += 500) {
            world.scheduler().runFor(500);
            assertThat(leads(world)).isEqualTo(leads);
        }
    }

    private static void assertEven(World world, String zones) {
        Map<ShardId, Integer> leads = leads(world);
        assertThat(leads).hasSameSizeAs(world.groups());
        assertThat(leads.values())
                .as("%s", leads)
                .allMatch(node -> zones.contains(world.layout().zoneOf(node)));
        for (Group group : world.groups()) {
            List<Integer> ofKind = leads.keySet().stream()
                    .filter(shard -> shard.kind() == group.shard().kind())
                    .map(leads::get)
                    .toList();
            int most = Collections.frequency(ofKind, leads.get(group.shard()));
            // With a region away, a shard may have no replica on the node that leads least.
            boolean isWhole = world.nodes().stream().allMatch(SimulatedNode::running);
            assertThat(nodesOf(world, zones))
                    .as("%s", leads)
                    .filteredOn(node -> isWhole || group.on(node.id()).serving())
                    .allMatch(node -> most - Collections.frequency(ofKind, node.id()) < 2);
        }
    }

    /** Each node's messages take up to 5 ms longer, anew in each second. */
    private static void jitter(World world) {
        world.nodes()
                .forEach(node -> world.network()
                        .impair(node.id(), world.scheduler().dice("jitter").nextInt(6), 0));
        world.scheduler().after(1000, () -> jitter(world));
    }

    private static Map<ShardId, Integer> leads(World world) {
        return world.groups().stream()
                .filter(group -> !group.leaders().isEmpty())
                .collect(Collectors.toMap(
                        Group::shard, group -> group.leaders().getFirst().node().id()));
    }

    static List<SimulatedNode> nodesOf(World world, String zones) {
        return world.nodes().stream()
                .filter(node -> zones.contains(world.layout().zoneOf(node.id())))
                .toList();
    }

    private static List<Long> seeds() {
        return LongStream.range(0, SEEDS).boxed().toList();
    }

    private static void forSeeds(Layout layout, Consumer<World> run) {
        ClusterSpec spec = Setup.shardsOfEachKind(layout.zones().size());
        Runs.all(seeds(), seed -> "seed " + seed, seed -> {
            run.accept(Product.worldOfLists(new Scheduler(seed), spec, layout, NumberList::new));
            return seed;
        });
    }
}
