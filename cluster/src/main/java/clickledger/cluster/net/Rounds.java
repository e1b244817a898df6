package clickledger.cluster.net;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses who gets each round of heartbeats, so that a node sends as many in a cluster of any size. Its fellows, with
 * which it shares a shard, get every round, since their clocks decide whether it may stamp. The others take turns.
 */
final class Rounds {
    static final int OTHERS_A_ROUND = 12;

    private final Set<Integer> wanted = new HashSet<>();
    private int turn;

    /** Each node starts its turns at another place, so that no node is asked by all at once. */
    Rounds(int self) {
        turn = self;
    }

    /** Puts a node into the next round, out of turn. */
    synchronized void include(int node) {
        wanted.add(node);
    }

    synchronized List<Integer> next(List<Integer> peers, Set<Integer> fellows) {
        List<Integer> others =
                peers.stream().filter(node -> !fellows.contains(node)).toList();
        Set<Integer> chosen = new HashSet<>(fellows);
        chosen.addAll(wanted);
        wanted.clear();
        for (int i = 0; i < Math.min(OTHERS_A_ROUND, others.size()); i++) {
            turn = (turn + 1) % others.size();
            chosen.add(others.get(turn));
        }
        return peers.stream().filter(chosen::contains).toList();
    }
}
