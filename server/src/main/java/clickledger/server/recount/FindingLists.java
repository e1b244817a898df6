package clickledger.server.recount;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.recount.BrokenArchiveException;
import clickledger.recount.Findings;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The conflicts and unmatched verdicts of the periods that this node recounted last. They follow from the archive, so
 * a list that is no longer kept is made again by another recount. That one is small and has a thread of its own, so a
 * seal neither waits for it nor loses its work to it.
 */
public final class FindingLists {
    /** Fails with {@code UNAVAILABLE} while the list is being made.
     *
     * @param carried the seal's files of a child, which may have dropped the days that they come from; otherwise null
     */
    @Format("findings.read")
    public record Read(
            ShardId shard,
            int period,
            boolean conflicts,
            long fromPosition,
            int limit,
            @Since(3) @Nullable List<CarriedFile> carried)
            implements Request<Page> {
        public Read ofOneRow() {
            return new Read(shard, period, conflicts, fromPosition, 1, carried);
        }
    }

    /** Only the list that was asked for has rows. */
    @Format("findings.page")
    public record Page(List<Findings.Conflict> conflicts, List<Findings.Unmatched> unmatched) {}

    /** Starts a recount from nothing. */
    interface Recounts {
        ShardRecount start(
                ShardId shard, int period, @Nullable List<CarriedFile> carried, LocalArchives archives, Limits limits);
    }

    private static final Logger LOG = LoggerFactory.getLogger(FindingLists.class);
    private static final int MAX_KEPT = 256;
    private static final long MAX_KEPT_BYTES = 4L << 30;
    private static final int MAX_WAITING_LISTS = 16;
    private static final int MAX_WAITING_PAGES = 64;
    private static final long ANSWER_WITHIN_MS = 2000;
    private static final String BEING_MADE = "the period is being recounted for this list; ask again soon";

    private final Path folder;
    private final Limits limits;
    private final Recounts recounts;
    private final LocalArchives archives;
    private final RecountThread maker;

    /** Makes the lists that turn out to need offloaded files, so that buckets which hang hold up no other. */
    private final RecountThread fetchingMaker;

    /** One page at a time bounds the memory. */
    private final RecountThread reader;

    /** The sizes in bytes, oldest first. Guarded by this. */
    private final SequencedMap<Path, Long> kept = new LinkedHashMap<>();

    /** The same lists, for a caller that must not wait for the lock, which is held while files move. */
    private final Set<Path> held = ConcurrentHashMap.newKeySet();

    /** A failed one stays until the list is asked for again. */
    private final Map<Path, Attempt> making = new ConcurrentHashMap<>();

    /**
     * @param firstTry what it reads on the {@link #maker}
     * @param lastFailure that of the attempt before, which callers hear of until this one has ended
     */
    private record Attempt(
            CompletableFuture<Done> made,
            WithoutBuckets firstTry,
            @Nullable Refusal lastFailure) {
        Optional<Refusal> failure() {
            if (!made.isCompletedExceptionally()) {
                return Optional.ofNullable(lastFailure);
            }
            return Optional.of(
                    made.exceptionNow() instanceof Refusal refusal
                            ? refusal
                            : new Refusal(
                                    Refusal.Code.UNAVAILABLE,
                                    String.valueOf(made.exceptionNow().getMessage())));
        }
    }

    FindingLists(Path folder, Limits sealing, LocalArchives archives, Recounts recounts, Duration standstill) {
        this.archives = archives;
        fetchingMaker = new RecountThread("recount-old-list", MAX_WAITING_LISTS, standstill);
        maker = new RecountThread("recount-list", MAX_WAITING_LISTS, standstill);
        reader = new RecountThread("recount-page", MAX_WAITING_PAGES, standstill);
        this.folder = folder;
        this.limits = new Limits(1, sealing.memoryBytes() / 4, sealing.spillBytes() / 4)
                .withReserve(sealing.reserveBytes())
                .withPlan(sealing.plan());
        this.recounts = recounts;
    }

