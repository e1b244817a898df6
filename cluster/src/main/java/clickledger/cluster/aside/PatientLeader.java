package clickledger.cluster.aside;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Asks a shard's leader one request at a time, and rides out elections. It runs on the node's loop. */
final class PatientLeader implements OrphanScanner.Leader {
    private static final int MAX_TRIES = 10;
    private static final long PAUSE_MS = 1000;

    /** It doubles while no answer comes, since a search for rows that are hours old can take minutes. */
    private static final long FIRST_TIMEOUT_MS = 2000;

    private static final long WRITE_PATIENCE_MS = 60_000;

    private final NodeLoop loop;
    private final Shards shards;
    private final ShardId shard;
    private final Future<?> closed;
    private CompletableFuture<?> awaited = CompletableFuture.completedFuture(null);

    PatientLeader(NodeLoop loop, Shards shards, ShardId shard, Future<?> closed) {
        this.loop = loop;
        this.shards = shards;
        this.shard = shard;
        this.closed = closed;
    }

    @Override
    public <R> CompletableFuture<R> ask(Request<R> request) {
        return ask(request, 0);
    }

    /** It waits longer for a leader that has the request, since a repeat would call known what the first try has stored. */
    <R> CompletableFuture<R> write(Request<R> request) {
        return ask(request, WRITE_PATIENCE_MS);
    }

    private <R> CompletableFuture<R> ask(Request<R> request, long patienceMs) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        awaited = answer;
        tryToAsk(request, answer, 1, FIRST_TIMEOUT_MS, patienceMs);
        return answer;
    }

    boolean isClosed() {
        return closed.isDone();
    }

    /** A node that stops waits for no leader. */
    void giveUp() {
        awaited.completeExceptionally(new Refusal(Refusal.Code.UNAVAILABLE, "the node is stopping"));
    }

    private <R> void tryToAsk(
            Request<R> request, CompletableFuture<R> answer, int tries, long timeoutMs, long patienceMs) {
        if (isClosed()) {
            giveUp();
            return;
        }
        Futures.whenDone(loop.adopt(shards.callLeader(shard, request, timeoutMs, patienceMs)), (value, failure) -> {
            if (failure == null) {
                answer.complete(value);
            } else if (tries == MAX_TRIES) {
                answer.completeExceptionally(Refusal.of(failure));
            } else {
                long nextTimeoutMs = Refusal.of(failure).code() == Refusal.Code.UNKNOWN ? 2 * timeoutMs : timeoutMs;
                loop.schedule(PAUSE_MS, () -> tryToAsk(request, answer, tries + 1, nextTimeoutMs, patienceMs));
            }
        });
    }
}
