package clickledger.core.clicks.archive;

import clickledger.core.replica.Compute;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.TermScope;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's part, for one term: has each rolled segment written by one voter, copied by the others and checked by
 * one of those, then logs its listing. It remembers nothing that the next leader needs.
 */
final class Lister {
    private static final Logger LOG = LoggerFactory.getLogger(Lister.class);
    private static final int SEGMENTS_AT_ONCE = 4;
    private static final long RETRY_MS = 200;
    private static final long SLOW_CHECK_MS = 2000;
    private static final long FIRST_TIMEOUT_MS = 8_000;
    private static final long LONGEST_TIMEOUT_MS = 120_000;
    private static final int TRIES_PER_WARNING = 20;

    /** If the replicas that compute fail at a segment for this long, the others must help. */
    private static final long HELP_AFTER_MS = 4000;

    private final ReplicaContext context;
    private final Catalog catalog;
    private final TermScope term;
    private final Function<Listing, CompletableFuture<?>> propose;
    private final TreeMap<Long, ArchivedSegment> onMajority = new TreeMap<>();
    private long nextToStart;
    private boolean proposing;

    Lister(ReplicaContext context, Catalog catalog, Function<Listing, CompletableFuture<?>> propose) {
        this.context = context;
        this.catalog = catalog;
        this.propose = propose;
        term = new TermScope(context.loop());
    }

    void stop() {
        term.end();
    }

    void advance() {
        if (term.hasEnded()) {
            return;
        }
        nextToStart = Math.max(nextToStart, catalog.listedCount());
        while (nextToStart < Math.min(catalog.rolledCount(), catalog.listedCount() + SEGMENTS_AT_ONCE)) {
            replicate(nextToStart++, 0, context.loop().elapsedMs());
        }
        onMajority.headMap(catalog.listedCount()).clear();
        if (!proposing && onMajority.containsKey(catalog.listedCount())) {
            proposeListing();
        }
    }

    private void replicate(long number, int tries, long sinceMs) {
        if (number < catalog.listedCount()) {
            return;
        }
        // The first try goes ahead, since its files let the rows leave the memory.
        if (tries > 0 && awaitsChecker()) {
            startOverWithChecker(number);
            return;
        }
        int writer = writer(tries);
        long timeoutMs = Math.min(FIRST_TIMEOUT_MS * (tries + 1), LONGEST_TIMEOUT_MS);
        context.loop()
                .whenDone(
                        context.shards()
                                .callReplica(writer, context.shard(), new WriteSegment(number), timeoutMs)
                                .thenCompose(segment -> spread(segment, writer, timeoutMs)
                                        .thenCompose(checker -> check(segment, writer, checker, timeoutMs))),
                        (segment, failure) -> {
                            if (failure == null) {
                                onMajority.put(number, segment);
                                advance();
                                return;
                            }
                            if ((tries + 1) % TRIES_PER_WARNING == 0) {
                                LOG.warn(
                                        "{} can't archive segment {}: {}", context.shard(), number, failure.toString());
                            }
                            if (Refusal.of(failure).code() == Refusal.Code.INVALID
                                    || context.loop().elapsedMs() - sinceMs >= HELP_AFTER_MS) {
                                Compute.askAllThatStore(context.shards(), context.shard());
                            }
                            term.schedule(RETRY_MS, () -> replicate(number, tries + 1, sinceMs));
                        });
    }

    private void startOverWithChecker(long number) {
        if (awaitsChecker()) {
            term.schedule(RETRY_MS, () -> startOverWithChecker(number));
        } else {
            replicate(number, 0, context.loop().elapsedMs());
        }
    }

    /** Whether all the other replicas that serve have yet to warm. Each try would write the files again in vain. */
    private boolean awaitsChecker() {
        return context.shards().computingNodes(context.shard()).stream().allMatch(node -> node == context.node())
                && context.shards().storingNodes(context.shard()).stream()
                        .anyMatch(node ->
                                node != context.node() && context.voters().contains(node));
    }

    /** The leader writes, since its lookups then find the file in its page cache. If it fails, the others take turns. */
    private int writer(int tries) {
        List<Integer> computing = context.shards().computingNodes(context.shard());
        List<Integer> able =
                context.voters().stream().filter(computing::contains).toList();
        return tries == 0 || able.isEmpty()
                ? context.node()
                : able.get((able.indexOf(context.node()) + tries) % able.size());
    }

