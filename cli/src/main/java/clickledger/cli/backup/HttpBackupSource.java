package clickledger.cli.backup;

import clickledger.cli.local.Polling;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.files.RemoteReplica;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The running cluster, through the backup routes. */
public record HttpBackupSource(ClickLedgerClient client) implements BackupSource {
    private static final int SHARDS_AT_ONCE = 4;

    @Override
    public ClusterSpec spec() {
        Response answer = client.request("GET", "/v1/backup/spec", null);
        if (answer.status() != 200) {
            throw ApiException.of(answer);
        }
        return Wire.decode(answer.body(), ClusterSpec.class);
    }

    /** The list, unlike the period's own route, also answers for a day that the cluster has not reached. */
    @Override
    public Optional<String> sealHash(int period) {
        return client.get("/v1/periods?limit=1&from=" + BillingCalendar.name(period))
                .required("periods")
                .path(0)
                .path("seal_hash")
                .stringValueOpt();
    }

    @Override
    public List<Integer> nodes(ShardId shard) {
        return ids(client.get(path(shard)).required("nodes"));
    }

    @Override
    public List<Integer> witnesses(ShardId shard) {
        return ids(client.get(path(shard)).path("voters"));
    }

    private static List<Integer> ids(JsonNode list) {
        return list.valueStream().map(JsonNode::asInt).toList();
    }

    @Override
    public Optional<Checkpoint> checkpoint(ShardId shard, int node) {
        return Optional.of(client.request("GET", path(shard) + "/checkpoint?node=" + node, null))
                .filter(answer -> answer.status() == 200)
                .map(answer -> Wire.decode(answer.body(), Checkpoint.class));
    }

    @Override
    public long askForCheckpoint(ShardId shard) {
        return client.postRepeatable(path(shard) + "/checkpoint", Map.of())
                .required("index")
                .asLong();
    }

    @Override
    public byte[] piece(ShardId shard, int node, FileRef file, long offset) throws IOException {
        String query =
                "?node=" + node + "&size=" + file.sizeBytes() + "&piece=" + (offset / RemoteReplica.PIECE_BYTES + 1);
        Response answer = client.request("GET", path(shard) + "/files/" + file.name() + query, null);
        if (answer.status() != 200) {
            String problem = "node " + node + " answers " + answer.status() + " for " + file.name();
            throw answer.status() == 404 ? new FileNotFoundException(problem) : new IOException(problem);
        }
        return answer.body();
    }

    @Override
    public boolean lease(ShardId shard, int node, long index, Duration time) {
        try {
            client.postRepeatable(
                    path(shard) + "/lease?node=" + node, Map.of("index", index, "seconds", time.toSeconds()));
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    @Override
    public void hold(Duration time) {
        client.postRepeatable("/v1/backup/hold", Map.of("seconds", time.toSeconds()));
    }

    @Override
    public long leaptMs() {
        return client.get("/v1/clock").required("leapt_ms").longValue();
    }

    @Override
    public long earliestNowMs() {
        JsonNode clock = client.get("/v1/clock");
        return Stream.of(clock.path("now"), clock.required("wall_clock"))
                .filter(JsonNode::isString)
                .mapToLong(time -> Instant.parse(time.stringValue()).toEpochMilli())
                .reduce(Instant.now().toEpochMilli(), Math::min);
    }

    @Override
    public boolean await(Duration limit, BooleanSupplier condition) {
        return Polling.until(limit, condition);
    }

    @Override
    public <R> List<R> forEach(List<ShardId> shards, Function<ShardId, R> work) {
        return shards.stream()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, work))
                .toList();
    }

    private static String path(ShardId shard) {
        return "/v1/backup/shards/" + shard;
    }
}
