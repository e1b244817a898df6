package clickledger.cli.members;

import static clickledger.cli.members.NodeProgress.text;

import clickledger.cli.api.Output;
import clickledger.cluster.config.ConfigException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import tools.jackson.databind.JsonNode;

/** Removes several nodes. In format version 1 the cluster takes one at a time and undoes none, so the whole is checked first. */
final class Removal {
    private Removal() {}

    static void of(
            List<Integer> ids,
            JsonNode nodes,
            Consumer<List<Integer>> leaveTogether,
            IntConsumer leave,
            Output output) {
        long staying = nodes.get("nodes")
                .valueStream()
                .filter(node -> text(node, "duty").equals("active")
                        && !ids.contains(node.get("id").intValue()))
                .count();
        int replicas = nodes.path("fewest_nodes").asInt(nodes.get("replicas").intValue());
        if (staying < replicas) {
            throw new ConfigException(replicas + " replicas need as many active nodes, but there would be " + staying
                    + "; no node was removed. To go on with fewer, first run: clickledger nodes replicas N");
        }
        List<Integer> listed = nodes.get("nodes")
                .valueStream()
                .map(node -> node.get("id").intValue())
                .toList();
        boolean together = nodes.path("format_version").asInt(1) >= 2;
        if (together) {
            leaveTogether.accept(ids);
        }
        // An id that is not listed goes first: it has left already, or it is a mistake and is refused.
        for (int id :
                ids.stream().sorted(Comparator.comparing(listed::contains)).toList()) {
            if (!together) {
                leave.accept(id);
            }
            if (listed.contains(id)) {
                output.progress("node %d is leaving", id);
            }
        }
    }
}
