package clickledger.core.sealing;

import clickledger.core.replica.Homes;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Spreads the recounts of a period's click shards evenly over the nodes, since a node runs one at a time. */
public final class RecountNodes {
    private final Shards shards;
    private final List<ShardId> recounted;
    private @Nullable Homes homes;

    public RecountNodes(Shards shards, List<ShardId> recounted) {
        this.shards = shards;
        this.recounted = recounted;
    }

    /** The shard's serving nodes, in the order in which to try them. Avoided ones come last. */
    public List<Integer> inTurn(ShardId shard) {
        Map<ShardId, List<Integer>> fit = new HashMap<>();
        recounted.forEach(each -> fit.put(
                each,
                serving(each).stream().filter(node -> !shards.isAvoided(node)).toList()));
        if (homes == null || !homes.areFor(fit)) {
            homes = new Homes(fit, this::serving);
        }
        List<Integer> nodes = new ArrayList<>(serving(shard));
        Collections.rotate(nodes, -Math.max(0, nodes.indexOf(homes.of(shard))));
        nodes.sort(Comparator.comparing(shards::isAvoided));
        return nodes;
    }

    private List<Integer> serving(ShardId shard) {
        return shards.servingNodesInTurn(shard, shard.index());
    }
}
