package clickledger.server.node;

import clickledger.cluster.files.offload.OffloadReader;
import clickledger.cluster.host.RaftHost;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import clickledger.recount.IndexLenders;
import clickledger.server.recount.IndexLoans;
import clickledger.server.recount.LocalArchives;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shows the recount the archives of this node's click replicas, and nothing else of them. */
record HostedArchives(RaftHost host, OffloadReader buckets, IndexLoans loans, Path dataDir) implements LocalArchives {
    private static final long RECOUNT_PATIENCE_MS = 30_000;

    @Override
    public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
        return host.handle(shard, page).thenApply(ArchiveManifest.class::cast);
    }

    @Override
    public Path file(ShardId shard, String name) {
        return host.file(shard, name);
    }

    @Override
    public boolean isOnlyInBuckets(ShardId shard, String name) {
        return onlyInBuckets(shard, name).isPresent()
                || host.oldFiles(shard).filter(old -> old.lacks(name)).isPresent();
    }

    @Override
    public Path fileToRead(ShardId shard, String name) {
        return onlyInBuckets(shard, name)
                .map(file -> dataDir.resolve(buckets.whole(shard, file)))
                .orElseGet(() -> copied(shard, name, RECOUNT_PATIENCE_MS));
    }

    @Override
    public Optional<byte[]> offloadedPiece(ShardId shard, String name, long offset, int maxBytes) {
        Optional<FileRef> offloaded = onlyInBuckets(shard, name);
        if (offloaded.isEmpty()) {
            // Otherwise the caller might hear from every replica in reach that there is no such file.
            var _ = copied(shard, name, 0);
        }
        return offloaded.map(file -> buckets.read(shard, file, offset, maxBytes));
    }

    @Override
    public List<IndexLenders.Lender> lendersOf(ShardId shard, String indexName) {
        return loans.lendersOf(shard, indexName);
    }

    @Override
    public void reportDamage(ShardId shard, String name) {
        host.reportDamage(shard, name);
    }

    private Path copied(ShardId shard, String name, long patienceMs) {
        host.oldFiles(shard).ifPresent(old -> old.require(name, patienceMs));
        return file(shard, name);
    }

    private Optional<FileRef> onlyInBuckets(ShardId shard, String name) {
        return Files.exists(file(shard, name), LinkOption.NOFOLLOW_LINKS)
                ? Optional.empty()
                : host.offloaded(shard, name);
    }
}
