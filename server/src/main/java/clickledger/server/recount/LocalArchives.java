package clickledger.server.recount;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.replica.ShardId;
import clickledger.recount.IndexLenders;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The archives of the click replicas on this node. Safe for any thread. */
public interface LocalArchives {
    CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page);

    Path file(ShardId shard, String name);

    /** Or only on other replicas, since this one has yet to copy it. */
    default boolean isOnlyInBuckets(ShardId shard, String name) {
        return false;
    }

    /** Where to read it. An offloaded file is fetched first, into a cache. */
    default Path fileToRead(ShardId shard, String name) {
        return file(shard, name);
    }

    /** Nothing unless the file is offloaded. It waits for a bucket. */
    default Optional<byte[]> offloadedPiece(ShardId shard, String name, long offset, int maxBytes) {
        return Optional.empty();
    }

    /** The nodes that may have this index of one of the shard's days. */
    default List<IndexLenders.Lender> lendersOf(ShardId shard, String indexName) {
        return List.of();
    }

    /** Has the file checked, and repaired from another replica. */
    void reportDamage(ShardId shard, String name);
}