    /** Takes the list of a finished recount, if that had room for one. */
    synchronized boolean keep(ShardId shard, ShardRecount finished) {
        Path list = list(shard, finished.period());
        if (!kept.containsKey(list) && finished.moveFindings(list)) {
            kept.put(list, new Findings(list).sizeBytes());
            held.add(list);
            while (kept.size() > MAX_KEPT || (kept.size() > 1 && keptBytes() > MAX_KEPT_BYTES)) {
                forget(kept.firstEntry().getKey());
            }
        }
        return kept.containsKey(list);
    }

    /** Whether the node that gave this refusal is getting somewhere with the list. */
    public static boolean isBeingMade(Refusal refusal) {
        return BEING_MADE.equals(refusal.getMessage());
    }

    void forget(ShardId shard, int period) {
        forget(list(shard, period));
    }

    boolean holds(ShardId shard, int period) {
        return held.contains(list(shard, period));
    }

    CompletableFuture<Page> read(Read request) {
        return reader.submit(() -> page(request));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    CompletableFuture<Page> makeAndRead(Read request) {
        Path list = list(request.shard(), request.period());
        Attempt attempt = making.compute(
                list,
                (_, last) -> last != null && !last.made().isCompletedExceptionally()
                        ? last
                        : begin(request, last == null ? null : last.failure().orElseThrow()));
        return attempt.made()
                .copy()
                .orTimeout(ANSWER_WITHIN_MS, TimeUnit.MILLISECONDS)
                .handle((_, failure) -> {
                    if (failure == null) {
                        return read(request);
                    }
                    throw attempt.failure().orElseGet(() -> {
                        (attempt.firstTry().hasRefused() ? fetchingMaker : maker).requireMoving();
                        return notReady();
                    });
                })
                .thenCompose(page -> page);
    }

    void close() {
        maker.close();
        fetchingMaker.close();
        reader.close();
    }

    private Attempt begin(Read request, @Nullable Refusal lastFailure) {
        WithoutBuckets local = new WithoutBuckets(archives);
        return new Attempt(
                maker.submit(() -> make(request, local))
                        .exceptionallyCompose(failure -> local.hasRefused()
                                ? fetchingMaker.submit(() -> make(request, archives))
                                : CompletableFuture.failedFuture(failure)),
                local,
                lastFailure);
    }

    private Done make(Read request, LocalArchives from) {
        boolean hadRoom = limits.byAnyPlan(within -> {
            try (ShardRecount recount =
                    recounts.start(request.shard(), request.period(), request.carried(), from, within)) {
                return keep(request.shard(), recount.finish());
            }
        });
        if (!hadRoom) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the node has too little free disk for this list");
        }
        making.remove(list(request.shard(), request.period()));
        return Done.DONE;
    }

    /** A list that is damaged, or is deleted meanwhile, is made again when the caller asks again. */
    private Page page(Read request) {
        Path list = list(request.shard(), request.period());
        Findings findings = new Findings(list);
        try {
            return request.conflicts()
                    ? new Page(findings.conflicts(request.fromPosition(), request.limit()), List.of())
                    : new Page(List.of(), findings.unmatched(request.fromPosition(), request.limit()));
        } catch (BrokenArchiveException | UncheckedIOException e) {
            LOG.warn("The findings in {} can't be read, and will be made again: {}", list, e.getMessage());
            forget(list);
            throw notReady();
        }
    }

    private synchronized void forget(Path list) {
        kept.remove(list);
        held.remove(list);
        Scratch.delete(list);
    }

    private long keptBytes() {
        return kept.values().stream().mapToLong(Long::longValue).sum();
    }

    private Path list(ShardId shard, int period) {
        return folder.resolve(shard + "-" + period);
    }

    private static Refusal notReady() {
        return new Refusal(Refusal.Code.UNAVAILABLE, BEING_MADE);
    }
}
