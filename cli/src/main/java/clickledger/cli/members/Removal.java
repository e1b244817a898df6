package clickledger.cli.members;

import static clickledger.cli.members.NodeProgress.text;

import clickledger.cli.api.Output;
import clickledger.cluster.config.ConfigException;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Removes several nodes, all or none. */
final class Removal {
    private Removal() {}

    static void of(List<Integer> ids, JsonNode nodes, Consumer<List<Integer>> leaveTogether, Output output) {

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
        leaveTogether.accept(ids);
        for (int id : ids) {
            if (listed.contains(id)) {
                output.progress("node %d is leaving", id);
            }
        }
    }
}
