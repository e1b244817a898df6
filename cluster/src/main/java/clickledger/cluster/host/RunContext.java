package clickledger.cluster.host;

import clickledger.cluster.raft.LogBase;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The real world, as one run of a replica sees it. */
record RunContext(ReplicaRun run, HostServices services) implements ReplicaContext, Shards {
    @Override
    public ShardId shard() {
        return run.shard;
    }

    @Override
    public int node() {
        return services.self();
    }

    @Override
    public ClusterSpec spec() {
        return services.config().spec();
    }

    @Override
    public Loop loop() {
        return run.loop;
    }

    @Override
    public FileStore files() {
        return run.files;
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        return run.applier.propose(entry);
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        return run.applier.readBarrier();
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        Optional<LogBase> base = run.applier.baseAt(checkpoint.index());
        List<FileRef> files = List.copyOf(checkpoint.files());
        return run.loop.blocking(() -> {
            if (base.isPresent()) {
                run.folder.writeManifest(new Manifest(base.get(), checkpoint.state(), files));
            } else if (run.folder.manifest() != null || checkpoint.index() > 0) {
                throw new IllegalArgumentException("a checkpoint at entry " + checkpoint.index() + " is out of order");
            }
            return Done.DONE;
        });
    }

    /** Not paced: these copies must keep up with the clicks, whatever their rate. */
    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file) {
        Pacer pacer = new Pacer(run.fetchPace.bytesPerSecond(file.sizeBytes(), run.loop.elapsedMs()));
        FileCopier copier = new FileCopier(services, run.shard, run.files, pacer.until(run.loop::isStopped));
        return run.loop.blocking(() -> {
            copier.copy(node, file);
            return Done.DONE;
        });
    }

    @Override
    public List<Integer> voters() {
        return run.member.voters().nodes();
    }

    @Override
    public OptionalLong trustedNowMs() {
        return services.peers().trustedNowMs(voters());
    }

    @Override
    public long clockLagMs() {
        return services.peers().clock().lagMs();
    }

    @Override
    public void offered(AttemptRows attempts) {
        services.peers().clock().offered(attempts);
    }

    @Override
    public boolean diskLow() {
        return run.lacksRoom();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return run.loop.adopt(services.shards().callLeader(shard, request, timeoutMs));
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return run.loop.adopt(services.shards().callReplica(node, shard, request, timeoutMs));
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return run.loop.adopt(services.shards().callNode(node, request, timeoutMs));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return services.shards().servingNodes(shard);
    }
}
