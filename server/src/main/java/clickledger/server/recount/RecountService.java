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
import clickledger.recount.BrokenArchiveException;
import clickledger.recount.EngineException;
import clickledger.recount.Limits;
import clickledger.recount.Notes;
import clickledger.recount.Plan;
import clickledger.recount.Scratch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recounts the archives of this node's click replicas for the control shard. One slice runs at a time ahead of a cut, and one recount after
 * it. It keeps the work on one period of each shard, by each way of counting, and only its notes and indexes across a restart.
 */
public final class RecountService implements AutoCloseable {
    private record Job(CompletableFuture<Result> result) {}

    private record Work(ShardId shard, boolean quick) {}

    private static final String FINDINGS = "findings";
    private static final Logger LOG = LoggerFactory.getLogger(RecountService.class);
    private static final long ANSWER_WITHIN_MS = 2000;
    private static final long KEEP_RESULT_MS = 60_000;
    private static final long KEEP_FAILURE_MS = 5000;

    /** A sound statement can go on for 10 s with no rows to show, and for longer on a busy machine. */
    private static final Duration STANDSTILL = Duration.ofSeconds(45);

    private static final int MAX_QUEUED_TASKS = 1024;
    private static final int MAX_DEFAULT_THREADS = 8;

    /** The work under way counts as one. */
    private static final int FAILURES_WITH_NOTES = 2;

    private final ClusterSpec spec;
    private final LocalArchives archives;
    private final Limits limits;
    private final int mostThreads;
    private final Path scratch;
    private final FindingLists findings;
    private final RecountThread worker;

    /** Running, or just finished. Guarded by this. */
    private final Map<Recount, Job> jobs = new HashMap<>();

    /** A slice ahead of the cut may first have to index two months, and must hold up no other shard's seal. */
    private final RecountThread ahead;

    private final Following following;
    private final NoteFolders notes;

    /** A shard's are guarded by its lock. */
    private final Map<Work, ShardRecount> recounts = new ConcurrentHashMap<>();

    private final Map<ShardId, Object> locks = new ConcurrentHashMap<>();

    private final EngineFailures failures;

    /** The period whose quick recount has failed for a cause that is neither a file nor the engine. */
    private final Map<ShardId, Integer> failedWithNotes = new ConcurrentHashMap<>();

    /** Deletes what an earlier run left in the scratch folder. */
    public RecountService(ClusterSpec spec, LocalArchives archives, Limits limits, Path scratch) {
        this(spec, archives, limits, scratch, STANDSTILL);
    }

    RecountService(ClusterSpec spec, LocalArchives archives, Limits limits, Path scratch, Duration standstill) {
        this(spec, archives, limits, limits.threads(), scratch, standstill);
    }

