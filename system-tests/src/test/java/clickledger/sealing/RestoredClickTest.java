package clickledger.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.NodeConfig;
import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.server.node.Node;
import clickledger.server.node.Replicas;
import clickledger.simulation.world.Interposer;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A leader takes a click for a duplicate, and publishes another click of its window. The recount restores the first. */
class RestoredClickTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

    private volatile boolean errs;

    @Test
    void itLeadsToTheEntryThatCountedIt(@TempDir Path folder) throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                folder,
                NOON.minus(Duration.ofDays(1)),
                Map.of("shards", "1"),
                new Node.Environment(InstantSource.system(), this::replicas))) {
            ClickLedgerClient client = cluster.client();
            // Followers accept a false duplicate only if it names a segment that has rolled.
            client.submit(new Click("earlier", 8, 1, NOON.minus(Duration.ofDays(1)), 100, null));
            cluster.setClock(NOON);
            awaitSeal(client, "2027-01-04");

            errs = true;
            client.submit(new Click("restored", 7, 1, NOON, 100, null));
            client.flush();
            errs = false;
            client.submit(new Click("counted", 7, 1, NOON, 100, null));
            cluster.setClock(NOON.plusSeconds(60));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.list("/v1/advertisers/7/ledger", "entries")
                            .findAny()
                            .isPresent());
            cluster.setClock(NOON.plus(Duration.ofDays(1)));
            awaitSeal(client, "2027-01-05");
            assertThat(client.list("/v1/advertisers/7/ledger", "entries"))
                    .map(entry -> entry.required("reason").asString())
                    .containsExactly("on_time", "recount");

            // It is unknown until the mend, which follows the seal.
            JsonNode entry = await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(
                            () -> client.get("/v1/explain?click_id=restored").at("/changes/0/entry"),
                            found -> found.has("entry_id"));

            assertThat(entry.required("reason").asString())
                    .as("the entry that the restored click leads to")
                    .isEqualTo("recount");
            assertThat(client.get("/v1/explain?click_id=counted")
                            .at("/changes/0/entry/reason")
                            .asString())
                    .isEqualTo("on_time");
        }
    }

    private static void awaitSeal(ClickLedgerClient client, String day) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> client.get("/v1/periods/" + day)
                        .required("state")
                        .asString()
                        .equals("sealed"));
    }

    private Replica.Factory replicas(NodeConfig config, ShardId shard) {
        Replica.Factory real = Replicas.factory(config, shard);
        if (!(real instanceof ClickShard.Builder clicks)) {
            return real;
        }
        IdIndex.Factory ids = Interposer.wrap(
                IdIndex.Factory.class, clicks.ids(), "open", (spec, open) -> erring((IdIndex) open.apply(spec)));
        return new ClickShard.Builder(ids, clicks.verdicts(), clicks.archive(), clicks.maxOutboxBytes());
    }

    private IdIndex erring(IdIndex real) {
        return Interposer.wrap(IdIndex.class, real, "lookUp", (attempts, lookUp) -> {
            boolean strikes = errs && ((AttemptRows) attempts).sizeBytes() > 0;
            IdIndex.Lookup found = (IdIndex.Lookup) lookUp.apply(attempts);
            return !strikes
                    ? found
                    : Interposer.wrap(
                            IdIndex.Lookup.class,
                            found,
                            "repeats",
                            (_, _) -> new Repeats(new int[] {0}, new int[] {-1}, new int[0]));
        });
    }
}
