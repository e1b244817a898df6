package clickledger.sealing;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.CampaignFollower;
import clickledger.client.CampaignSpend;
import clickledger.client.ClickLedgerClient;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.recount.audit.Table;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Budgets on three real nodes, each of which is killed once, from the request to the verified export. */
class CampaignsTest {
    private static final long USD = 1_000_000;

    @TempDir
    static Path folder;

    @AutoClose
    private static ManualCluster cluster;

    private static Api admin;

    /** What two commands said while the 6th was open. */
    private static String openPeriods;

    private static String openChanges;

    /**
     * Advertiser 17 has 100 a day in Kathmandu, whose day begins at 18:15. Advertiser 18 has 50 for life, and 19 no budget. The first
     * day is from before any campaign.
     */
    @BeforeAll
    static void billFourDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-04T12:00:00Z", Map.of());
        admin = cluster.node(1);
        cluster.store("/v1/clicks", List.of(click("free", 17, 1, cluster.now(), 500 * USD)));
        at("05T12:00:10");
        cluster.store(
                "/v1/campaigns",
                List.of(
                        campaign(17, 7, 1, "Asia/Kathmandu", 100 * USD, null),
                        campaign(18, 0, 1, "UTC", null, 50 * USD)));
        JsonNode moved = cluster.store(
                "/v1/campaign-ads", List.of(Map.of("advertiser_id", 17, "ad_id", 1, "version", 1, "campaign_id", 7)));
        assertThat(moved.get("effective_at").asString()).startsWith("2027-01-05T12:01:00");
        restart(2);
        Instant first = at("05T13:00:00");
        cluster.store(
                "/v1/clicks",
                List.of(
                        click("a", 17, 1, first, 110 * USD),
                        click("b", 17, 1, first, 20 * USD),
                        click("c", 17, 2, first, 7 * USD),
                        click("d", 18, 5, first, 40 * USD),
                        click("e", 19, 6, first, 900 * USD)));
        cluster.store("/v1/clicks", List.of(click("f", 17, 1, at("05T18:20:00"), 101 * USD)));
        restart(1);
        at("06T12:00:00");
        cluster.store(
                "/v1/clicks",
                List.of(click("late", 17, 1, first, 5 * USD), click("g", 18, 5, cluster.now(), 30 * USD)));
        cluster.awaitSeal("2027-01-05");
        cluster.publish();
        openPeriods = run("periods").succeeded().out();
        openChanges = run("invoice", "changes", "2027-01-05", "17").succeeded().out();
        at("07T12:00:00");
        restart(3);
        cluster.store("/v1/verdicts", List.of(voidOf("b", first), voidOf("d", first)));
        cluster.store("/v1/campaigns", List.of(campaign(17, 7, 2, "Asia/Kathmandu", 200 * USD, null)));
        at("08T12:00:00");
        cluster.awaitSeal("2027-01-07");
        for (int day = 4; day <= 7; day++) {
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
    void lateClicksAndVoidsOfTheExcessLeaveTheBillAtItsLimit() {
        assertThat(bills(17)).containsExactly("50000", "20700", "0", "0");
        assertThat(overdelivery("05", 17)).containsExactly("7 2027-01-05 30000000", "7 2027-01-06 1000000");
        assertThat(overdelivery("06", 17)).containsExactly("7 2027-01-05 5000000");
        assertThat(overdelivery("07", 17)).containsExactly("7 2027-01-05 -20000000");
        assertThat(bills(19)).containsExactly("90000");
    }

    @Test
    void aVoidOfAnEarlierDayFreesTheLifetimeLimitForALaterOne() {
        assertThat(bills(18)).containsExactly("4000", "1000", "-2000");
        assertThat(overdelivery("07", 18)).containsExactly("0 2027-01-06 -20000000");
        assertThat(rows(
                        admin.read("/v1/advertisers/18/campaigns/0/days").get("days"),
                        "day",
                        "cost_micros",
                        "billed_micros"))
                .containsExactly("2027-01-05 0 0", "2027-01-06 30000000 30000000");
    }

    @Test
    void everyFormOfTheBillAccountsForIt() throws IOException {
        assertThat(admin.get("/v1/periods/2027-01-05/invoices/17/print").text())
                .contains("Overdelivery", "-30.000000", "-31.000000", "207.00 USD");
        assertThat(admin.get("/v1/periods/2027-01-05/invoices.csv").text())
                .contains(",credits_micros,overdelivery_micros")
                .endsWith(",0,31000000\r\n");
        assertThat(admin.get("/v1/periods/2027-01-05/journal.csv").text())
                .contains("overdelivery,2027-01-05,2027-01-06,,USD,0,0,0,0,,1000000");
        assertThat(admin.get("/v1/months/2027-01/statements.csv").text()).contains(",70700,707.00,,16000000");
        assertThat(row(
                        admin.read("/v1/advertisers/17/statements/2027-01"),
                        "cost_micros",
                        "overdelivery_micros",
                        "amount_due"))
                .isEqualTo("723000000 16000000 70700");
        assertThat(row(admin.read("/v1/periods/2027-01-06"), "overdelivery_micros"))
                .isEqualTo("25000000");
        assertThat(run("invoice", "export", "2027-01-05", "--overdelivery")
                        .succeeded()
                        .out())
                .contains("overdelivery,2027-01-05,17,7,2027-01-05,USD,30000000,")
                .endsWith("total,2027-01-05,,,,USD,31000000,2");
        assertThat(run("invoice", "show", "2027-01-05", "17").succeeded().out())
                .contains(
                        "less overdelivery of 31.000000; due 207.00 USD",
                        "overdelivery of campaign 7 on 2027-01-06: bill -1.000000");
        assertThat(run("explain", "invoice", "2027-01-07", "17").succeeded().out())
                .contains("on 2027-01-05: bill +20.000000", "the day now costs 115.000000 and bills 100.000000");
        assertThat(run("campaigns", "show", "17", "7").succeeded().out())
                .containsPattern("2027-01-06 +100.000000 +unlimited +101.000000 +100.000000 +1.000000")
                .contains("version 2", "by admin: daily 200.000000");
        assertThat(new ForgedExport(folder.resolve("audit/2027-01-05"))
                        .sql(ForgedExport.scriptOf("internals/budgets.md")))
                .containsExactly("17", "31000000");
    }

    @Test
    void runningTotalsAndTheChangesAfterASealAccountForIt() {
        assertThat(openPeriods).containsPattern("2027-01-06 +open .* less overdelivery of 25.000000 so far");
        assertThat(row(admin.read("/v1/periods/2027-01-06/running"), "overdelivery_micros"))
                .isEqualTo("25000000");
        assertThat(openChanges)
                .contains(
                        "cost +5.000000",
                        "overdelivery: bill -5.000000; billed to 2027-01-06, which is not sealed yet");
        assertThat(run("invoice", "changes", "2027-01-05", "17").succeeded().out())
                .contains(
                        "overdelivery: bill -5.000000; billed to 2027-01-06, on invoice",
                        "overdelivery: bill +20.000000; billed to 2027-01-07, on invoice");
        assertThat(run("invoice", "changes", "2027-01-06", "18").succeeded().out())
                .contains("overdelivery: bill +20.000000; billed to 2027-01-07");
        assertThat(tokenFor("fraud")
                        .read("/v1/advertisers/17/periods/2027-01-05/changes")
                        .get("overdelivery"))
                .isEmpty();
        assertThat(run("campaigns", "list", "18").succeeded().out())
                .containsPattern("0 +2027-01-08 +0.000000 +unlimited +0.000000 +30.000000 +50.000000");
    }

    @Test
    void whatHasNoCampaignKeepsItsShape() {
        assertThat(List.of("seal", "running", "invoices.csv", "journal.csv", "invoices/17", "invoices/17/print"))
                .allSatisfy(path -> assertThat(
                                admin.get("/v1/periods/2027-01-04/" + path).text())
                        .contains("500")
                        .doesNotContainIgnoringCase("overdelivery"));
        assertThat(admin.get("/v1/periods/2027-01-05/invoices/19").text()).doesNotContain("overdelivery");
        assertThat(admin.get("/v1/periods/2027-01-05/seal").text())
                .contains("\"format\":4", "\"overdelivery_micros\":31000000");
    }

    @Test
    void aBadItemIsNamedAndSpoilsNoOther() {
        Map<String, Object> noLimit = campaign(30, 2, 1, "UTC", 1L, null);
        noLimit.remove("lifetime_micros");
        Map<String, Object> stray = campaign(30, 3, 1, "UTC", 1L, null);
        stray.put("monthly_micros", 5);

        Api.Answer answer = admin.post(
                "/v1/campaigns",
                List.of(
                        campaign(30, 1, 1, "UTC", 0L, null),
                        campaign(17, 7, 1, "Asia/Kathmandu", 9L, null),
                        campaign(17, 7, 2, "Asia/Kathmandu", 9L, null),
                        campaign(17, 7, 3, "UTC", 9L, null),
                        noLimit,
                        stray,
                        campaign(30, 4, 1, "+05:30", 1L, null),
                        campaign(30, 5, 1, "UTC", -1L, null)));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(row(answer.json(), "accepted", "duplicate", "rejected")).isEqualTo("1 1 6");
        assertThat(answer.text())
                .contains(
                        "other content",
                        "zone is Asia/Kathmandu",
                        "lifetime_micros is missing",
                        "no field 'monthly_micros'",
                        "no IANA time zone",
                        "from 0 to");
    }

    @Test
    void onlyItsRoleSetsBudgetsAndAnAdvertiserReadsOnlyItsOwn() {
        Api advertiser = tokenFor("advertiser", "--advertiser", "17");
        for (Api other : List.of(advertiser, tokenFor("finance"), tokenFor("spend"), tokenFor("credits"))) {
            assertThat(other.post("/v1/campaigns", campaign(17, 9, 1, "UTC", 1L, 1L))
                            .status())
                    .isEqualTo(403);
        }
        assertThat(tokenFor("budgets")
                        .post("/v1/campaigns", campaign(31, 9, 1, "UTC", 1L, 1L))
                        .status())
                .isEqualTo(200);
        assertThat(advertiser.list("/v1/advertisers/17/campaigns/7/changes", "changes", 1))
                .map(change -> row(change, "version") + " " + change.get("author"))
                .containsExactly("2 null", "1 null");
        assertThat(List.of(
                        "/v1/advertisers/18/campaigns",
                        "/v1/advertisers/18/campaigns/0/days",
                        "/v1/advertisers/18/campaign-ads/5/changes",
                        "/v1/spend/campaigns"))
                .allMatch(path -> advertiser.get(path).status() == 403);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "send|campaign_id,version,zone,daily_micros,lifetime_micros|2,UTC,5,|1,UTC,6,|2,UTC,,5|3,Asia/Tokyo,5,",
                "assign|ad_id,version,campaign_id|2,7|1,8|2,8|2,0"
            })
    void aPreviewComparesRowsThatAreFarApart(
            String verb, String header, String first, String older, String other, String moved) throws IOException {
        StringBuilder rows = new StringBuilder("advertiser_id," + header + "\n");
        for (int id = 1; id <= 12_000; id++) {
            rows.append("50," + id + "," + first + "\n");
        }
        rows.append("50,1," + first + "\n50,2," + older + "\n50,3," + other + "\n50,4," + moved + "\n");
        String file = Files.writeString(folder.resolve(verb + ".csv"), rows).toString();

        assertThat(run("campaigns", verb, file).out()).contains("12,000 new, 2 duplicate, 2 bad");
    }

