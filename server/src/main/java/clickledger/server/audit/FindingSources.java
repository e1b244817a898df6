package clickledger.server.audit;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.RecountNodes;
import clickledger.server.recount.FindingLists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds, for one request, a replica of each shard that has its list of findings or is making it. */
final class FindingSources {
    private static final long TIMEOUT_MS = 5_000;

    /** Half of what may wait on one node. */
    private static final int MADE_AHEAD = 8;

    private final Shards shards;
    private final RecountNodes recountNodes;

    /** They are asked last, so a silent node costs one wait and not one for each shard. */
    private final Set<Integer> failed = ConcurrentHashMap.newKeySet();

    FindingSources(Shards shards, List<ShardId> recounted) {
        this.shards = shards;
        recountNodes = new RecountNodes(shards, recounted);
    }

    /** If the list is being made, so are the next few of the {@code later} ones, or their waits would add up. */
    CompletableFuture<FindingLists.Page> read(FindingLists.Read read, Stream<FindingLists.Read> later) {
        return read(read).whenComplete((_, failure) -> {
            if (failure != null && FindingLists.isBeingMade(Refusal.of(failure))) {
                later.limit(MADE_AHEAD).forEach(this::beginToMake);
            }
        });
    }

    /** A failure shows when the list's turn comes. */
    private void beginToMake(FindingLists.Read read) {
        recountNodes.inTurn(read.shard()).stream().limit(1).forEach(node -> {
            var _ = shards.callNode(node, read.ofOneRow(), TIMEOUT_MS);
        });
    }

    private CompletableFuture<FindingLists.Page> read(FindingLists.Read read) {
        // Sealing tries them in this order too, so the first that can answer most likely has the list.
        List<Integer> nodes = new ArrayList<>(recountNodes.inTurn(read.shard()));
        if (nodes.isEmpty()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "no replica of " + read.shard() + " serves");
        }
        nodes.sort(Comparator.comparing(failed::contains));
        return read(read, nodes);
    }

    private CompletableFuture<FindingLists.Page> read(FindingLists.Read read, List<Integer> nodes) {
        return shards.callNode(nodes.getFirst(), read, TIMEOUT_MS).exceptionallyCompose(failure -> {
            if (nodes.size() == 1 || FindingLists.isBeingMade(Refusal.of(failure))) {
                return CompletableFuture.failedFuture(failure);
            }
            failed.add(nodes.getFirst());
            return read(read, nodes.subList(1, nodes.size()));
        });
    }
}
