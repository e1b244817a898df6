package clickledger.cli.members;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Asks for a change of the nodes. It names the version that it has seen, so that a try which arrives late undoes nothing. */
public final class NodeChange {
    private NodeChange() {}

    public static JsonNode wantClickShards(ClickLedgerClient client, int shards) {
        return post(client, "/v1/shards", Map.of("click_shards", shards));
    }

    static JsonNode post(ClickLedgerClient client, String path, Map<String, ?> change) {
        Map<String, Object> request = new HashMap<>(change);
        long seen = version(client);
        while (true) {
            request.put("version", seen);
            try {
                return client.postRepeatable(path, request);
            } catch (ApiException refused) {
                long now = refused.status() == 409 ? version(client) : seen;
                if (now == seen) {
                    throw refused;
                }
                seen = now;
            }
        }
    }

    private static long version(ClickLedgerClient client) {
        return client.get(NodeProgress.PATH).get("version").longValue();
    }
}
