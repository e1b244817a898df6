package clickledger.simulation;

import static clickledger.simulation.HealingCluster.AFTER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.PartDice;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One node goes, and comes back at a given step of the healing: the roster's change, and then each log that opens, each change of
 * voters and each replica that begins to serve. Others may restart at that moment, and it may go again.
 */
final class HealingSchedule {
    private static final List<String> ZONES = List.of("abcd", "aabbcc", "aabbccdd");

    /** Time is counted in ticks. */
    private static final long SLACK_MS = 1000;

    private final HealingCluster cluster;
    private final Scheduler scheduler;
    private final World world;
    private final PartDice dice;
    private final int returnStep;

    HealingSchedule(long seed, int returnStep) {
        this.returnStep = returnStep;
        String zones = ZONES.get((int) (seed % ZONES.size()));
        cluster = new HealingCluster(seed, zones, zones.length() > 6 ? 5 : 3);
        scheduler = cluster.scheduler;
        world = cluster.world;
        dice = scheduler.dice("healing");
    }

    /** Gives whether the healing had ended by that step. */
    boolean run() {
        cluster.start();
        Map<ShardId, Long> spread = spread();
        SimulatedNode victim = dice.chance(0.3)
                ? cluster.controlLeader()
                : dice.pick(world.nodes().stream()
                        .filter(node -> !cluster.shardsOf(node).isEmpty())
                        .toList());

        Runnable comeBack = loseIt(victim);
        assertThat(spread()).isEqualTo(spread);
        for (int step = 0; step < returnStep && !cluster.isWhole(); step++) {
            List<?> before = progress();
            cluster.await("the next step comes", () -> !progress().equals(before) || cluster.isWhole());
        }
        boolean hadEnded = cluster.isWhole();
        comeBack.run();
        restartOthers();
        TrustingOperator.watch(world, _ -> false);
        cluster.await("it is resumed", () -> cluster.duty(victim) == Roster.Duty.ACTIVE);

        if (dice.chance(0.3)) {
            scheduler.runFor(dice.nextInt(2000));
            loseIt(victim);
        }
        cluster.awaitWhole();
        assertThat(spread()).isEqualTo(spread);
        assertThat(cluster.shardsOf(victim).isEmpty()).isEqualTo(cluster.isLost(victim));
        assertThat(world.nodes()).filteredOn(cluster::isLost).isSubsetOf(victim);
        cluster.assertAllConfirmedIsKept();
        return hadEnded;
    }

    private Runnable loseIt(SimulatedNode victim) {
        Runnable comeBack = takeAway(victim);
        long goneMs = scheduler.nowMs();
        cluster.await("it is lost", () -> cluster.isLost(victim));
        assertThat(scheduler.nowMs() - goneMs).isGreaterThanOrEqualTo(AFTER_MS - SLACK_MS);
        return comeBack;
    }

    private Runnable takeAway(SimulatedNode victim) {
        return switch (dice.nextInt(4)) {
            case 0 -> {
                victim.pause();
                yield victim::resume;
            }
            case 1 -> {
                world.network().isolate(victim);
                yield world.network()::heal;
            }
            case 2 -> {
                victim.mount(victim.newDisk(), victim.configDisk());
                yield victim::start;
            }
            default -> {
                victim.crash();
                yield victim::start;
            }
        };
    }

    /** Only the programs die, so that no disk is in doubt beside an empty one. */
    private void restartOthers() {
        List<SimulatedNode> restarted = switch (dice.nextInt(4)) {
            case 0 -> world.nodes();
            case 1 -> List.of(cluster.controlLeader());
            case 2 -> List.of(dice.pick(world.nodes()));
            default -> List.of();
        };
        restarted.forEach(SimulatedNode::kill);
        scheduler.runFor(dice.nextInt(3000));
        restarted.forEach(SimulatedNode::start);
    }

    private List<?> progress() {
        return world.groups().stream()
                .map(group -> List.of(
                        group.members().stream()
                                .map(member -> List.of(member.raft().isPresent(), member.serving()))
                                .toList(),
                        group.leaders().stream()
                                .map(leader ->
                                        leader.raft().orElseThrow().status().voters())
                                .toList()))
                .toList();
    }

    private Map<ShardId, Long> spread() {
        return world.shards().stream().collect(Collectors.toMap(Function.identity(), cluster::zonesOf));
    }
}
