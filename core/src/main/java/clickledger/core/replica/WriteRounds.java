package clickledger.core.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A leader's way from requests to the log, for writes that it judges by what is stored. One round is under way at a time, so each is
 * judged against all before it. A round takes what has waited meanwhile, and begins after a read barrier. Used on the loop.
 */
public final class WriteRounds<Q, A> {
    private static final long MAX_WAITING_BYTES = 16 << 20;
    private static final int ROUND_BYTES = 1 << 20;

    /** A request that has waited this long would be answered too late. */
    private static final long MAX_WAIT_MS = 2500;

    private record Waiting<Q, A>(Q request, int bytes, long sinceMs, CompletableFuture<A> answer) {}

    private final ReplicaContext context;
    private final String items;
    private final Function<List<Q>, CompletableFuture<List<A>>> work;
    private final Deque<Waiting<Q, A>> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private boolean inRound;

    /**
     * @param items what a refusal calls them
     * @param work gives an answer for each of a round's requests
     */
    public WriteRounds(ReplicaContext context, String items, Function<List<Q>, CompletableFuture<List<A>>> work) {
        this.context = context;
        this.items = items;
        this.work = work;
    }

    public CompletableFuture<A> add(Q request, int bytes) {
        if (waitingBytes >= MAX_WAITING_BYTES) {
            return CompletableFuture.failedFuture(overloaded());
        }
        Waiting<Q, A> added = new Waiting<>(request, bytes, context.loop().elapsedMs(), new CompletableFuture<>());
        waiting.add(added);
        waitingBytes += bytes;
        startRound();
        return added.answer();
    }

    public Refusal overloaded() {
        return new Refusal(Refusal.Code.OVERLOADED, "too many " + items + " are waiting; send these again");
    }

    private void startRound() {
        List<Waiting<Q, A>> round = inRound ? List.of() : takeRound();
        if (round.isEmpty()) {
            return;
        }
        inRound = true;
        CompletableFuture<List<A>> stored = context.readBarrier().thenCompose(_ -> {
            if (context.diskLow()) {
                throw new Refusal(Refusal.Code.OVERLOADED, "the disk of node " + context.node() + " is nearly full");
            }
            return work.apply(round.stream().map(Waiting::request).toList());
        });
        context.loop().whenDone(stored, (answers, failure) -> {
            for (int i = 0; i < round.size(); i++) {
                if (failure == null) {
                    round.get(i).answer().complete(answers.get(i));
                } else {
                    round.get(i).answer().completeExceptionally(Refusal.of(failure));
                }
            }
            inRound = false;
            startRound();
        });
    }

    private List<Waiting<Q, A>> takeRound() {
        List<Waiting<Q, A>> round = new ArrayList<>();
        for (long bytes = 0; bytes < ROUND_BYTES && !waiting.isEmpty(); ) {
            Waiting<Q, A> next = waiting.remove();
            waitingBytes -= next.bytes();
            if (context.loop().elapsedMs() - next.sinceMs() > MAX_WAIT_MS) {
                next.answer().completeExceptionally(overloaded());
            } else {
                round.add(next);
                bytes += next.bytes();
            }
        }
        return round;
    }
}
