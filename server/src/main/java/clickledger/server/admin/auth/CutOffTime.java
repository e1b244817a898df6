package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** For how long a node has run while it could not read the tokens from the control shard's leader. A restart goes on from its whole minutes. */
final class CutOffTime {
    private static final Logger LOG = LoggerFactory.getLogger(CutOffTime.class);
    private static final long MINUTE_MS = 60_000;

    /** The longest that is told apart. */
    private static final long MOST_MINUTES = 60;

    /** After a cut, with a minute to spare. */
    static final long ALL_TOKENS_END_MS = (MOST_MINUTES + 1) * MINUTE_MS;

    private static final String FILE = "seen-cut-off";
    private static final int FORMAT = 1;

    @Format(value = "tokens.cut-off", since = 2)
    private record Saved(long minutes) {}

    private final Disk folder;
    private final TokenCache.Worker worker;
    private volatile long inTouchMs;
    private long countedMs;
    private long savedMinutes;

    CutOffTime(Disk folder, TokenCache.Worker worker) throws IOException {
        this.folder = folder;
        this.worker = worker;
        savedMinutes = SmallFile.readUnlessDamaged(folder, FILE, FORMAT, Saved.class)
                .map(Saved::minutes)
                .orElse(0L);
        countedMs = worker.elapsedMs();
        inTouchMs = countedMs - savedMinutes * MINUTE_MS;
    }

    synchronized void end() {
        inTouchMs = worker.elapsedMs();
    }

    /** Decides whether the time since the last call counts. */
    synchronized void countUnless(boolean nothingWasMissed) {
        long nowMs = worker.elapsedMs();
        if (nothingWasMissed) {
            inTouchMs += nowMs - Math.max(countedMs, inTouchMs);
        }
        countedMs = nowMs;
    }

    boolean isAMinute() {
        return minutes() > 0;
    }

    boolean isAnHour() {
        return minutes() == MOST_MINUTES;
    }

    /** One call at a time. It doesn't wait for the disk. */
    void save() {
        long minutes = minutes();
        if (minutes != savedMinutes) {
            savedMinutes = minutes;
            Futures.whenDone(worker.blocking(() -> write(minutes)), (_, failure) -> {
                if (failure != null) {
                    LOG.warn("cannot save for how long this node has been cut off: {}", failure.toString());
                }
            });
        }
    }

    private long minutes() {
        return Math.min(MOST_MINUTES, (worker.elapsedMs() - inTouchMs) / MINUTE_MS);
    }

    private void write(long minutes) {
        try {
            SmallFile.write(folder, FILE, FORMAT, new Saved(minutes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
