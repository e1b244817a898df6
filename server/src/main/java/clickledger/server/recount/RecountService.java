package clickledger.server.recount;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Transport;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.mending.Judged;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Recounting.Prepare;
import clickledger.core.sealing.Recounting.Progress;
import clickledger.core.sealing.Recounting.Recount;
import clickledger.core.sealing.Recounting.RecountBuckets;
import clickledger.core.sealing.Recounting.RecountWindows;
import clickledger.core.sealing.Recounting.Result;
import clickledger.core.sealing.Recounting.Windows;
import clickledger.recount.EngineException;
import clickledger.recount.Limits;
import clickledger.recount.Plan;
import clickledger.recount.Scratch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recounts the archives of this node's click replicas for the control shard. One recount runs at a time, so the limits
 * hold for the node. It keeps the work on one period of each shard, and only its indexes across a restart.
 */
public final class RecountService implements AutoCloseable {
    private record Job(CompletableFuture<Result> result) {}

    private static final String FINDINGS = "findings";
    private static final Logger LOG = LoggerFactory.getLogger(RecountService.class);
    private static final long ANSWER_WITHIN_MS = 2000;
    private static final long KEEP_RESULT_MS = 60_000;
    private static final long KEEP_FAILURE_MS = 5000;

    /** A sound statement can go on for 10 s with no rows to show, and for longer on a busy machine. */
    private static final Duration STANDSTILL = Duration.ofSeconds(45);

    private static final int MAX_QUEUED_TASKS = 1024;
    private static final int MAX_DEFAULT_THREADS = 8;

    private final ClusterSpec spec;
    private final LocalArchives archives;
    private final Limits limits;
    private final int mostThreads;
    private final Path scratch;
    private final FindingLists findings;
    private final RecountThread worker;

    /** Running, or just finished. Guarded by this. */
    private final Map<Recount, Job> jobs = new HashMap<>();

    /** Used by the worker alone. */
    private final Map<ShardId, ShardRecount> recounts = new HashMap<>();

    private final EngineFailures failures;

    /** Deletes what an earlier run left in the scratch folder. */
    public RecountService(ClusterSpec spec, LocalArchives archives, Limits limits, Path scratch) {
        this(spec, archives, limits, scratch, STANDSTILL);
    }

    RecountService(ClusterSpec spec, LocalArchives archives, Limits limits, Path scratch, Duration standstill) {
        this(spec, archives, limits, limits.threads(), scratch, standstill);
    }

    /** @param mostThreads for a recount that had no head start, on a node that has cores to spare */
    private RecountService(
            ClusterSpec spec,
            LocalArchives archives,
            Limits limits,
            int mostThreads,
            Path scratch,
            Duration standstill) {
        this.mostThreads = mostThreads;
        worker = new RecountThread("recount", MAX_QUEUED_TASKS, standstill);
        this.spec = spec;
        this.archives = archives;
        this.limits = limits;
        this.scratch = scratch;
        this.findings = new FindingLists(scratch.resolve(FINDINGS), limits, archives, this::newRecount, standstill);
        this.failures = new EngineFailures(scratch);
        Scratch.delete(scratch.resolve(FINDINGS));
        Scratch.deleteLeftovers(scratch);
    }

    /** For working files, which the next start deletes. */
    public static Path folderOf(NodeConfig config) {
        return config.dataDir().resolve("recount");
    }

