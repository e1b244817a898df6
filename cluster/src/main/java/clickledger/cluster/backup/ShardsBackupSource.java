package clickledger.cluster.backup;

import clickledger.cluster.files.RemoteReplica;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The cluster as one of its nodes reaches it. A subclass says how to wait, so that the simulation sends the same requests. */
public abstract class ShardsBackupSource implements BackupSource {
    protected static final long TIMEOUT_MS = 2000;

    protected final Shards shards;
    private final ClusterSpec spec;

    protected ShardsBackupSource(ClusterSpec spec, Shards shards) {
        this.spec = spec;
        this.shards = shards;
    }

    /** Waits for the answer, or throws a {@link Refusal}. */
    protected abstract <R> R once(CompletableFuture<R> call);

    /** Makes the call again for as long as a failover may take. */
    protected abstract <R> R repeated(Supplier<CompletableFuture<R>> call);

    public <R> R askControl(Request<R> request) {
        return repeated(() -> shards.callLeader(ShardId.CONTROL, request, TIMEOUT_MS));
    }

    /** The voters, once one of them serves and has copied its old files. Until then a former voter may have the last copy. */
    public static List<Integer> witnesses(Shards shards, ShardId shard) {
        List<Integer> voters = shards.votingNodes(shard);
        boolean isAnyWhole = shards.servingNodes(shard).stream()
                .anyMatch(node -> voters.contains(node) && !shards.lacksOldFiles(node, shard));
        return isAnyWhole ? voters : List.of();
    }

    /** Those that have a replica of the shard, be they up or not. None if that is unknown. */
    public List<Integer> voters(ShardId shard) {
        return shards.votingNodes(shard);
    }

    protected List<ShardId> clickShards() {
        return shards.heardMap().orElseGet(spec::initialMap).clickShards();
    }

    @Override
    public ClusterSpec spec() {
        return spec;
    }

    @Override
    public Optional<String> sealHash(int period) {
        return askControl(new ListPeriods(period, 1)).periods().stream()
                .findFirst()
                .map(PeriodStatus::seal)
                .map(Seal::hash);
    }

    @Override
    public List<Integer> nodes(ShardId shard) {
        return shards.servingNodes(shard);
    }

    @Override
    public List<Integer> witnesses(ShardId shard) {
        return witnesses(shards, shard);
    }

    @Override
    public Optional<Checkpoint> checkpoint(ShardId shard, int node) {
        try {
            return Optional.of(once(new RemoteReplica(shards, shard, node).checkpoint()));
        } catch (Refusal _) {
            return Optional.empty();
        }
    }

    @Override
    public long askForCheckpoint(ShardId shard) {
        return repeated(() -> shards.callLeader(shard, new SaveCheckpoint(), TIMEOUT_MS))
                .index();
    }

    @Override
    public byte[] piece(ShardId shard, int node, FileRef file, long offset) throws IOException {
        try {
            return once(new RemoteReplica(shards, shard, node).piece(file.name(), file.sizeBytes(), offset));
        } catch (Refusal refusal) {
            String problem = "node " + node + " doesn't give it: " + refusal.getMessage();
            throw refusal.code() == Refusal.Code.NOT_FOUND
                    ? new FileNotFoundException(problem)
                    : new IOException(problem);
        }
    }

    @Override
    public boolean lease(ShardId shard, int node, long index, Duration time) {
        try {
            once(new RemoteReplica(shards, shard, node).lease(index, time.toMillis()));
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    @Override
    public void hold(Duration time) {
        repeated(() -> Futures.each(
                clickShards(), shard -> shards.callLeader(shard, new HoldBatches(time.toMillis()), TIMEOUT_MS)));
    }
}
