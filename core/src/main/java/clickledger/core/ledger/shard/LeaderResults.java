package clickledger.core.ledger.shard;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * What a {@link ResultFetcher} asks of its leader. An answer waits until the work is done. {@code UNAVAILABLE} means that the
 * leader has not come so far, and {@code NOT_FOUND} that it no longer has the result.
 */
final class LeaderResults {
    private LeaderResults() {}

    record FetchPublish(long number) implements Request<FetchedPublish> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** A {@link clickledger.core.ledger.publish.Publisher.Result}, with its run as bytes. */
    record FetchedPublish(byte[] run, RunSummary summary, List<Chain> chains) {}

    record FetchRun(long firstPublish, long lastPublish) implements Request<FetchedRun> {}

    /** A run's file, to be fetched from that node. */
    record FetchedRun(int node, FileRef file, RunSummary summary) {}
}
