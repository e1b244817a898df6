package clickledger.server.recount;

import clickledger.cluster.machine.LowPriorityThreads;
import clickledger.core.io.Format;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The conflicts and unmatched verdicts of the periods that this node recounted last. They follow from the archive, so
 * a list that is no longer kept is made again by another recount. That one is small and has a thread of its own, so a
 * seal neither waits for it nor loses its work to it.
 */
public final class FindingLists {
    /** Fails with {@code UNAVAILABLE} while the list is being made. */
    @Format("findings.read")
    public record Read(ShardId shard, int period, boolean conflicts, long fromPosition, int limit)
            implements Request<Page> {}

    /** Only the list that was asked for has rows. */
    @Format("findings.page")
    public record Page(List<Findings.Conflict> conflicts, List<Findings.Unmatched> unmatched) {}

    /** Starts a recount from nothing. */
    interface Recounts {
        ShardRecount start(ShardId shard, int period, Limits limits);
    }

    private static final Logger LOG = LoggerFactory.getLogger(FindingLists.class);
    private static final int MAX_KEPT = 256;
    private static final long MAX_KEPT_BYTES = 4L << 30;
    private static final int MAX_WAITING_LISTS = 16;
    private static final int MAX_WAITING_PAGES = 64;
    private static final long ANSWER_WITHIN_MS = 2000;

    private final Path folder;
    private final Limits limits;
    private final Recounts recounts;
    private final ExecutorService maker = oneThread("findings-recount", MAX_WAITING_LISTS);

    /** One page at a time bounds the memory. */
    private final ExecutorService reader = oneThread("findings-read", MAX_WAITING_PAGES);

    /** The sizes in bytes, oldest first. Guarded by this. */
    private final SequencedMap<Path, Long> kept = new LinkedHashMap<>();

    /** A failed one stays until a caller has seen it. */
    private final Map<Path, CompletableFuture<Done>> making = new ConcurrentHashMap<>();

    FindingLists(Path folder, Limits sealing, Recounts recounts) {
        this.folder = folder;
        this.limits =
                new Limits(1, sealing.memoryBytes() / 4, sealing.spillBytes() / 4).withReserve(sealing.reserveBytes());
        this.recounts = recounts;
    }

    /** Takes the list of a finished recount, if that had room for one. */
    synchronized boolean keep(ShardId shard, ShardRecount finished) {
        Path list = list(shard, finished.period());
        if (!kept.containsKey(list) && finished.moveFindings(list)) {
            kept.put(list, new Findings(list).sizeBytes());
            while (kept.size() > MAX_KEPT || (kept.size() > 1 && keptBytes() > MAX_KEPT_BYTES)) {
                Scratch.delete(kept.pollFirstEntry().getKey());
            }
        }
        return kept.containsKey(list);
    }

    synchronized boolean holds(ShardId shard, int period) {
        return kept.containsKey(list(shard, period));
    }

    CompletableFuture<Page> read(Read request) {
        return submit(reader, () -> page(request));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next stage unwraps the nested future.
    CompletableFuture<Page> makeAndRead(Read request) {
        Path list = list(request.shard(), request.period());
        CompletableFuture<Done> made = making.computeIfAbsent(list, _ -> submit(maker, () -> make(request)));
        return made.copy()
                .orTimeout(ANSWER_WITHIN_MS, TimeUnit.MILLISECONDS)
                .handle((_, failure) -> {
                    if (failure == null) {
                        return read(request);
                    }
                    if (!made.isCompletedExceptionally()) {
                        throw notReady();
                    }
                    making.remove(list, made);
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            String.valueOf(made.exceptionNow().getMessage()));
                })
                .thenCompose(page -> page);
    }

    void close() {
        maker.shutdownNow();
        reader.shutdownNow();
    }

    private Done make(Read request) {
        try (ShardRecount recount = recounts.start(request.shard(), request.period(), limits)) {
            if (!keep(request.shard(), recount.finish())) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "the node has too little free disk for this list");
            }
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
        Scratch.delete(list);
    }

    private long keptBytes() {
        return kept.values().stream().mapToLong(Long::longValue).sum();
    }

    private Path list(ShardId shard, int period) {
        return folder.resolve(shard + "-" + period);
    }

    private static Refusal notReady() {
        return new Refusal(Refusal.Code.UNAVAILABLE, "the period is being recounted for this list; ask again soon");
    }

    private static <T> CompletableFuture<T> submit(ExecutorService thread, Supplier<T> work) {
        try {
            return CompletableFuture.supplyAsync(work, thread);
        } catch (RejectedExecutionException _) {
            throw new Refusal(Refusal.Code.OVERLOADED, "too many lists are being read; ask again soon");
        }
    }

    private static ExecutorService oneThread(String name, int maxWaiting) {
        return new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(maxWaiting), new LowPriorityThreads(name, 10));
    }
}
