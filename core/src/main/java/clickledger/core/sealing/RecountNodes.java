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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads the recounts of a period's click shards evenly over the nodes, since a node runs one at a time. */
public final class RecountNodes {
    /** With two, a node that dies or is slow at the cut costs no work. */
    private static final int FOLLOWERS = 2;

    private final Shards shards;
    private final Map<ShardId, List<Integer>> lastVoters = new HashMap<>();
    private final List<ShardId> recounted;
    private @Nullable Homes homes;
    private @Nullable Homes firstFollowers;
    private @Nullable Homes secondFollowers;

    public RecountNodes(Shards shards, List<ShardId> recounted) {
        this.shards = shards;
        this.recounted = recounted;
    }

    /** The shard's serving nodes, in the order in which to try them. Avoided ones come last, but for those that lack old files. */
    public List<Integer> inTurn(ShardId shard) {
        Map<ShardId, List<Integer>> fit = new HashMap<>();
        recounted.forEach(each -> fit.put(
                each,
                serving(each).stream().filter(node -> !shards.isAvoided(node)).toList()));
        if (homes == null || !homes.areFor(fit)) {
            homes = new Homes(fit, this::serving);
        }
        List<Integer> nodes = from(homes.of(shard), serving(shard));
        nodes.sort(wholeFirst(shard).thenComparing(shards::isAvoided));
        return nodes;
    }

    /**
     * The serving nodes that should recount the shard all day. They have its notes, its indexes and the day's work, so they depend on the
     * voters alone, and neither on who leads nor on who is slow. Another voter stands in for one that doesn't serve, or lacks old files.
     */
    List<Integer> followers(ShardId shard) {
        Map<ShardId, List<Integer>> voters = new HashMap<>();
        recounted.forEach(each -> voters.put(each, voters(each)));
        if (firstFollowers == null || secondFollowers == null || !firstFollowers.areFor(voters)) {
            Homes first = new Homes(voters, this::voters);
            Map<ShardId, List<Integer>> others = new HashMap<>();
            voters.forEach((each, nodes) -> others.put(
                    each, from(first.of(each), nodes).stream().skip(1).toList()));
            firstFollowers = first;
            secondFollowers = new Homes(others, each -> others.getOrDefault(each, List.of()));
        }
        return Stream.concat(Stream.of(firstFollowers.of(shard), secondFollowers.of(shard)), voters(shard).stream())
                .distinct()
                .filter(shards.servingNodes(shard)::contains)
                .sorted(wholeFirst(shard))
                .limit(FOLLOWERS)
                .toList();
    }

    /** The order in which to ask for a quick recount. */
    List<Integer> followersFirst(ShardId shard) {
        return Stream.concat(
                        followers(shard).stream().sorted(wholeFirst(shard).thenComparing(shards::isAvoided)),
                        inTurn(shard).stream())
                .distinct()
                .toList();
    }

    /** A node's first recount reads all the old days, to index them. */
    private Comparator<Integer> wholeFirst(ShardId shard) {
        return Comparator.comparing(node -> shards.lacksOldFiles(node, shard));
    }

    private List<Integer> voters(ShardId shard) {
        List<Integer> heard = shards.votingNodes(shard);
        if (!heard.isEmpty()) {
            lastVoters.put(shard, heard);
        }
        // None are heard during an election.
        List<Integer> nodes = new ArrayList<>(lastVoters.getOrDefault(shard, heard));
        Collections.sort(nodes);
        Collections.rotate(nodes, -shard.index());
        return nodes;
    }

    private static List<Integer> from(int first, List<Integer> nodes) {
        List<Integer> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -Math.max(0, nodes.indexOf(first)));
        return rotated;
    }

    private List<Integer> serving(ShardId shard) {
        return shards.servingNodesInTurn(shard, shard.index());
    }
}
