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

/** Reports on the last two days of January and the first of February, and on the second while it is open. */
class MonthEndTest {
    private static final Instant NOON = Instant.parse("2027-01-30T12:00:00Z");

    /** From 100 on. Each day's invoices then take several pages, which end at different advertisers. */
    private static final int ADVERTISERS = 4500;

    @TempDir
    static Path directory;

    private static ManualCluster cluster;
    private static Api api;
    private static JsonNode sealedInvoice;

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
        sealedInvoice = api.read("/v1/periods/2027-01-30/invoices/17");

        cluster.store(
                "/v1/clicks",
                List.of(click("open", 18, 1, cluster.now(), 900_000), click("open too", 18, 2, cluster.now(), 5_000)));
        cluster.store("/v1/verdicts", List.of(verdict("v", "a", "retract")));
        cluster.store(
                "/v1/credits",
                List.of(Map.of(
                        "credit_id",
                        "d",
                        "advertiser_id",
                        17,
                        "amount_micros",
                        30_000,
                        "kind",
                        "pricing",
                        "reason",
                        "why",
                        "service_period",
                        "2027-01-30")));
        cluster.publish();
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

    @Test
    void anOpenDayShowsItsRunningTotalAndItsLargestChanges() {
        assertThat(run("periods").replaceAll(" +", " "))
                .contains(
                        "2027-01-31 sealed 2,250 22.354000 0.050000",
                        "2027-02-02 open 3 1.155000 0.030000 so far",
                        "the day before, which cost 0.070000",
                        "\n 18 0.905000 0.000000 +0.905000\n 17 0.250000 0.070000 +0.180000");

        JsonNode sealed = api.read("/v1/periods/2027-01-31/running?top=2");
        String[] figures = {"clicks", "cost_micros", "credit_count", "credits_micros"};
        assertThat(row(sealed, figures)).isEqualTo(row(api.read("/v1/periods/2027-01-31"), figures));
        assertThat(Api.rows(sealed.get("falls"), "advertiser_id", "change_micros"))
                .containsExactly("17 -650000", "101 -10000");
    }

    @Test
    void countsGoByMonthInAnyZoneAndAdsByDay() {
        String months = "/v1/advertisers/17/counts?from=2027-01-01&to=2027-03-01&step=month";
        assertThat(Api.rows(api.list(months, "windows", 1), "date", "cost_micros"))
                .containsExactly("2027-01-01 608000", "2027-02-01 70000");
        assertThat(Api.rows(api.list(months + "&zone=Pacific/Marquesas", "windows", 1), "start", "cost_micros"))
                .containsExactly("2027-01-01T09:30:00Z 678000");
        assertThat(run("counts", "17", "--step", "month")).containsPattern("(?m)^2027-02 +1 +0 +0.070000");
        assertThat(run("counts", "18", "--by-ad", "--step", "day", "--zone", "America/Los_Angeles"))
                .containsPattern("2027-02-01 +1 +1 +0 +0.900000\\s+2027-02-01 +2 +1 +0 +0.005000");
        assertThat(run("counts", "18", "--by-ad", "--step", "day", "--day", "2027-02-02", "--zone", "+05:45", "--csv"))
                .startsWith("start,ad_id,gross_clicks,")
                .contains("2027-02-02T00:00:00+05:45,2,1,0,1,5000,");
    }

    @Test
    void anInvoiceStaysAsItWasAndLeadsToWhatChangedAfterItsSeal() {
        JsonNode after = api.read(sealedInvoice.get("changes_url").asString());

        assertThat(api.read(after.at("/invoice/url").asString())).isEqualTo(sealedInvoice);
        assertThat(Api.rows(List.of(after.get("invoiced"), after.get("now")), "clicks", "cost_micros"))
                .containsExactly("2 504000", "3 608000");
        assertThat(Api.rows(after.get("changes"), "billing_period", "reason", "cost_delta_micros", "sealed"))
                .containsExactly(
                        "2027-01-31 late 104000 true",
                        "2027-01-31 fraud -250000 true",
                        "2027-02-02 reinstated 250000 false");
        assertThat(row(api.read(after.at("/changes/0/invoice/url").asString()), "period", "cost_micros"))
                .isEqualTo("2027-01-31 -146000");
        assertThat(Api.rows(after.get("credits"), "billing_period", "credits_micros"))
                .containsExactly("2027-02-02 30000");

        String changes = run("invoice", "changes", "2027-01-30", "17");
        assertThat(changes)
                .contains(
                        "fraud: -1 clicks, cost -0.250000; billed to 2027-01-31, on invoice 4502 ",
                        "(pricing): bill -0.030000; billed to 2027-02-02, which is not sealed yet");
        // They leave it out while the control shard is slow to answer.
        ManualCluster.eventually().untilAsserted(() -> {
            assertThat(run("invoice", "show", "2027-01-30", "17")).endsWith(changes);
            assertThat(run("counts", "17", "--day", "2027-01-30")).endsWith(changes);
        });
        assertThat(run("invoice", "changes", "2027-01-30", "17", "--ad", "2"))
                .startsWith("nothing of 2027-01-30 has changed");
    }

    @Test
    void theFraudDeskSeesTheChangesButNoInvoicesOrCredits() {
        Api desk = api.as(run("token", "create", "desk", "--role", "fraud"));

        JsonNode after = desk.read("/v1/advertisers/17/periods/2027-01-30/changes");

        assertThat(after.get("changes")).hasSize(3);
        assertThat(after.findValues("invoice")).hasSize(4).allMatch(JsonNode::isNull);
        assertThat(after.get("credits")).isEmpty();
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
