package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.NumberList;
import clickledger.cluster.members.Healing;
import clickledger.cluster.members.Roster;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Layout;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Lists in zones, of which one is written to all the time. */
final class HealingCluster {
    static final ShardId LIST = ShardId.click(0);
    static final long AFTER_MS = 20_000;

    private static final long POLL_MS = 10;

    final Scheduler scheduler;
    final World world;
    final Inspector inspector;
    private final Set<Long> confirmed = new HashSet<>();

    /** Takes a letter for each node's zone. */
    HealingCluster(long seed, String zones, int replicas) {
        this(seed, zones, replicas, FormatVersion.newest());
    }

    HealingCluster(long seed, String zones, int replicas, int formatVersion) {
        scheduler = new Scheduler(seed);
        Layout layout = Layout.regions(zones, replicas).withRoundTrips(List.of());
        ClusterSpec spec = Setup.shardsOfEachKind(2);
        Roster newest = World.founding(spec, layout);
        Replica.Factory lists = Product.withRoster(
                NumberList::new,
                new Roster(0, replicas, newest.lastId(), newest.seats(), newest.targets(), formatVersion, null));
        world = new World(scheduler, spec, layout, (context, checkpoint) -> lists.open(context, checkpoint));
        world.beginWithFormat(formatVersion);
        inspector = new Inspector(world);
        world.nodes().forEach(node -> node.setHealAfter(AFTER_MS / 1000 + "s"));
    }

    HealingCluster start() {
        awaitWhole();
        add(0);
        await("files are written", () -> confirmed.size() > 30);
        return this;
    }

    Roster.Duty duty(SimulatedNode node) {
        return world.roster().seat(node.id()).duty();
    }

    boolean isLost(SimulatedNode node) {
        return duty(node) == Roster.Duty.LOST;
    }

    Healing healing() {
        return inspector.ask(ShardId.CONTROL, new Healing.Read());
    }

    SimulatedNode controlLeader() {
        Group control = world.group(ShardId.CONTROL);
        await("the control shard has one leader", () -> control.leaders().size() == 1);
        return control.leaders().getFirst().node();
    }

    List<ShardId> shardsOf(SimulatedNode node) {
        return world.roster().targets().stream()
                .filter(target -> target.nodes().contains(node.id()))
                .map(Roster.Target::shard)
                .toList();
    }

    long zonesOf(ShardId shard) {
        return world.roster().nodesOf(shard).stream()
                .map(world.layout()::zoneOf)
                .distinct()
                .count();
    }

    void await(String what, BooleanSupplier condition) {
        long endMs = scheduler.nowMs() + AFTER_MS + Inspector.PATIENCE_MS;
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.nowMs())
                    .as(() -> what + ": " + world.roster() + " " + world.groups())
                    .isLessThan(endMs);
            scheduler.runFor(POLL_MS);
        }
    }

    boolean isWhole() {
        return world.groups().stream()
                .allMatch(group -> group.isPlaced() && group.members().stream().allMatch(SimulatedMember::serving));
    }

    void awaitWhole() {
        await("every replica serves in its place", this::isWhole);
    }

    /** Each replica by itself. */
    void assertAllConfirmedIsKept() {
        Set<Long> wanted = Set.copyOf(confirmed);
        for (SimulatedMember member : world.group(LIST).members()) {
            inspector.await(
                    LIST,
                    member,
                    new NumberList.Read(false),
                    numbers -> Set.copyOf(numbers.all()).containsAll(wanted));
        }
    }

    private void add(long number) {
        var _ = world.outside()
                .callLeader(LIST, new NumberList.Add(number, 500), 1000)
                .thenRun(() -> confirmed.add(number));
        scheduler.after(number < 50 ? 50 : 500, () -> add(number + 1));
    }
}
