package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * What a {@link Borrower} asks of its leader. An answer waits until the work is done. {@code UNAVAILABLE} means that the
 * leader has not come so far, and {@code NOT_FOUND} that it no longer has the result.
 */
final class Loans {
    private Loans() {}

    record LendPublish(long number) implements Request<LentPublish> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** A {@link clickledger.core.ledger.publish.Publisher.Result}, with its run as bytes. */
    record LentPublish(byte[] run, RunSummary summary, List<Chain> chains) {}

    record LendRun(long firstPublish, long lastPublish) implements Request<LentRun> {}

    /** A run's file, to be fetched from that node. */
    record LentRun(int node, FileRef file, RunSummary summary) {}
}
