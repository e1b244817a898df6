package clickledger.server.recount;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Transport;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting.Ads;
import clickledger.core.sealing.Recounting.Prepare;
import clickledger.core.sealing.Recounting.Progress;
import clickledger.core.sealing.Recounting.Recount;
import clickledger.core.sealing.Recounting.RecountAds;
import clickledger.core.sealing.Recounting.RecountWindows;
import clickledger.core.sealing.Recounting.Result;
import clickledger.core.sealing.Recounting.Windows;
import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recounts the archives of this node's click replicas for the control shard. One recount runs at a time, so the limits
 * hold for the node. It keeps the work on one period of each shard, and nothing across a restart.
 */
public final class RecountService implements AutoCloseable {
    private record Job(CompletableFuture<Result> result) {}

    private static final Logger LOG = LoggerFactory.getLogger(RecountService.class);
    private static final long ANSWER_WITHIN_MS = 2000;
    private static final long KEEP_RESULT_MS = 60_000;
    private static final long KEEP_FAILURE_MS = 5000;
    private static final int MAX_QUEUED_TASKS = 1024;
    private static final int MAX_DEFAULT_THREADS = 8;

    private final BillingCalendar calendar;
    private final LocalArchives archives;
    private final Limits limits;
    private final Path scratch;
    private final FindingLists findings;
    private final ExecutorService worker = new ThreadPoolExecutor(
            1, 1, 0, SECONDS, new ArrayBlockingQueue<>(MAX_QUEUED_TASKS), new LowPriorityThreads("recount"));

    /** Running, or just finished. Guarded by this. */
    private final Map<Recount, Job> jobs = new HashMap<>();

    /** Used by the worker alone. */
    private final Map<ShardId, ShardRecount> recounts = new HashMap<>();

    /** Empties the scratch folder, which must be its own. */
    public RecountService(BillingCalendar calendar, LocalArchives archives, Limits limits, Path scratch) {
        this.calendar = calendar;
        this.archives = archives;
        this.limits = limits;
        this.scratch = scratch;
        this.findings = new FindingLists(scratch.resolve("findings"));
        Scratch.delete(scratch);
    }

    /** Starts answering the control shard's requests, with the node's settings. */
    public static RecountService start(NodeConfig config, Transport transport, LocalArchives archives) {
        Limits limits = new Limits(
                config.settings()
                        .find(Setting.RECOUNT_THREADS)
                        .orElse(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREADS)),
                config.settings().get(Setting.RECOUNT_MEMORY),
                config.settings().get(Setting.RECOUNT_SPILL));
        RecountService service = new RecountService(
                config.spec().calendar(), archives, limits, config.dataDir().resolve("recount"));
        transport.serve(Prepare.class, (_, request) -> service.prepare(request));
        transport.serve(Recount.class, (_, request) -> service.recount(request));
        transport.serve(RecountAds.class, (_, request) -> service.ads(request));
        transport.serve(RecountWindows.class, (_, request) -> service.windows(request));
        transport.serve(FindingLists.Read.class, (_, request) -> service.findings(request));
        ArchiveFiles.serve(transport, archives);
        return service;
    }

    public CompletableFuture<Done> prepare(Prepare request) {
        return manifest(request.shard(), request.period()).thenApply(manifest -> {
            run(request.shard(), request.period(), recount -> recount.advance(manifest));
            return Done.DONE;
        });
    }

    public CompletableFuture<Progress> recount(Recount request) {
        return job(request)
                .thenCompose(job -> job.result()
                        .thenApply(Progress::new)
                        .completeOnTimeout(new Progress(null), ANSWER_WITHIN_MS, MILLISECONDS));
    }

    public CompletableFuture<Ads> ads(RecountAds request) {
        return whenWhole(request.shard(), request.period(), recount -> recount.ads(request.partitions()));
    }

    public CompletableFuture<Windows> windows(RecountWindows request) {
        return whenWhole(request.shard(), request.period(), recount -> recount.windows(request.ads()));
    }

    public CompletableFuture<FindingLists.Page> findings(FindingLists.Read request) {
        if (findings.holds(request.shard(), request.period())) {
            return findings.read(request);
        }
        return recount(new Recount(request.shard(), request.period())).thenCompose(progress -> {
            if (progress.result() == null) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, "the period is being recounted for this list; ask again soon");
            }
            return findings.read(request);
        });
    }

    /** A statement that is running ends by itself, and its files are deleted at the next start. */
    @Override
    public void close() {
        worker.shutdownNow();
    }

    private synchronized CompletableFuture<Job> job(Recount request) {
        Job job = jobs.get(request);
        return job != null
                ? CompletableFuture.completedFuture(job)
                : wholeManifest(request.shard(), request.period()).thenApply(manifest -> startJob(request, manifest));
    }

    private synchronized Job startJob(Recount request, ArchiveManifest manifest) {
        Job job = new Job(run(request.shard(), request.period(), recount -> {
            findings.keep(request.shard(), recount.advance(manifest));
            return recount.result();
        }));
        jobs.put(request, job);
        job.result()
                .whenComplete((_, failure) -> CompletableFuture.delayedExecutor(
                                failure == null ? KEEP_RESULT_MS : KEEP_FAILURE_MS, MILLISECONDS)
                        .execute(() -> forget(request, job)));
        return job;
    }

    private synchronized void forget(Recount request, Job job) {
        jobs.remove(request, job);
    }

    private <T> CompletableFuture<T> whenWhole(ShardId shard, int period, Function<ShardRecount, T> query) {
        return wholeManifest(shard, period)
                .thenCompose(manifest -> run(shard, period, recount -> query.apply(recount.advance(manifest))));
    }

    private CompletableFuture<ArchiveManifest> wholeManifest(ShardId shard, int period) {
        return manifest(shard, period).thenApply(manifest -> {
            if (manifest.archivedThroughMs() < calendar.cutMs(period)) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "it is archived only up to " + Instant.ofEpochMilli(manifest.archivedThroughMs()));
            }
            if (!manifest.missing().isEmpty()) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "this replica still lacks " + manifest.missing().size() + " segments of the archive");
            }
            return manifest;
        });
    }

    private CompletableFuture<ArchiveManifest> manifest(ShardId shard, int period) {
        return new ReadManifest(Long.MIN_VALUE, calendar.cutMs(period))
                .allPages(page -> archives.manifest(shard, page));
    }

    private <T> CompletableFuture<T> run(ShardId shard, int period, Function<ShardRecount, T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.apply(recountOf(shard, period));
                    } catch (RuntimeException | LinkageError failure) {
                        LOG.warn("The recount of {} for {} failed", shard, BillingCalendar.name(period), failure);
                        if (failure instanceof BrokenArchiveException broken) {
                            archives.reportDamage(shard, broken.file());
                        }
                        discard(shard);
                        throw new Refusal(Refusal.Code.UNAVAILABLE, String.valueOf(failure.getMessage()));
                    }
                },
                worker);
    }

    private ShardRecount recountOf(ShardId shard, int period) {
        ShardRecount recount = recounts.get(shard);
        if (recount == null || recount.period() != period) {
            discard(shard);
            recount = new ShardRecount(calendar, period, name -> archives.file(shard, name), limits, scratch);
            recounts.put(shard, recount);
        }
        return recount;
    }

    private void discard(ShardId shard) {
        ShardRecount recount = recounts.remove(shard);
        if (recount != null) {
            recount.close();
        }
    }
}
