package clickledger.sealing;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Credits and charges on three real nodes, from the request to the verified export. */
class CreditsTest {
    private static final String SECRET = "our pricing bug";
    private static final String ODD = "=<b>\"a\",b\r\n\0\\\r😀\uFFFD" + "ü".repeat(900);
    private static final String INVOICE = "/v1/periods/2027-01-06/invoices/17";

    @TempDir
    static Path folder;

    @AutoClose
    private static ManualCluster cluster;

    private static Api admin;

    /** The first day has no credits, the second has five, the third none and the fourth one. */
    @BeforeAll
    static void billFourDays() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-05T12:00:00Z", Map.of());
        admin = cluster.node(1);
        cluster.store("/v1/clicks", List.of(click("a", 17, 1, cluster.now(), 200_004_000)));
        cluster.setClock(Instant.parse("2027-01-06T06:15:00Z"));
        cluster.store(
                "/v1/clicks",
                List.of(click("b", 17, 1, cluster.now(), 100_000_000), click("c", 17, 2, cluster.now(), 1_000_000)));
        cluster.store(
                "/v1/credits",
                List.of(
                        with(
                                with(with(credit("fix", 17, 80_000_000), "ad_id", 1), "service_period", "2027-01-05"),
                                "public_reason",
                                ODD),
                        credit("charge", 17, -2_002_000),
                        with(credit("no-clicks", 18, 5_000_000), "reason", ODD)));
        cluster.setClock(Instant.parse("2027-01-07T06:14:59.999Z"));
        cluster.store(
                "/v1/credits",
                List.of(
                        credit("last", 17, 1_000_000),
                        with(with(credit("null", 18, -5_000_000), "reason", "\tundone "), "public_reason", "NULL")));
        cluster.setClock(Instant.parse("2027-01-07T12:00:00Z"));
        cluster.store("/v1/clicks", List.of(click("d", 17, 1, cluster.now(), 4_000)));
        cluster.setClock(Instant.parse("2027-01-08T12:00:00Z"));
        cluster.store("/v1/credits", List.of(credit("later", 19, 3_000_000)));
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
    void theNextInvoiceHasEachAsALineAndKeepsItsClicksCost() {
        JsonNode invoice = admin.read(INVOICE);

        assertThat(row(invoice, "cost_micros", "credit_count", "credits_micros", "amount_due", "rounding_micros"))
                .isEqualTo("101000000 3 78998000 2201 8000");
        assertThat(rows(invoice.get("lines"), "ad_id", "cost_micros")).containsExactly("1 100000000", "2 1000000");
        assertThat(rows(invoice.get("credits"), "number", "credit_id", "amount_micros", "reason", "author"))
                .containsExactly(
                        "1 fix 80000000 " + SECRET + " admin",
                        "2 charge -2002000 " + SECRET + " admin",
                        "4 last 1000000 " + SECRET + " admin");
        for (String list : List.of("lines", "credits")) {
            assertThat(admin.list(INVOICE, list, 1)).containsExactlyElementsOf(invoice.get(list));
        }
        assertThat(rows(admin.list("/v1/advertisers/17/invoices", "invoices", 10), "amount_due"))
                .containsExactly("0", "2201", "20000");
        assertThat(rows(admin.list("/v1/advertisers/18/invoices", "invoices", 10), "credit_count", "amount_due"))
                .containsExactly("2 0");
        assertThat(row(admin.read("/v1/periods/2027-01-08/invoices/19"), "number", "clicks", "amount_due"))
                .isEqualTo("5 0 -300");
        assertThat(row(admin.read("/v1/periods/2027-01-06"), "cost_micros", "credit_count", "credits_micros"))
                .isEqualTo("101000000 5 78998000");
        assertThat(rows(admin.list("/v1/advertisers/17/ledger", "entries", 10), "reason"))
                .containsOnly("on_time")
                .hasSize(4);
    }

