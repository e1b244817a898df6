package clickledger.console;

import static clickledger.console.ConsoleDays.with;
import static clickledger.console.TangledHistory.NOON;
import static clickledger.console.TangledHistory.voidAt;
import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** What the console says where ids are reused, clocks change, clicks age and answers stay away. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@StartsFirst
class ConsoleTruthTest {
    private static final String OUT_OF_DATE = "These figures are out of date.";
    private static final String UNKNOWN = "The outcome is unknown";
    private static final int AFTER_THE_OTHERS = Order.DEFAULT + 1;

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        browser = new Browser(directory);
        cluster = new ManualCluster(directory.resolve("cluster"), TangledHistory.START, ConsoleDays.SETTINGS);
        TangledHistory.play(cluster);
    }

    @BeforeEach
    void signIn() {
        signIn(cluster.node(1).token());
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aClickOffersNoRetractionOfAnEarlierClicksVoid() {
        browser.open("/clicks?id=m3");
        browser.seesInCard("Click", "State billable", "Advertiser 18");
        assertThat(browser.text("main")).doesNotContain("Retract");
        browser.seesInCard("Verdicts", "No verdict names this click.");
        browser.seesInCard("Other verdicts with this id", "old-void");
    }

    @Test
    void eachOfTwoVoidClicksWithOneIdHasItsOwnVoids() {
        cluster.store(
                "/v1/verdicts",
                List.of(
                        voidAt("near-old", "m4", "2027-11-07T00:00:00Z"),
                        voidAt("near-new", "m4", "2027-11-09T00:00:00Z"),
                        verdict("untimed", "m4", "void")));
        browser.open("/clicks?id=m4");
        browser.seesInCard("Verdicts", "near-new", "untimed", "Retract");
        assertThat(browser.textOfCard("Verdicts")).doesNotContain("old");
        browser.open("/clicks?id=m4&event_time=" + NOON);
        browser.seesInCard("Verdicts", "old-void", "near-old", "Retract");
        assertThat(browser.textOfCard("Verdicts")).doesNotContain("near-new", "untimed");
        assertThat(browser.textOfCard("Other verdicts with this id")).doesNotContain("Retract");
    }

    @Test
    void aVoidIsShownOnItsClickThoughALaterRetryIsNearerToItsTime() {
        Instant between = Instant.parse("2027-11-08T16:00:00Z");
        cluster.store("/v1/verdicts", List.of(voidAt("drawn", "m3", between)));
        cluster.store("/v1/clicks", List.of(click("m3", 18, 1, cluster.now().minus(Duration.ofHours(23)), 200_000)));
        browser.open("/clicks?id=m3&event_time=" + NOON);
        browser.seesInCard("Verdicts", "old-void", "drawn");
    }

    @Test
    void aVoidThatWaitedIsRetractedFromTheClickThatItTook() {
        cluster.store("/v1/verdicts", List.of(verdict("early", "awaited", "void")));
        browser.open("/clicks?id=awaited");
        browser.seesInCard("Click", "Not found within the last 24 h 5 min", "give its event time");
        browser.seesInCard("Verdicts", "Retract");
        storeClicks(40, "awaited");
        browser.seesInCard("Click", "State void");
        browser.click("Retract");
        browser.seesIn("dialog", "The click awaited of 2027-11-09 12:00:00 is charged to advertiser 40 again");
        browser.click("Retract the void");
        browser.seesInCard("Click", "State billable");
    }

    @Test
    void aDialogNamesItsClickAndClosesWithItsPage() {
        storeClicks(41, "left", "right");
        browser.open("/clicks?id=right");
        browser.seesInCard("Click", "right");
        browser.open("/clicks?id=left");
        browser.seesInCard("Click", "left");
        browser.type("reason", "a bot" + Keys.ENTER);
        browser.seesIn("dialog", "is credited");
        String asked = browser.text("dialog");
        browser.script("history.back()");
        browser.seesInCard("Click", "right");
        assertThat(browser.script("return document.querySelector('dialog[open]')"))
                .isNull();
        assertThat(asked).contains("The click left");
        assertThat(cluster.node(1).read("/v1/clicks?click_id=left").get("verdicts"))
                .isEmpty();
    }

    @Test
    void selectedTextHoldsAPageOnlyUnderAWarning() {
        String rule = "/rules/" + applyRule(42);
        browser.open(rule);
        browser.sees("Catching clicks that arrive late");
        browser.script("getSelection().selectAllChildren(document.querySelector('.tiles'))");
        change("/v1" + rule + "/retract", null);
        browser.sees(OUT_OF_DATE, "while text in them is selected", "Catching clicks that arrive late");
        browser.script("getSelection().removeAllRanges()");
        browser.sees("All its voids are withdrawn");
        assertThat(browser.text("main")).doesNotContain("while text in them is selected");
    }

    /** It reads the page from a timer of the browser's own, which keeps its place among the page's timers under any load. */
    @Test
    void aPageWarnsWithinFiveSecondsOfARequestThatGetsNoAnswer() {
        browser.open("/advertisers/31?range=30d&step=day");
        browser.seesIn(".freshness", "live");
        browser.script("""
                window.fetch = () => new Promise(() =>
                    setTimeout(() => window.seen ??= document.querySelector('main').innerText, 5000))""");
        Browser.soon().until(() -> browser.script("return window.seen") != null);
        assertThat(browser.script("return window.seen"))
                .asString()
                .contains(OUT_OF_DATE)
                .doesNotContain("live");
    }

    @Test
    void aVoidThatGetsNoAnswerEndsAsUnknown() {
        storeClicks(43, "unanswered");
        browser.open("/clicks?id=unanswered");
        browser.script("""
                const real = fetch;
                window.fetch = (url, request) => request.method !== 'POST' ? real(url, request)
                    : new Promise((_, fail) => request.signal?.addEventListener('abort', fail))""");
        voidTheClick();
        browser.seesInCard("Void this click", UNKNOWN);
    }

    @Test
    void aVoidFormThatIsSentAgainAfterItsVoidWasRetractedSaysSoAndThenGivesANewOne() {
        storeClicks(243, "lost-answer");
        browser.open("/clicks?id=lost-answer");
        browser.script("""
                window.real = fetch;
                window.fetch = (url, request) => request.method !== 'POST' ? real(url, request)
                    : real(url, request).then(() => Promise.reject(new TypeError('lost')))""");
        voidTheClick();
        browser.seesInCard("Void this click", UNKNOWN);
        browser.script("window.fetch = window.real");
        String first = cluster.node(1)
                .read("/v1/verdicts?click_id=lost-answer")
                .at("/verdicts/0/verdict_id")
                .asString();
        cluster.store("/v1/verdicts", List.of(verdict(first, "lost-answer", "retract")));

        voidTheClick();
        browser.seesInCard("Void this click", "Nothing was credited", "retracted since");
        voidTheClick();

        browser.seesInCard("Click", "State void");
    }

    @Test
    void aRuleIsConfirmedWithTheClicksThatARetractionHasBilledSinceItsPreview() {
        storeClicks(244, "billed-again", "billed-again-too");
        long wide = applyRule(244);
        browser.open("/rules/" + wide);
        browser.sees("Clicks matched 2 With those", "watching");
        browser.open("/rules/new");
        browser.setTime("from", "2027-11-09T12:00");
        browser.setTime("to", "2027-11-09T13:00");
        browser.type("advertiser_id", "244");
        browser.type("ad_id", "1" + Keys.ENTER);
        browser.sees("Clicks to void 0");
        change("/v1/rules/" + wide + "/retract", Map.of());
        ManualCluster.eventually()
                .until(() -> cluster.node(1)
                        .read("/v1/rules/" + wide)
                        .get("state")
                        .asString()
                        .equals("retracted"));

        browser.click("Apply this rule");

        browser.seesIn("dialog", "It voids 2 clicks");
        browser.click("Cancel");
    }

    @Test
    void aRuleIsRetractedWithItsReasons() {
        browser.open("/rules/" + applyRule(245));
        browser.type("reason", "wrong source");
        browser.type("public_reason", "found valid on review" + Keys.ENTER);
        browser.click("Retract the rule");

        browser.seesInCard("Rule", "Reason of the retraction wrong source", "Its public reason found valid on review");
    }

    @Test
    void aProxysSignInPageIsNeitherSavedNorTheEndOfRefreshing() {
        storeClicks(146, "behind-a-proxy");
        browser.open("/advertisers/146");
        browser.sees("Gross clicks 1");
        browser.script("""
                window.real = fetch;
                window.fetch = async () => new Response('<p>Sign in', {headers: {'Content-Type': 'text/html'}})""");
        browser.sees(OUT_OF_DATE, "not the node's");
        browser.click("Ads as CSV");
        browser.seesIn("[role=alert]", "not the node's");

        browser.script("window.fetch = window.real");
        storeClicks(146, "afterwards");
        browser.sees("Gross clicks 2");
    }

    @Test
    void aDownloadThatProxiesPassAsWholeWithoutItsEndIsNotSaved() {
        storeClicks(147, "cut-off");
        browser.open("/advertisers/147");
        browser.sees("Gross clicks 1");
        browser.script("""
                const real = fetch;
                window.fetch = async (url, request) => {
                    const answer = await real(url, request);
                    if (!url.includes('.csv')) return answer;
                    const headers = new Headers(answer.headers);
                    headers.set('Clickledger-End-Mark', request.headers['Clickledger-End-Mark'] ?? '');
                    return new Response((await answer.text()).slice(0, 20), {headers});
                }""");
        browser.click("Ads as CSV");
        browser.seesIn("[role=alert]", "cut off");
    }

    @Test
    void theEndMarkIsNotSavedThoughAProxyDropsItsHeader() throws IOException {
        storeClicks(149, "marked");
        browser.open("/advertisers/149");
        browser.sees("Gross clicks 1");
        browser.script("""
                const real = fetch;
                window.fetch = async (url, request) => {
                    const answer = await real(url, request);
                    if (!url.includes('.csv')) return answer;
                    const headers = new Headers(answer.headers);
                    headers.delete('Clickledger-End-Mark');
                    return new Response(await answer.blob(), {headers});
                }""");
        browser.click("Ads as CSV");
        assertThat(browser.downloaded("ads-149-2027-11-09.csv"))
                .contains(",1,0,1,100000,")
                .endsWith("\n");
    }

    @Test
    void timesFollowTheClustersZoneRulesAndNotTheBrowsers() {
        browser.start(cluster.local().node(1).url());
        browser.script("""
                const real = fetch;
                window.fetch = async (url, request) => !url.includes('/v1/zone') ? real(url, request)
                    : Response.json({offsets: [{from_ms: 0, offset_ms: -4 * 3600000}]})""");
        browser.signIn(cluster.node(1).token());
        browser.sees("the billing zone");
        browser.open("/advertisers/148?from=2027-11-09T10:00:00Z&to=2027-11-09T11:00:00Z");
        browser.sees("2027-11-09 06:00");
    }

    @Test
    void aBillingZoneThatIsAnOffsetIsShown(@TempDir Path folder) throws IOException {
        try (ManualCluster eastern =
                new ManualCluster(folder, "2027-02-01T12:00:00Z", Map.of("billing.zone", "UTC+8"))) {
            browser.start(eastern.local().node(1).url());
            browser.signIn(eastern.node(1).token());
            browser.sees("the billing zone");
            browser.open("/advertisers/17");
            browser.sees("Gross clicks 0", "2027-02-01 19:00", "UTC+08:00");
        }
    }

    @Test
    void anHourThatAClockChangeShortensBeginsAtTheChange(@TempDir Path folder) throws IOException {
        try (ManualCluster island =
                new ManualCluster(folder, "2027-04-03T17:00:00Z", Map.of("billing.zone", "Australia/Lord_Howe"))) {
            island.store(
                    "/v1/clicks",
                    Stream.of("14:10", "14:40", "14:50", "15:10", "15:40", "15:50")
                            .map(time -> click(time, 17, 1, Instant.parse("2027-04-03T" + time + ":00Z"), 100_000))
                            .toList());
            island.publish();
            String range = "?step=hour&from=2027-04-03T14:00:00Z&to=2027-04-03T16:30:00Z";
            assertThat(island.node(1)
                            .get("/v1/advertisers/17/counts.csv" + range)
                            .text())
                    .contains("T01:00:00+11:00,3,", "T01:30:00+10:30,1,", "T02:00:00+10:30,2,");
            browser.start(island.local().node(1).url());
            browser.signIn(island.node(1).token());
            browser.sees("the billing zone");
            for (Map.Entry<String, Integer> hour :
                    Map.of("01:00", 3, "01:30 UTC+10:30", 1, "02:00", 2).entrySet()) {
                browser.open("/advertisers/17" + range);
                browser.sees("Gross clicks 6");
                browser.click("2027-04-04 " + hour.getKey());
                browser.sees("Gross clicks " + hour.getValue());
            }
        }
    }

    @Test
    void aRuleIsToldWithItsEmptySourceAndItsSeconds() {
        JsonNode rule = change(
                        "/v1/rules",
                        Map.of(
                                "advertiser_id", 160,
                                "source", "",
                                "from", "2027-11-09T17:00:30Z",
                                "to", "2027-11-09T17:00:50.250Z"))
                .json();
        browser.open("/rules/" + rule.required("rule_id").asString());
        browser.sees("Clicks with an empty source of advertiser 160", "2027-11-09 12:00:30 to 2027-11-09 12:00:50.250");
    }

    @Test
    void aVoidWhoseAnswerIsLostIsUnknownUntilThePageHasReadIt() {
        storeClicks(44, "lost");
        // From the void on no answer arrives, not even that to a read which is under way.
        browser.script("""
                const real = window.real = fetch;
                let isCut = false;
                window.fetch = async (url, request) => {
                    const isWrite = request.method === 'POST';
                    isCut ||= isWrite;
                    let answer;
                    do answer = await real(url, {...request, signal: null}); while (isWrite && !answer.ok);
                    if (isCut) throw new TypeError();
                    return answer;
                }""");
        browser.open("/clicks?id=lost");
        voidTheClick();
        browser.sees(UNKNOWN, OUT_OF_DATE);
        browser.script("window.fetch = window.real");
        browser.seesInCard("Click", "State void");
    }

    @Test
    void aTypedRangeIsKeptToTheMinuteAtEveryStep() throws IOException {
        for (String step : List.of("hour", "day")) {
            browser.open("/advertisers/32?from=2027-11-07T14:30:00Z&to=2027-11-07T16:30:00Z&step=" + step);
            browser.seesInCard("Latest " + step + "s", "in part", " 1 0 1 0.02");
            browser.sees("2027-11-07 09:30 to 2027-11-07 11:30", "Gross clicks 1", "Spend (USD) 0.02");
            browser.click("Counts as CSV");
            assertThat(browser.downloaded("counts-by-" + step + "-32-2027-11-07.csv")
                            .lines()
                            .skip(1))
                    .singleElement()
                    .asString()
                    .contains(",1,0,1,20000,");
        }
    }

    @Test
    void aDownloadHasTheFiguresThatAreShown() throws IOException {
        storeClicks(45, "shown");
        browser.open("/advertisers/45");
        browser.sees("Gross clicks 1");
        browser.script("""
                const real = fetch;
                window.fetch = (url, request) =>
                    url.includes('/counts?') ? new Promise(() => window.isHeld = true) : real(url, request)""");
        Browser.soon().until(() -> browser.script("return window.isHeld") != null);
        cluster.publish();
        storeClicks(45, "not-shown");
        browser.click("Counts as CSV");
        assertThat(browser.downloaded("counts-by-minute-45-2027-11-09.csv")).contains(",1,0,1,100000,");
        browser.click("Ads as CSV");
        assertThat(browser.downloaded("ads-45-2027-11-09.csv")).contains(",1,0,1,100000,");
    }

    @Test
    void aDownloadWritesEachStartAsTheBillingZoneReadsIt() {
        assertThat(cluster.node(1)
                        .get("/v1/advertisers/31/counts.csv?step=hour&from=2027-11-07T00:00:00Z&to=" + NOON)
                        .text())
                .contains("\n2027-11-07T01:00:00-04:00,", "\n2027-11-07T01:00:00-05:00,");
    }

    @Test
    void aMinuteOpensAtTheWatermarkOfItsRow() {
        browser.open("/advertisers/35?ad=1&from=" + NOON + "&to=2027-11-07T17:05:00Z&as_of=2027-11-07T17:01:00Z");
        browser.seesIn(".tiles", "Gross clicks 2", "Voided 0");
        browser.click("2027-11-07 12:00");
        browser.seesInCard("Revisions", "on time");
        assertThat(browser.text(".tiles")).contains("Voided 0", "Billable clicks 2");
        browser.click("Show the latest");
        browser.seesIn(".tiles", "Voided 1");
    }

    @Test
    void aMinuteNamesOneWatermarkForTheTimeThatWasTyped() {
        browser.open("/advertisers/35/ads/1/windows/" + NOON + "?as_of=2027-11-07T17:01:00Z");
        browser.seesInCard("Revisions", "on time");
        browser.click("List the clicks");
        browser.seesInCard("Raw clicks", "x billable");
        assertThat(browser.text("main"))
                .contains(
                        "as they stood at 2027-11-07 12:01:00",
                        "As of the watermark 2027-11-07 12:01:00",
                        "Voids are marked as of the watermark 2027-11-07 12:01:00");
    }

    @Test
    void rawClicksAreMarkedIfTheyAreVoid() {
        browser.open("/advertisers/35/ads/1/windows/" + NOON);
        browser.click("List the clicks");
        browser.seesInCard("Raw clicks", "x billable", "y void");
    }

    @Test
    void aConflictLeadsToItsOwnClick() {
        browser.open("/periods/2027-11-07");
        browser.click("k1");
        browser.seesInCard("Click", "Advertiser 33");
    }

    @Test
    void aWrongDateFindsNoClickAndLeadsToTheOneThatThereIs() {
        browser.open("/clicks?id=z&event_time=2027-11-05T17:00:00Z");
        browser.seesInCard("Click", "No click near that time");
        browser.click("z");
        browser.seesInCard("Click", "State billable", "Advertiser 36");
    }

    @Test
    void theFraudRoleIsNotToldThatAnInvoicedClickIsNot() {
        signIn(change("/v1/tokens", Map.of("name", "analyst", "role", "fraud"))
                .json()
                .get("token")
                .asString());
        browser.open("/clicks?id=z&event_time=" + NOON);
        browser.seesInCard("From the click to its invoice", "sealed; finance sees the invoice");
    }

    @Test
    void aRuleThatExistsIsNotOfferedAgain() {
        storeClicks(46, "again");
        long rule = applyRule(46);
        browser.open("/rules/" + rule);
        browser.sees("Clicks matched 1 With those");
        cluster.store(
                "/v1/verdicts",
                List.of(verdict(
                        cluster.node(1)
                                .read("/v1/clicks?click_id=again")
                                .at("/verdicts/0/verdict_id")
                                .asString(),
                        "again",
                        "retract")));
        browser.sees("Withdrawn singly since: 1 of these voids");
        browser.open("/rules/new");
        browser.setTime("from", "2027-11-09T12:00");
        browser.setTime("to", "2027-11-09T13:00");
        browser.type("advertiser_id", "46" + Keys.ENTER);
        browser.sees("This rule exists already, as rule " + rule, "stays billed");
        assertThat(browser.text("main")).doesNotContain("Apply this rule");
    }

    /** The first try lies in a paused node, and runs when the rule of the second has been retracted. */
    @Test
    void aLateTryBringsNoRetractedRuleBack() {
        storeClicks(150, "late-try");
        applyWithNoAnswer(150);
        applyInThePage(150);
        retractInThePage();

        sendTheHeldTry();

        browser.seesIn("body", "The late try found it retracted");
        applyInThePage(150);
        browser.sees("Clicks matched 1 With those", "Retract this rule");
    }

    @Test
    void aLateTryFindsItsRuleThoughAnotherWasRetractedMeanwhile() {
        storeClicks(151, "wrong-rule");
        storeClicks(152, "right-rule");
        applyInThePage(151);
        browser.sees("Clicks matched 1 With those");
        browser.script("sessionStorage.wrong = location.hash");
        applyWithNoAnswer(152);
        browser.script("location.hash = sessionStorage.wrong");
        retractInThePage();
        applyInThePage(152);
        retractInThePage();

        sendTheHeldTry();

        browser.seesIn("body", "The late try found it retracted");
    }

    @Test
    void aRuleThatWasRefusedCanBeAppliedOnceThereIsRoom() {
        storeClicks(153, "no-room");
        List<Long> others = new ArrayList<>();
        for (long advertiser = 9000; ; advertiser++) {
            Map<String, Object> terms =
                    Map.of("from", "2027-11-09T12:00:00Z", "to", "2027-11-20T12:00:00Z", "advertiser_id", advertiser);
            Api.Answer made = ManualCluster.eventually()
                    .until(() -> cluster.node(1).post("/v1/rules", terms), answer -> answer.status() < 429);
            if (made.status() == 409) {
                break;
            }
            others.add(made.json().required("rule_id").asLong());
        }
        applyInThePage(153);
        browser.sees("may be applying or watching");
        others.forEach(rule -> change("/v1/rules/" + rule + "/retract", null));
        browser.reload();

        applyInThePage(153);

        browser.sees("Clicks matched 1 With those", "Retract this rule");
    }

    private static void applyWithNoAnswer(long advertiser) {
        browser.script("""
                const real = window.real = fetch;
                window.fetch = async (url, request) => {
                    if (url !== '/v1/rules' || request.method !== 'POST') return real(url, request);
                    sessionStorage.held = JSON.stringify({method: 'POST', headers: request.headers, body: request.body});
                    throw new TypeError('no answer');
                }""");
        applyInThePage(advertiser);
        browser.sees("It is safe to try again");
        browser.reload();
    }

    private static void retractInThePage() {
        browser.sees("Clicks matched 1 With those");
        browser.click("Retract this rule");
        browser.click("Retract the rule");
        browser.sees("All its voids are withdrawn");
    }

    private static void sendTheHeldTry() {
        browser.script("""
                fetch('/v1/rules', JSON.parse(sessionStorage.held))
                    .then((answer) => answer.json())
                    .then((rule) => document.body.append(`The late try found it ${rule.state}`))""");
    }

    private static void applyInThePage(long advertiser) {
        browser.open("/rules/new");
        browser.setTime("from", "2027-11-09T12:00");
        browser.setTime("to", "2027-11-09T13:00");
        browser.type("advertiser_id", Long.toString(advertiser) + Keys.ENTER);
        browser.click("Apply this rule");
        browser.click("Apply the rule");
    }

    @Test
    void aRuleSaysThatItCountsClicksThatWereVoidAlready() {
        storeClicks(47, "void-before", "void-by-rule");
        cluster.store("/v1/verdicts", List.of(verdict("by-hand", "void-before", "void")));
        browser.open("/rules/" + applyRule(47));
        browser.sees("Clicks matched 2 With those", "also one that was void already");
    }

    @Test
    void theListOfRulesFollowsTheirStates() {
        long rule = applyRule(48);
        browser.open("/rules");
        browser.sees("No. " + rule);
        change("/v1/rules/" + rule + "/retract", null);
        browser.sees("No. " + rule + " retracted");
    }

    @Test
    void theHourThatComesTwiceIsToldApartAndKept() {
        browser.open("/advertisers/31?from=2027-11-07T04:00:00Z&to=2027-11-07T08:00:00Z&step=hour");
        browser.seesInCard("Latest hours", "2027-11-07 01:00 UTC−05:00", "2027-11-07 01:00 UTC−04:00");
        browser.click("2027-11-07 01:00 UTC−05:00");
        browser.sees("Latest minutes", "Spend (USD) 0.02");
        browser.click("Dates, ad, as of…");
        browser.type("ad", "1" + Keys.ENTER);
        browser.sees("Ad 1", "2027-11-07 01:00 UTC−05:00 to 2027-11-07 02:00", "Spend (USD) 0.02");
        browser.click("Dates, ad, as of…");
        browser.click("First time, UTC−04:00");
        browser.click("Show");
        browser.sees("Spend (USD) 0.03");
    }

    @Test
    void aTimeThatCannotBeNamesItsField() {
        browser.open("/advertisers/31");
        browser.click("Dates, ad, as of…");
        browser.setTime("from", "2027-03-14T00:00");
        browser.setTime("to", "20270-03-14T12:00");
        browser.click("Show");
        browser.sees("In the field “To”, type a year of four digits");
        browser.setTime("to", "2027-03-14T02:30");
        browser.click("Show");
        browser.sees("In the field “To”, type another time: a clock change skips this one.");
    }

    /** The two clicks were published together or apart, so only the ledger knows the numbers of their changes. */
    @ParameterizedTest
    @CsvSource({"fraud, y void", "reinstated, x reinstate"})
    void changesThatCancelOnAnInvoiceLeadToTheirClicks(String reason, String cause) {
        List<JsonNode> entries =
                cluster.node(1).list("/v1/advertisers/35/ledger?period=2027-11-08", "entries", 100).stream()
                        .filter(entry -> row(entry, "reason").equals(reason))
                        .toList();
        assertThat(entries).hasSize(1);

        browser.open("/advertisers/35/invoices/2027-11-08");
        browser.seesInCard("Lines", "2 2027-11-08");
        assertThat(browser.textOfCard("Lines")).doesNotContain("2027-11-07");
        browser.seesInCard("Changes to earlier days", "reinstated +1 +0.50", "fraud −1 −0.50");
        browser.click("Revision " + row(entries.getFirst(), "revision"));
        browser.seesInCard("Partial counts", "adds up to the revision");
        browser.seesInCard("Clicks and verdicts", cause);
    }

    /** It takes the clock past what the other tests read. */
    @Test
    @Order(AFTER_THE_OTHERS)
    void whatIsTooOldToVoidOrRetractSaysSo() {
        Instant then = cluster.now();
        storeClicks(49, "aged", "aged-void");
        cluster.store("/v1/verdicts", List.of(verdict("aged", "aged-void", "void")));
        browser.open("/clicks?id=aged");
        browser.type("reason", "a bot" + Keys.ENTER);
        browser.seesIn("dialog", "is credited");
        cluster.setClock(then.plus(Duration.ofDays(60).plusHours(12)));
        browser.click("Void the click");
        browser.seesInCard("Void this click", "too old to be voided");

        browser.open("/clicks?id=aged-void&event_time=" + then);
        browser.seesInCard("Verdicts", "Too old to be retracted");
        browser.open("/clicks?id=aged&event_time=" + then);
        browser.seesInCard("Void this click", "too old to be voided");
        assertThat(browser.text("main")).doesNotContain("Reason, for staff only");
    }

    @Test
    @Order(AFTER_THE_OTHERS + 1)
    void aClickPastItsStoryIsSaidToBeInTheExport() {
        cluster.setClock(Instant.parse(NOON).plus(Duration.ofDays(65)));
        browser.open("/clicks?id=z&event_time=" + NOON);
        browser.seesInCard("Not found", "in the export of its period");
    }

    @Test
    @Order(AFTER_THE_OTHERS + 2)
    void aRecentVoidIsRetractedThoughItsClickIsPastItsStory() {
        Instant then = cluster.now();
        storeClicks(50, "ancient");
        cluster.setClock(then.plus(Duration.ofDays(4)));
        cluster.store(
                "/v1/verdicts", List.of(with(verdict("lately", "ancient", "void"), "event_time", then.toString())));
        cluster.setClock(then.plus(Duration.ofDays(63)));

        browser.open("/clicks?id=ancient&event_time=" + then);
        browser.seesInCard("Not found", "in the export of its period");
        browser.seesInCard("Verdicts with this id", "lately");
        browser.click("Retract");
        browser.seesIn("dialog", "is charged again");
        browser.click("Retract the void");

        ManualCluster.eventually()
                .untilAsserted(() -> assertThat(cluster.node(1)
                                .get("/v1/verdicts?click_id=ancient")
                                .json()
                                .at("/verdicts/1/status")
                                .asString(""))
                        .isEqualTo("accepted"));
    }

    @Test
    @Order(AFTER_THE_OTHERS + 3)
    void aClickPastItsStoryIsSaidToBeVoidByAVoidThatIsNoLongerListed() {
        Instant then = cluster.now();
        storeClicks(51, "buried");
        cluster.store("/v1/verdicts", List.of(voidAt("at-once", "buried", then)));
        cluster.setClock(then.plus(Duration.ofDays(4)));
        cluster.store("/v1/verdicts", List.of(voidAt("undone", "buried", then)));
        cluster.store("/v1/verdicts", List.of(verdict("undone", "buried", "retract")));
        cluster.setClock(then.plus(Duration.ofDays(65)));
        ManualCluster.eventually()
                .untilAsserted(() -> assertThat(cluster.node(1)
                                .read("/v1/verdicts?click_id=buried")
                                .get("unlisted_voids"))
                        .hasSize(1));

        browser.open("/clicks?id=buried&event_time=" + then);
        browser.seesInCard("Verdicts with this id", "undone", "retract");
        browser.sees("is void by a void that is not listed");
    }

    private static void signIn(String token) {
        browser.start(cluster.node(1).url());
        browser.signIn(token);
        browser.sees("Sign out");
    }

    private static void storeClicks(long advertiser, String... ids) {
        cluster.store(
                "/v1/clicks",
                Stream.of(ids)
                        .map(id -> click(id, advertiser, 1, cluster.now(), 100_000))
                        .toList());
        cluster.publish();
    }

    private static void voidTheClick() {
        browser.type("reason", "a bot" + Keys.ENTER);
        browser.click("Void the click");
    }

    private static long applyRule(long advertiser) {
        Map<String, Object> hour = Map.of("from", "2027-11-09T17:00:00Z", "to", "2027-11-09T18:00:00Z");
        return change("/v1/rules", with(hour, "advertiser_id", advertiser))
                .json()
                .get("rule_id")
                .longValue();
    }

    private static Api.Answer change(String path, Object body) {
        return ManualCluster.eventually()
                .until(() -> cluster.node(1).post(path, body), answer -> answer.status() < 300);
    }
}
