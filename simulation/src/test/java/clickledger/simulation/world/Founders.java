package clickledger.simulation.world;

import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.identity.IdentityFiles;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the nodes have recorded of the first disks, on any of their machines. */
public final class Founders {
    private final World world;
    private final Map<List<MemberId>, Set<Integer>> recorders = new HashMap<>();

    Founders(World world) {
        this.world = world;
    }

    /** Whether some node knows of an agreement, and another has yet to learn whether its disk founds. */
    public boolean someoneLags() {
        return world.nodes().stream()
                        .flatMap(node -> IdentityFiles.firstDisks(node.configDisk()).stream())
                        .anyMatch(FirstDisks::agreed)
                && world.nodes().stream().anyMatch(Founders::isBlank);
    }

    /** Comes before the node writes the list. */
    void records(SimulatedNode node, FirstDisks next) {
        Set<Integer> nodes = recorders.computeIfAbsent(next.disks(), _ -> new HashSet<>());
        nodes.add(node.id());
        world.scheduler()
                .check(
                        !next.agreed()
                                || world.definition().founders().stream()
                                        .allMatch(founder -> nodes.contains(founder.id())),
                        Invariant.ONE_FOUNDING,
                        () -> "node " + node.id() + " takes " + next.disks() + " for agreed, which only " + nodes
                                + " have recorded");
        IdentityFiles.firstDisks(node.configDisk())
                .ifPresent(before -> world.scheduler()
                        .check(
                                before.agreed()
                                        ? next.equals(before)
                                        : next.agreed()
                                                || next.disks().equals(before.disks())
                                                || (!isWhole(before) && isWhole(next)),
                                Invariant.ONE_FOUNDING,
                                () -> "node " + node.id() + " records " + next + " after " + before));
    }

    private boolean isWhole(FirstDisks list) {
        return list.disks().size() == world.definition().founders().size();
    }

    private static boolean isBlank(SimulatedNode node) {
        try {
            return DiskLabel.read(node.dataDisk().copy()).map(DiskLabel::blank).orElse(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
