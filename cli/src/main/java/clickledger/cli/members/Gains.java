package clickledger.cli.members;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** Says what new nodes will bring: safety, rate or room. It takes two answers of {@code GET /v1/nodes}. */
final class Gains {
    private Gains() {}

    private record Shape(int nodes, int replicas, int shards) {
        static Shape of(JsonNode answer) {
            long active = answer.get("nodes")
                    .valueStream()
                    .filter(node -> NodeProgress.text(node, "duty").equals("active"))
                    .count();
            long shards = answer.get("shards")
                    .valueStream()
                    .filter(shard -> NodeProgress.text(shard, "shard").startsWith("click"))
                    .count();
            return new Shape(
                    (int) active,
                    answer.get("replicas").intValue(),
                    answer.path("wanted_click_shards").asInt((int) shards));
        }

        int spareNodes() {
            return (replicas - 1) / 2;
        }

        int leaders() {
            return Math.min(nodes, shards);
        }

        int percentOnANode() {
            return Math.min(100, Math.ceilDiv(100 * replicas, Math.min(nodes, shards * replicas)));
        }
    }

    static List<String> between(JsonNode before, JsonNode after) {
        Shape old = Shape.of(before);
        Shape now = Shape.of(after);
        String safety = now.spareNodes() > old.spareNodes()
                ? "any " + now.spareNodes() + " of the nodes may fail, up from " + old.spareNodes()
                : "no gain";
        String rate = now.leaders() > old.leaders()
                ? now.leaders() + " nodes will lead click shards, up from " + old.leaders()
                : "no more nodes will lead click shards";
        String room = now.percentOnANode() < old.percentOnANode()
                ? "a node will store " + now.percentOnANode() + "% of new clicks, down from " + old.percentOnANode()
                        + "%"
                : "no gain; a node will store " + now.percentOnANode() + "% of new clicks";
        return List.of(
                "safety: " + safety,
                "rate: " + rate
                        + (now.shards() < now.nodes()
                                ? "; for " + now.nodes() + ", run: clickledger nodes shards " + now.nodes()
                                : ""),
                "room: " + room
                        + (now.replicas() > Math.max(3, old.replicas())
                                ? "; for room in place of safety, run: clickledger nodes replicas "
                                        + Math.max(3, old.replicas())
                                : ""));
    }
}
