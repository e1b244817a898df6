package clickledger.simulation;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Asks for more click shards, and sometimes thinks better of it. */
final class GrowthOperator {
    private static final int MOST_NEW_SHARDS = 3;
    private static final int LONGEST_GAP_MS = 6000;
    private static final String CONSENT = "lost-disks-are-gone";
    private static final long CONSENT_TAKEN_MS = 15_000;

    private final World world;
    private final PartDice dice;
    private final Inspector inspector;
    private final int firstShards;
    private boolean stopped;

    GrowthOperator(World world) {
        this.world = world;
        dice = world.scheduler().dice("growth");
        inspector = new Inspector(world);
        firstShards = world.spec().initialMap().clickShards().size();
    }

    /** At random moments from now on. A number that has been reached calls the next plan off. */
    void start() {
        Scheduler scheduler = world.scheduler();
        scheduler.after(dice.nextInt(LONGEST_GAP_MS), () -> {
            if (!stopped) {
                int shards = firstShards + (dice.chance(0.5) ? MOST_NEW_SHARDS : dice.nextInt(MOST_NEW_SHARDS));
                scheduler.trace(() -> "the operator asks for " + shards + " click shards");
                var _ = world.outside().callLeader(ShardId.CONTROL, new RosterChange.WantClickShards(shards), 1000);
                start();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** For a healed cluster, as are those below. */
    void want(int newShards) {
        inspector.ask(ShardId.CONTROL, new RosterChange.WantClickShards(firstShards + newShards));
    }

    /** On a node that is only cut off. It gives up no disk, and must not wait there for a later loss. */
    void consentInVain() {
        Scheduler scheduler = world.scheduler();
        SimulatedNode node = world.node(1 + dice.nextInt(world.nodes().size()));
        world.network().isolate(node);
        scheduler.runFor(1500);
        try {
            node.dataDisk().replace(CONSENT, new byte[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        inspector.check(
                scheduler.runUntil(() -> !node.dataDisk().exists(CONSENT), CONSENT_TAKEN_MS),
                Invariant.NOTHING_IS_LEFT_OVER,
                () -> "node " + node.id() + " keeps " + CONSENT);
        world.network().heal();
    }

    /** Waits until nothing more is to happen, and every node knows the map. */
    void awaitEnd() {
        Roster last = inspector.await(
                ShardId.CONTROL,
                new RosterChange.Read(),
                roster -> roster.growthOrNone().plan() == null
                        && roster.shardMap(world.spec()).clickShards().size()
                                >= roster.growthOrNone().wantedShards());
        inspector.check(
                world.scheduler()
                        .runUntil(
                                () -> world.agreesOnRoster() && world.roster().version() >= last.version(),
                                Inspector.PATIENCE_MS),
                Invariant.LIVE_AFTER_HEALING,
                () -> "a node never hears of " + last);
    }
}
