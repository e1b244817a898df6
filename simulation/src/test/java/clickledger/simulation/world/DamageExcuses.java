package clickledger.simulation.world;

import clickledger.cluster.host.HostReport;
import clickledger.core.replica.Derived;
import clickledger.core.replica.ShardId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Which mends of one node a fault explains: those of a shard with damage, that were told while the damage lasted. */
public final class DamageExcuses {
    /** The mend that ended the damage has been told by then. */
    private static final long LAST_MENDS_MS = 2000;

    private record Kind(ShardId shard, String label) {}

    private final SimulatedNode node;

    /** By the scheduler's time, since the node's own clock may be wrong. It has every shard that was ever damaged. */
    private final Map<ShardId, Long> excusedUntilMs = new HashMap<>();

    private final Set<Kind> explained = new HashSet<>();
    private final Set<Kind> unexplained = new HashSet<>();

    DamageExcuses(SimulatedNode node) {
        this.node = node;
    }

    /** A report keeps only the last mend of a kind, so this asks about all that the node has told of. */
    public boolean explain(HostReport.Mended mend) {
        Kind kind = new Kind(mend.shard(), mend.kind());
        return explained.contains(kind) && !unexplained.contains(kind);
    }

    void begin(Collection<ShardId> shards) {
        shards.forEach(shard -> excusedUntilMs.put(shard, Long.MAX_VALUE));
    }

    /** For a disk that may be a copy from the time of some damage. */
    void resume() {
        excusedUntilMs.replaceAll((_, _) -> Long.MAX_VALUE);
    }

    void end() {
        excusedUntilMs.replaceAll((_, untilMs) -> Math.min(untilMs, nowMs() + LAST_MENDS_MS));
    }

    void told(ShardId shard, String label, String detail) {
        boolean excused = nowMs() <= excusedUntilMs.getOrDefault(shard, Long.MIN_VALUE)
                || (label.equals(Derived.DAMAGED_FILE.label())
                        && node.world().awaitedFiles().explain(new SimulatedMember(node, shard), detail));
        (excused ? explained : unexplained).add(new Kind(shard, label));
    }

    private long nowMs() {
        return node.world().scheduler().nowMs();
    }
}