    @Test
    void anIdIsTakenForEverAndABadItemSpoilsNoOther() {
        Api.Answer answer = cluster.node(2)
                .post(
                        "/v1/credits?ignore=ticket_id",
                        List.of(
                                credit("charge", 17, -2_002_000),
                                credit("charge", 99, -2_002_000),
                                credit("new", 30, 1),
                                credit("new", 30, 2),
                                credit("zero", 30, 0),
                                credit("huge", 30, Long.MIN_VALUE),
                                with(credit("blank", 30, 1), "reason", " "),
                                with(credit("kind", 30, 1), "kind", "gift"),
                                with(credit("trial", 30, 1), "dry_run", true),
                                with(credit("euro", 30, 1), "currency", "EUR"),
                                with(credit("soon", 30, 1), "service_period", "2027-01-10"),
                                with(credit("noted", 30, 1), "ticket_id", "T-1")));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(row(answer.json(), "accepted", "duplicate", "rejected", "retry"))
                .isEqualTo("2 1 9 0");
        assertThat(answer.json().get("results").valueStream().skip(1).map(result -> row(result, "index", "code")))
                .containsExactly(
                        "1 conflict",
                        "3 conflict",
                        "4 invalid",
                        "5 invalid",
                        "6 invalid",
                        "7 invalid",
                        "8 invalid",
                        "9 invalid",
                        "10 in_future");
        assertThat(answer.text()).contains("differs in its advertiser_id", "differs in its amount_micros");
        assertThat(rows(admin.list("/v1/credits?advertiser_id=30", "credits", 1), "credit_id", "billing_period"))
                .containsExactly("new 2027-01-09", "noted 2027-01-09");
    }

    @Test
    void aRequestOfSeveralMessagesIsPreviewedAsItIsThenAnswered() {
        List<Map<String, Object>> credits = IntStream.range(0, 5000)
                .mapToObj(i -> with(credit("long-" + i % 4998, 31, i == 4999 ? -7 : 10), "reason", "r".repeat(1024)))
                .toList();

        JsonNode preview = ManualCluster.eventually()
                .until(() -> admin.post("/v1/credits/preview", credits), it -> it.status() == 422)
                .json();

        assertThat(row(preview, "accepted", "duplicate", "rejected", "credited_micros", "charged_micros"))
                .isEqualTo("4998 1 1 49980 0");
        assertThat(admin.list("/v1/advertisers/31/credits", "credits", 10)).isEmpty();
        JsonNode answer = ManualCluster.eventually()
                .until(() -> admin.post("/v1/credits", credits), it -> it.status() == 422)
                .json();
        assertThat(answer.get("rejected").asInt()).isOne();
        assertThat(admin.list("/v1/advertisers/31/credits", "credits", 10_000)).hasSize(4998);
    }

    @Test
    void onlyItsRoleGivesCreditsAndAnAdvertiserSeesNothingPrivate() {
        Api advertiser = tokenFor("advertiser", "--advertiser", "17");
        Api finance = tokenFor("finance");
        Api credits = tokenFor("credits");
        for (Api other : List.of(advertiser, finance, tokenFor("fraud"), tokenFor("ingest"))) {
            assertThat(other.post("/v1/credits", credit("by-role", 32, 1)).status())
                    .isEqualTo(403);
        }
        assertThat(finance.post("/v1/credits/preview", credit("by-role", 32, 1)).status())
                .isEqualTo(200);
        assertThat(credits.post("/v1/credits", credit("by-role", 32, 1)).status())
                .isEqualTo(200);
        assertThat(rows(finance.list("/v1/credits?credit_id=by-role", "credits", 5), "author"))
                .containsExactly("credits");

        for (String path : List.of(
                INVOICE,
                INVOICE + "/print",
                "/v1/advertisers/17/credits",
                "/v1/advertisers/17/credits?credit_id=fix")) {
            assertThat(advertiser.get(path).text()).contains("fix", "üü").doesNotContain(SECRET, "admin");
        }
        assertThat(advertiser.list("/v1/advertisers/17/credits?credit_id=null", "credits", 5))
                .isEmpty();
        for (String path : List.of("/v1/credits", "/v1/advertisers/18/credits", "/v1/periods/2027-01-06/credits.csv")) {
            assertThat(advertiser.get(path).status()).isEqualTo(403);
        }
        assertThat(admin.get(INVOICE + "/print").text())
                .contains("-78.998000", "&lt;b&gt;", "22.01 USD")
                .doesNotContain(SECRET);
    }

