package clickledger.core.sealing;

import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets one click shard recounted by one of its replicas. It stays with a node, which keeps the work done so far, until
 * that has lost the work, or has not served or answered for a while. A node whose recount stands still doesn't answer. One that is
 * left in the middle goes on, and the first to finish counts. A quick recount is prepared on two nodes, and the second is asked as soon
 * as the first is not done at once.
 */
final class Recounter {
    private static final int NO_NODE = -1;
    private static final long PATIENCE_MS = 5000;

    /** The other replicas most likely wait for the same listing. */
    private static final long ARCHIVE_PATIENCE_MS = 30_000;

    /** By then a replica that still waits for the listing is more likely to lag by itself. */
    private static final long PREPARED_ARCHIVE_PATIENCE_MS = 5000;

    private static final long POLL_TIMEOUT_MS = 5000;
    private static final long KEEP_TIMEOUT_MS = 10_000;
    private static final long FIRST_KEEP_PATIENCE_MS = 30_000;

    private final ReplicaContext context;
    private final ShardId shard;
    private final int period;
    private final RecountNodes nodes;
    private final boolean quick;
    private final @Nullable Recounter toAvoid;
    /** The nodes whose last word was that the recount is running, or that have prepared it. */
    private final SortedSet<Integer> running = new TreeSet<>();

    private final Set<Integer> beingAsked = new HashSet<>();

    private List<Integer> prepared = List.of();
    private int finishedOn = NO_NODE;
    private int turn;
    private int node = NO_NODE;
    private @Nullable Long failingSinceMs;
    private @Nullable Long keepingSinceMs;

    /** A recount that fails every time is running nearly all the time. */
    private @Nullable String lastFailure;

    /** It doubles with each node that is given up, so a copy that is only slow comes to an end. */
    private long keepPatienceMs = FIRST_KEEP_PATIENCE_MS;

    /** With {@code toAvoid}, it gives a second opinion and never uses that one's node. */
    Recounter(
            ReplicaContext context,
            ShardId shard,
            int period,
            RecountNodes nodes,
            boolean quick,
            @Nullable Recounter toAvoid) {
        this.quick = quick;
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
        return new Recounter(context, shard, period, nodes, false, this);
    }

    void prepare() {
        prepared = nodes.followers(shard);
        prepared.forEach(follower -> Futures.mayBeRefused(
                context.shards().callNode(follower, new Recounting.Prepare(shard, period), POLL_TIMEOUT_MS)));
    }

    /** Fails unless the recount has finished. */
    CompletableFuture<Recounting.Result> result() {
        if (finishedOn != NO_NODE && running.remove(finishedOn)) {
            turnTo(finishedOn);
        }
        finishedOn = NO_NODE;
        Recounting.Recount request = new Recounting.Recount(shard, period, true, toAvoid != null, quick);
        askThoseLeft(request);
        CompletableFuture<Recounting.Progress> answer = call(request, POLL_TIMEOUT_MS);
        int asked = node;
        return answer.thenApply(progress -> {
            Recounting.Result result = progress.result();
            if (result == null) {
                running.add(asked);
                askThosePrepared();
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "running on node " + asked + (lastFailure == null ? "" : ", after " + lastFailure));
            }
            running.clear();
            lastFailure = null;
            return result;
        });
    }

    private void askThosePrepared() {
        running.addAll(prepared);
        prepared = List.of();
    }

    private void askThoseLeft(Recounting.Recount request) {
        for (int left : candidates()) {
            if (left != node && running.contains(left) && beingAsked.add(left)) {
                context.loop()
                        .whenDone(context.shards().callNode(left, request, POLL_TIMEOUT_MS), (progress, failure) -> {
                            beingAsked.remove(left);
                            if (failure == null && progress.result() != null) {
                                finishedOn = left;
                            } else if (failure != null && begins(Refusal.of(failure), Recounting.FAILED)) {
                                running.remove(left);
                            }
                        });
            }
        }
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
        turnTo(NO_NODE);
    }

    <R> CompletableFuture<R> call(Request<R> request, long timeoutMs) {
        List<Integer> candidates = candidates();
        if (!candidates.contains(node) && running.contains(node) && !hasFailedFor(PATIENCE_MS)) {
            // A replica that begins to warm is back in a moment.
            return CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.UNAVAILABLE, "node " + node + " has stopped serving"));
        }
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no replica serves"));
        }
        if (!candidates.contains(node)) {
            turnTo(candidates.get(turn % candidates.size()));
        }
        int asked = node;
        return context.shards().callNode(asked, request, timeoutMs).handle((answer, failure) -> {
            if (failure == null) {
                failingSinceMs = null;
                return answer;
            }
            Refusal refusal = Refusal.of(failure);
            long patienceMs = begins(refusal, Recounting.NOT_YET_ARCHIVED) ? ARCHIVE_PATIENCE_MS : PATIENCE_MS;
            if (patienceMs == PATIENCE_MS || (asked == node && hasFailedFor(PREPARED_ARCHIVE_PATIENCE_MS))) {
                askThosePrepared();
            }
            if (asked == node && (begins(refusal, Recounting.FAILED) || hasFailedFor(patienceMs))) {
                moveOn();
            }
            String message = "node " + asked + ": " + refusal.getMessage();
            if (begins(refusal, Recounting.FAILED)) {
                lastFailure = message;
            }
            throw new Refusal(refusal.code(), message);
        });
    }

    private List<Integer> candidates() {
        return (quick ? nodes.followersFirst(shard) : nodes.inTurn(shard))
                .stream()
                        .filter(candidate -> toAvoid == null || candidate != toAvoid.node)
                        .toList();
    }

    private void turnTo(int next) {
        node = next;
        failingSinceMs = null;
        keepingSinceMs = null;
    }

    /** Notes one more failure. */
    private boolean hasFailedFor(long patienceMs) {
        long nowMs = context.loop().elapsedMs();
        if (failingSinceMs == null) {
            failingSinceMs = nowMs;
        }
        return nowMs - failingSinceMs > patienceMs;
    }

    private static boolean begins(Refusal refusal, String words) {
        return String.valueOf(refusal.getMessage()).startsWith(words);
    }
}
