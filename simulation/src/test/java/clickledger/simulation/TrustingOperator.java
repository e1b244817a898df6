package clickledger.simulation;

import clickledger.simulation.world.Group;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.function.Predicate;

/**
 * Runs {@code nodes trust} only where docs/internals/forks.md says that a shard waits for it. A word frees every leaderless shard of
 * its node, so none comes while a shard that must resume by itself has yet to. A stall of that one is thus never cured.
 */
final class TrustingOperator {
    private static final long LOOK_MS = 1000;

    /** The status advises a word after 3 s. */
    private static final int LOOKS_BEFORE_A_WORD = 4;

    private final World world;
    private final Predicate<SimulatedNode> isHarmed;
    private final Predicate<SimulatedNode> isSilent;
    private int looks;

    /**
     * @param isHarmed whether the node may have lost a log, or have an old one
     * @param isSilent whether a harmed node may also not answer for a log that it has lost
     */
    TrustingOperator(World world, Predicate<SimulatedNode> isHarmed, Predicate<SimulatedNode> isSilent) {
        this.world = world;
        this.isHarmed = isHarmed;
        this.isSilent = isSilent;
    }

    /** For nodes that stay away. */
    static void watch(World world, Predicate<SimulatedNode> isGone) {
        new TrustingOperator(world, isGone, isGone).watch();
    }

    void watch() {
        world.scheduler().after(LOOK_MS, () -> {
            look();
            watch();
        });
    }

    /** Call it once a second. */
    void look() {
        List<Group> waiting = world.groups().stream()
                .filter(group -> group.leaders().isEmpty())
                .toList();
        boolean isNeeded = !waiting.isEmpty()
                && world.nodes().stream().allMatch(isHarmed.or(SimulatedNode::running))
                && waiting.stream().allMatch(group -> group.awaitsAWord(isHarmed, isSilent));
        looks = isNeeded ? looks + 1 : 0;
        if (looks == LOOKS_BEFORE_A_WORD) {
            looks = 0;
            world.nodes().stream()
                    .filter(node -> !isHarmed.test(node) && node.isInDoubt())
                    .forEach(SimulatedNode::trust);
        }
    }
}
