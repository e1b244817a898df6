package clickledger.core.clicks;

import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.TermScope;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a request's ids in the rolled segments as it arrives, for one term as leader. A request that needs files
 * waits aside while other threads read them, and later requests pass it.
 *
 * <p>At full rate nearly every request needs a few reads, and waking a thread costs more than those do when the files
 * are cached. So the loop makes a few itself, for as long as that proves quick.
 */
final class AttemptLookups {
    private static final int MAX_THREADS = 16;
    private static final int MAX_WAITING_BYTES = 32 << 20;
    private static final long QUICK_MS = 2;

    /** A request whose reads have not begun by then is refused, so that its sender hears before it times out. */
    private static final long MAX_WAIT_MS = 1000;

    /** A backfill that has spent longer on files for its repeat is refused too. If it were stored unheard, its repeat would be all duplicates. */
    private static final long MAX_PREPARING_MS = 4000;

    private static final class Waiting {
        final Pending.Attempts request;
        final List<Runnable> reads;
        final long sinceMs;
        int begun;
        int made;

        Waiting(Pending.Attempts request, List<Runnable> reads, long sinceMs) {
            this.request = request;
            this.reads = reads;
            this.sinceMs = sinceMs;
        }
    }

    private final ReplicaContext context;
    private final Loop loop;
    private final IdIndex ids;
    private final Consumer<Pending.Attempts> ready;
    private final Consumer<Pending.Attempts> overloaded;
    private final TermScope term;
    private final Set<Waiting> waiting = new LinkedHashSet<>();

    // Those with reads that have not begun. The first kind goes first, so that a flood of old ids holds up only itself.
    private final ArrayDeque<Waiting> needFew = new ArrayDeque<>();
    private final ArrayDeque<Waiting> needMany = new ArrayDeque<>();

    private long waitingBytes;
    private int threads;
    private boolean readsAreQuick;

    /** @param overloaded is to refuse a request for which there is no room or time */
    AttemptLookups(
            ReplicaContext context,
            IdIndex ids,
            Consumer<Pending.Attempts> ready,
            Consumer<Pending.Attempts> overloaded) {
        this.context = context;
        this.ids = ids;
        this.ready = ready;
        this.overloaded = overloaded;
        loop = context.loop();
        term = new TermScope(loop);
    }

    void add(StoreAttempts attempts, @Nullable BackfillNotice notice, CompletableFuture<Stored> answer) {
        try {
            AttemptRows rows = new AttemptRows(attempts.rows());
            add(new Pending.Attempts(attempts, notice, ids.probe(rows), List.of(), rows.plainBytes(), answer));
        } catch (RuntimeException failure) {
            // A spilled fingerprint table reads files. If one is damaged, a restart repairs it.
            LookupFailures.refuse(context, failure, answer);
        }
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Ends the term, and refuses what waits. */
    void stop() {
        term.end();
        Refusal refusal = new Refusal(Refusal.Code.NOT_LEADER, context.shard() + " has another leader");
        waiting.forEach(one -> one.request.answer().completeExceptionally(refusal));
    }

    private void add(Pending.Attempts request) {
        List<Runnable> reads = request.probe().reads();
        boolean few = request.probe().needsFewReads();
        long nowMs = loop.elapsedMs();
        if (reads.isEmpty()) {
            ready.accept(request);
        } else if (few && readsAreQuick) {
            reads.getFirst().run();
            readsAreQuick = loop.elapsedMs() - nowMs <= QUICK_MS;
            finish(request);
        } else if (waitingBytes >= (few ? MAX_WAITING_BYTES : MAX_WAITING_BYTES / 2)) {
            overloaded.accept(request);
        } else {
            Waiting one = new Waiting(request, reads, nowMs);
            waiting.add(one);
            waitingBytes += request.bytes();
            (few ? needFew : needMany).add(one);
            beginReads();
        }
    }

    private void beginReads() {
        refuseOverdue(needFew);
        refuseOverdue(needMany);
        // The last few threads are kept for the requests that need few reads.
        while (needFew.isEmpty() ? !needMany.isEmpty() && threads < MAX_THREADS * 3 / 4 : threads < MAX_THREADS) {
            ArrayDeque<Waiting> queue = needFew.isEmpty() ? needMany : needFew;
            Waiting next = queue.getFirst();
            Runnable reads = next.reads.get(next.begun++);
            if (next.begun == next.reads.size()) {
                queue.removeFirst();
            }
            threads++;
            long startMs = loop.elapsedMs();
            loop.orStop(loop.blocking(() -> {
                        reads.run();
                        return next;
                    })
                    .thenAccept(one -> made(one, loop.elapsedMs() - startMs)));
        }
    }

    private void refuseOverdue(ArrayDeque<Waiting> queue) {
        long oldestMs = loop.elapsedMs() - MAX_WAIT_MS;
        for (var inTurn = queue.iterator(); inTurn.hasNext(); ) {
            Waiting one = inTurn.next();
            if (one.sinceMs >= oldestMs) {
                return;
            }
            if (one.begun == 0) {
                inTurn.remove();
                overloaded.accept(leave(one));
            }
        }
    }

    private void made(Waiting one, long tookMs) {
        if (term.hasEnded()) {
            return;
        }
        threads--;
        if (one.request.probe().needsFewReads()) {
            readsAreQuick = tookMs <= QUICK_MS;
        }
        beginReads();
        if (++one.made < one.reads.size()) {
            return;
        }
        if (one.request.probe().hasPrepared() && loop.elapsedMs() - one.sinceMs > MAX_PREPARING_MS) {
            overloaded.accept(leave(one));
        } else {
            finish(leave(one));
        }
    }

    /** Damage must show before the request joins an entry, all of whose requests it would fail. */
    private void finish(Pending.Attempts request) {
        try {
            ids.finish(request.probe());
        } catch (RuntimeException failure) {
            LookupFailures.refuse(context, failure, request.answer());
            return;
        }
        ready.accept(request);
    }

    private Pending.Attempts leave(Waiting one) {
        waiting.remove(one);
        waitingBytes -= one.request.bytes();
        return one.request;
    }
}
