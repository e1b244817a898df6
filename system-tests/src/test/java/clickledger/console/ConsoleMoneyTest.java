package clickledger.console;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** Money is entered once, whatever answers are lost, and the console shows the amounts that count. */
class ConsoleMoneyTest {
    private static final String UNKNOWN = "The outcome is unknown";
    private static final Instant CLICKED = Instant.parse("2027-01-05T08:00:00Z");
    private static final String AS_OF = "2027-01-05T08:00:13.250Z";
    private static final String SEALED_DAY = "?from=2027-01-05T00:00:00Z&to=2027-01-06T00:00:00Z";

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        browser = new Browser(directory);
        cluster = new ManualCluster(directory.resolve("cluster"), CLICKED.toString(), Map.of());
        cluster.store(
                "/v1/clicks",
                List.of(click("old", 17, 1, CLICKED, 1_000_000), click("bot", 18, 1, CLICKED, 1_000_000)));
        cluster.setClock(Instant.parse(AS_OF).minusMillis(1));
        cluster.publish();
        cluster.setClock(Instant.parse("2027-01-06T08:00:00Z"));
        cluster.awaitSeal("2027-01-05");
    }

    @BeforeEach
    void signIn() {
        browser.start(cluster.node(1).url());
        browser.signIn(cluster.node(1).token());
        browser.sees("Sign out");
        browser.open("/credits");
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aCreditThatIsEnteredAgainAfterALostAnswerAndAReloadCountsOnce() {
        enter(41, "1");
        browser.seesInCard("Entries, oldest first", "1.00");
        enterWithNoAnswer(42, "500");
        browser.reload();
        retype("advertiser_id", "42" + Keys.ENTER);
        browser.seesInCard("Entries, oldest first", "500.00");
        browser.seesInCard("New entry", "this was stored", "a credit of 500.00");

        enter(42, "500");
        browser.seesInCard("New entry", "counts once");
        assertThat(microsOf(42)).containsExactly(500_000_000L);

        browser.click("Enter");
        browser.seesIn("dialog", "in addition to No.");
        browser.click("Enter the credit");
        Browser.soon().until(() -> microsOf(42).size() == 2);
    }

    @Test
    void aTryThatArrivesAfterAReloadAndItsRepeatAddsNothing() {
        fillIn(43, "7");
        Object held = confirmAndHold();
        browser.reload();
        enter(43, "7");
        browser.seesInCard("Entries, oldest first", "7.00");

        change("/v1/credits", held);
        assertThat(microsOf(43)).containsExactly(7_000_000L);
    }

    @Test
    void aTryThatIsNotStoredSoFarKeepsItsIdOnceThatIsUnderstood() {
        fillIn(63, "80");
        Object held = confirmAndHold();
        browser.reload();
        browser.seesInCard("New entry", "advertiser 63 got no answer");
        browser.click("Understood");
        browser.reload();
        browser.seesInCard("New entry", "Advertiser id");
        browser.awaitLoaded();
        assertThat(browser.textOfCard("New entry")).doesNotContain("advertiser 63");
        enter(63, "80");
        browser.seesInCard("New entry", "Entered:");

        change("/v1/credits", held);
        assertThat(microsOf(63)).containsExactly(80_000_000L);
    }

    @Test
    void anEarlierTryDoesNotPassForAnotherEntryWhoseAnswerWasLost() {
        browser.type("ad", "1");
        fillIn(67, "80");
        Object held = confirmAndHold();
        browser.reload();
        browser.seesInCard("New entry", "advertiser 67 got no answer");
        change("/v1/credits", held);
        browser.type("ad", "2");
        fillIn(67, "80");
        confirmAndHold();
        browser.reload();

        browser.seesInCard("New entry", "was not entered, because", "advertiser 67, for ad 1");
        browser.click("Understood");
        browser.type("ad", "2");
        enter(67, "80");
        browser.seesInCard("New entry", "Entered:", "advertiser 67, for ad 2");
        assertThat(microsOf(67)).containsExactly(80_000_000L, 80_000_000L);
    }

    @ParameterizedTest
    @CsvSource({"71, kind, pricing", "72, reason, another", "73, public_reason, shown", "74, day, 2027-01-05"})
    void norForOneThatDiffersInAnyOtherFieldOnceItsNoticeIsUnderstood(long advertiser, String field, String value) {
        fillIn(advertiser, "80");
        Object held = confirmAndHold();
        browser.reload();
        browser.seesInCard("New entry", "advertiser " + advertiser + " got no answer");
        browser.click("Understood");
        change("/v1/credits", held);
        browser.script("document.getElementsByName(arguments[0])[0].value = arguments[1]", field, value);
        fillIn(advertiser, "80");
        confirmAndHold();
        browser.reload();

        browser.seesInCard("New entry", "was not entered, because", "advertiser " + advertiser);
        assertThat(microsOf(advertiser)).containsExactly(80_000_000L);
    }

    @Test
    void aStoredEntryWithEveryFieldIsKnownAsTheOneThatWasSent() {
        browser.type("ad", "9007199254740993");
        browser.setTime("day", "2027-01-05");
        browser.type("public_reason", " Déjà \"vu\" ");
        enterWithNoAnswer(68, "0.10");
        browser.reload();

        browser.seesInCard("New entry", "this was stored", "for the day 2027-01-05");
    }

    @Test
    void twoTabsUnansweredEntriesForOneAdvertiserEachCountOnce() {
        fillIn(64, "5");
        browser.seesIn("dialog", "5.00");
        Object first = inAnotherTab(() -> {
            fillIn(64, "80");
            return confirmAndHold();
        });
        Object second = confirmAndHold();
        for (String amount : List.of("80", "5")) {
            browser.reload();
            enter(64, amount);
            browser.seesInCard("New entry", "Entered:", "a credit of " + amount + ".00");
        }

        change("/v1/credits", first);
        change("/v1/credits", second);
        assertThat(microsOf(64)).containsExactly(80_000_000L, 5_000_000L);
    }

    /** Storage has no order that a page can rely on, so the test gives it the one that hurts. */
    @Test
    void aRepeatFindsItsIdThoughAnotherAmountHasUsedItSince() {
        fillIn(69, "5");
        browser.seesIn("dialog", "5.00");
        Object other = inAnotherTab(() -> {
            fillIn(69, "7");
            return confirmAndHold();
        });
        Object first = confirmAndHold();
        retype("amount", "9" + Keys.ENTER);
        confirmAndHold();
        browser.open("/cluster");
        browser.seesInCard("Nodes", "ready");
        browser.reload();
        browser.script("""
                const [real, id] = [Object.entries, arguments[0].credit_id];
                Object.entries = (of) => of !== localStorage ? real(of)
                    : real(of).sort(([a], [b]) => b.endsWith(id) - a.endsWith(id))""", other);
        browser.open("/credits");
        enter(69, "5");
        browser.seesInCard("New entry", "Entered:", "a credit of 5.00");

        change("/v1/credits", first);
        assertThat(microsOf(69)).containsExactly(5_000_000L);
    }

    @Test
    void aRefusedEntryIsNotCalledUnanswered() {
        browser.setTime("day", "2072-01-05");
        enter(70, "1");
        browser.seesIn("[role=alert]", "“Day”");
        browser.reload();
        browser.seesInCard("New entry", "Advertiser id");
        browser.awaitLoaded();

        assertThat(browser.textOfCard("New entry")).doesNotContain("advertiser 70 got no answer");
    }

    @Test
    void aConfirmationThatWasOpenRepeatsAnotherTabsUnansweredEntry() {
        fillIn(65, "80");
        browser.seesIn("dialog", "80.00");
        Object held = inAnotherTab(() -> {
            fillIn(65, "80");
            return confirmAndHold();
        });
        browser.click("Enter the credit");
        browser.seesInCard("New entry", "Entered:");

        change("/v1/credits", held);
        assertThat(microsOf(65)).containsExactly(80_000_000L);
    }

    @Test
    void aPageThatAsksForARepeatCountsItOnceThoughAnotherTabHasMadeIt() {
        fillIn(66, "80");
        confirmAndHold();
        browser.reload();
        browser.seesInCard("New entry", "advertiser 66 got no answer");
        inAnotherTab(() -> {
            enter(66, "80");
            return Browser.soon().until(() -> browser.textOfCard("New entry"), text -> text.contains("Entered:"));
        });
        enter(66, "80");

        browser.seesInCard("New entry", "from an earlier try");
        assertThat(microsOf(66)).containsExactly(80_000_000L);
    }

    @Test
    void aChangedRetryIsToldWhatWasStored() {
        enterWithNoAnswer(44, "10");
        retype("amount", "12" + Keys.ENTER);
        browser.click("Enter the credit");
        browser.seesInCard("New entry", "a credit of 10.00", "enter the difference");
        retype("amount", "2" + Keys.ENTER);
        browser.click("Enter the credit");
        browser.seesInCard("New entry", "Entered:", "a credit of 2.00");
        assertThat(microsOf(44)).containsExactly(10_000_000L, 2_000_000L);
    }

    @Test
    void anEntryThatNeverArrivedIsNotConfirmedByTheOneBefore() {
        enter(61, "3");
        browser.seesInCard("New entry", "Entered:");
        browser.script("""
                const real = fetch;
                window.fetch = (url, request) => request.method !== 'POST' ? real(url, request)
                    : Promise.reject(new TypeError('down'))""");
        enter(61, "3");
        browser.sees(UNKNOWN);
        browser.reload();
        browser.seesInCard("New entry", "Advertiser id");
        browser.awaitLoaded();

        assertThat(browser.textOfCard("New entry"))
                .as("the form after an entry that was not stored")
                .doesNotContain("Entered:")
                .contains("advertiser 61 got no answer, and is not stored");
    }

    @Test
    void aRepeatListsTheEntryThatWasStored() {
        browser.open("/credits?advertiser_id=62");
        browser.reload();
        browser.seesInCard("Entries, oldest first", "No credits or charges");
        enterWithNoAnswer(62, "500");
        browser.click("Enter");
        browser.click("Enter the credit");
        browser.seesInCard("New entry", "counts once");
        browser.awaitLoaded();

        assertThat(browser.textOfCard("Entries, oldest first"))
                .as("the list after a repeat")
                .contains("500.00");
    }

    @Test
    void aVoidWhoseAnswerWasLostIsShownAfterAReload() {
        storeClick("lost", 45);
        browser.open("/clicks?id=lost");
        browser.seesInCard("Click", "State billable");
        loseAnswersOf("/v1/verdicts");
        browser.type("reason", " ");
        assertThat(browser.script("return document.querySelector('[name=reason]').validity.valid"))
                .isEqualTo(false);
        browser.type("reason", "a bot" + Keys.ENTER);
        browser.click("Void the click");
        Browser.soon().until(() -> browser.script("return window.isLost") != null);
        browser.reload();
        browser.seesInCard("Click", "State void");
        assertThat(browser.text("main")).doesNotContain("Void this click");
    }

    @Test
    void aRuleIsConfirmedAtItsPresentAmountAndNotOfferedAgainAfterAReload() {
        storeClick("previewed", 46);
        previewRule("46");
        browser.sees("Clicks to void 1");
        storeClick("since", 46);
        loseAnswersOf("/v1/rules");
        browser.click("Apply this rule");
        browser.seesIn("dialog", "It voids 2 clicks worth 2.00");
        browser.click("Apply the rule");
        browser.sees(UNKNOWN);
        Browser.soon()
                .until(() -> cluster.node(1)
                        .read("/v1/rules")
                        .findValuesAsString("advertiser_id")
                        .contains("46"));
        browser.reload();
        previewRule("46");
        browser.sees("This rule exists already");
    }

    @Test
    void longReasonsLeaveTheAmountInView() {
        String reason =
                "The bid cap was not applied to this campaign between Monday and Thursday, as support has confirmed.";
        browser.resize(1280);
        browser.type("reason", reason);
        browser.type("public_reason", reason);
        enter(47, "3");
        browser.seesInCard("New entry", "Entered:", "advertiser 47");
        browser.seesInCard("Entries, oldest first", "3.00");
        browser.open("/credits");
        browser.seesIn("table", "Advertiser", reason);
        assertThat(
                        browser.script(
                                "const table = document.querySelector('.scroller'); return table.scrollWidth - table.clientWidth"))
                .isEqualTo(0L);
    }

    @Test
    void aWatermarkIsShownAsItMustBeTypedAndKeptByTheLinksBack() {
        String stood = "as they stood at 2027-01-05 08:00:13.250";
        browser.open("/advertisers/17?ad=1&from=" + CLICKED + "&to=2027-01-05T08:05:00Z&as_of=" + AS_OF);
        browser.sees(stood);
        browser.click("2027-01-05 08:00");
        browser.click("Revision 1");
        browser.click("2027-01-05 08:00");
        browser.sees("The minute from", stood);
        browser.click("Ad 1");
        browser.sees("2027-01-05 08:00 to 2027-01-05 08:05", stood);
    }

    @Test
    void aSealedDaysChangesAreDrawnWithItsTotals() {
        browser.open("/advertisers/18" + SEALED_DAY + "&step=minute");
        browser.seesInCard("After the seal", "No click of this day has changed");
        cluster.store("/v1/verdicts", List.of(TangledHistory.voidAt("v", "bot", CLICKED)));
        cluster.publish();
        browser.seesIn(".tiles", "Voided 1");
        assertThat(browser.textOfCard("After the seal")).contains("now 0 billable");
    }

    @Test
    void theCreditFormSpeaksOfItsOwnFields() {
        fillIn(48, "0");
        browser.sees("The amount must be more than 0.");
        browser.setTime("day", "2072-01-05");
        retype("amount", "1" + Keys.ENTER);
        browser.seesIn("dialog", "for the day 2072-01-05");
        browser.click("Enter the credit");
        browser.seesIn("[role=alert]", "“Day”");
    }

    @Test
    void aStraySpaceAndAMalformedTimeAreNamed() {
        browser.type("credit_id", "case-1 " + Keys.ENTER);
        browser.sees("The credit id begins or ends with a space");
        browser.open("/rules/new");
        browser.type("source", "pub-88 ");
        previewRule("49");
        browser.sees("The source begins or ends with a space");
        browser.open("/advertisers/17?from=yesterday&to=" + CLICKED);
        browser.sees("A time looks like", "yesterday does not");
    }

    @Test
    void theSecondToRetractARuleIsToldSo() {
        Map<String, Object> terms =
                Map.of("from", "2027-01-06T07:00:00Z", "to", "2027-01-06T08:00:00Z", "advertiser_id", 50);
        String rule = "/rules/" + change("/v1/rules", terms).required("rule_id").asString();
        browser.open(rule);
        browser.sees("Retract this rule");
        browser.type("reason", "second" + Keys.ENTER);
        browser.seesIn("dialog", "is charged again");
        change("/v1" + rule + "/retract", Map.of("reason", "first"));
        browser.seesInCard("Rule", "Reason of the retraction first");
        browser.click("Retract the rule");
        browser.sees("Your retraction and its reasons were not stored.", "All its voids are withdrawn");
    }

    @Test
    void noNodeIsCalledReadyOnceThePagesOwnIsSilent() {
        browser.open("/cluster");
        browser.seesInCard("Nodes", "ready");
        browser.script("window.fetch = () => Promise.reject(new TypeError('down'))");
        browser.sees("which may be down");
        assertThat(browser.textOfCard("Nodes")).doesNotContain("ready");
    }

    /** Gives the request, which has not left the browser. */
    private static Object confirmAndHold() {
        browser.script("""
                const real = fetch;
                window.fetch = (url, request) => request.method !== 'POST' ? real(url, request)
                    : Promise.reject(window.held = request.body)""");
        browser.click("Enter the credit");
        browser.sees(UNKNOWN);
        return browser.script("return JSON.parse(window.held)");
    }

    private static Object inAnotherTab(Supplier<Object> steps) {
        return browser.inAnotherTab(() -> {
            browser.start(cluster.node(1).url());
            browser.signIn(cluster.node(1).token());
            browser.sees("Sign out");
            browser.open("/credits");
            return steps.get();
        });
    }

    private static void loseAnswersOf(String path) {
        browser.script("""
                const path = arguments[0];
                window.real = fetch;
                window.fetch = (url, request) => url !== path || request.method !== 'POST' ? real(url, request)
                    : real(url, request).then(() => Promise.reject(window.isLost = true))""", path);
    }

    private static void enterWithNoAnswer(long advertiser, String amount) {
        loseAnswersOf("/v1/credits");
        enter(advertiser, amount);
        browser.sees(UNKNOWN);
        Browser.soon().until(() -> !microsOf(advertiser).isEmpty());
        browser.script("window.fetch = window.real");
    }

    private static void enter(long advertiser, String amount) {
        fillIn(advertiser, amount);
        browser.click("Enter the credit");
    }

    private static void fillIn(long advertiser, String amount) {
        browser.type("advertiser", String.valueOf(advertiser));
        browser.type("amount", amount);
        browser.type("reason", "why" + Keys.ENTER);
    }

    private static void retype(String field, String text) {
        browser.clear(field);
        browser.type(field, text);
    }

    private static void previewRule(String advertiser) {
        browser.open("/rules/new");
        browser.setTime("from", "2027-01-06T08:00");
        browser.setTime("to", "2027-01-06T09:00");
        browser.type("advertiser_id", advertiser + Keys.ENTER);
    }

    private static JsonNode change(String path, Object body) {
        return ManualCluster.eventually()
                .until(() -> cluster.node(1).post(path, body), answer -> answer.status() < 300)
                .json();
    }

    private static void storeClick(String id, long advertiser) {
        cluster.store("/v1/clicks", List.of(click(id, advertiser, 1, cluster.now(), 1_000_000)));
        cluster.publish();
    }

    private static List<Long> microsOf(long advertiser) {
        return cluster.node(1).list("/v1/advertisers/" + advertiser + "/credits", "credits", 5).stream()
                .map(entry -> entry.required("amount_micros").asLong())
                .toList();
    }
}
