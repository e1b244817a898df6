package clickledger.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.control.ControlReplica;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A control shard of one replica, on the manual clock. It reaches no other shard unless a test overrides that. */
public class LoneControl extends LoneContext<MemoryFileStore> implements Shards {
    private final Replica.Factory factory;
    private Replica replica;
    private @Nullable Checkpoint saved;
    private long index;

    public LoneControl(ClusterSpec spec) {
        this(spec, ControlReplica::new);
    }

    @SuppressWarnings("this-escape")
    public LoneControl(ClusterSpec spec, Replica.Factory factory) {
        super(ShardId.CONTROL, spec, new MemoryFileStore());
        this.factory = factory;
        replica = factory.open(this, null);
        loop.execute(() -> replica.leadershipChanged(true));
    }

    /** Drops all that is not in a fresh checkpoint, and leads again. */
    public void restart() {
        startFrom(checkpoint());
    }

    public Checkpoint checkpoint() {
        ask(new SaveCheckpoint());
        loop.run(0);
        return Objects.requireNonNull(saved);
    }

    public void startFrom(Checkpoint checkpoint) {
        loop = new ManualLoop();
        replica = factory.open(this, checkpoint);
        replica.leadershipChanged(true);
    }

    public void lead(boolean leading) {
        replica.leadershipChanged(leading);
    }

    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> send(Request<R> request) {
        return (CompletableFuture<R>) replica.handle(request);
    }

    /** For a request that is answered at once. Throws its {@link Refusal}. */
    public synchronized <R> R ask(Request<R> request) {
        CompletableFuture<R> answer = send(request);
        if (answer.isCompletedExceptionally()) {
            throw Refusal.of(answer.exceptionNow());
        }
        return answer.resultNow();
    }

    /** How many entries were logged. */
    public long entries() {
        return index;
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        return completedFuture(replica.apply(++index, entry));
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        saved = checkpoint;
        return completedFuture(Done.DONE);
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return voters();
    }

    @Override
    public OptionalLong trustedNowMs() {
        return OptionalLong.empty();
    }

    @Override
    public boolean diskLow() {
        return false;
    }
}
