package clickledger.simulation;

import clickledger.cluster.host.HostReport;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Sound replicas make the same of the same log, so none may have been outvoted unless a test planted a wrong value on it. */
record MendAudit(Inspector inspector) {
    /** These need no fault of the node that tells of them. {@link LedgerAudit} objects to the entries of a needless one. */
    private static final Set<String> BLAMELESS = Set.of(Derived.COUNTS.label());

    /** These need a wrong value on any node. */
    private static final Set<String> AFTER_A_WRONG_VALUE = Set.of(Derived.BATCH.label(), Derived.DECISION.label());

    /** A file that rots before it is read back seems wrongly written. */
    private static final Set<String> AFTER_DAMAGE = Set.of(Derived.ARCHIVE_FILE.label(), Derived.DAMAGED_FILE.label());

    void run() {
        run((node, _) -> node.hasMiscounted());
    }

    /** The other replicas on the victim's node must be as sound as any. */
    void runBeside(SimulatedMember victim) {
        run((node, shard) -> new SimulatedMember(node, shard).equals(victim));
    }

    private void run(BiPredicate<SimulatedNode, ShardId> isPlanted) {
        boolean isSound = inspector.world().nodes().stream().noneMatch(SimulatedNode::hasMiscounted);
        for (SimulatedNode node : inspector.world().nodes()) {
            if (node.running()) {
                List<HostReport.Mended> mends = node.report().mends().stream()
                        .filter(mend -> !isPlanted.test(node, mend.shard()))
                        .filter(mend -> !BLAMELESS.contains(mend.kind()))
                        .filter(mend -> isSound || !AFTER_A_WRONG_VALUE.contains(mend.kind()))
                        .filter(mend -> !(AFTER_DAMAGE.contains(mend.kind())
                                && node.excuses().explain(mend)))
                        .toList();
                inspector.checkEqual(
                        mends, List.of(), Invariant.REPLICAS_AGREE, "what node " + node.id() + " has mended");
            }
        }
    }
}
