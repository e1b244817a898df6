package clickledger.sealing;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sums by publisher on three real nodes, from the clicks to the verified export. */
class SourcesTest {
    private static final String ODD = "=x,\"y\"";

    @TempDir
    static Path folder;

    @AutoClose
    private static ManualCluster cluster;

    private static Api admin;

    /** The last day voids two clicks of the first, which by then are old rows. */
    @BeforeAll
    static void billFourDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-05T12:00:00Z", Map.of());
        admin = cluster.node(1);
        String first = cluster.now().toString();
        cluster.store(
                "/v1/clicks",
                List.of(from("blog", "a"), from("blog", "b"), from(ODD, "c"), click("d", 18, 2, cluster.now(), 7)));
        cluster.store("/v1/clicks", List.of(from("thief", "a")));
        cluster.setClock(Instant.parse("2027-01-08T12:00:00Z"));
        cluster.store(
                "/v1/clicks", List.of(from("blog", "e"), from("blog", "f"), from("news", "g"), from("news", "h")));
        cluster.store(
                "/v1/verdicts",
                List.of(
                        voidOf("a", first),
                        voidOf("d", first),
                        voidOf("e", cluster.now().toString())));
        cluster.setClock(Instant.parse("2027-01-09T12:00:00Z"));
        cluster.awaitSeal("2027-01-08");
        for (int day = 5; day <= 8; day++) {
            run(
                            "export",
                            "--period",
                            "2027-01-0" + day,
                            "--into",
                            folder.resolve("audit").toString())
                    .succeeded();
        }
    }

    @Test
    void aDuplicateCountsForNoSourceAndTextStaysText() {
        assertThat(run("sources", "2027-01-05").succeeded().out().lines())
                .containsExactly(
                        "period,source,service_period,currency,gross_clicks,gross_micros,voided_clicks,voided_micros,clicks,cost_micros,type",
                        "2027-01-05,,2027-01-05,USD,1,7,0,0,1,7,source",
                        "2027-01-05,\"'=x,\"\"y\"\"\",2027-01-05,USD,1,300,0,0,1,300,source",
                        "2027-01-05,blog,2027-01-05,USD,2,600,0,0,2,600,source");
    }

    @Test
    void aCreditForAnOldClickNamesItsSourceAndDay() {
        assertThat(cluster.node(2)
                        .get("/v1/periods/2027-01-08/sources.csv")
                        .text()
                        .lines()
                        .skip(1))
                .containsExactly(
                        "2027-01-08,,2027-01-05,USD,0,0,1,7,-1,-7,source",
                        "2027-01-08,blog,2027-01-05,USD,0,0,1,300,-1,-300,source",
                        "2027-01-08,blog,2027-01-08,USD,2,600,1,300,1,300,source",
                        "2027-01-08,news,2027-01-08,USD,2,600,0,0,2,600,source");
        assertThat(new ForgedExport(folder.resolve("audit/2027-01-08"))
                        .sql("SELECT source FROM '*/attempts*.parquet' WHERE click_id = 'a' ORDER BY position LIMIT 1"))
                .containsExactly("blog");
    }

    @Test
    void aWarehouseGetsEachPeriodsEntriesAsTheFeedHasThemAndNoRawClicks() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        for (int day = 5; day <= 8; day++) {
            run("export", "--ledger-only", "--period", "2027-01-0" + day, "--into", warehouse.toString())
                    .succeeded();
        }

        assertThat(new ForgedExport(warehouse.resolve("2027-01-08"))
                        .sql(
                                "SELECT concat_ws(' ', entry_id, revision, cost_delta_micros, billing_period, epoch_ms(window_start))"
                                        + " FROM '" + warehouse + "/*/ledger/entries-*.parquet'"))
                .anyMatch(entry -> entry.contains(" 2 -7 2027-01-08 "))
                .containsExactlyInAnyOrderElementsOf(admin.read("/v1/feed")
                        .get("entries")
                        .valueStream()
                        .map(entry -> String.join(
                                " ",
                                entry.get("entry_id").asString(),
                                entry.get("revision").asString(),
                                entry.get("cost_delta_micros").asString(),
                                entry.get("billing_period").asString(),
                                Long.toString(
                                        Instant.parse(entry.get("window_start").asString())
                                                .toEpochMilli())))
                        .toList());
        Path ofLastRelease = warehouse.resolve("2027-01-08/ledger/entries-00000.parquet");
        Files.writeString(ofLastRelease, "the same entries");
        run("export", "--ledger-only", "--period", "2027-01-08", "--into", warehouse.toString())
                .succeeded();
        assertThat(ofLastRelease).doesNotExist();
        assertThat(warehouse.resolve("2027-01-08")).isDirectoryNotContaining("glob:**/click-*");
        assertThat(run(
                                "export",
                                "--ledger-only",
                                "--period",
                                "2027-01-08",
                                "--into",
                                folder.resolve("audit").toString())
                        .err())
                .contains("holds a full export");
        assertThat(run("export", "--period", "2027-01-08", "--into", warehouse.toString())
                        .err())
                .contains("of the ledger only");
        assertThat(Command.clickledger("verify", warehouse).err())
                .contains("2027-01-05 is an export of the ledger only", "without --ledger-only");
    }

    @Test
    void theMetricsTellOfTheLastSeal() {
        // A request that was repeated after a 503 may have added duplicates to the day's four clicks.
        int attempts = 4
                + admin.read("/v1/periods/2027-01-08").at("/recount/duplicates").intValue();
        ManualCluster.eventually()
                .untilAsserted(() -> assertThat(List.of(1, 2, 3))
                        .anySatisfy(id -> assertThat(
                                        cluster.node(id).get("/metrics").text())
                                .contains(
                                        "seal_last_attempts " + attempts + ".0",
                                        "seal_last_adjustments 0.0",
                                        "rules_failed 0.0")));
    }

    @Test
    void anEmptyDayHasNoRowsAndAnOpenOneNoTable() {
        assertThat(admin.get("/v1/periods/2027-01-07/sources.csv").text())
                .hasLineCount(1)
                .startsWith("period,");
        assertThat(admin.get("/v1/periods/2027-01-09/sources.csv").status()).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource({"fraud, 200", "finance, 200", "ingest, 403", "spend, 403"})
    void itIsForFraudAndFinance(String role, int status) {
        Api api = admin.as(
                run("token", "create", role, "--role", role).succeeded().out());
        ManualCluster.eventually().until(() -> api.get("/v1/whoami").status() == 200);

        assertThat(api.get("/v1/periods/2027-01-05/sources.csv").status()).isEqualTo(status);
    }

    @Test
    void aPreviewListsTheDearestSourceFirst() {
        assertThat(run(
                                "void",
                                "--advertiser",
                                "17",
                                "--from",
                                "2027-01-08T00:00:00Z",
                                "--to",
                                "2027-01-09T00:00:00Z",
                                "--reason",
                                "r",
                                "--by-source")
                        .succeeded()
                        .out())
                .containsSubsequence(
                        "would void 3 clicks", "source news: 2 clicks, cost 0.000600", "source blog: 1 clicks");
    }

    @Test
    void theExportsVerify() {
        assertThat(Command.clickledger("verify", folder.resolve("audit"))
                        .succeeded()
                        .out())
                .contains("2027-01-08");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            sources-         | UPDATE t SET source = 'other' WHERE source = 'blog'
            sources-         | UPDATE t SET service_period = service_period - 1
            sources-         | UPDATE t SET gross_micros = gross_micros + 1, voided_micros = voided_micros + 1
            sources-         | UPDATE t SET voided_clicks = NULL WHERE voided_clicks = 0
            sources-         | DELETE FROM t WHERE voided_clicks > 0
            attempts_carried | UPDATE t SET source = 'other'
            """)
    void aSealThatVouchesForAWrongTableFails(String table, String sql, @TempDir Path scratch) throws IOException {
        Command verify = ForgedExport.copy(folder.resolve("audit/2027-01-08"), scratch.resolve("forged"))
                .change(table, sql)
                .resealArchive()
                .verify();

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.err()).contains("sources-*.parquet differs from a fresh recount");
    }

    private static Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }

    private static Map<String, Object> from(String source, String id) {
        Map<String, Object> click = new HashMap<>(click(id, 17, 1, cluster.now(), 300));
        click.put("source", source);
        return click;
    }

    private static Map<String, Object> voidOf(String id, String time) {
        return Map.of("verdict_id", "v", "click_id", id, "action", "void", "reason", "bot", "event_time", time);
    }
}
