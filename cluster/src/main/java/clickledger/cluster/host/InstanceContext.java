package clickledger.cluster.host;

import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatException;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world, as one run of a replica sees it. */
record InstanceContext(ReplicaInstance instance, HostServices services, Replica.Factory factory)
        implements ReplicaContext, Shards {
    private static final Logger LOG = LoggerFactory.getLogger(InstanceContext.class);
    private static final long UPGRADE_POLL_MS = 5_000;

    @Override
    public ShardId shard() {
        return instance.shard;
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
    public ShardMap shardMap() {
        return services.shardMap();
    }

    @Override
    public Loop loop() {
        return instance.loop;
    }

    @Override
    public FileStore files() {
        return instance.checksummedFiles;
    }

    @Override
    public Shards shards() {
        return this;
    }

    @Override
    public CompletableFuture<Object> propose(byte[] entry) {
        return instance.applier.propose(entry);
    }

    @Override
    public CompletableFuture<Done> readBarrier() {
        return instance.applier.readBarrier();
    }

    @Override
    public CompletableFuture<Done> save(Checkpoint checkpoint) {
        long index = checkpoint.index();
        if (index < 0 || index > instance.appliedIndex()) {
            // A replica that has applied nothing has nothing to save.
            return instance.loop.adopt(
                    index > 0
                            ? CompletableFuture.failedFuture(
                                    new IllegalArgumentException("entry " + index + " has not been applied"))
                            : Steps.done());
        }
        if (checkpoint.formatVersion() > formatVersion()) {
            // Usually this node has yet to hear that an upgrade is finished. Until it is, the release before must be
            // able to start.
            LOG.warn(
                    "{} saves no checkpoint of format version {} until the upgrade is finished",
                    shard(),
                    checkpoint.formatVersion());
            return instance.loop.adopt(services.loop().after(UPGRADE_POLL_MS)).thenCompose(_ -> save(checkpoint));
        }
        List<FileRef> files = List.copyOf(checkpoint.files());
        return instance.loop
                .adopt(CompletableFuture.supplyAsync(() -> instance.member.log().baseAt(index), services.loop()))
                .thenCompose(base -> instance.loop
                        .blocking(() -> readBack(checkpoint))
                        .thenCompose(digests -> hold(new StoredCheckpoint(base, checkpoint.state(), files), digests)));
    }

    private CompletableFuture<Done> hold(StoredCheckpoint checkpoint, List<StateDigest> digests) {
        return instance.loop.adopt(
                Steps.done().thenComposeAsync(_ -> instance.checkpoints.add(checkpoint, digests), services.loop()));
    }

    /** The log is trimmed behind a checkpoint, so one that couldn't be opened must not replace the last. */
    private List<StateDigest> readBack(Checkpoint checkpoint) {
        try {
            return factory.digests(instance.shard, checkpoint);
        } catch (FormatException e) {
            mended(
                    Derived.CHECKPOINT,
                    "the checkpoint after entry " + checkpoint.index() + " was not stored: " + e.getMessage());
            throw e;
        }
    }

    @Override
    public void report(StateDigest digest) {
        services.loop().execute(() -> instance.detector.report(List.of(digest)));
    }

    @Override
    public CompletableFuture<Done> verified(long index) {
        return instance.loop.adopt(
                Steps.done().thenComposeAsync(_ -> instance.detector.verified(index), services.loop()));
    }

    @Override
    public boolean replaysAfterDispute() {
        return instance.replaysAfterDispute;
    }

    @Override
    public CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore) {

        return instance.loop.adopt(
                Steps.done().thenComposeAsync(_ -> instance.upkeep.fetch(node, file, mayStore), services.loop()));
    }

    @Override
    public CompletableFuture<List<FileRef>> inherit(ShardId parent, List<FileRef> files, boolean urgent) {
        return instance.loop.adopt(Steps.done()
                .thenComposeAsync(_ -> instance.upkeep.inheritance().take(parent, files, urgent), services.loop()));
    }

    @Override
    public CompletableFuture<Done> disinherit() {
        return instance.loop.adopt(
                Steps.done().thenComposeAsync(_ -> instance.upkeep.inheritance().drop(), services.loop()));
    }

    @Override
    public CompletableFuture<Done> skipToCheckpoint(long index) {
        return instance.loop.adopt(Steps.done()
                .thenComposeAsync(_ -> instance.upkeep.inheritance().isOvertaken(index), services.loop())
                .thenApply(overtaken -> {
                    if (overtaken) {
                        instance.member.needCheckpoint(index);
                        instance.needsCheckpoint();
                    }
                    return Done.DONE;
                }));
    }

    @Override
    public List<Integer> voters() {
        return instance.member.status().voterNodes();
    }

    @Override
    public long majorityRoundTripMs() {
        List<Integer> voters = voters();
        return voters.stream()
                .filter(voter -> voter == node() || services.peers().isUp(voter))
                .mapToLong(services.peers().roundTrips()::recentMs)
                .sorted()
                .skip(voters.size() / 2)
                .findFirst()
                .orElse(0);
    }

    @Override
    public OptionalLong trustedNowMs() {
        return services.peers().trustedNowMs(voters());
    }

    @Override
    public boolean hasGivenUpOn(String file) {
        return instance.fileSet.wasLostAtStart(file);
    }

    @Override
    public int formatVersion() {
        return services.peers().directory().formatVersion();
    }

    @Override
    public long clockLagMs() {
        return services.peers().clock().lagMs();
    }

    @Override
    public OptionalLong openGapFromMs() {
        return services.peers().clock().openGapFromMs();
    }

    @Override
    public boolean diskLow() {
        return instance.lacksRoom();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        return instance.loop.adopt(services.shards().callLeader(shard, request, timeoutMs));
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return instance.loop.adopt(services.shards().callReplica(node, shard, request, timeoutMs));
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return instance.loop.adopt(services.shards().callNode(node, request, timeoutMs));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return services.shards().servingNodes(shard);
    }

    @Override
    public List<Integer> computingNodes(ShardId shard) {
        return services.shards().computingNodes(shard);
    }

    @Override
    public List<Integer> votingNodes(ShardId shard) {
        return services.shards().votingNodes(shard);
    }

    @Override
    public boolean isUp(int node) {
        return services.shards().isUp(node);
    }

    @Override
    public boolean isAvoided(int node) {
        return services.shards().isAvoided(node);
    }

    @Override
    public boolean lacksOldFiles(int node, ShardId of) {
        return services.shards().lacksOldFiles(node, of);
    }

    @Override
    public void mended(Derived kind, String detail) {
        services.mends().add(instance.shard, kind, detail);
    }
}