    /** @param mostThreads for a recount that begins after the cut, on a node that has cores to spare */
    private RecountService(
            ClusterSpec spec,
            LocalArchives archives,
            Limits limits,
            int mostThreads,
            Path scratch,
            Duration standstill) {
        this.mostThreads = mostThreads;
        worker = new RecountThread("recount", MAX_QUEUED_TASKS, standstill);
        ahead = new RecountThread("recount-ahead", MAX_QUEUED_TASKS, standstill);
        following = new Following(
                spec.calendar(), archives, Notes.Room.within(limits).rows(), ahead::isQuiet, this::advance);
        notes = new NoteFolders(scratch);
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
        following.goOn(request);
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private CompletableFuture<Following.Reached> advance(Prepare request) {
        return run(ahead, new Work(request.shard(), true), request.period(), limits, recount -> {
            Following.Reached reached = recount.advanceOneSlice();
            recount.indexAhead();
            return reached;
        });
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
            synchronized (lockOf(request.shard())) {
                discard(new Work(request.shard(), false));
                discardQuick(request.shard());
                Scratch.delete(scratch.resolve(ShardRecount.INDEXES));
            }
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
        ahead.close();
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
        Work work = new Work(request.shard(), request.quick());
        Job job = new Job(run(worker, work, request.period(), ifNew, recount -> {
            recount.finish();
            if (!request.quick()) {
                overruleQuick(request.shard(), recount);
            }
            findings.keep(request.shard(), recount);
            if (request.ownIndexes()) {
                recount.requireOwnIndexes();
            }
            return recount.result();
        }));
        jobs.put(request, job);
        // The seal doesn't wait for this. A failure is logged, and a recount makes the indexes that it lacks.
        var _ = run(worker, work, request.period(), urgent(), ShardRecount::indexAhead);
        Futures.whenDone(
                job.result(),
                (_, failure) -> CompletableFuture.delayedExecutor(
                                failure == null ? KEEP_RESULT_MS : KEEP_FAILURE_MS, MILLISECONDS, Runnable::run)
                        .execute(() -> forget(request, job)));
        return job;
    }

    private void overruleQuick(ShardId shard, ShardRecount bySql) {
        ShardRecount quick = recounts.get(new Work(shard, true));
        if (quick != null && quick.period() == bySql.period() && quick.isFinished() && !quick.agreesWith(bySql)) {
            LOG.warn("The quick recount of {} differs from the SQL's, so its notes are made again", shard);
            forget(new Recount(shard, bySql.period(), true, false, true));
            findings.forget(shard, bySql.period());
            discardQuick(shard);
        }
    }

    private synchronized void forget(Recount request) {
        jobs.remove(request);
    }

    private synchronized void forget(Recount request, Job job) {
        jobs.remove(request, job);
    }

    private <T> CompletableFuture<T> whenWhole(ShardId shard, int period, Function<ShardRecount, T> query) {
        return requireWhole(shard, period)
                .thenCompose(_ -> run(
                        worker, new Work(shard, false), period, urgent(), recount -> query.apply(recount.finish())));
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
    private <T> CompletableFuture<T> run(
            RecountThread thread, Work work, int period, Limits ifNew, Function<ShardRecount, T> step) {
        ShardId shard = work.shard();
        return thread.submit(() -> {
            synchronized (lockOf(shard)) {
                Limits next = ifNew.afterFailures(failures.of(shard, period));
                try {
                    return failures.counting(shard, period, () -> step.apply(recountOf(work, period, next)));
                } catch (RuntimeException | LinkageError | OutOfMemoryError failure) {
                    throw refusalFor(work, period, ifNew, failure);
                }
            }
        });
    }

    private Object lockOf(ShardId shard) {
        return locks.computeIfAbsent(shard, _ -> new Object());
    }

    private Refusal refusalFor(Work work, int period, Limits ifNew, Throwable failure) {
        ShardId shard = work.shard();
        Throwable cause = Refusal.unwrap(failure);
        ShardRecount recount = recounts.get(work);
        if (cause instanceof Refusal && (recount == null || recount.isSound())) {
            // The replica was not ready, and the next request goes on from here.
            return new Refusal(Refusal.Code.UNAVAILABLE, String.valueOf(cause.getMessage()));
        }
        if (work.quick()
                && !(cause instanceof BrokenArchiveException
                        || cause instanceof EngineException
                        || cause instanceof Refusal)) {
            failedWithNotes.put(shard, period);
        }
        String outlook = cause instanceof EngineException
                ? "; it will try "
                        + ifNew.afterFailures(failures.of(shard, period)).plan().name()
                : "";
        if (!worker.isClosed()) {
            LOG.warn("The recount of {} for {} failed{}", shard, BillingCalendar.name(period), outlook, failure);
        }
        discard(work);
        return new Refusal(Refusal.Code.UNAVAILABLE, Recounting.FAILED + cause.getMessage() + outlook);
    }

    private ShardRecount recountOf(Work work, int period, Limits ifNew) {
        ShardRecount recount = recounts.get(work);
        if (recount == null || recount.period() != period) {
            discard(work);
            // The check of a sealed period may still ask the SQL's for its duplicates.
            Work other = new Work(work.shard(), !work.quick());
            if (recounts.containsKey(other) && recounts.get(other).period() < period - 1) {
                discard(other);
            }
            recount = newRecount(work.shard(), period, null, archives, ifNew);
            recounts.put(work, recount);
            // Whatever fails only with notes must not stop the seal. A crash counts as the engine's.
            if (work.quick()
                    && failures.of(work.shard(), period) <= FAILURES_WITH_NOTES
                    && !Objects.equals(failedWithNotes.get(work.shard()), period)) {
                recount.withNotes(notes.of(work.shard()), Notes.Room.within(limits));
            }
        }
        return recount;
    }

    private ShardRecount newRecount(
            ShardId shard, int period, @Nullable List<CarriedFile> carried, LocalArchives from, Limits within) {
        return new ShardRecount(spec, shard, period, carried, from, within, scratch);
    }

    private void discardQuick(ShardId shard) {
        discard(new Work(shard, true));
        Scratch.delete(notes.of(shard));
    }

    private void discard(Work work) {
        if (work.quick()) {
            following.startOver(work.shard());
        }
        ShardRecount recount = recounts.remove(work);
        if (recount != null) {
            recount.close();
        }
    }
}
