package clickledger.cluster.host;

import clickledger.cluster.net.Elapsed;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running on this node. Every kind of trouble has the same cure: stop the replica, put its folder
 * right, and start it again. It has a thread of its own, so that one shard's wait for a disk or a copy holds up no other.
 */
final class ReplicaKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaKeeper.class);
    private static final long FIRST_PAUSE_MS = 100;
    private static final long MAX_PAUSE_MS = 3000;

    final ShardId shard;
    final ShardFolder folder;
    final Set<String> suspects = ConcurrentHashMap.newKeySet();

    /** Completes when the thread has ended, because the node is stopping or the replica has been removed. */
    final CompletableFuture<Void> finished = new CompletableFuture<>();

    private final HostServices services;
    private final Supplier<Replica.Factory> factory;
    private final LeaderSpread spread;
    private final Recovery recovery;
    private final CompletableFuture<Ending> closed = new CompletableFuture<>();
    private volatile @Nullable ReplicaRun run;
    private volatile long invitedMs = Elapsed.nowMs() - Membership.INVITATION_MS;
    private volatile boolean inTransit;
    private long pauseMs = FIRST_PAUSE_MS;

    ReplicaKeeper(
            HostServices services,
            ShardId shard,
            Supplier<Replica.Factory> factory,
            LeaderSpread spread,
            boolean inTransit) {
        this.inTransit = inTransit;
        this.services = services;
        this.shard = shard;
        this.factory = factory;
        this.spread = spread;
        folder = new ShardFolder(services.config().dataDir(), shard);
        recovery = new Recovery(
                services, shard, folder, suspects, services.catchUpPace().until(closed::isDone));
    }

    /** Starts the thread once {@code ready} has completed. */
    void start(CompletableFuture<?> ready) {
        Thread.ofPlatform().name(shard + "-keeper").daemon().start(() -> {
            try {
                CompletableFuture.anyOf(ready, closed).join();
                keep();
            } finally {
                finished.complete(null);
            }
        });
    }

    @Nullable
    ReplicaRun run() {
        return run;
    }

    void invited() {
        invitedMs = Elapsed.nowMs();
    }

    CompletableFuture<?> handle(Request<?> request) {
        ReplicaRun current = run;
        return current == null
                ? CompletableFuture.failedFuture(ReplicaRun.catchingUp(shard, services.self()))
                : current.handle(request);
    }

    /** Nothing for a replica that has yet to serve after a move here, or is leaving: the node is no less ready for it. */
    Optional<ReplicaReport> report() {
        ReplicaRun current = run;
        ReplicaReport report =
                current == null ? new ReplicaReport(shard, false, false, 0, -1, List.of()) : current.report();
        if (report.serving()) {
            inTransit = false;
        }
        return inTransit ? Optional.empty() : Optional.of(report);
    }

    void close() {
        closed.complete(new Ending.Closed());
        ReplicaRun current = run;
        if (current != null) {
            current.end(new Ending.Closed());
        }
    }

    private void keep() {
        while (!closed.isDone()) {
            long startMs = Elapsed.nowMs();
            try {
                switch (runOnce()) {
                    case Ending.Closed _, Ending.Unseated _ -> {}
                    case Ending.Failed(Throwable cause) -> failed(cause, startMs);
                    case Ending.Behind(long index) -> recovery.needCheckpoint(index);
                    case Ending.Retired(String why) -> recovery.retire(why);
                    case Ending.Removed _ -> {
                        LOG.info("{} has no replica on this node any more, so its folder is deleted", shard);
                        inTransit = true;
                        folder.delete();
                        services.identity().mark(shard).reset(null);
                        services.identity().vetting().disown(shard);
                        return;
                    }
                }
            } catch (Throwable failure) {
                failed(failure, startMs);
            }
        }
    }

    private Ending runOnce() throws IOException {
        Replica.Factory replicas = factory.get();
        ReplicaRun current = new ReplicaRun(services, shard, folder, recovery.prepare(replicas), suspects);
        try {
            current.start(replicas);
            run = current;
            RunWatch watch = new RunWatch(services, current, recovery, spread, () -> invitedMs);
            while (!closed.isDone() && !await(current.ending, watch.intervalMs())) {
                watch.check();
            }
            return current.ending.getNow(new Ending.Closed());
        } finally {
            run = null;
            current.close();
        }
    }

    private void failed(Throwable failure, long startMs) {
        if (closed.isDone()) {
            return;
        }
        services.incidents().replicaFailed();
        Throwable cause = Refusal.unwrap(failure);
        if (cause instanceof DamagedFileException damage) {
            suspects.add(damage.file());
        }
        boolean repeated = Elapsed.nowMs() - startMs < MAX_PAUSE_MS;
        pauseMs = repeated ? Math.min(MAX_PAUSE_MS, pauseMs * 2) : FIRST_PAUSE_MS;
        if (pauseMs == MAX_PAUSE_MS || cause instanceof IOException || cause instanceof DamagedFileException) {
            LOG.warn("{} stopped, and starts again in {} ms: {}", shard, pauseMs, cause.toString());
        } else {
            LOG.error("{} stopped, and starts again from its checkpoint in {} ms", shard, pauseMs, cause);
        }
        await(closed, pauseMs);
    }

    private static boolean await(CompletableFuture<Ending> ending, long timeoutMs) {
        try {
            ending.get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException _) {
            return false;
        }
        return ending.isDone();
    }
}
