package clickledger.cli.backup;

import clickledger.cli.local.Polling;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import clickledger.cluster.host.RemoteReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** One shard of the running cluster, through the backup routes. */
record ShardSource(ClickLedgerClient client, ShardId shard) {
    private static final Duration CHECKPOINT_LIMIT = Duration.ofMinutes(2);

    List<Integer> nodes() {
        return client.get(path(""))
                .required("nodes")
                .valueStream()
                .map(JsonNode::asInt)
                .toList();
    }

    /** Any replica's checkpoint at or past the index. */
    Optional<Checkpoint> checkpoint(long minIndex) {
        return nodes().stream()
                .map(node -> client.request("GET", path("/checkpoint?node=" + node), null))
                .filter(answer -> answer.status() == 200)
                .map(answer -> Wire.decode(answer.body(), Checkpoint.class))
                .filter(checkpoint -> checkpoint.index() >= minIndex)
                .findFirst();
    }

    /** A checkpoint that holds all that the shard had stored before the call. */
    Checkpoint takeCheckpoint() {
        long minIndex = client.postRepeatable(path("/checkpoint"), Map.of())
                .required("index")
                .asLong();
        List<Checkpoint> found = new ArrayList<>();
        if (!Polling.until(
                CHECKPOINT_LIMIT,
                () -> found.addAll(checkpoint(minIndex).stream().toList()))) {
            throw new IllegalStateException("no replica of " + shard + " has saved its checkpoint");
        }
        return found.getFirst();
    }

    void download(int node, FileRef file, OutputStream out) throws IOException {
        String query = "/files/" + file.name() + "?node=" + node + "&size=" + file.sizeBytes() + "&piece=";
        for (long piece = 1; piece <= Math.ceilDiv(file.sizeBytes(), RemoteReplica.PIECE_BYTES); piece++) {
            Response answer = client.request("GET", path(query + piece), null);
            if (answer.status() != 200) {
                throw new IOException("node " + node + " answers " + answer.status() + " for " + file.name());
            }
            out.write(answer.body());
        }
    }

    private String path(String rest) {
        return "/v1/backup/shards/" + shard + rest;
    }
}
