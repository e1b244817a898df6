package clickledger.console;

import static clickledger.console.ConsoleDays.ACME;
import static clickledger.console.ConsoleDays.GIANT;
import static clickledger.console.ConsoleDays.GIANT_AD;
import static clickledger.console.ConsoleDays.HOSTILE_REASON;
import static clickledger.console.ConsoleDays.HOSTILE_SOURCE;
import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console in a real browser, against three real nodes. A test that writes has an advertiser of its own. */
class ConsoleTest {
    private static final String FIRST_DAY = "?from=2027-01-04T16:30:00Z&to=2027-01-04T17:30:00Z";

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    private static int tokens;

    @BeforeAll
    static void start() throws IOException {
        browser = new Browser(directory);
        cluster = new ManualCluster(directory.resolve("cluster"), ConsoleDays.START, ConsoleDays.SETTINGS);
        ConsoleDays.play(cluster);
    }

    @BeforeEach
    void startAtSignIn() {
        browser.start(cluster.node(1).url());
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aTokenOpensTheConsoleUntilItIsRevoked() {
        browser.signIn("cl_wrong");
        browser.sees("This token is unknown or revoked.");
        browser.reload();
        String token = signInAsAdvertiser(ACME);
        browser.reload();
        browser.sees("Advertiser 17", "No clicks in this range.");
        assertThat(browser.script("return JSON.stringify([performance.getEntries(), localStorage, document.cookie])")
                        + browser.address())
                .contains("/v1/whoami")
                .doesNotContain(token);

        cluster.node(1).send("DELETE", "/v1/tokens/user-" + tokens, null).join();
        browser.sees("Sign in", "Your token is no longer valid.");
        assertThat(browser.script("return sessionStorage.length")).isEqualTo(0L);
    }

    @Test
    void anAdvertiserSeesOnlyTheirOwn() {
        signInAsAdvertiser(ACME);
        assertThat(browser.text(".top nav")).isEqualTo("Dashboard Campaigns Invoices Credits");
        browser.open("/advertisers/" + GIANT + FIRST_DAY);
        browser.sees("This token may read only advertiser 17.");
        assertThat(browser.text("main")).doesNotContain("10,001");
        browser.open("/periods");
        browser.sees("The role advertiser may not see this page.");
        browser.click("Sign out");
        browser.reload();
        browser.sees("Access token");
    }

    @Test
    void theDashboardRollsUpAndLooksBack() throws IOException {
        signInAsAdvertiser(ACME);
        browser.click("7 d");
        browser.seesIn(".tiles", "Gross clicks 5", "Voided 2", "Billable clicks 3", "Spend (USD) 2.800001");
        browser.seesInCard("Top ads", "1 3 1 2 2.100001 2 2 1 1 0.70");
        browser.seesInCard("Latest hours", "2027-01-04 12:00revised 5 2 3 2.800001");
        browser.click("By day");
        browser.seesInCard("Latest days", "2027-01-04revised 5 2 3 2.800001");
        browser.click("Ads as CSV");
        assertThat(browser.downloaded("ads-17-2026-12-30.csv")).contains("2100001", "700000");
        browser.click("Counts as CSV");
        assertThat(browser.downloaded("counts-by-day-17-2026-12-30.csv"))
                .contains("2027-01-04T00:00:00-05:00", "2800001");

        browser.click("Dates, ad, as of…");
        browser.setTime("as_of", "2027-01-04T12:05");
        browser.click("Show");
        browser.sees("as they stood at", "Gross clicks 4", "Voided 0", "Spend (USD) 4.450001");
        assertThat(browser.text("table")).doesNotContain("revised");
    }

    @Test
    void anInvoiceAndItsDaysDashboardLeadToTheInvoiceOfALaterChange() throws IOException {
        signInAsAdvertiser(ACME);
        String[] story = {"4 billable for 4.050001", "now 3 billable for 2.800001", "fraud −1 −1.25"};
        browser.open("/advertisers/17/invoices/2027-01-04");
        browser.seesInCard("After the seal", story);
        browser.click("Dashboard of this day");
        browser.sees("2027-01-04 00:00 to 2027-01-05 00:00");
        browser.seesInCard("After the seal", story);
        browser.click("No. 3");
        browser.sees("Invoice for 2027-01-05");
        browser.click("Statement of this month");
        browser.sees("Statement for 2027-01", "Amount due (USD) 2.80");

        browser.open("/advertisers/17?range=30d");
        browser.click("By month");
        browser.seesInCard("Latest months", "2027-01revised", "5 2 3 2.800001");
        browser.click("Ads by month as CSV");
        assertThat(browser.downloaded("ads-by-month-17-2026-12-01.csv"))
                .contains("2027-01-01T00:00:00-05:00,2,2,1,1,700000");
    }

    @Test
    void anOpenPeriodShowsItsRunningTotal() {
        signInAs("finance");
        browser.open("/periods/2027-01-06");
        browser.sees("Cost so far (USD)", "Day before (USD) −1.25");
        browser.seesInCard("Largest rises", "17 0.00", "+1.25");
    }

    @Test
    void theChartIsLiveAndTellsUnknownFromZero() {
        signInAsAdvertiser(21);
        browser.sees("Gross clicks 0");
        cluster.store("/v1/clicks", List.of(click("live", 21, 5, cluster.now(), 30_000)));
        cluster.publish();
        browser.sees("Gross clicks 1");

        browser.focus(".plots");
        browser.press(Keys.ARROW_LEFT);
        browser.seesIn(".readout", "2027-01-06 12:00 · 1 billable · 0 voided · 0.03 USD still counting");
        cluster.store("/v1/clicks", List.of(click("live-too", 21, 5, cluster.now(), 30_000)));
        cluster.publish();
        browser.seesIn(".readout", "2027-01-06 12:00 · 2 billable");
        browser.press(Keys.ARROW_LEFT);
        browser.seesIn(".readout", "2027-01-06 11:59 · 0 billable");
        browser.press(Keys.ARROW_RIGHT, Keys.ARROW_RIGHT);
        browser.seesIn(".readout", "2027-01-06 12:01 · not known yet");
        browser.press(Keys.ARROW_LEFT, Keys.ENTER);
        browser.sees("2027-01-06 12:00 to 2027-01-06 12:01");

        browser.open("/advertisers/21?from=2027-01-07T00:00:00Z&to=2027-01-07T01:00:00Z");
        browser.seesIn(".tiles", "Gross clicks not known yet", "Spend (USD) not known yet");
    }

    @Test
    void idsAndMoneyKeepEveryDigit() {
        signInAsAdvertiser(GIANT);
        browser.click("7 d");
        browser.sees("Advertiser 9223372036854775807", "9007199254740993 10,001 0 10,001 9,999,999,999.990001");
        browser.click(Long.toString(GIANT_AD));
        browser.sees("Ad 9007199254740993", "Spend (USD) 9,999,999,999.990001");

        assertThat(browser.script("""
                        const { parseExactly } = await import('/console/lib/exact-json.js');
                        const { money } = await import('/console/lib/numbers.js');
                        return money(parseExactly(arguments[0]).cost_micros).textContent""", "{\"cost_micros\": -170141183460469231731687303715884105727}"))
                .isEqualTo("−170,141,183,460,469,231,731,687,303,715,884.105727");
    }

    @Test
    void daysFollowTheBillingZoneThroughClockChanges() {
        signInAs("finance");
        assertThat(browser.script("""
                        const { startOfDay, endOf, fromWallClock, iso } = await import('/console/lib/time.js');
                        const hours = (day) => (endOf(startOfDay(day), 'day') - startOfDay(day)) / 3600000;
                        return [hours('2027-03-14'), hours('2027-11-07'), iso(fromWallClock('2027-11-07T01:30'))]""")).isEqualTo(List.of(23L, 25L, "2027-11-07T05:30:00.000Z"));
    }

    @Test
    void financeReconcilesAndExportsASealedPeriod() throws IOException {
        signInAs("finance");
        browser.sees("2027-01-06 open", "its cut at", "2027-01-04 sealed", "1 conflict", "1 unmatched verdict");
        browser.click("2027-01-04");
        browser.seesInCard(
                "From attempts to billed clicks",
                "Attempts 10,008",
                "in the future −1 Duplicates −1 Voided −1 Prior-period lines 0 Billedadds up 10,005");
        browser.seesInCard("Fast path against recount", "Recountadds up 10,005 10,000,000,004.040002");
        browser.seesInCard("Conflicts", "a4", "17 / 2 0.70 0.90");
        browser.seesInCard(
                "Seal", cluster.awaitSeal("2027-01-04").get("seal_hash").asString());
        browser.click("invoices.csv");
        assertThat(browser.downloaded("2027-01-04-invoices.csv")).contains("9223372036854775807", "9999999999990001");

        browser.open("/periods/2027-01-05");
        browser.sees("Prior-period lines −1 Billedadds up −1");
        browser.seesInCard("Unmatched verdicts", "lonely void never");
        browser.open("/advertisers/17/invoices/2027-01-06");
        browser.sees("There is no invoice yet.");
    }

    @Test
    void anAdvertiserFollowsACreditToItsClick() throws IOException {
        signInAsAdvertiser(ACME);
        browser.click("Invoices");
        browser.click("No. 3");
        browser.sees("Amount due (USD) −1.25 A credit", "1 2027-01-04 credit 1 −1 −1.25");
        browser.click("Download for printing");
        assertThat(browser.downloaded("invoice-2027-01-05-17.html"))
                .contains("2027-01-04")
                .doesNotContain("<script");

        browser.click("Explain");
        browser.click("2027-01-04 12:00");
        browser.seesInCard("Revisions", "on time", "late", "fraud");
        browser.script("[...document.querySelectorAll('td:first-child a')].at(-1).click()");
        browser.seesInCard("Partial counts", "adds up to the revision");
        browser.seesInCard("Clicks and verdicts", "a1 void", HOSTILE_SOURCE, HOSTILE_REASON);
        assertThat(browser.script("return document.querySelectorAll('main img, main script').length"))
                .isEqualTo(0L);
    }

    @Test
    void aClickLeadsToItsInvoices() {
        signInAs("finance");
        browser.click("Clicks");
        browser.type("id", "a2" + Keys.ENTER);
        browser.sees("No click of the last 24 h 5 min has this click id", "needs its event time");
        browser.setTime("event_time", "2027-01-04T12:00:02");
        browser.click("Look up");
        browser.seesInCard("Click", "State billable", "2.000001");
        browser.click("2027-01-04 12:00");
        browser.click("List the clicks");
        browser.click("a1");
        browser.seesInCard("Attempts", HOSTILE_SOURCE);
        browser.seesInCard("From the click to its invoice", "on time", "2027-01-04 No.", "void", HOSTILE_REASON);
        assertThat(browser.text("main")).doesNotContain("Retract");
        browser.click("No. 3");
        browser.sees("Invoice for 2027-01-05");
    }

    @Test
    void oneClickIsVoidedAndReinstated() {
        cluster.store("/v1/clicks", List.of(click("one/?#&1", 22, 1, cluster.now(), 410_000)));
        signInAs("fraud");
        browser.click("Clicks");
        browser.type("id", "one/?#&1" + Keys.ENTER);
        browser.type("reason", "a bot" + Keys.ENTER);
        browser.seesIn("dialog", "Advertiser 22 is credited 0.41 USD.");
        browser.click("Void the click");
        browser.seesInCard("Verdicts", "a bot", "by user-" + tokens);
        awaitClicksOf(22, 0);

        browser.click("Retract");
        browser.click("Retract the void");
        browser.seesInCard("Click", "State billable");
        awaitClicksOf(22, 1);
    }

    @Test
    void aRuleIsPreviewedAppliedAndRetracted() {
        Instant time = Instant.parse("2027-01-06T16:30:00Z");
        cluster.store(
                "/v1/clicks",
                IntStream.range(0, 5)
                        .mapToObj(i -> ConsoleDays.with(
                                click("r" + i, 23, 1, time, 100_000), "source", i < 3 ? "<b>farm" : "ok"))
                        .toList());
        cluster.publish();
        signInAs("fraud");
        browser.click("Fraud");
        browser.click("New rule");
        browser.setTime("from", "2027-01-06T11:00");
        browser.setTime("to", "2027-01-06T12:00");
        browser.type("source", "<b>far" + Keys.ENTER);
        browser.sees("Clicks to void 0", "Apply this rule");
        browser.type("source", "m");
        assertThat(browser.text("main")).doesNotContain("Apply this rule");
        browser.click("Preview");
        browser.sees("Clicks to void 3", "Their cost (USD) 0.30");

        browser.click("Apply this rule");
        browser.click("Apply the rule");
        browser.sees("Clicks matched 3 With those", "Clicks from the source <b>farm");
        awaitClicksOf(23, 2);
        browser.click("Retract this rule");
        browser.click("Retract the rule");
        awaitClicksOf(23, 5);
        browser.sees("All its voids are withdrawn");
        browser.click("Fraud");
        browser.seesInCard("Newest first", "retracted", "<b>farm");
    }

    @Test
    void anOperatorSeesANodeGoAndItsOwnPageSaysSo() throws IOException {
        browser.start(cluster.node(3).url());
        browser.signIn(cluster.node(3).token());
        browser.seesInCard("replicated", "yes");
        browser.sees("click-0", "ledger-0", "As node 3 sees");
        try {
            cluster.local().node(3).kill();
            browser.sees("These figures are out of date. The node did not answer.", "As node 3 sees");
            browser.start(cluster.node(1).url());
            browser.signIn(cluster.node(1).token());
            browser.seesInCard("Nodes", "down");
            browser.seesInCard("replicated", "node 3");
        } finally {
            cluster.startAll();
        }
        browser.seesInCard("replicated", "yes");
    }

    @Test
    void noPageIsWiderThanAPhone() {
        browser.signIn(cluster.node(1).token());
        browser.resize(360);
        Map.of(
                        "/cluster",
                        "Ledger shards",
                        "/periods",
                        "1 conflict",
                        "/periods/2027-01-04",
                        "Previous hash",
                        "/advertisers/" + GIANT + "?range=7d",
                        "Top ads",
                        "/advertisers/" + GIANT + "/invoices/2027-01-04",
                        "Amount due",
                        "/clicks?id=a1&event_time=2027-01-04T17:00:01Z",
                        "Attempts",
                        "/rules/new",
                        "Which clicks to void")
                .forEach((page, landmark) -> {
                    browser.open(page);
                    browser.sees(landmark);
                    browser.awaitLoaded();
                    assertThat((Long) browser.script("return document.documentElement.scrollWidth"))
                            .as(page)
                            .isLessThanOrEqualTo(360);
                });
    }

    @Test
    void theChosenThemeOutlastsAReload() {
        signInAs("finance");
        String background = "return getComputedStyle(document.body).backgroundColor";
        browser.click("Light");
        Object light = browser.script(background);
        browser.click("Dark");
        browser.reload();
        browser.sees("Billing periods");
        assertThat(browser.script(background)).isNotEqualTo(light);
    }

    @Test
    void thePolicyAllowsNeitherMarkupFromStringsNorOtherFiles() {
        assertThat(browser.script("try { document.body.innerHTML = '<b>'; } catch (error) { return error.name; }"))
                .isEqualTo("TypeError");
        assertThat(browser.errors()).singleElement().asString().contains("TrustedHTML");
        assertThat(List.of(
                        "/console/lib/types.d.ts", "/console/lib/none.js", "/console/%2e%2e/simplelogger.properties"))
                .allSatisfy(
                        path -> assertThat(cluster.node(1).get(path).status()).isEqualTo(404));
    }

    private static void signInAs(String role) {
        signIn(Map.of("role", role));
    }

    private static String signInAsAdvertiser(long advertiser) {
        return signIn(Map.of("role", "advertiser", "advertiser_id", advertiser));
    }

    private static String signIn(Map<String, Object> rights) {
        tokens++;
        String token = cluster.node(1)
                .post("/v1/tokens", ConsoleDays.with(rights, "name", "user-" + tokens))
                .json()
                .required("token")
                .asString();
        browser.signIn(token);
        browser.sees("Sign out");
        return token;
    }

    private static void awaitClicksOf(long advertiser, long expected) {
        ManualCluster.eventually().untilAsserted(() -> {
            cluster.publish();
            assertThat(cluster.node(1).clicksOf(advertiser)).isEqualTo(expected);
        });
    }
}
