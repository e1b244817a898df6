package clickledger.core.sealing;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.io.FileRef;
import clickledger.core.io.FormatGate;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets one click shard recounted by one of its replicas. It stays with a node, which keeps the work done so far, until
 * that stops serving or has failed for a while. A node whose recount stands still fails it.
 */
final class Recounter {
    private static final int NO_NODE = -1;
    private static final long PATIENCE_MS = 5000;

    /** The other replicas most likely wait for the same listing, and have no head start. */
    private static final long ARCHIVE_PATIENCE_MS = 30_000;

    private static final long POLL_TIMEOUT_MS = 5000;
    private static final long KEEP_TIMEOUT_MS = 10_000;
    private static final long FIRST_KEEP_PATIENCE_MS = 30_000;

    private final ReplicaContext context;
    private final ShardId shard;
    private final int period;
    private final RecountNodes nodes;
    private final @Nullable Recounter toAvoid;
    private int turn;
    private int node = NO_NODE;
    private @Nullable Long failingSinceMs;
    private @Nullable Long keepingSinceMs;

    /** It doubles with each node that is given up, so a copy that is only slow comes to an end. */
    private long keepPatienceMs = FIRST_KEEP_PATIENCE_MS;

    /** With {@code toAvoid}, it gives a second opinion and never uses that one's node. */
    Recounter(ReplicaContext context, ShardId shard, int period, RecountNodes nodes, @Nullable Recounter toAvoid) {
        this.nodes = nodes;
        this.context = context;
        this.shard = shard;
        this.period = period;
        this.toAvoid = toAvoid;
    }

    ShardId shard() {
        return shard;
    }

    int node() {
        return node;
    }

    Recounter secondOpinion() {
        return new Recounter(context, shard, period, nodes, this);
    }

    void prepare() {
        Futures.mayBeRefused(call(new Recounting.Prepare(shard, period), POLL_TIMEOUT_MS));
    }

    /** Fails unless the recount has finished. */
    CompletableFuture<Recounting.Result> result() {
        return call(new Recounting.Recount(shard, period, context.allows(FormatGate.SOURCES)), POLL_TIMEOUT_MS)
                .thenApply(progress -> {
                    Recounting.Result result = progress.result();
                    if (result == null) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "running on node " + node);
                    }
                    return result;
                });
    }

    /** Has the shard keep the files that its latest result carries, which only its node has yet. If that never gives them, another recounts. */
    CompletableFuture<Done> keepCarried(Recounting.Result result) {
        List<FileRef> files =
                result.archive().keptFiles().stream().map(CarriedFile::ref).toList();
        if (files.isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return context.shards()
                .callLeader(shard, new RecountEvidence.Keep(files, node), KEEP_TIMEOUT_MS)
                .handle((done, failure) -> {
                    long nowMs = context.loop().elapsedMs();
                    if (failure == null) {
                        keepingSinceMs = null;
                        return done;
                    }
                    if (keepingSinceMs == null) {
                        keepingSinceMs = nowMs;
                    } else if (nowMs - keepingSinceMs > keepPatienceMs) {
                        keepPatienceMs *= 2;
                        moveOn();
                    }
                    Refusal refusal = Refusal.of(failure);
                    throw new Refusal(
                            refusal.code(), "copying the old rows that " + shard + " carries: " + refusal.getMessage());
                });
    }

    void moveOn() {
        turn++;
        node = NO_NODE;
        failingSinceMs = null;
        keepingSinceMs = null;
    }

    <R> CompletableFuture<R> call(Request<R> request, long timeoutMs) {
        List<Integer> candidates = nodes.inTurn(shard).stream()
                .filter(candidate -> toAvoid == null || candidate != toAvoid.node)
                .toList();
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no replica serves"));
        }
        if (!candidates.contains(node)) {
            node = candidates.get(turn % candidates.size());
        }
        int asked = node;
        return context.shards().callNode(asked, request, timeoutMs).handle((answer, failure) -> {
            if (failure == null) {
                failingSinceMs = null;
                return answer;
            }
            long nowMs = context.loop().elapsedMs();
            Refusal refusal = Refusal.of(failure);
            boolean awaitsArchive = String.valueOf(refusal.getMessage()).startsWith(Recounting.NOT_YET_ARCHIVED);
            if (failingSinceMs == null) {
                failingSinceMs = nowMs;
            } else if (nowMs - failingSinceMs > (awaitsArchive ? ARCHIVE_PATIENCE_MS : PATIENCE_MS)) {
                moveOn();
            }
            throw new Refusal(refusal.code(), "node " + asked + ": " + refusal.getMessage());
        });
    }
}