    @Test
    void downloadsGainTheirColumnWithTheFirstCredit() {
        assertThat(admin.get("/v1/periods/2027-01-05/invoices.csv").text().lines())
                .allMatch(line -> line.split(",", -1).length == 13);
        List<String> invoices =
                admin.get("/v1/periods/2027-01-06/invoices.csv").text().lines().toList();
        assertThat(invoices.getFirst()).endsWith(",series,credits_micros");
        assertThat(invoices.getLast())
                .startsWith("total,2027-01-06,,,USD,2,0,101000000,8000,2201,")
                .endsWith(",78998000");
        assertThat(run("invoice", "export", "2027-01-06", "--credits")
                        .succeeded()
                        .out())
                .contains("credit,2027-01-06,2,charge,17,pricing,,,USD,-2002000,", "\"'=<b>")
                .endsWith("total,2027-01-06,,,,,,,USD,78998000,,,,,5");
    }

    @Test
    void commandsLeadFromACreditToItsInvoiceAndBack() {
        String charge = "charge 2 (charge) of 2.002000 for advertiser 17, pricing, billed to 2027-01-06";
        assertThat(run("explain", "credit", "charge").succeeded().out())
                .contains(charge, "less credits of 78.998000; due 22.01 USD");
        assertThat(run("explain", "invoice", "2027-01-06", "17").succeeded().out())
                .contains(charge);
        assertThat(run("invoice", "show", "2027-01-06", "17").succeeded().out()).contains(charge, "(last)");
        assertThat(run("credits", "list", "--period", "2027-01-06", "--after", "1")
                        .succeeded()
                        .out())
                .startsWith(charge)
                .hasLineCount(4);
    }

    @Test
    void aFileShowsItsMoneyAndIsEnteredOnlyOnRequest() throws IOException {
        String file = Files.writeString(folder.resolve("credits.csv"), """
                \uFEFFJanuary's corrections
                Credit ID;Advertiser ID;Amount Micros;Kind;Service Period
                f-1;40;80.000.000;Pricing;2027/1/5
                f-2;41;(1500000);goodwill;2027-01-05 00:00:00
                f-1;40;80000000;pricing;2027-01-05
                """.replace("\n", "\r\n"))
                .toString();

        assertThat(run("credits", "send", file, "--reason", "why").succeeded().out())
                .contains(
                        "3 rows: 2 new, 1 duplicate",
                        "would credit 80.000000 and charge 1.500000 USD, to 2 advertisers");
        assertThat(admin.list("/v1/advertisers/41/credits", "credits", 5)).isEmpty();

        run("credits", "send", file, "--reason", "why", "--apply").succeeded();
        assertThat(rows(admin.list("/v1/advertisers/41/credits", "credits", 5), "amount_micros", "service_period"))
                .containsExactly("-1500000 2027-01-05");
        assertThat(run("credits", "send", file, "--reason", "why", "--apply")
                        .succeeded()
                        .out())
                .contains("0 accepted, 3 duplicate");
        Command changed = run("credits", "send", file, "--reason", "other");
        assertThat(changed.exitCode()).isOne();
        assertThat(changed.err())
                .contains("credits.csv:3: an earlier credit with this credit_id differs in its reason");
    }

    @Test
    void aFileOfVoidsShowsItsMoneyAndChangesNothing() throws IOException {
        cluster.store(
                "/v1/clicks",
                List.of(click("v1", 50, 1, cluster.now(), 300_000), click("v2", 50, 1, cluster.now(), 50_000)));
        cluster.store("/v1/verdicts", List.of(Api.verdict("earlier", "v2", "void")));
        String file = Files.writeString(
                        folder.resolve("voids.csv"), "click_id,event_time\nv1,\nv1,\nv2,\na,2027-01-05T12:00:01Z\nb,\n")
                .toString();

        Command preview = run("void", file, "--preview");

        assertThat(preview.out())
                .contains(
                        "would void 2 clicks, cost 200.304000 USD",
                        "2027-01-05: 1 clicks",
                        "2 would credit nothing more, 1 name no click");
        assertThat(preview.err()).contains("voids.csv:6: it names no click");
        assertThat(admin.read("/v1/verdicts?click_id=v1").get("verdicts")).isEmpty();
    }

    /** A malformed id fails the lookup of the rows around it, which are then read one by one. */
    @Test
    void aLookupFindsWhatEachRowAloneDoes() throws IOException {
        String near = "2027-01-05T12:00:01Z";
        JsonNode found = admin.post(
                        "/v1/clicks/lookup",
                        Map.of("clicks", List.of(Map.of("click_id", "a"), Map.of("click_id", "a", "event_time", near))))
                .json();
        assertThat(rows(found.get("clicks"), "index", "billing_period", "cost_micros", "void"))
                .containsExactly("1 2027-01-05 200004000 false");
        assertThat(found.get("unread")).isEmpty();

        Path file = Files.writeString(
                folder.resolve("odd.csv"),
                "click_id,event_time\n" + ("a,\n" + "x".repeat(129) + ",\na," + near + "\n").repeat(9));
        assertThat(run("void", file.toString(), "--preview").out())
                .contains("would void 1 clicks, cost 200.004000", "9 name no click and 9 are bad");
    }

