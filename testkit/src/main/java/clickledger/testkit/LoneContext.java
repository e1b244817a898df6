package clickledger.testkit;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The world of a shard's only replica, on node 1. The test supplies its log and its checkpoints. */
public abstract class LoneContext<F extends FileStore> implements ReplicaContext {
    protected final ClusterSpec spec;
    protected final F files;

    /** A test replaces it to drop all unfinished work, as a crash does. */
    protected ManualLoop loop = new ManualLoop();

    private final ShardId shard;
    private final List<Derived> mends = new ArrayList<>();

    protected LoneContext(ShardId shard, ClusterSpec spec, F files) {
        this.shard = shard;
        this.spec = spec;
        this.files = files;
    }

    protected static <R> CompletableFuture<R> noPeer() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "there is no other node"));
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
    public ManualLoop loop() {
        return loop;
    }

    @Override
    public F files() {
        return files;
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        return CompletableFuture.completedFuture(Done.DONE);
    }

    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore) {
        return noPeer();
    }

    @Override
    public List<Integer> voters() {
        return List.of(node());
    }

    @Override
    public int formatVersion() {
        return FormatVersion.newest();
    }

    @Override
    public long clockLagMs() {
        return 0;
    }

    @Override
    public void mended(Derived kind, String detail) {
        mends.add(kind);
    }

    /** What its replicas have mended, in order. */
    public List<Derived> mends() {
        return mends;
    }
}
