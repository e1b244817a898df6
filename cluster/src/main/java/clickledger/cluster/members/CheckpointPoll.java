package clickledger.cluster.members;

import clickledger.cluster.files.RemoteReplica;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Loop;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.TermScope;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Waits until any replica of a shard has stored a certain checkpoint. Clicks may be waiting too, so it asks often, never waits for a
 * slow node, and doesn't have the megabytes of an earlier checkpoint sent again.
 */
final class CheckpointPoll {
    private static final long SHORTEST_PAUSE_MS = 4;
    private static final long LONGEST_PAUSE_MS = 1000;

    /** A pause adds no more than this fraction to the wait so far. */
    private static final int WAITED_PER_PAUSE = 16;

    interface Replicas {
        List<Integer> nodes();

        /** Fails if the node has none. */
        CompletableFuture<Checkpoint> checkpointAfter(int node, long index);
    }

    /** Those that serve. */
    record OfShard(Shards shards, ShardId shard) implements Replicas {
        @Override
        public List<Integer> nodes() {
            return shards.servingNodes(shard);
        }

        @Override
        public CompletableFuture<Checkpoint> checkpointAfter(int node, long index) {
            return new RemoteReplica(shards, shard, node).checkpointAfter(index);
        }
    }

    private final Loop loop;
    private final TermScope term;
    private final Replicas replicas;
    private final Predicate<Checkpoint> wanted;
    private final CompletableFuture<Optional<Checkpoint>> found = new CompletableFuture<>();
    private final Set<Integer> beingAsked = new HashSet<>();
    private long tooEarlyIndex;

    /** No checkpoint up to {@code tooEarlyIndex} is wanted, nor any before one that is not. */
    CheckpointPoll(Loop loop, TermScope term, Replicas replicas, long tooEarlyIndex, Predicate<Checkpoint> wanted) {
        this.loop = loop;
        this.term = term;
        this.replicas = replicas;
        this.tooEarlyIndex = tooEarlyIndex;
        this.wanted = wanted;
    }

    /** Call it once. It gives nothing if the time runs out. */
    CompletableFuture<Optional<Checkpoint>> await(long patienceMs) {
        poll(loop.elapsedMs(), patienceMs);
        return found;
    }

    private void poll(long startMs, long patienceMs) {
        long waitedMs = loop.elapsedMs() - startMs;
        if (waitedMs >= patienceMs && beingAsked.isEmpty()) {
            found.complete(Optional.empty());
        }
        if (found.isDone()) {
            return;
        }
        if (waitedMs < patienceMs) {
            replicas.nodes().forEach(this::ask);
        }
        term.schedule(
                Math.clamp(waitedMs / WAITED_PER_PAUSE, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS),
                () -> poll(startMs, patienceMs));
    }

    private void ask(int node) {
        if (!beingAsked.add(node)) {
            return;
        }
        loop.whenDone(
                replicas.checkpointAfter(node, tooEarlyIndex).thenAccept(this::consider),
                (_, _) -> beingAsked.remove(node));
    }

    private void consider(Checkpoint stored) {
        if (!found.isDone() && wanted.test(stored)) {
            found.complete(Optional.of(stored));
        }
        tooEarlyIndex = Math.max(tooEarlyIndex, stored.index());
    }
}
