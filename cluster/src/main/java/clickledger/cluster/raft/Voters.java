package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A group's voters, as of the log entry at {@code index}.
 *
 * @param outgoing the voters before a change that is under way, who must agree too; otherwise empty
 */
public record Voters(long index, List<PeerId> current, List<PeerId> outgoing) {
    public boolean contains(PeerId peer) {
        return current.contains(peer) || outgoing.contains(peer);
    }

    public List<Integer> nodes() {
        return Stream.concat(current.stream(), outgoing.stream())
                .map(PeerId::node)
                .distinct()
                .sorted()
                .toList();
    }

    boolean isQuorum(Predicate<PeerId> agrees) {
        return isMajority(current, agrees) && (outgoing.isEmpty() || isMajority(outgoing, agrees));
    }

    /** The highest index that a majority of the current voters has reached. */
    long reachedByMajority(ToLongFunction<PeerId> reached) {
        long[] indexes = new long[current.size()];
        Arrays.setAll(indexes, i -> reached.applyAsLong(current.get(i)));
        Arrays.sort(indexes);
        return indexes[(indexes.length - 1) / 2];
    }

    private static boolean isMajority(List<PeerId> peers, Predicate<PeerId> agrees) {
        int agreed = 0;
        for (PeerId peer : peers) {
            agreed += agrees.test(peer) ? 1 : 0;
        }
        return 2 * agreed > peers.size();
    }
}