    @Test
    void filesAreEnteredOnlyOnRequestAndAnAdServerLearnsWhatIsLeft() throws IOException {
        String campaigns = Files.writeString(
                        folder.resolve("campaigns.csv"),
                        "\uFEFFAdvertiser ID;Campaign ID;Version;Zone;Daily Micros;Lifetime Micros\r\n40;1;1;Europe/Berlin;80.000.000;\r\n40;2;1;UTC;NULL;9\r\n")
                .toString();
        String ads = Files.writeString(
                        folder.resolve("ads.ndjson"),
                        "{\"advertiser_id\":40,\"ad_id\":3,\"version\":0,\"campaign_id\":1}\n")
                .toString();
        assertThat(run("campaigns", "send", campaigns).succeeded().out())
                .contains("2 rows: 2 new", "nothing was changed");
        assertThat(admin.get("/v1/advertisers/40/campaigns/1/days").status()).isEqualTo(404);
        run("campaigns", "send", campaigns, "--apply").succeeded();
        run("campaigns", "assign", ads, "--apply").succeeded();
        assertThat(run("campaigns", "send", campaigns, "--apply").succeeded().out())
                .contains("0 accepted, 2 duplicate");

        try (ClickLedgerClient client =
                ClickLedgerClient.to(admin.url()).token(admin.token()).open()) {
            CampaignFollower follower = client.campaignSpend();
            follower.catchUp(_ -> {});
            cluster.setClock(cluster.now().plusSeconds(60));
            cluster.store("/v1/clicks", List.of(click("paced", 40, 3, cluster.now(), 30 * USD)));
            cluster.publish();
            List<CampaignSpend> changed = new ArrayList<>();
            follower.catchUp(changed::addAll);
            assertThat(changed).singleElement().satisfies(left -> {
                assertThat(left.leftMicros(cluster.now())).isEqualTo(50 * USD);
                assertThat(left.leftMicros(left.dayEndsAt())).isEqualTo(80 * USD);
            });
        }
        assertThat(run("spend", "--campaigns").succeeded().out())
                .contains(
                        "40,1,1,2027-01-08T23:00:00Z,30000000,80000000,50000000,\n",
                        "18,0,1,2027-01-09T00:00:00Z,0,,,20000000");
        List<String> paged = new ArrayList<>();
        JsonNode page = admin.read("/v1/spend/campaigns?limit=1");
        for (;
                ;
                page = admin.read("/v1/spend/campaigns?limit=1&cursor="
                        + page.get("next_cursor").asString())) {
            paged.addAll(rows(page.get("campaigns"), "advertiser_id", "campaign_id"));
            if (page.get("caught_up").asBoolean()) {
                break;
            }
        }
        assertThat(paged).contains("17 7", "18 0", "40 1", "40 2").doesNotHaveDuplicates();
    }

