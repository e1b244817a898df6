package clickledger.sealing;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A period whose verdicts reach back a week, and what an auditor can prove of the old rows that its export carries. */
@StartsFirst
class CarriedRowsAuditTest {
    private static final String OLD_DAY = "2027-01-05";
    private static final String DAY = "2027-01-12";
    private static final Instant OLD_NOON = Instant.parse(OLD_DAY + "T12:00:00Z");
    private static final Instant NOON = Instant.parse(DAY + "T12:00:00Z");
    private static final long COST = 10_000;

    @TempDir
    static Path folder;

    private static EmbeddedCluster cluster;
    private static ClickLedgerClient client;

    @BeforeAll
    static void voidOldClicksAndExportBothDays() throws IOException {
        if (KeptExports.restore(CarriedRowsAuditTest.class, folder)) {
            return;
        }
        cluster =
                new EmbeddedCluster(folder.resolve("cluster"), OLD_NOON, Map.of("shards", "2"), Node.Environment.REAL);
        client = cluster.client();
        for (int i = 0; i < 20; i++) {
            client.submit(new Click("c" + i, 1, 1, OLD_NOON, COST, "pub-1"));
        }
        client.flush();
        client.submit(new Verdict("first", "c1", Verdict.Action.VOID, "farm", OLD_NOON));
        client.submit(new Verdict("first", "c2", Verdict.Action.VOID, "farm", OLD_NOON));
        cluster.setClock(NOON.minus(Duration.ofDays(1)));
        client.submit(new Verdict("second", "c5", Verdict.Action.VOID, "farm", OLD_NOON));
        cluster.setClock(NOON);
        for (int i = 0; i < 20; i++) {
            client.submit(new Click("new" + i, 1, 1, NOON, COST, null));
        }
        // It credits c3, bills c1 again, and must not credit c2 a second time.
        client.submit(new Verdict("second", "c3", Verdict.Action.VOID, "farm", OLD_NOON));
        client.submit(new Verdict("second", "c4", Verdict.Action.VOID, "farm", OLD_NOON));
        client.submit(new Verdict("first", "c1", Verdict.Action.RETRACT, null, null));
        client.submit(new Verdict("second", "c2", Verdict.Action.VOID, "farm", OLD_NOON));
        cluster.setClock(NOON.plus(Duration.ofDays(1)));
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() ->
                        assertThat(client.get("/v1/periods/" + DAY).toString()).contains("\"sealed\""));
        for (String day : List.of(OLD_DAY, DAY)) {
            clickledger("export --period", day, "--dir", folder.resolve("cluster"), "--into", folder.resolve("audit"))
                    .succeeded();
        }
        KeptExports.keep(CarriedRowsAuditTest.class, folder.resolve("audit"));
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void theExportHoldsOnlyTheOldRowsThatMatterAndVerifiesAlone() throws IOException {
        ForgedExport export = new ForgedExport(export(DAY));
        assertThat(export.sql(
                        "SELECT DISTINCT click_id FROM '*/attempts*.parquet' WHERE click_id LIKE 'c%' ORDER BY 1"))
                .containsExactly("c1", "c2", "c3", "c4", "c5");
        assertThat(export.totalByTheManual()).containsExactly(19L, 19 * COST);
        assertThat(clickledger("verify", export(DAY)).succeeded().out())
                .contains("19 clicks", "old rows, of which 0 were found in earlier exports");
    }

    @Test
    void anEarlierExportVouchesForEveryCarriedRow() {
        assertThat(clickledger("verify", export(DAY), "--earlier", folder.resolve("audit"))
                        .succeeded()
                        .out())
                .containsPattern("carries (\\d+) old rows, of which \\1 were found")
                .doesNotContain(OLD_DAY);
    }

    @Test
    @Tag(KeptExports.NEEDS_CLUSTER)
    void theCarriedFilesAreListedOnceWhateverThePageSize() {
        for (String shard : List.of("click-0", "click-1")) {
            String path = "/v1/periods/" + DAY + "/archive/" + shard;
            List<JsonNode> files = client.list(path, "files").toList();
            assertThat(client.list(path + "?limit=1", "files")).isEqualTo(files);
            assertThat(client.list(path + "?limit=2", "files")).isEqualTo(files);
        }
    }

