package clickledger.server.recount;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The archives for a recount that must not wait for a bucket. It refuses an offloaded file, and remembers that. Safe for any thread. */
final class WithoutBuckets implements LocalArchives {
    private final LocalArchives archives;
    private volatile boolean hasRefused;

    WithoutBuckets(LocalArchives archives) {
        this.archives = archives;
    }

    boolean hasRefused() {
        return hasRefused;
    }

    @Override
    public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
        return archives.manifest(shard, page);
    }

    @Override
    public Path file(ShardId shard, String name) {
        return archives.file(shard, name);
    }

    @Override
    public Path fileToRead(ShardId shard, String name) {
        if (archives.isOnlyInBuckets(shard, name)) {
            hasRefused = true;
            throw new Refusal(Refusal.Code.UNAVAILABLE, name + " is offloaded");
        }
        return file(shard, name);
    }

    @Override
    public void reportDamage(ShardId shard, String name) {
        archives.reportDamage(shard, name);
    }
}
