package clickledger.cluster.backup;

import clickledger.cluster.config.BucketUrl;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.machine.Waits;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.backup.Snapshot;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Request;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins backups to {@code backup.url} while this node leads the control shard. Otherwise it looks at the newest snapshot
 * there, so every node tells its age from the bucket itself, and shows at once whether it could take over.
 *
 * <p>On overloaded cores the lead moves more often than a backup ends. So a node ends the one that it has begun, and the next leader
 * waits for that. If the node doesn't answer or takes too long, two run at once, and one of them fails.
 */
public final class ContinuousBackup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackup.class);
    private static final Duration STEP = Duration.ofMillis(500);

    /** Also the pause after a failure. */
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(20);

    private static final long ASK_TIMEOUT_MS = 2000;

    /** For how long a new leader asks a silent node. The last one has often lost the lead by a stall, and goes on after it. */
    private static final Duration NEW_LEADERS_PATIENCE = Duration.ofSeconds(10);

    /** A former leader may be slow for a reason of its own, such as its link to the bucket. */
    private static final int MOST_TURNS_WAITED = 6;

    /**
     * What one node knows.
     *
     * @param url null if it has no {@code backup.url}
     * @param completeThroughMs of the newest snapshot that it has seen
     * @param failure of its last backup or look
     * @param isTaking whether it has begun a backup that it will end, whoever leads
     */
    @Format(value = "backup.report", since = 3)
    public record Report(
            @Nullable String url,
            long intervalMs,
            @Nullable Long completeThroughMs,
            @Nullable String failure,
            @Since(4) boolean isTaking) {}

    /** Asks a node. */
    @Format(value = "backup.read", since = 3)
    public record Read() implements Request<Report> {}

    /** @param mostTurnsWaited for another node's backup, while no snapshot comes of it */
    record Duty(BooleanSupplier leads, Supplier<List<Integer>> otherNodes, int mostTurnsWaited) {}

    private final BackupLocation location;
    private final Duration interval;
    private final int keep;
    private final Shards shards;
    private final Duty duty;
    private final BackupSource source;

    private volatile boolean closed;
    private volatile boolean isTaking;
    private volatile @Nullable Long completeThroughMs;
    private volatile @Nullable String failure;
    private String seenSnapshot = "";
    private int turnsWaited;

    ContinuousBackup(NodeConfig config, BackupLocation location, Shards shards, Duty duty) {
        this.location = location;
        interval = config.settings().get(Setting.BACKUP_INTERVAL);
        keep = config.settings().get(Setting.BACKUP_KEEP);
        this.shards = shards;
        this.duty = duty;
        source = new NodeBackupSource(
                config.spec(),
                shards,
                config.nodeId(),
                () -> !closed && (isTaking || duty.leads().getAsBoolean()));
    }

    public static AutoCloseable start(
            NodeConfig config, Transport transport, Shards shards, Directory directory, BooleanSupplier leads) {
        BucketUrl url = config.settings().find(Setting.BACKUP_URL).orElse(null);
        if (url == null) {
            transport.serve(
                    Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(null, 0, null, null, false)));
            return () -> {};
        }
        Duty duty = new Duty(
                leads,
                () -> directory.members().stream()
                        .map(Member::id)
                        .filter(node -> node != config.nodeId())
                        .toList(),
                MOST_TURNS_WAITED);
        ContinuousBackup backup = new ContinuousBackup(config, new BackupLocation.Bucket(url), shards, duty);
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(backup.report()));
        NodeThreads.own(NodeThreads.perTask("backup")).execute(backup::run);
        return backup;
    }

    /** It doesn't wait, since the bucket may hang. A backup may stop anywhere. */
    @Override
    public void close() {
        closed = true;
    }

    Report report() {
        return new Report(location.toString(), interval.toMillis(), completeThroughMs, failure, isTaking);
    }

    void run() {
        long lookNs = Math.min(interval.toNanos(), LOOK_INTERVAL.toNanos());
        long backupDueNs = System.nanoTime();
        attempt(this::look);
        long lookDueNs = System.nanoTime() + lookNs;
        Duration patience = NEW_LEADERS_PATIENCE;
        while (!closed) {
            long nowNs = System.nanoTime();
            boolean leading = duty.leads().getAsBoolean();
            patience = leading ? patience : NEW_LEADERS_PATIENCE;
            if (leading && nowNs - backupDueNs >= 0) {
                backupDueNs = nowNs + (takeInTurn(patience) ? interval.toNanos() : lookNs);
                patience = Duration.ZERO;
            } else if (!leading && nowNs - lookDueNs >= 0) {
                attempt(this::look);
                lookDueNs = nowNs + lookNs;
            }
            LockSupport.parkNanos(STEP.toNanos());
        }
    }

    /** It says that it is taking one before it asks, so of two nodes that begin at once, at least one hears of the other. */
    private boolean takeInTurn(Duration patience) {
        isTaking = true;
        try {
            turnsWaited = anotherIsTaking(patience) ? turnsWaited + 1 : 0;
            if (turnsWaited == 0 || turnsWaited > duty.mostTurnsWaited()) {
                return attempt(this::take);
            }
        } catch (CancellationException _) {
            return false;
        } finally {
            isTaking = false;
        }
        attempt(this::look);
        return false;
    }

    private boolean anotherIsTaking(Duration patience) {
        List<Integer> others = duty.otherNodes().get();
        Map<Integer, Boolean> answers = new ConcurrentHashMap<>();
        source.await(patience, () -> {
            Waits.result(Futures.each(
                    others,
                    node -> shards.callNode(node, new Read(), ASK_TIMEOUT_MS)
                            .thenAccept(report -> answers.put(node, report.isTaking()))
                            .exceptionally(_ -> null)));
            return answers.containsValue(true) || answers.size() == others.size();
        });
        return answers.containsValue(true);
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
            if (failure == null && !closed) {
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
            turnsWaited = 0;
        }
        return Optional.empty();
    }
}
