package clickledger.cluster.host;

import clickledger.cluster.compare.ComparedReplica;
import clickledger.cluster.compare.DivergenceDetector;
import clickledger.cluster.life.Ending;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.ShardId;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** All that the comparison of replicas knows of a run, and can do to it. */
record ComparedInstance(ReplicaInstance run, ShardId shard, int node) implements ComparedReplica {
    static DivergenceDetector detectorOf(ReplicaInstance run, HostServices services) {
        ComparedInstance compared = new ComparedInstance(run, run.shard, services.self());
        return new DivergenceDetector(compared, services.loop(), services.shards(), services.replaysOf(run.shard));
    }

    /** Every voter computes. */
    @Override
    public Quorum quorum() {
        return new Quorum(run.member.status().voterNodes());
    }

    @Override
    public long appliedIndex() {
        return run.appliedIndex();
    }

    @Override
    public boolean isLeading() {
        return run.isLeading();
    }

    @Override
    public boolean hasEnded() {
        return run.ending.isDone();
    }

    @Override
    public boolean checkpointIsOverdue() {
        return run.checkpoints.isOverdue();
    }

    @Override
    public CompletableFuture<OptionalLong> secondChecksum(String file) {
        return run.upkeep.secondChecksum(file);
    }

    @Override
    public boolean hasCopied(String name) {
        return run.folder.hasCopied(name);
    }

    @Override
    public void compared() {
        run.checkpoints.storeIfDue();
    }

    @Override
    public void replay() {
        run.end(new Ending.Disputed());
    }

    @Override
    public void disown(Derived kind, String reason, @Nullable String disguisedFile) {
        run.end(new Ending.Disowned(kind, reason, true, disguisedFile));
    }
}