    @Test
    void aFileWithATypeIsRefusedButAnExportCanBeSentAgain() throws IOException {
        String file = Files.writeString(folder.resolve("typed.csv"), """
                credit_id,advertiser_id,amount_micros,Type
                t-1,42,1000000,Charge
                t-2,42,-2000000,credit
                t-3,42,-4000000,charge
                t-4,42,8000000,credit
                """).toString();

        Command typed = run("credits", "send", file, "--kind", "pricing", "--reason", "why");

        assertThat(typed.out()).isEmpty();
        assertThat(typed.err()).contains("nothing was sent", "only a minus makes a charge", "--ignore Type");
        for (String name : List.of("credits.csv", "credits.ndjson")) {
            Path export = Files.writeString(
                    folder.resolve("exported-" + name),
                    admin.get("/v1/periods/2027-01-06/" + name).text());
            assertThat(run("credits", "send", export.toString()).succeeded().out())
                    .contains("5 rows: 0 new, 5 duplicate, 0 bad");
        }
    }

    @Test
    void aPreviewKnowsThatOneVerdictIdVoidsOneClickOfAReusedId() throws IOException {
        cluster.store("/v1/clicks", List.of(click("c", 51, 1, cluster.now(), 300_000)));
        String file = Files.writeString(
                        folder.resolve("reused.csv"),
                        "click_id,verdict_id,event_time\nc,v," + cluster.now() + "\nc,v,2027-01-06T06:15:00Z\n")
                .toString();

        assertThat(run("void", file, "--preview").out()).contains("would void 1 clicks, cost 0.300000", "1 are bad");
        assertThat(run("void", file).out()).contains("1 accepted, 0 duplicate, 1 bad");
    }

    @Test
    void theExportsVerifyAndThoseFromBeforeNameNoCredits() {
        assertThat(Command.clickledger("verify", folder.resolve("audit"))
                        .succeeded()
                        .out())
                .contains("2027-01-06 bills 5 credits and charges, which lower its invoices by 78,998,000 micros");
        assertThat(admin.get("/v1/periods/2027-01-05/seal").text()).doesNotContain("credits");

        assertThat(admin.get("/v1/periods/2027-01-07/seal").text())
                .contains("\"format\":3", "\"first_number\":6,\"count\":0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            credits-  | UPDATE t SET amount_micros = 1 WHERE number = 2        | doesn't add up to the credits in the seal
            credits-  | UPDATE t SET advertiser_id = 17                        | doesn't lead to the credits' hash
            credits-  | UPDATE t SET reason = 'other' WHERE number = 2         | doesn't lead to the credits' hash
            credits-  | UPDATE t SET author = 'other'                          | doesn't lead to the credits' hash
            credits-  | DELETE FROM t WHERE advertiser_id = 18                 | gap or a repeat in its numbers at 3
            credits-  | UPDATE t SET stamp_ms = stamp_ms + 1                   | belongs to another period
            invoices- | UPDATE t SET amount_due = 10100, rounding_micros = 0   | is rounded wrongly
            invoices- | DELETE FROM t WHERE advertiser_id = 18                 | is missing, though it has credits
            """)
    void aForgedExportFails(String table, String sql, String problem, @TempDir Path scratch) throws IOException {
        Command verify = ForgedExport.copy(folder.resolve("audit/2027-01-06"), scratch.resolve("forged"))
                .change(table, sql)
                .verify();

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.err()).contains(problem);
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

    private static Map<String, Object> credit(String id, long advertiser, long micros) {
        return Map.of(
                "credit_id",
                id,
                "advertiser_id",
                advertiser,
                "amount_micros",
                micros,
                "kind",
                "pricing",
                "reason",
                SECRET);
    }

    private static Map<String, Object> with(Map<String, Object> item, String field, Object value) {
        Map<String, Object> more = new HashMap<>(item);
        more.put(field, value);
        return more;
    }
}
