package clickledger.core.backup;

import clickledger.core.clicks.ClickProgress;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.SourcePosition;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint of every shard, from which a whole cluster can start. They must be taken in the order control, ledger,
 * click and control again, so that nothing in one rests on what a later one lacks. The two of the control shard are
 * then joined into one.
 *
 * @param checkpoints in the order of {@link ShardMap#allShards}
 * @param leaptMs the sum of all forward leaps of the cluster time, once the checkpoints had been taken
 * @param askedAtMs the earliest time on any clock when the ledger and click shards were asked for theirs; 0 if it was not noted
 * @param numbers for each file that each checkpoint lists, the number that its name in the backup ends with, or 0. Null if all are 0
 */
@Format("backup.snapshot")
public record Snapshot(
        ClusterSpec spec,
        List<Checkpoint> checkpoints,
        @Since(1) long leaptMs,
        @Since(2) long askedAtMs,
        @Since(4) @Nullable List<List<Long>> numbers) {
    public Snapshot(ClusterSpec spec, List<Checkpoint> checkpoints, long leaptMs, long askedAtMs) {
        this(spec, checkpoints, leaptMs, askedAtMs, null);
    }

    /** Of every file that the shard's checkpoint lists. None if it lacks the shard. */
    public Map<FileRef, Long> numbersOf(ShardId shard) {
        Map<FileRef, Long> byFile = new HashMap<>();
        int at = shardMap().allShards().indexOf(shard);
        List<FileRef> files = at < 0 ? List.of() : checkpoints.get(at).files();
        for (int i = 0; i < files.size(); i++) {
            byFile.put(files.get(i), numbers == null ? 0 : numbers.get(at).get(i));
        }
        return byFile;
    }

    /** The shards that it has checkpoints of. */
    public ShardMap shardMap() {
        return spec.initialMap();
    }

    /** The spec of a new cluster that goes on from here. */
    public ClusterSpec specOfRestored(String clusterId) {
        return spec.restoredAs(
                clusterId,
                shardMap().ledgerShards().stream()
                        .map(ledger -> LedgerReplica.lastPublish(spec, of(ledger)))
                        .toList());
    }

    public Checkpoint of(ShardId shard) {
        return checkpoints.get(shardMap().allShards().indexOf(shard));
    }

    /** Every attempt, verdict, rule, token, budget change and seal from before this time is in the snapshot. Some later ones may be. */
    public long completeThroughMs() {
        return askedAtMs == 0 ? stampMs() : Math.min(stampMs(), askedAtMs);
    }

    /** The stamp that all click shards had reached. It lies in the future if the cluster time has been there. */
    public long stampMs() {
        return clicks().values().stream()
                .mapToLong(ClickProgress::stampMs)
                .min()
                .orElseThrow();
    }

    public Snapshot askedAt(long timeMs) {
        return new Snapshot(spec, checkpoints, leaptMs, timeMs, numbers);
    }

    /** Says why the checkpoints don't fit: each click id must have one owner, and each ledger shard must stand where
     * each click shard can go on from. */
    public Optional<String> misfit() {
        ByShard<ClickProgress> clicks = clicks();
        for (ShardId shard : shardMap().clickShards()) {
            if (!clicks.get(shard).births().equals(shardMap().ancestryOf(shard).births())) {
                return Optional.of(shard + " is handing click ids over to a new shard");
            }
        }
        for (ShardId ledger : shardMap().ledgerShards()) {
            ByShard<SourcePosition> sources = LedgerReplica.sources(spec, of(ledger));
            for (ShardId source : shardMap().clickShards()) {
                long applied = sources.get(source).batch();
                long dropped = clicks.get(source).dropped().get(ledger);
                if (applied < dropped || applied > clicks.get(source).batches()) {
                    return Optional.of(ledger + " stands at batch " + applied + " of " + source
                            + ", which can go on only from " + dropped + " to "
                            + clicks.get(source).batches());
                }
            }
        }
        return Optional.empty();
    }

    private ByShard<ClickProgress> clicks() {
        return ByShard.of(shardMap().clickShards(), shard -> ClickProgress.of(of(shard)));
    }
}
