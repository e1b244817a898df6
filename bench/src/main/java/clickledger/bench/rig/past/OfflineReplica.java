package clickledger.bench.rig.past;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a shard's logic on the calling thread, with no log, no peer and no timer. */
final class OfflineReplica implements ReplicaContext, Loop, Shards {
    private final ShardId shard;
    private final ClusterSpec spec;
    private final FileStore files;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Replica replica;
    private long index;
    private @Nullable Checkpoint saved;

    OfflineReplica(ShardId shard, ClusterSpec spec, FileStore files, Replica.Factory factory) {
        this.shard = shard;
        this.spec = spec;
        this.files = files;
        replica = factory.open(this, null);
    }

    void lead() {
        replica.leadershipChanged(true);
    }

    /** Returns once all the work that follows from the request is done. */
    @SuppressWarnings("unchecked")
    <R> R ask(Request<R> request) {
        return (R) finish(replica.handle(request));
    }

    void apply(Object entry) {
        finish(log(entry));
    }

    Checkpoint checkpoint() {
        ask(new SaveCheckpoint());
        return Objects.requireNonNull(saved);
    }

    private Object finish(CompletableFuture<?> work) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        if (!work.isDone()) {
            throw new IllegalStateException(shard + " waits for a timer or a peer");
        }
        return work.join();
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        return background(() -> replica.apply(++index, entry));
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        saved = checkpoint;
        return readBarrier();
    }

    @Override
    public <T> CompletableFuture<T> background(Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            try {
                result.complete(work.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public <T> CompletableFuture<T> query(Callable<T> work) {
        return background(work);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {}

    @Override
    public long elapsedMs() {
        return 0;
    }

    @Override
    public ShardId shard() {
        return shard;
    }

    @Override
    public int node() {
        return 1;
    }

    @Override
    public ClusterSpec spec() {
        return spec;
    }

    @Override
    public Loop loop() {
        return this;
    }

    @Override
    public FileStore files() {
        return files;
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    public int formatVersion() {
        return FormatVersion.newest();
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        return CompletableFuture.completedFuture(Done.DONE);
    }

    @Override
    public List<Integer> voters() {
        return List.of(node());
    }

    @Override
    public List<Integer> servingNodes(ShardId of) {
        return voters();
    }

    @Override
    public OptionalLong trustedNowMs() {
        return OptionalLong.empty();
    }

    @Override
    public long clockLagMs() {
        return 0;
    }

    @Override
    public void mended(Derived state, String what) {
        throw new IllegalStateException(shard + " found that " + what);
    }

    @Override
    public boolean diskLow() {
        return false;
    }

    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId of, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId of, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return noPeer();
    }

    private static <R> CompletableFuture<R> noPeer() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "there is no other replica"));
    }
}
