package clickledger.cluster.host;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Counts what this node's storing replicas do, from its start on. Safe for any thread. */
public final class DutyCounts {
    /** The bytes are those of the files that came with the checkpoints, without the archive's segments */
    @Format(value = "host.duties", since = 3)
    public record Report(long warmUps, long checkpoints, long copiedBytes) {}

    /** Asks a node. */
    @Format(value = "host.read-duties", since = 3)
    public record Read() implements Request<Report> {}

    private long warmUps;
    private long checkpoints;
    private long copiedBytes;

    synchronized Report report() {
        return new Report(warmUps, checkpoints, copiedBytes);
    }

    synchronized void warmed() {
        warmUps++;
    }

    synchronized void tookCheckpoint() {
        checkpoints++;
    }

    synchronized void copied(long bytes) {
        copiedBytes += bytes;
    }
}
