package clickledger.cluster.host;

import clickledger.cluster.compare.Confirmation;
import clickledger.cluster.files.CheckpointMirror;
import clickledger.cluster.files.FileCopier;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Quorum;
import clickledger.core.replica.Replica;
import clickledger.core.replica.StateDigest;
import clickledger.core.replica.StoringReplica;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** All that a {@link CheckpointMirror} knows of an instance that only stores, and can do to it. It runs on the node's loop. */
record MirroringInstance(ReplicaInstance run, StoringReplica replica, Replica.Factory factory, HostServices services)
        implements CheckpointMirror.Owner {

    /** The leader has the most to do. */
    @Override
    public List<Integer> sources() {
        int leader = services.peers().leader(run.shard).orElse(-1);
        return services.shards().computingNodes(run.shard).stream()
                .filter(node -> node != services.self())
                .sorted(Comparator.comparing(
                                (Integer node) -> services.peers().avoided().contains(node))
                        .thenComparing(services.peers().roundTrips().nearestFirst())
                        .thenComparing(node -> node == leader))
                .toList();
    }

    /** While its own checkpoint is disputed, that stays: it is a vote, and may have a mend to report. */
    @Override
    public CompletableFuture<Boolean> isConfirmed(FileCopier.Offer offer) {
        StoredCheckpoint own = run.folder.checkpoint();
        if (own == null || run.detector.hasDisputes()) {
            return CompletableFuture.completedFuture(false);
        }
        Confirmation confirmation = new Confirmation(
                services.shards(), run.shard, new Quorum(run.member.status().voterNodes()));
        return services.loop()
                .blocking(() -> {
                    Set<StateDigest> known = Set.copyOf(factory.digests(run.shard, own.checkpoint()));
                    return factory.digests(run.shard, offer.checkpoint().checkpoint()).stream()
                            .filter(digest -> !known.contains(digest))
                            .toList();
                })
                .thenCompose(fresh -> services.loop().adopt(confirmation.of(fresh, offer.node())));
    }

    @Override
    public boolean fetches(FileRef file) {
        return replica.fetches(file);
    }

    @Override
    public boolean hasReached(StoredCheckpoint checkpoint, List<FileRef> files) {
        return run.appliedIndex() >= checkpoint.index()
                && run.member.log().has(checkpoint.index(), checkpoint.base().term())
                && files.stream().allMatch(replica::holds);
    }

    @Override
    public void copied(FileRef file) {
        services.duties().copied(file.sizeBytes());
    }

    @Override
    public void stored(StoredCheckpoint checkpoint) {
        services.duties().tookCheckpoint();
        run.detector.skippedTo(checkpoint.index());
        run.loop.execute(() -> replica.stored(checkpoint.checkpoint()));
    }

    @Override
    public void failed(Throwable cause) {
        run.failed(cause);
    }
}
