package clickledger.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.NodeConfig;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.shard.LedgerReplica;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.Statement;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.server.node.Node;
import clickledger.server.node.Replicas;
import clickledger.storage.runs.PackedRunStore;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of three real nodes each make one wrong value. The day seals right and verifies, and the status names every mend. */
class MendedStateTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final ShardId LEDGER = ShardId.ledger(0);
    private static final int CLICKS = 200;

    private final AtomicBoolean wrongEntry = new AtomicBoolean(true);
    private final AtomicBoolean droppedLine = new AtomicBoolean(true);

    @Test
    void aWrongEntryAndADroppedLineAreMendedAndShown(@TempDir Path folder) throws IOException {
        Path directory = folder.resolve("cluster");
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                directory, NOON, Map.of(), new Node.Environment(InstantSource.system(), this::replicas))) {
            ClickLedgerClient client = cluster.client();
            IntStream.range(0, CLICKS)
                    .forEach(i -> client.submit(new Click("c" + i, 1 + i % 20, 1 + i % 7, NOON, 100, null)));
            cluster.setClock(NOON.plus(Duration.ofDays(1)));

            await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                assertThat(client.get("/v1/periods/2027-01-05").get("state").asString())
                        .isEqualTo("sealed");
                assertThat(Command.run(directory, "status").out())
                        .startsWith("healthy")
                        .containsPattern("ledger-0 +1 +ledger_run +1 .* differs from a majority's")
                        .containsPattern("ledger-0 +2 +statement +1 .* not the sums of the entries");
            });
            assertThat(client.get("/v1/periods/2027-01-05").get("cost_micros").asLong())
                    .isEqualTo(100L * CLICKS);
            Command.run(
                            directory,
                            "export",
                            "--period",
                            "2027-01-05",
                            "--out",
                            folder.resolve("export").toString())
                    .succeeded();
            Command.clickledger("verify", folder.resolve("export")).succeeded();
        }
    }

    private Replica.Factory replicas(NodeConfig config, ShardId shard) {
        if (!shard.equals(LEDGER)) {
            return Replicas.factory(config, shard);
        }
        return LedgerReplica.factory(
                (files, mends) -> spoiling(RunStore.class, new PackedRunStore(files, mends), config.nodeId()),
                LedgerLimits.DEFAULT);
    }

    /** Follows the store into its packers and writers. */
    private <T> T spoiling(Class<T> type, T real, int node) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object given = arguments == null ? null : arguments[0];
                    if (node == 1 && given instanceof Row entry && wrongEntry.getAndSet(false)) {
                        entry.costLow ^= 2;
                    } else if (node == 2 && given instanceof InvoiceReads.Line && droppedLine.getAndSet(false)) {
                        return null;
                    }
                    return switch (method.invoke(real, arguments)) {
                        case RunStore.Packer packer -> spoiling(RunStore.Packer.class, packer, node);
                        case Statement.Writer writer -> spoiling(Statement.Writer.class, writer, node);
                        case Object other -> other;
                        case null -> null;
                    };
                }));
    }
}
