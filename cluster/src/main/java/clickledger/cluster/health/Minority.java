package clickledger.cluster.health;

import clickledger.cluster.net.AvoidedNodes.Kind;
import clickledger.cluster.net.AvoidedNodes.Why;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the nodes that are down or avoided a minority. Beyond that a quorum needs the slow nodes anyway, and the rest might not
 * carry the load. An operator's drain or stop always counts.
 */
record Minority(int nodes, int down) {
    /** Those of the nodes' wishes to be avoided that are granted. Of slow nodes that spoke at once, the lower ids win. */
    Map<Integer, Why> grant(Map<Integer, Why> wishes) {
        Map<Integer, Why> granted = new HashMap<>(wishes);
        granted.values().removeIf(why -> why.kind() == Kind.SLOW);
        new TreeMap<>(wishes).forEach((node, why) -> {
            if (hasRoomBeside(granted)) {
                granted.put(node, why);
            }
        });
        return granted;
    }

    /** Whether a slow node is to ask, or to go on asking. A newcomer never takes another's place, which would move the leads twice. */
    boolean mayAsk(int node, Why why, boolean isAsking, Map<Integer, Why> othersWishes) {
        Map<Integer, Why> all = new HashMap<>(othersWishes);
        all.put(node, why);
        return isAsking ? grant(all).containsKey(node) : hasRoomBeside(othersWishes);
    }

    private boolean hasRoomBeside(Map<Integer, Why> avoided) {
        return 2 * (down + avoided.size() + 1) < nodes;
    }
}
