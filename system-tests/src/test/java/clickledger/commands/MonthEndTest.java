package clickledger.commands;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Statements and journals of the last two days of January and the first of February. */
class MonthEndTest {
    private static final Instant NOON = Instant.parse("2027-01-30T12:00:00Z");

    /** From 100 on. Each day's invoices then take several pages, which end at different advertisers. */
    private static final int ADVERTISERS = 4500;

    @TempDir
    static Path directory;

    private static ManualCluster cluster;
    private static Api api;

    @BeforeAll
    static void billThreeDays() throws IOException {
        cluster = new ManualCluster(directory.resolve("cluster"), NOON.toString(), Map.of("shards", "1"));
        api = cluster.node(2);
        cluster.store("/v1/clicks", List.of(click("a", 17, 1, NOON, 250_000), click("b", 17, 1, NOON, 254_000)));
        clickEvery(1);

        cluster.setClock(Instant.parse("2027-01-31T07:00:00Z"));
        clickEvery(2);
        cluster.store("/v1/verdicts", List.of(verdict("v", "a", "void")));
        cluster.store("/v1/clicks", List.of(click("late", 17, 1, NOON, 104_000)));
        cluster.store(
                "/v1/credits",
                List.of(Map.of(
                        "credit_id",
                        "c",
                        "advertiser_id",
                        17,
                        "amount_micros",
                        50_000,
                        "kind",
                        "goodwill",
                        "reason",
                        "why")));

        cluster.setClock(Instant.parse("2027-02-01T07:00:00Z"));
        cluster.store("/v1/clicks", List.of(click("february", 17, 1, cluster.now(), 70_000)));
        cluster.setClock(Instant.parse("2027-02-02T07:00:00Z"));
        cluster.awaitSeal("2027-02-01");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aStatementHasItsMonthsInvoicesAndTheirSum() {
        JsonNode january = api.read("/v1/advertisers/17/statements/2027-01");

        assertThat(row(
                        january,
                        "month",
                        "final",
                        "sealed_through",
                        "clicks",
                        "voided",
                        "cost_micros",
                        "credits_micros",
                        "amount_due"))
                .isEqualTo("2027-01 true 2027-01-31 2 1 358000 50000 31");
        assertThat(january.get("invoices").valueStream().toList())
                .isEqualTo(api.list("/v1/advertisers/17/invoices", "invoices", 10)
                        .reversed()
                        .subList(0, 2));
        assertThat(run("invoice", "statement", "2027-01", "17")).hasLineCount(3).contains("due 0.31 USD; final");
    }

    @Test
    void anUnfinishedMonthSaysSoAndAnEmptyOneIsZero() {
        assertThat(List.of(
                        "17/statements/2027-02",
                        "17/statements/2027-03",
                        "17/statements/2026-12",
                        "100/statements/2027-02"))
                .map(path -> row(api.read("/v1/advertisers/" + path), "final", "invoice_count", "amount_due"))
                .containsExactly("false 1 7", "false 0 0", "true 0 0", "false 0 0");
        assertThat(run("invoice", "statement", "2027-02", "17")).contains("not final");
        assertThat(run("invoice", "statements", "2027-03")).endsWith("total,2027-03,,false,,USD,0,0,0,0,0,0,0.00,0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-13", "2027-1", "2027-01-05", "january", "-999999999-01"})
    void aMonthMustBeOne(String month) {
        assertThat(api.get("/v1/advertisers/17/statements/" + month).status()).isEqualTo(400);
        assertThat(api.get("/v1/months/" + month + "/statements.csv").status()).isEqualTo(400);
    }

    @Test
    void theExportHasEachAdvertiserOnce() {
        String csv = run("invoice", "statements", "2027-01");
        List<String> lines = csv.lines().toList();

        assertThat(lines.get(1)).isEqualTo("statement,2027-01,2027-01-31,true,17,USD,2,2,1,358000,50000,31,0.31,");
        assertThat(lines.subList(2, lines.size() - 1))
                .isEqualTo(IntStream.range(100, 100 + ADVERTISERS)
                        .mapToObj(id -> "statement,2027-01,2027-01-31,true," + id
                                + ",USD,N,N,0,N0000,0,N,0.0N,".replace("N", id % 2 == 0 ? "2" : "1"))
                        .toList());
        assertThat(lines.getLast())
                .isEqualTo("total,2027-01,2027-01-31,true,,USD,6752,6752,1,67858000,50000,6781,67.81,4501");
        assertThat(cluster.node(3).get("/v1/months/2027-01/statements.csv").text())
                .isEqualTo(csv + "\r\n");
    }

    @Test
    void aJournalTakesAPeriodApartByServiceDayAndReason() {
        assertThat(run("invoice", "journal", "2027-01-31").lines())
                .containsExactly(
                        "type,period,service_period,reason,currency,clicks,voided,cost_micros,credits_micros,rows",
                        "clicks,2027-01-31,2027-01-30,late,USD,1,0,104000,0,",
                        "clicks,2027-01-31,2027-01-30,fraud,USD,-1,1,-250000,0,",
                        "clicks,2027-01-31,2027-01-31,on_time,USD,2250,0,22500000,0,",
                        "credits,2027-01-31,,goodwill,USD,0,0,0,50000,",
                        "total,2027-01-31,,,USD,2250,1,22354000,50000,4");
        assertThat(api.get("/v1/periods/2027-02-02/journal.csv").status()).isEqualTo(409);
    }

    private static void clickEvery(int step) {
        cluster.store(
                "/v1/clicks",
                IntStream.iterate(100, id -> id < 100 + ADVERTISERS, id -> id + step)
                        .mapToObj(id -> click(step + "-" + id, id, 1, cluster.now(), 10_000))
                        .toList());
    }

    private static String run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments).succeeded().out();
    }
}
