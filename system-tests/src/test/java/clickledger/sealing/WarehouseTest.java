package clickledger.sealing;

import static clickledger.contract.Api.click;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The exports of docs/warehouse.md that hold clicks, from three real nodes. */
class WarehouseTest {
    private static final String ODD = "=x,'\"";

    @TempDir
    static Path folder;

    @AutoClose
    private static ManualCluster cluster;

    private static Path clicks;

    /** The 7th is empty. On the 8th the clicks of the 5th are old rows. */
    @BeforeAll
    static void billFourDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-05T12:00:00Z", Map.of());
        Instant first = cluster.now();
        cluster.store("/v1/clicks", List.of(clickOf("a", first), clickOf("b", first), clickOf(ODD, first)));
        cluster.store("/v1/clicks", List.of(clickOf("a", first)));
        cluster.store("/v1/verdicts", List.of(verdict("void", "bots", "b", first)));
        cluster.setClock(Instant.parse("2027-01-06T09:00:00Z"));
        cluster.store("/v1/clicks", List.of(clickOf("late", first)));
        cluster.setClock(Instant.parse("2027-01-08T12:00:00Z"));
        cluster.store(
                "/v1/verdicts",
                List.of(
                        verdict("void", "farm", "a", first),
                        verdict("retract", "bots", "b", first),
                        verdict("void", "slip", "late", first)));
        cluster.store("/v1/verdicts", List.of(verdict("retract", "slip", "late", first)));
        cluster.setClock(Instant.parse("2027-01-09T12:00:00Z"));
        cluster.awaitSeal("2027-01-08");
        clicks = folder.resolve("warehouse/clicks");
        for (int day = 5; day <= 8; day++) {
            exportClicks("2027-01-0" + day, clicks).succeeded();
        }
    }

    @Test
    void eachChangeHasOneRowInThePeriodThatBillsIt() {
        assertThat(sql("SELECT concat_ws(' ', billing_period, click_id, change, cost_delta_micros, verdict_id)"
                        + " FROM 'warehouse/clicks/**/*.parquet'"))
                .containsExactlyInAnyOrder(
                        "2027-01-05 a billed 300",
                        "2027-01-05 b billed 300",
                        "2027-01-05 " + ODD + " billed 300",
                        "2027-01-05 b voided -300 bots",
                        "2027-01-06 late billed 300",
                        "2027-01-08 a voided -300 farm",
                        "2027-01-08 b reinstated 300 bots");
        assertThat(sql("SELECT count(*) FROM 'warehouse/clicks/billing_period=2027-01-07/*.parquet'"))
                .containsExactly("0");
    }

    @Test
    void theManualsJoinGivesClicksByCountryAndDevice() throws IOException {
        Files.writeString(
                folder.resolve("click-log.csv"),
                "click_id,country,device\na,DE,phone\na,DE,phone\nb,FR,tv\nlate,FR,tv\nunsent,US,phone\n");

        assertThat(sql(ForgedExport.scriptOf("warehouse.md")))
                .containsExactly("DE", "phone", "0", "0", "FR", "tv", "2", "600", null, null, "1", "300");
    }

    @Test
    void arrowReadsTheFolderAsOneTable() throws IOException, InterruptedException {
        String python = System.getenv("ARROW_PYTHON");
        assumeTrue(python != null, "ARROW_PYTHON names no Python with pyarrow");
        Process arrow = new ProcessBuilder(python, "-c", """
                        import sys, pyarrow.parquet
                        rows = pyarrow.parquet.read_table(sys.argv[1]).to_pylist()
                        print(len(rows), sum(row['cost_delta_micros'] for row in rows))
                        print(*(f"{row['billing_period']} {row['event_time']}" for row in rows if row['click_id'] == 'late'))
                        """, clicks.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(arrow.getInputStream().readAllBytes(), UTF_8).lines())
                .containsExactly("7 900", "2027-01-06 2027-01-05 12:00:00+00:00");
        assertThat(arrow.waitFor()).isZero();
    }

    @Test
    void aRepeatKeepsAWholeFolderAndRefusesAChangedOne(@TempDir Path other) throws IOException {
        Files.createDirectories(other.resolve(".unfinished-2027-01-05/recount-1/draft-1"));
        assertThat(exportClicks("2027-01-05", other).succeeded().out()).contains("Wrote", "2 clicks and 600 micros");
        assertThat(exportClicks("2027-01-05", other).succeeded().out()).contains("Found the finished");
        try (Stream<Path> entries = Files.list(other)) {
            assertThat(entries).containsExactly(other.resolve("billing_period=2027-01-05"));
        }

        Path part = other.resolve("billing_period=2027-01-05/part-00000.parquet");
        assertThat(run("import", "--dry-run", part.toString()).succeeded().out())
                .contains("\"event_time\":\"2027-01-05T");

        Files.delete(part);

        assertThat(exportClicks("2027-01-05", other).err()).contains("doesn't hold just the files");
        assertThat(exportClicks("2027-01-09", other).err()).contains("is not sealed yet");
        assertThat(run("export", "--clicks", "--out", other.toString()).err()).contains("--period");
    }

    @Test
    void openDaysComeAsRawRowsAndALaterRunAddsToThem() {
        String today = folder.resolve("today").toString();
        for (String id : List.of("first", "second")) {
            cluster.store("/v1/clicks", List.of(clickOf(id, cluster.now())));
            Instant storedAt = cluster.now();
            cluster.setClock(storedAt.plusSeconds(3600));
            ManualCluster.eventually()
                    .until(() -> Instant.parse(run("export", "--open", "--out", today, "--json")
                                    .succeeded()
                                    .lastLineAsJson()
                                    .get("complete_through")
                                    .asString())
                            .isAfter(storedAt));
        }
        String ids = "SELECT DISTINCT click_id FROM 'today/attempts/*.parquet'";
        assertThat(sql(ids)).containsExactlyInAnyOrder("first", "second");

        run("export", "--open", "--period", "2027-01-06", "--out", today).succeeded();

        assertThat(sql(ids)).containsExactlyInAnyOrder("first", "second", "late");
        assertThat(sql("SELECT DISTINCT verdict_id FROM 'today/verdicts/*.parquet'"))
                .containsExactlyInAnyOrder("farm", "bots", "slip");
    }

    private static List<String> sql(String script) {
        return new ForgedExport(folder).sql(script);
    }

    private static Command exportClicks(String period, Path to) {
        return run("export", "--clicks", "--period", period, "--out", to.toString());
    }

    private static Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }

    private static Map<String, Object> clickOf(String id, Instant time) {
        return click(id, 17, 1, time, 300);
    }

    private static Map<String, Object> verdict(String action, String id, String clickId, Instant time) {
        return Map.of(
                "verdict_id", id, "click_id", clickId, "action", action, "reason", "r", "event_time", time.toString());
    }
}
