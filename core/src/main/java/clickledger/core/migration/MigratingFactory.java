package clickledger.core.migration;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Translates entries and checkpoints as they are read, for a host that keeps 0.2.0's files. */
public record MigratingFactory(ShardId shard, Replica.Factory factory) implements Replica.Factory {
    @Override
    public Replica open(ReplicaContext context, @Nullable Checkpoint checkpoint) {
        Replica replica = factory.open(context, checkpoint == null ? null : Migration.checkpoint(shard, checkpoint));
        return new Replica() {
            @Override
            public Object apply(long index, byte[] entry) {
                return replica.apply(index, Migration.entry(shard, entry));
            }

            @Override
            public boolean isCongested() {
                return replica.isCongested();
            }

            @Override
            public void leadershipChanged(boolean leading) {
                replica.leadershipChanged(leading);
            }

            @Override
            public CompletableFuture<?> handle(Request<?> request) {
                return replica.handle(request);
            }

            @Override
            public void close() {
                replica.close();
            }
        };
    }

    @Override
    public void restore(ClusterSpec spec, FileStore files, Checkpoint checkpoint, List<FileRef> lost) {
        factory.restore(spec, files, Migration.checkpoint(shard, checkpoint), lost);
    }
}
