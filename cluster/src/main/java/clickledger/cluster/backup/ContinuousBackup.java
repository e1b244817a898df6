package clickledger.cluster.backup;

import clickledger.cluster.config.BucketUrl;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Transport;
import clickledger.core.backup.Snapshot;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs the cluster up to {@code backup.url} while this node leads the control shard. Otherwise it looks at the newest snapshot
 * there, so every node tells its age from the bucket itself, and shows at once whether it could take over.
 */
public final class ContinuousBackup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackup.class);
    private static final Duration STEP = Duration.ofMillis(500);

    /** Also the pause after a failure. */
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(20);

    /**
     * What one node knows.
     *
     * @param url null if it has no {@code backup.url}
     * @param completeThroughMs of the newest snapshot that it has seen
     * @param failure of its last backup or look
     */
    @Format(value = "backup.report", since = 3)
    public record Report(
            @Nullable String url,
            long intervalMs,
            @Nullable Long completeThroughMs,
            @Nullable String failure) {}

    /** Asks a node. */
    @Format(value = "backup.read", since = 3)
    public record Read() implements Request<Report> {}

    private final BackupLocation location;
    private final Duration interval;
    private final int keep;
    private final BooleanSupplier leads;
    private final BackupSource source;

    private volatile boolean closed;
    private volatile @Nullable Long completeThroughMs;
    private volatile @Nullable String failure;
    private String seenSnapshot = "";

    private ContinuousBackup(NodeConfig config, BucketUrl url, Shards shards, BooleanSupplier leads) {
        location = new BackupLocation.Bucket(url);
        interval = config.settings().get(Setting.BACKUP_INTERVAL);
        keep = config.settings().get(Setting.BACKUP_KEEP);
        this.leads = leads;
        source = new NodeBackupSource(config.spec(), shards, config.nodeId(), () -> !closed && leads.getAsBoolean());
    }

    public static AutoCloseable start(NodeConfig config, Transport transport, Shards shards, BooleanSupplier leads) {
        BucketUrl url = config.settings().find(Setting.BACKUP_URL).orElse(null);
        if (url == null) {
            transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(null, 0, null, null)));
            return () -> {};
        }
        ContinuousBackup backup = new ContinuousBackup(config, url, shards, leads);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(backup.report()));
        Thread.ofPlatform().name("backup").daemon().start(backup::run);
        return backup;
    }

    /** It doesn't wait, since the bucket may hang. A backup may stop anywhere. */
    @Override
    public void close() {
        closed = true;
    }

    private Report report() {
        return new Report(location.toString(), interval.toMillis(), completeThroughMs, failure);
    }

    private void run() {
        long lookNs = Math.min(interval.toNanos(), LOOK_INTERVAL.toNanos());
        long backupDueNs = System.nanoTime();
        attempt(this::look);
        long lookDueNs = System.nanoTime() + lookNs;
        while (!closed) {
            long nowNs = System.nanoTime();
            boolean leading = leads.getAsBoolean();
            if (leading && nowNs - backupDueNs >= 0) {
                backupDueNs = nowNs + (attempt(this::take) ? interval.toNanos() : lookNs);
            } else if (!leading && nowNs - lookDueNs >= 0) {
                attempt(this::look);
                lookDueNs = nowNs + lookNs;
            }
            LockSupport.parkNanos(STEP.toNanos());
        }
    }

    private interface Step {
        /** Gives what is wrong all the same, if anything. */
        @Nullable
        String run() throws IOException;
    }

    private boolean attempt(Step step) {
        try {
            failure = step.run();
            return true;
        } catch (CancellationException _) {
            return false;
        } catch (IOException | RuntimeException e) {
            String reason = String.valueOf(
                    (e instanceof UncheckedIOException && e.getCause() != null ? e.getCause() : e).getMessage());
            if (failure == null) {
                LOG.warn("cannot back up: {}", reason);
            }
            failure = reason;
            return false;
        }
    }

    private @Nullable String take() throws IOException {
        Backup.Result result =
                location.write(LOG::warn, folder -> new Backup(source, folder, LOG::debug).take(keep, false));
        completeThroughMs = Instant.parse(result.completeThrough()).toEpochMilli();
        return result.loss(location).orElse(null);
    }

    /** It opens the bucket as a backup does, so that keys which may only read fail too. */
    private @Nullable String look() throws IOException {
        return location.write(LOG::warn, this::noteNewest).orElse(null);
    }

    private Optional<String> noteNewest(BackupFolder folder) throws IOException {
        List<String> snapshots = folder.snapshots();
        if (snapshots.isEmpty()) {
            completeThroughMs = null;
            seenSnapshot = "";
        } else if (!snapshots.getLast().equals(seenSnapshot)) {
            Snapshot snapshot = folder.read(snapshots.getLast());
            if (!snapshot.spec().clusterId().equals(source.spec().clusterId())) {
                return Optional.of(location + " holds the backups of another cluster");
            }
            completeThroughMs = snapshot.completeThroughMs();
            seenSnapshot = snapshots.getLast();
        }
        return Optional.empty();
    }
}
