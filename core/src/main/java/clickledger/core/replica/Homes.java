package clickledger.core.replica;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Gives each shard of one kind the voter that should lead or recount it, as evenly as the voters allow. Single moves can't always get
 * there: the node with two shards may share none with the node that has none. Every node works it out alike from what it hears.
 */
public final class Homes {
    private final Map<ShardId, List<Integer>> voters;
    private final List<ShardId> shards;
    private final Map<ShardId, Integer> homes = new HashMap<>();
    private final Map<Integer, Integer> loads = new TreeMap<>();

    /** @param preferred a shard keeps the first of these as its home where it can */
    public Homes(Map<ShardId, List<Integer>> voters, Function<ShardId, List<Integer>> preferred) {
        this.voters = voters;
        shards = voters.keySet().stream()
                .sorted(Comparator.comparingInt(ShardId::index))
                .toList();
        for (ShardId shard : shards) {
            votersOf(shard).stream()
                    .min(Comparator.comparing(
                                    (Integer node) -> preferred.apply(shard).indexOf(node) != 0)
                            .thenComparingInt(this::load))
                    .ifPresent(node -> settle(shard, node));
        }
        while (List.copyOf(loads.keySet()).stream().anyMatch(node -> relieve(node, load(node) - 2, new HashSet<>()))) {
            // Each turn narrows a gap.
        }
    }

    public boolean areFor(Map<ShardId, List<Integer>> others) {
        return voters.equals(others);
    }

    /** 0 if the shard has no voter. */
    public int of(ShardId shard) {
        return homes.getOrDefault(shard, 0);
    }

    public boolean isHome(ShardId shard, int node) {
        return of(shard) == node;
    }

    /** Passes one of the node's shards along a chain that ends at a node with at most so many. */
    private boolean relieve(int node, int mostAtEnd, Set<Integer> tried) {
        if (mostAtEnd < 0 || !tried.add(node)) {
            return false;
        }
        for (ShardId shard : shards) {
            for (int next : isHome(shard, node) ? votersOf(shard) : List.<Integer>of()) {
                if (load(next) <= mostAtEnd || relieve(next, mostAtEnd, tried)) {
                    settle(shard, next);
                    return true;
                }
            }
        }
        return false;
    }

    private void settle(ShardId shard, int node) {
        Integer left = homes.put(shard, node);
        loads.merge(node, 1, Integer::sum);
        if (left != null) {
            loads.merge(left, -1, Integer::sum);
        }
    }

    private List<Integer> votersOf(ShardId shard) {
        return voters.getOrDefault(shard, List.of());
    }

    private int load(int node) {
        return loads.getOrDefault(node, 0);
    }
}
