package clickledger.cluster.files.cold;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.net.ReplicaHost;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.GetNextSeal;
import clickledger.core.time.GetClusterTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves this node's archive and ledger files to the cold directory, once their periods are sealed and their cuts are
 * {@code retention.hot} in the past. It deletes nothing, and no other node needs to know of it.
 */
public final class Retention implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Retention.class);
    private static final long POLL_MS = 10_000;
    private static final long CHECK_MS = 1000;
    private static final long TIMEOUT_MS = 5000;

    private final ScheduledExecutorService thread = NodeThreads.own(Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("retention").daemon().factory()));
    private final NodeConfig config;
    private final ClusterSpec spec;
    private final long hotMs;
    private final Shards shards;
    private final ColdMover mover;
    private int throughPeriod;

    /** So that a cold folder which stays unwritable fills no log. */
    private final Set<ShardId> failing = new HashSet<>();

    private volatile @Nullable String absence;

    Retention(NodeConfig config, ColdLabel label, Shards shards, ReplicaHost host) {
        this.config = config;
        this.shards = shards;
        spec = config.spec();
        hotMs = config.settings().get(Setting.RETENTION_HOT).toMillis();
        mover = new ColdMover(
                host,
                (shard, request) -> shards.callLeader(shard, request, TIMEOUT_MS),
                config.dataDir(),
                config.coldDir(),
                label,
                spec.firstPeriod());
        throughPeriod =
                shardsHere().stream().mapToInt(mover::movedThrough).max().orElseThrow();
    }

    public static Retention start(NodeConfig config, ColdLabel label, Shards shards, ReplicaHost host) {
        Retention retention = new Retention(config, label, shards, host);
        var _ = retention.thread.scheduleWithFixedDelay(retention::poll, POLL_MS, POLL_MS, TimeUnit.MILLISECONDS);
        var _ = retention.thread.scheduleWithFixedDelay(retention::checkDisk, 0, CHECK_MS, TimeUnit.MILLISECONDS);
        return retention;
    }

    /** On a cold disk that hangs, even the interrupt may never return. A move that is cut off loses nothing. */
    @Override
    public void close() {
        Thread.ofPlatform().name("retention-stop").daemon().start(thread::shutdownNow);
        try {
            if (!thread.awaitTermination(TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
                LOG.warn("the node stops amid a move to {}, which doesn't answer", mover.coldDir());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Why no file can move, and what to do, if the cold disk is not the one that the node knows. For any thread. */
    public @Nullable String absence() {
        return absence;
    }

    void checkDisk() {
        try {
            mover.checkDisk();
            absence = null;
        } catch (ColdLabel.AbsentException e) {
            if (absence == null) {
                LOG.warn("this node can't move old files, because {}", e.getMessage());
            }
            absence = e.getMessage();
        } catch (IOException | RuntimeException e) {
            LOG.debug("cannot label {}, which the first move will say", mover.coldDir(), e);
        }
    }

    void poll() {
        try {
            advance();
            if (throughPeriod >= spec.firstPeriod() && !bucketsTakeItsPlace()) {
                moveThrough(throughPeriod);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            // Thrown further, it would end the polling for good.
            LOG.error("cannot look for files to move", e);
        }
    }

    /** The default cold folder frees no room, so files that are about to be offloaded stay out of it. */
    private boolean bucketsTakeItsPlace() {
        return !config.settings().offloadUrls().isEmpty()
                && config.settings().texts(List.of(Setting.COLD_DIR)).isEmpty()
                && !Files.exists(config.dataDir().resolve(config.settings().get(Setting.COLD_DIR)));
    }

    void moveThrough(int period) throws InterruptedException {
        for (ShardId shard : shardsHere()) {
            if (mover.hasFilesOf(shard)) {
                move(shard, period);
            }
        }
    }

    private void advance() throws InterruptedException {
        try {
            int old = spec.calendar().firstUncutPeriod(ask(new GetClusterTime()).nowMs() - hotMs) - 1;
            if (old > throughPeriod) {
                throughPeriod = Math.clamp(ask(new GetNextSeal()).period() - 1L, throughPeriod, old);
            }
        } catch (ExecutionException e) {
            LOG.debug("the control shard is out of reach, so no further period counts as old", e);
        }
    }

    private void move(ShardId shard, int period) throws InterruptedException {
        try {
            int moved = mover.move(shard, period);
            failing.remove(shard);
            if (moved > 0) {
                LOG.info(
                        "{}: {} files up to {} have moved to {}",
                        shard,
                        moved,
                        BillingCalendar.name(period),
                        mover.coldDir());
            }
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("{} doesn't serve, so its files stay for now", shard, e);
        } catch (IOException | RuntimeException e) {
            if (failing.add(shard)) {
                LOG.warn("{}: old files can't be moved to {}: {}", shard, mover.coldDir(), e.toString());
            }
        }
    }

    private <R> R ask(Request<R> request) throws InterruptedException, ExecutionException {
        return shards.callLeader(ShardId.CONTROL, request, TIMEOUT_MS).get();
    }

    private List<ShardId> shardsHere() {
        try {
            return config.shardsOn(new LocalDisk(config.dataDir()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
