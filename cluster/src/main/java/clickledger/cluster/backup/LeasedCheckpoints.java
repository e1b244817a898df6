package clickledger.cluster.backup;

import clickledger.core.replica.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The checkpoints whose files replicas keep for one round of a backup, however long it takes to copy them. For any thread. */
final class LeasedCheckpoints implements AutoCloseable {
    private static final Duration LEASE = Duration.ofMinutes(10);
    private static final Duration RENEWAL = Duration.ofMinutes(1);

    private record Lease(int node, long index) {}

    private final BackupSource source;
    private final Map<ShardId, Lease> leases = Collections.synchronizedMap(new LinkedHashMap<>());
    private final AtomicLong renewedMs;

    LeasedCheckpoints(BackupSource source) {
        this.source = source;
        renewedMs = new AtomicLong(source.elapsedMs());
    }

    /** Says whether the node keeps that checkpoint's files. */
    boolean take(ShardId shard, int node, long index) {
        renewIfDue();
        boolean granted = source.lease(shard, node, index, LEASE);
        if (granted) {
            leases.put(shard, new Lease(node, index));
        }
        return granted;
    }

    boolean has(ShardId shard) {
        return leases.containsKey(shard);
    }

    /** A lease that is lost shows as a file that no replica gives. */
    void renewIfDue() {
        long lastMs = renewedMs.get();
        long nowMs = source.elapsedMs();
        if (nowMs - lastMs >= RENEWAL.toMillis() && renewedMs.compareAndSet(lastMs, nowMs)) {
            extendAll(LEASE);
        }
    }

    @Override
    public void close() {
        extendAll(Duration.ZERO);
    }

    private void extendAll(Duration time) {
        List<Map.Entry<ShardId, Lease>> all;
        synchronized (leases) {
            all = List.copyOf(leases.entrySet());
        }
        all.forEach(each -> source.lease(
                each.getKey(), each.getValue().node(), each.getValue().index(), time));
    }
}