    /** Starts answering the control shard's requests, with the node's settings. */
    public static RecountService start(NodeConfig config, Transport transport, LocalArchives archives) {
        Optional<Integer> threads = config.settings().find(Setting.RECOUNT_THREADS);
        Limits limits = new Limits(
                        threads.orElse(
                                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREADS)),
                        config.settings().get(Setting.RECOUNT_MEMORY),
                        config.settings().get(Setting.RECOUNT_SPILL))
                .withReserve(config.settings().get(Setting.DISK_RESERVE));
        RecountService service = new RecountService(
                config.spec(), archives, limits, threads.orElse(MAX_DEFAULT_THREADS), folderOf(config), STANDSTILL);
        transport.serve(Prepare.class, (_, request) -> service.prepare(request));
        transport.serve(Recount.class, (_, request) -> service.recount(request));
        transport.serve(Recounting.Forget.class, (_, request) -> service.forget(request));
        transport.serve(RecountBuckets.class, (_, request) -> service.buckets(request));
        transport.serve(RecountWindows.class, (_, request) -> service.windows(request));
        transport.serve(Judged.ListDuplicates.class, (_, request) -> service.duplicates(request));
        transport.serve(FindingLists.Read.class, (_, request) -> service.findings(request));
        ArchiveFiles.serve(transport, archives);
        return service;
    }

    public CompletableFuture<Done> prepare(Prepare request) {
        // A failure is logged, and the recount at the cut starts afresh.
        var _ = run(request.shard(), request.period(), limits, ShardRecount::advance);
        return CompletableFuture.completedFuture(Done.DONE);
    }

    public CompletableFuture<Progress> recount(Recount request) {
        return job(request)
                .thenCompose(job -> job.result()
                        .thenApply(Progress::new)
                        .completeOnTimeout(new Progress(null), ANSWER_WITHIN_MS, MILLISECONDS))
                .thenApply(progress -> {
                    if (progress.result() == null) {
                        worker.requireMoving();
                    }
                    return progress;
                });
    }

    /** An index's name doesn't tell its shard, so all of them go. */
    public synchronized CompletableFuture<Done> forget(Recounting.Forget request) {
        LOG.warn("Other nodes have overruled this one's recount of {}, so its indexes are made again", request.shard());
        jobs.keySet().removeIf(job -> job.shard().equals(request.shard()));
        return worker.submit(() -> {
            discard(request.shard());
            Scratch.delete(scratch.resolve(ShardRecount.INDEXES));
            return Done.DONE;
        });
    }

    public CompletableFuture<Recounting.Buckets> buckets(RecountBuckets request) {
        return whenWhole(request.shard(), request.sum().period(), recount -> recount.buckets(request.sum()));
    }

    public CompletableFuture<Windows> windows(RecountWindows request) {
        return whenWhole(request.shard(), request.sum().period(), recount -> recount.windows(request.sum()));
    }

    public CompletableFuture<Judged.Duplicates> duplicates(Judged.ListDuplicates request) {
        return whenWhole(request.shard(), request.period(), recount -> recount.duplicates(request));
    }

    public CompletableFuture<FindingLists.Page> findings(FindingLists.Read request) {
        return findings.holds(request.shard(), request.period())
                ? findings.read(request)
                : requireWhole(request.shard(), request.period()).thenCompose(_ -> findings.makeAndRead(request));
    }

    /** A statement that is running ends by itself, and its files are deleted at the next start. */
    @Override
    public void close() {
        worker.close();
        findings.close();
    }

    private synchronized CompletableFuture<Job> job(Recount request) {
        Job job = jobs.get(request);
        return job != null
                ? CompletableFuture.completedFuture(job)
                : requireWhole(request.shard(), request.period()).thenApply(_ -> startJob(request));
    }

    private synchronized Job startJob(Recount request) {
        // A second opinion by the same plan would repeat a wrong result of the engine.
        Limits ifNew = request.ownIndexes() ? urgent().withPlan(Plan.PLAIN) : urgent();
        Job job = new Job(run(request.shard(), request.period(), ifNew, recount -> {
            findings.keep(request.shard(), recount.finish());
            if (request.ownIndexes()) {
                recount.requireOwnIndexes();
            }
            return recount.result();
        }));
        jobs.put(request, job);
        // The seal doesn't wait for this. A failure is logged, and a recount makes the indexes that it lacks.
        var _ = run(request.shard(), request.period(), urgent(), ShardRecount::indexAhead);
        Futures.whenDone(
                job.result(),
                (_, failure) -> CompletableFuture.delayedExecutor(
                                failure == null ? KEEP_RESULT_MS : KEEP_FAILURE_MS, MILLISECONDS, Runnable::run)
                        .execute(() -> forget(request, job)));
        return job;
    }

    private synchronized void forget(Recount request, Job job) {
        jobs.remove(request, job);
    }

    private <T> CompletableFuture<T> whenWhole(ShardId shard, int period, Function<ShardRecount, T> query) {
        return requireWhole(shard, period)
                .thenCompose(_ -> run(shard, period, urgent(), recount -> query.apply(recount.finish())));
    }

    /** Refuses at once, where a recount would first wait for its turn. */
    private CompletableFuture<Void> requireWhole(ShardId shard, int period) {
        return new ReadManifest(
                        spec.calendar().startMs(period - 1), spec.calendar().cutMs(period))
                .allPages(page -> archives.manifest(shard, page))
                .thenAccept(manifest -> {
                    if (manifest.archivedThroughMs() < spec.calendar().cutMs(period)) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                Recounting.NOT_YET_ARCHIVED + Instant.ofEpochMilli(manifest.archivedThroughMs()));
                    }
                    if (!manifest.missing().isEmpty()) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                "this replica still lacks " + manifest.missing().size() + " segments of the archive");
                    }
                });
    }

    /** For work that the seal waits for. */
    private Limits urgent() {
        return limits.withThreadsUpTo(Math.min(mostThreads, worker.spareCores()));
    }

    /** @param ifNew a recount keeps the limits with which it began */
    private <T> CompletableFuture<T> run(ShardId shard, int period, Limits ifNew, Function<ShardRecount, T> work) {
        return worker.submit(() -> {
            Limits next = ifNew.afterFailures(failures.of(shard, period));
            try {
                return failures.counting(shard, period, () -> work.apply(recountOf(shard, period, next)));
            } catch (RuntimeException | LinkageError | OutOfMemoryError failure) {
                throw refusalFor(shard, period, ifNew, failure);
            }
        });
    }

    private Refusal refusalFor(ShardId shard, int period, Limits ifNew, Throwable failure) {
        Throwable cause = Refusal.unwrap(failure);
        ShardRecount recount = recounts.get(shard);
        if (cause instanceof Refusal && (recount == null || recount.isSound())) {
            // The replica was not ready, and the next request goes on from here.
            return new Refusal(Refusal.Code.UNAVAILABLE, String.valueOf(cause.getMessage()));
        }
        String outlook = cause instanceof EngineException
                ? "; it will try "
                        + ifNew.afterFailures(failures.of(shard, period)).plan().name()
                : "";
        if (!worker.isClosed()) {
            LOG.warn("The recount of {} for {} failed{}", shard, BillingCalendar.name(period), outlook, failure);
        }
        discard(shard);
        return new Refusal(Refusal.Code.UNAVAILABLE, Recounting.FAILED + cause.getMessage() + outlook);
    }

    private ShardRecount recountOf(ShardId shard, int period, Limits ifNew) {
        ShardRecount recount = recounts.get(shard);
        if (recount == null || recount.period() != period) {
            discard(shard);
            recount = newRecount(shard, period, null, archives, ifNew);
            recounts.put(shard, recount);
        }
        return recount;
    }

    private ShardRecount newRecount(
            ShardId shard, int period, @Nullable List<CarriedFile> carried, LocalArchives from, Limits within) {
        return new ShardRecount(spec, shard, period, carried, from, within, scratch);
    }

    private void discard(ShardId shard) {
        ShardRecount recount = recounts.remove(shard);
        if (recount != null) {
            recount.close();
        }
    }
}
