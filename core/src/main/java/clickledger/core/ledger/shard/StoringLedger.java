package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.StoringReplica;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A ledger replica that applies nothing. It only tells its node which files are old enough for the cold folder. */
final class StoringLedger implements StoringReplica {
    private final ReplicaContext context;
    private Checkpoint checkpoint;

    StoringLedger(ReplicaContext context, Checkpoint checkpoint) {
        this.context = context;
        this.checkpoint = checkpoint;
    }

    @Override
    public Object apply(long index, byte[] entry) {
        return Done.DONE;
    }

    @Override
    public void stored(Checkpoint next) {
        checkpoint = next;
    }

    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        if (!(request instanceof ListSealedFiles(int period))) {
            return StoringReplica.refuse(context);
        }
        Set<FileRef> old = LedgerFiles.through(period, context.spec(), checkpoint);
        return CompletableFuture.completedFuture(new ListSealedFiles.Found(
                checkpoint.files().stream().filter(old::contains).toList()));
    }
}