    @Test
    void theExportsVerifyTogetherAndAlone() {
        assertThat(Command.clickledger("verify", folder.resolve("audit"))
                        .succeeded()
                        .out())
                .contains("2027-01-05 has overdelivery, which lowers its invoices by 31,000,000 micros");
        Command.clickledger("verify", folder.resolve("audit/2027-01-07")).succeeded();
    }

    /** The seal is made to vouch for the forged table, as a cluster that bills wrongly would. No invoice changes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            05 | campaign_days   | UPDATE t SET billed_micros = billed_micros + 1                       | is not billed by its limits
            05 | campaign_days   | UPDATE t SET cost_micros = cost_micros + 1                           | differs from a fresh recount
            05 | campaign_days   | UPDATE t SET daily_micros = 5 WHERE campaign_id = 7                  | give other limits
            05 | campaign_days   | UPDATE t SET earlier_micros = 1                                      | is not billed by its limits
            05 | campaign_days   | UPDATE t SET end_ms = end_ms + 60000                                 | not the borders
            05 | campaign_days   | DELETE FROM t WHERE advertiser_id = 18                               | differs from a fresh recount
            05 | campaign_days   | UPDATE t SET overdelivery_micros = 1 WHERE campaign_id = 7           | is rounded wrongly
            05 | campaigns       | UPDATE t SET daily_micros = 130000000                                | give other limits
            05 | campaign_ads    | UPDATE t SET campaign_id = 8                                         | differs from a fresh recount
            05 | campaign_ads    | DELETE FROM t                                                        | gap or a repeat
            06 | campaign_totals | UPDATE t SET billed_micros = 1                                       | total is not that of its days
            06 | campaign_days   | DELETE FROM t WHERE campaign_id = 7 AND day = '2027-01-06'           | is not billed by its limits
            06 | campaign_days   | UPDATE t SET cost_micros = cost_micros + 1, cost_before_micros = cost_before_micros + 1 WHERE campaign_id = 7 | does not go on from the earlier
            06 | campaigns       | UPDATE t SET version = 9                                             | contradict each other
            """)
    void aForgedExportFails(String day, String table, String sql, String problem, @TempDir Path scratch)
            throws IOException {
        ForgedExport forged = ForgedExport.copy(folder.resolve("audit/2027-01-" + day), scratch.resolve("forged"))
                .change(table + "-", sql);
        assertThat(forged.verify().err()).containsAnyOf("doesn't lead to its hash", problem);
        forged.changeSeal(seal -> {
            for (int shard = 0; shard < seal.get("ledger_shards").size(); shard++) {
                if (seal.get("ledger_shards").get(shard).path("budgets").path("sha256") instanceof ObjectNode hashes) {
                    String columns = String.join(
                            ", ", Table.valueOf(table.toUpperCase(Locale.ROOT)).columns());
                    hashes.put(
                            table,
                            forged.sql(
                                            "SELECT sha256(coalesce(string_agg(concat_ws(',', %s) || chr(10), '' ORDER BY %s), '')) FROM 'ledger-%d/%s-*.parquet'"
                                                    .formatted(columns, columns, shard, table))
                                    .getFirst());
                }
            }
        });

        Command verify = forged.verify("--earlier", folder.resolve("audit"));

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.err()).contains(problem);
    }

    private static List<String> bills(long advertiser) {
        return rows(admin.list("/v1/advertisers/" + advertiser + "/invoices", "invoices", 10), "amount_due")
                .reversed();
    }

    private static List<String> overdelivery(String day, long advertiser) {
        return rows(
                admin.list("/v1/periods/2027-01-" + day + "/invoices/" + advertiser, "overdelivery", 1),
                "campaign_id",
                "day",
                "amount_micros");
    }

    private static Instant at(String time) {
        cluster.setClock(Instant.parse("2027-01-" + time + "Z"));
        return cluster.now();
    }

    private static void restart(int node) throws IOException {
        cluster.local().node(node).kill();
        cluster.startAll();
    }

    private static Map<String, Object> voidOf(String clickId, Instant eventTime) {
        return Map.of("verdict_id", "v", "click_id", clickId, "action", "void", "event_time", eventTime.toString());
    }

    private static Map<String, Object> campaign(
            long advertiser, long id, long version, String zone, Long daily, Long lifetime) {
        Map<String, Object> item =
                new HashMap<>(Map.of("advertiser_id", advertiser, "campaign_id", id, "version", version, "zone", zone));
        item.put("daily_micros", daily);
        item.put("lifetime_micros", lifetime);
        return item;
    }

    private static Api tokenFor(String role, String... more) {
        String[] words = Stream.concat(Stream.of("token", "create", role, "--role", role), Stream.of(more))
                .toArray(String[]::new);
        Api api = admin.as(run(words).succeeded().out());
        ManualCluster.eventually().until(() -> api.get("/v1/whoami").status() == 200);
        return api;
    }

    private static Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }
}