    /** Gives the node that is to check the files, once it and a majority hold them. Fails once every voter has answered without that. */
    private CompletableFuture<Integer> spread(ArchivedSegment segment, int writer, long timeoutMs) {
        CopySegment copy = new CopySegment(segment, writer);
        CompletableFuture<Integer> checker = new CompletableFuture<>();
        List<CompletableFuture<?>> copies = new ArrayList<>();
        CompletableFuture<List<Integer>> majority = Majority.of(context, node -> {
            if (node == writer) {
                return CompletableFuture.completedFuture(segment);
            }
            copies.add(context.shards()
                    .callReplica(node, context.shard(), copy, timeoutMs)
                    .thenApply(_ -> canCheck(node) && checker.complete(node)));
            return copies.getLast();
        });
        context.loop()
                .whenDone(
                        CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new)),
                        (_, _) -> checker.completeExceptionally(new Refusal(
                                Refusal.Code.UNAVAILABLE, "no replica that could check the files has copied them")));
        return majority.thenCompose(
                holders -> holders.equals(List.of(writer)) ? CompletableFuture.completedFuture(writer) : checker);
    }

    private boolean canCheck(int node) {
        return !context.shards().storingNodes(context.shard()).contains(node);
    }

    /** Only a sole voter checks its own files. But a writer whose files are rejected looks at them too, to mend itself. */
    private CompletableFuture<ArchivedSegment> check(ArchivedSegment segment, int writer, int checker, long timeoutMs) {
        IntFunction<CompletableFuture<ArchivedSegment>> ask =
                node -> context.shards().callReplica(node, context.shard(), new CheckSegment(segment), timeoutMs);
        if (checker == writer) {
            return ask.apply(writer);
        }
        CompletableFuture<ArchivedSegment> checked = new CompletableFuture<>();
        context.loop().whenDone(ask.apply(checker), (sound, failure) -> {
            var _ = failure == null ? checked.complete(sound) : checked.completeExceptionally(failure);
        });
        List<Integer> others = context.voters().stream()
                .filter(node -> node != writer && node != checker && canCheck(node))
                .toList();
        for (int turn = 0; turn < others.size(); turn++) {
            int node = others.get(turn);
            term.schedule(
                    (turn + 1) * SLOW_CHECK_MS,
                    () -> alsoCheck(node, new CopySegment(segment, writer), timeoutMs, checked));
        }
        return checked.exceptionallyCompose(failure -> {
            CompletableFuture<ArchivedSegment> failed = CompletableFuture.failedFuture(failure);
            return Refusal.of(failure).code() == Refusal.Code.INVALID
                    ? ask.apply(writer).thenCompose(_ -> failed)
                    : failed;
        });
    }

    /** A node whose reads are slow may well be the first to hold a copy. Of this further one, only a verdict counts. */
    private void alsoCheck(int node, CopySegment copy, long timeoutMs, CompletableFuture<ArchivedSegment> checked) {
        if (checked.isDone()) {
            return;
        }
        context.loop()
                .whenDone(
                        context.shards()
                                .callReplica(node, context.shard(), copy, timeoutMs)
                                .thenCompose(_ -> checked.isDone()
                                        ? checked
                                        : context.shards()
                                                .callReplica(
                                                        node,
                                                        context.shard(),
                                                        new CheckSegment(copy.segment()),
                                                        timeoutMs)),
                        (sound, failure) -> {
                            if (failure == null) {
                                checked.complete(sound);
                            } else if (Refusal.of(failure).code() == Refusal.Code.INVALID) {
                                checked.completeExceptionally(failure);
                            }
                        });
    }

    private void proposeListing() {
        List<ArchivedSegment> ready = new ArrayList<>();
        for (long number = catalog.listedCount(); onMajority.containsKey(number); number++) {
            ready.add(onMajority.get(number));
        }
        proposing = true;
        context.loop()
                .whenDone(
                        propose.apply(new Listing(ready)),
                        (_, failure) -> term.schedule(failure == null ? 0 : RETRY_MS, () -> {
                            proposing = false;
                            advance();
                        }));
    }
}