    @Test
    void refusesCarriedFilesThatAreNotTheSeals(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(export(DAY), temporary);
        Path file = forged.named("attempts_carried").getFirst();
        Path added = Files.copy(file, file.resolveSibling("attempts_carried-more.parquet"));
        assertFails("files that the seal names", forged.verify());
        Files.delete(added);
        forged.change("attempts_carried", "UPDATE t SET cost_micros = 1");
        assertFails("doesn't have the hash that the seal gives it", forged.verify());
        Files.delete(file);
        assertFails(file.getFileName() + " is missing, though the seal names it", forged.verify());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            attempts | UPDATE t SET cost_micros = 1                          | differs from a fresh recount
            verdicts | DELETE FROM t WHERE click_id = 'c2'                   | differs from a fresh recount
            attempts | INSERT INTO t FROM t                                  | that is carried twice
            attempts | UPDATE t SET position = position + 1000               | not before the export's other rows
            attempts | UPDATE t SET position = position - 1000               | not before the export's other rows
            verdicts | UPDATE t SET stamp_ms = stamp_ms - 1                  | whose stamp is out of order
            verdicts | UPDATE t SET stamp_ms = stamp_ms * 2                  | whose stamp is out of order
            attempts | UPDATE t SET click_id = 'c3'                          | belongs to another shard
            attempts | UPDATE t SET ad_id = NULL                             | whole rows that the seal gives it
            verdicts | ALTER TABLE t ALTER stamp_ms TYPE DOUBLE              | has other columns
            """)
    void refusesWrongCarriedRowsEvenIfTheSealNamesThem(
            String kind, String change, String message, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(export(DAY), temporary);
        assertFails(
                message,
                forged.change(kind + "_carried", change).resealArchive().verify());
    }

    @ParameterizedTest
    @CsvSource({"attempts_carried-more.parquet, true", "attempts_carried.parquet, false"})
    void refusesASecondOrMisnamedCarriedFile(String name, boolean beside, @TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(export(DAY), temporary);
        Path file = forged.named("attempts_carried").getFirst();
        Files.copy(file, file.resolveSibling(name));
        if (!beside) {
            Files.delete(file);
        }
        forged.changeSeal(seal -> {
            ObjectNode named = (ObjectNode) seal.findParents("sha256").stream()
                    .filter(carried -> carried.get("name")
                            .asString()
                            .equals(file.getFileName().toString()))
                    .findFirst()
                    .orElseThrow();
            if (beside) {
                String shard = file.getParent().getFileName().toString().replace("click-", "");
                seal.withArray("/click_shards/" + shard + "/carried")
                        .add(named.deepCopy().put("name", name));
            } else {
                named.put("name", name);
            }
        });

        assertFails(name + " is not named like the one file of carried attempts", forged.verify());
    }

    /** Each leaves the period's bill as it is, so that only the earlier export can tell. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            attempts | UPDATE t SET cost_micros = 1 WHERE click_id = 'c2'
            verdicts | UPDATE t SET verdict_id = 'other' WHERE click_id = 'c2'
            attempts | INSERT INTO t SELECT t.* REPLACE (free AS position) FROM t, \
                           (SELECT min(range) AS free FROM range(20) WHERE range NOT IN (SELECT position FROM t)) \
                       WHERE click_id = 'c2'
            """)
    void anEarlierExportShowsAChangedOrInventedRow(String kind, String change, @TempDir Path temporary)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(export(DAY), temporary);
        forged.change(kind + "_carried", change).resealArchive().verify().succeeded();
        assertFails("that an earlier export holds otherwise", forged.verify("--earlier", export(OLD_DAY)));
    }

    /** Without its click, the void of the day before ends its wait in vain, and the seal says so too. */
    @Test
    void anEarlierExportShowsAMissingRow(@TempDir Path temporary) throws IOException {
        ForgedExport forged = ForgedExport.copy(export(DAY), temporary);
        forged.change("attempts_carried", "DELETE FROM t WHERE click_id = 'c5'")
                .resealArchive()
                .changeSeal(seal -> seal.withObject("recount").put("unmatched_verdicts", 1));
        forged.verify().succeeded();
        assertFails("lacks old rows that earlier exports hold", forged.verify("--earlier", export(OLD_DAY)));
    }

    private static Path export(String day) {
        return folder.resolve("audit").resolve(day);
    }

    private static void assertFails(String message, Command verify) {
        assertThat(verify.err()).contains(message).hasLineCount(1);
        assertThat(verify.exitCode()).isEqualTo(1);
    }
}
