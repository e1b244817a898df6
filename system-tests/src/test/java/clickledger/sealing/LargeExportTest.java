package clickledger.sealing;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.Verdict;
import clickledger.server.node.Node;
import clickledger.server.node.Replicas;
import clickledger.support.EmbeddedCluster;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each click has an invoice line of its own, all in one shard. In the least memory that is like 16 million lines in the default. */
@StartsFirst
class LargeExportTest {
    private static final String DAY = "2027-01-05";
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final int CLICKS = 1_000_000;
    private static final long LARGEST_COST = 1_000_000_000_000L;

    @TempDir
    static Path folder;

    @BeforeAll
    static void billAndExport() throws IOException {
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                folder.resolve("cluster"),
                NOON,
                Map.of("shards", "1", "ledger.shards", "1"),
                new Node.Environment(InstantSource.system(), Replicas::factory))) {
            for (int i = 0; i < CLICKS; i++) {
                if (i % 100_000 == 0) {
                    cluster.setClock(NOON.plusSeconds(i / 100));
                }
                cluster.client()
                        .submit(new Click("c" + i, 1 + i % 50_000, 1 + i, NOON, i < 2 ? LARGEST_COST : 7, null));
            }
            cluster.client().submit(new Verdict("v", "c0", Verdict.Action.VOID, "farm", NOON));
            cluster.setClock(NOON.plus(Duration.ofDays(1)));
            await().atMost(Duration.ofMinutes(10))
                    .untilAsserted(() -> assertThat(
                                    cluster.client().get("/v1/periods/" + DAY).toString())
                            .contains("\"sealed\""));
            clickledger("export --period", DAY, "--dir", folder.resolve("cluster"), "--out", folder.resolve(DAY))
                    .succeeded();
        }
    }

    @Test
    void itIsVerifiedInTheLeastMemory() {
        assertThat(clickledger("verify --memory-mib 128 --json", folder.resolve(DAY))
                        .succeeded()
                        .out())
                .containsPattern("\"clicks\" ?: ?" + (CLICKS - 1));
    }

    /** The chain is checked in stretches of publishes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            UPDATE t SET watermark_ms = 0 WHERE publish = (SELECT quantile_disc(publish, 0.6) FROM t) | breaks the hash chain
            DELETE FROM t WHERE publish = (SELECT max(publish) FROM t)                                | has other entries than its publishes
            """)
    void aForgedPublishIsFoundInALaterStretch(String change, String message, @TempDir Path temporary)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve(DAY), temporary).change("publishes-", change);

        assertThat(forged.verify("--memory-mib", 512).err()).contains(message);
    }
}
