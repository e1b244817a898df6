package clickledger.simulation;

import static clickledger.simulation.world.Invariant.LIVE_AFTER_HEALING;

import clickledger.cluster.aside.DroppedTerms;
import clickledger.cluster.aside.SetAside;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.Objects;

/** For schedules that lose no history. It allows what docs/set-aside.md lists without a loss, item by item. */
record SetAsideAudit(World world) {
    void run() {
        boolean replaced = world.scheduler()
                .runUntil(() -> world.groups().stream().allMatch(Group::logsEndAlike), Inspector.PATIENCE_MS);
        world.scheduler().check(replaced, LIVE_AFTER_HEALING, () -> "a log keeps a deposed leader's entries");
        world.scheduler().runFor(1000);
        new SetAsideOperator(world)
                .listByNode()
                .forEach((node, items) -> items.forEach(item -> world.scheduler()
                        .check(
                                item.rows() == null ? node.hasHadBadDisk() : isLastWriteBeforeAWord(node, item),
                                LIVE_AFTER_HEALING,
                                () -> "node " + node.id() + " has set aside " + item
                                        + ", though no history was lost")));
    }

    /** Damage may hide that write. A term is the time of its election. */
    private boolean isLastWriteBeforeAWord(SimulatedNode node, SetAside.Item item) {
        String problem = Objects.requireNonNullElse(item.problem(), "");
        boolean isHidden = item.rows() == 0 && problem.contains("fails its checksums") && node.hasHadBadDisk();
        return (isHidden || problem.startsWith("nothing need be lost"))
                && DroppedTerms.lastTerm(node.dataDisk(), item) < world.lastWordMs();
    }
}
