package clickledger.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.NodeConfig;
import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.KeyRange;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.server.node.Node;
import clickledger.server.node.Replicas;
import clickledger.support.EmbeddedCluster;
import clickledger.testkit.ForwardingReplica;
import clickledger.testkit.MiswritingArchive;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import tools.jackson.databind.JsonNode;

/** The recount overrules the ledger, so three real nodes must never seal from an archive that is wrong. */
class WrongArchiveTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Duration DAY = Duration.ofDays(1);

    private final AtomicBoolean miswrite = new AtomicBoolean(true);
    private final AtomicBoolean misrouted = new AtomicBoolean();
    private volatile Attempt stray;
    private volatile boolean ownsAll = true;

    @Test
    void aWrongRowIsMendedAndAnIdInTheWrongShardStopsTheSeal(@TempDir Path folder) throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                folder, NOON, Map.of(), new Node.Environment(InstantSource.system(), this::replicas))) {
            ClickLedgerClient client = cluster.client();
            IntStream.range(0, 30).forEach(i -> client.submit(new Click("c" + i, 1, 1, NOON, 100, null)));
            cluster.setClock(NOON.plus(DAY));
            JsonNode sealed = awaitPeriod(client, "2027-01-05", "\"sealed\"");
            assertThat(miswrite).isFalse();
            assertThat(sealed.get("cost_micros").asLong()).isEqualTo(3000);
            assertThat(sealed.at("/recount/adjustments").asLong()).isZero();

            // A gateway's bug: the retry of "c0" reaches another shard, which is wrong about its range too.
            String elsewhere = idElsewhere(cluster);
            stray = new Attempt("c0", 1, 1, NOON.plus(DAY).toEpochMilli(), 100, null);
            client.submit(new Click(elsewhere, 1, 1, NOON.plus(DAY), 100, null));
            cluster.setClock(NOON.plus(DAY).plus(DAY));
            JsonNode stopped = awaitPeriod(client, "2027-01-06", "whose click_id belongs to another shard");
            assertThat(stopped.get("state").asString()).isEqualTo("closing");
        }
    }

    @Test
    void aShardThatKnowsItsRangeRefusesSuchAnId(@TempDir Path folder) throws IOException {
        ownsAll = false;
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                folder, NOON, Map.of(), new Node.Environment(InstantSource.system(), this::replicas))) {
            ClickLedgerClient client = cluster.client();
            client.submit(new Click("c0", 1, 1, NOON, 100, null));
            client.flush();

            stray = new Attempt("c0", 1, 1, NOON.toEpochMilli(), 100, null);
            client.submit(new Click(idElsewhere(cluster), 1, 1, NOON, 7, null));
            await().atMost(Duration.ofMinutes(2)).untilTrue(misrouted);
            stray = null;
            cluster.setClock(NOON.plus(DAY));

            JsonNode sealed = awaitPeriod(client, "2027-01-05", "\"sealed\"");
            assertThat(sealed.get("cost_micros").asLong()).isEqualTo(107);
            assertThat(sealed.at("/recount/adjustments").asLong()).isZero();
        }
    }

    private static String idElsewhere(EmbeddedCluster cluster) {
        ShardMap map = cluster.config(1).spec().initialMap();
        return IntStream.range(0, 100)
                .mapToObj(i -> "d" + i)
                .filter(id -> !map.clickShardOf(id).equals(map.clickShardOf("c0")))
                .findFirst()
                .orElseThrow();
    }

    private static ReplicaContext owningAllIds(ReplicaContext real) {
        return (ReplicaContext) Proxy.newProxyInstance(
                ReplicaContext.class.getClassLoader(),
                new Class<?>[] {ReplicaContext.class},
                (_, method, arguments) -> method.getName().equals("initialRange")
                        ? KeyRange.ALL
                        : ReflectionSupport.invokeMethod(method, real, arguments));
    }

    private static JsonNode awaitPeriod(ClickLedgerClient client, String day, String text) {
        return await().atMost(Duration.ofMinutes(2))
                .until(
                        () -> client.get("/v1/periods/" + day),
                        period -> period.toString().contains(text));
    }

    private Replica.Factory replicas(NodeConfig config, ShardId shard) {
        Replica.Factory sound = Replicas.factory(config, shard);
        if (!(sound instanceof ClickShard.Builder parts)) {
            return sound;
        }
        MiswritingArchive archive = new MiswritingArchive(parts.archive(), () -> miswrite.getAndSet(false));
        Replica.Factory faulty = new ClickShard.Builder(parts.ids(), parts.verdicts(), archive, parts.maxOutboxBytes());
        return (context, checkpoint) ->
                new ForwardingReplica(faulty.open(ownsAll ? owningAllIds(context) : context, checkpoint)) {
                    @Override
                    public CompletableFuture<?> handle(Request<?> request) {
                        Attempt instead = stray;
                        if (instead == null || !(request instanceof StoreAttempts)) {
                            return real.handle(request);
                        }
                        misrouted.set(true);
                        return real.handle(new StoreAttempts(AttemptRows.pack(List.of(instead)), 1));
                    }
                };
    }
}
