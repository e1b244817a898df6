package clickledger.server.node;

import clickledger.cluster.net.ReplicaHost;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.replica.ShardId;
import clickledger.server.recount.LocalArchives;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Shows the recount the archives of this node's click replicas, and nothing else of them. */
record HostedArchives(ReplicaHost host) implements LocalArchives {
    @Override
    public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
        return host.handle(shard, page).thenApply(ArchiveManifest.class::cast);
    }

    @Override
    public Path file(ShardId shard, String name) {
        return host.file(shard, name);
    }

    @Override
    public void reportDamage(ShardId shard, String name) {
        host.reportDamage(shard, name);
    }
}
