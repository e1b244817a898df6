package clickledger.console;

import static clickledger.console.ConsoleDays.with;
import static clickledger.console.TangledHistory.voidAt;
import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

/** A new user can tell what each notice and figure is about, and what to do next. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleClarityTest {
    private static final Instant START = Instant.parse("2027-01-05T08:00:00Z");
    private static final String FIRST_DAY = "?from=2027-01-05T00:00:00Z&to=2027-01-06T00:00:00Z";
    private static final String FORM = "New entry";
    private static final String UNKNOWN = "The outcome is unknown";

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    private static RSAKey portalKey;
    private static int tokens;

    /** Advertiser 17 has 30 clicks, each with its own ad and minute. The next day's invoice credits one, and bills one more. */
    @BeforeAll
    static void start() throws IOException, JOSEException {
        portalKey = new RSAKeyGenerator(2048).generate();
        Path keys = Files.writeString(directory.resolve("portal.json"), new JWKSet(portalKey).toString());
        browser = new Browser(directory);
        cluster = new ManualCluster(
                directory.resolve("cluster"),
                START.toString(),
                Map.of("portal.keys", keys.toString(), "portal.audience", "billing"));
        cluster.store(
                "/v1/clicks",
                IntStream.range(0, 30)
                        .mapToObj(i -> click("c" + i, 17, i + 1, START.minusSeconds(60L * i), 1_000_000))
                        .toList());
        cluster.publish();
        cluster.setClock(Instant.parse("2027-01-06T08:00:00Z"));
        cluster.awaitSeal("2027-01-05");
        cluster.store("/v1/verdicts", List.of(with(voidAt("v", "c0", START), "reason", "a bot")));
        cluster.store("/v1/clicks", List.of(click("next", 17, 1, cluster.now(), 5_000_000)));
        cluster.setClock(Instant.parse("2027-01-07T08:00:00Z"));
        cluster.awaitSeal("2027-01-06");
        cluster.publish();
    }

    @BeforeEach
    void signInAsOperator() {
        signIn(cluster.node(1).token());
        browser.open("/credits");
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void theNoticeOfARepeatNamesItsEntryWhenTheFormHoldsAnother() {
        failNextWrite(true);
        enter(41, "10");
        browser.sees(UNKNOWN);
        enter(41, "10");
        browser.seesInCard(FORM, "counts once");
        fillIn(42, "500");
        browser.click("Cancel");

        assertThat(browser.textOfCard(FORM))
                .contains("credit of 10.00")
                .contains("for advertiser 41")
                .doesNotContain("This entry");
    }

    @Test
    void anUnansweredEntryIsStillMentionedOnceTheFormIsEdited() {
        enterInVain(43, "80");
        fillIn(44, "5");
        browser.click("Cancel");

        assertThat(browser.textOfCard(FORM)).contains("credit of 80.00", "advertiser 43 got no answer");
    }

    @Test
    void anEntryThatAnotherDisplacedIsMentionedUntilItIsEnteredAgain() {
        enterInVain(45, "80");
        browser.reload();
        enter(45, "5");
        browser.seesInCard(FORM, "Entered:", "credit of 80.00", "advertiser 45 was not stored");
        browser.reload();
        browser.seesInCard(FORM, "credit of 80.00", "advertiser 45 was not stored");

        failNextWrite(true);
        enter(45, "80");
        browser.sees(UNKNOWN);
        browser.reload();
        browser.seesInCard(FORM, "this was stored", "a credit of 80.00");
        assertThat(browser.textOfCard(FORM)).doesNotContain("not stored");
        assertThat(cluster.node(1).list("/v1/advertisers/45/credits", "credits", 5))
                .extracting(entry -> entry.required("amount_micros").asLong())
                .containsExactly(5_000_000L, 80_000_000L);
    }

    @Test
    void aRefusedEntryLeavesTheRemindersOfOthers() {
        enterInVain(46, "80");
        browser.reload();
        browser.seesInCard(FORM, "advertiser 46 got no answer");
        browser.setTime("day", "2072-01-05");
        enter(46, "7");
        browser.seesIn("[role=alert]", "“Day”");
        assertThat(browser.textOfCard(FORM)).contains("advertiser 46 got no answer");

        browser.setTime("day", "");
        fillIn(46, "5");
        browser.seesIn("dialog", "takes the place of your unanswered credit of 80.00");
        browser.click("Enter the credit");
        browser.seesInCard(FORM, "Entered:", "advertiser 46 was not stored");
        assertThat(browser.textOfCard(FORM)).doesNotContain("7.00");
        browser.click("Understood");
        browser.reload();
        browser.seesInCard(FORM, "Entered:");
        assertThat(browser.textOfCard(FORM)).doesNotContain("not stored");
    }

    @Test
    void longIdsLeaveTheAmountsInView() {
        cluster.store("/v1/credits", List.of(credit("f".repeat(128), 47)));
        browser.open("/credits?advertiser_id=47");
        browser.seesIn("table", "ffff");
        assertThat(hiddenWidth()).isZero();

        cluster.store("/v1/clicks", List.of(click("e".repeat(128), 47, 1, cluster.now(), 1)));
        browser.open("/advertisers/47/ads/1/windows/" + cluster.now());
        browser.click("List the clicks");
        browser.seesInCard("Raw clicks", "eeee");
        assertThat(hiddenWidth()).isZero();
    }

    @Test
    void aDayLongAgoIsPointedOutBeforeItIsEntered() {
        browser.setTime("day", "2027-01-05");
        fillIn(48, "1");
        browser.seesIn("dialog", "for the day 2027-01-05");
        assertThat(browser.text("dialog")).doesNotContain("Check the day");
        browser.click("Cancel");
        browser.setTime("day", "2017-01-05");
        fillIn(48, "1");
        browser.seesIn("dialog", "Check the day: it is 3,654 days ago");
    }

    @Test
    void staffAreToldWhichRoleAnActionNeeds() {
        signInAs(Map.of("role", "finance"));
        browser.open("/credits");
        browser.sees("To enter one, sign in with a token of the role credits.");
        browser.open("/rules");
        browser.sees("a token of the role fraud");
        browser.open("/clicks");
        browser.sees("To void a click", "a token of the role fraud");
    }

    @Test
    void anAdvertiserIsNotToldThatAPrivateReasonIsNone() {
        signInAs(Map.of("role", "advertiser", "advertiser_id", "17"));
        browser.open("/advertisers/17/invoices/2027-01-06");
        browser.click("Revision 2");
        browser.seesInCard("Clicks and verdicts", "c0 void");
        assertThat(browser.text("main")).contains("Reason not shared").doesNotContain("no reason", "a bot");
    }

    @Test
    void anEarlierWatermarkShowsNoneOfTodaysFigures() {
        browser.open("/advertisers/17" + FIRST_DAY + "&as_of=2027-01-05T09:00:00Z");
        browser.seesIn(".tiles", "Billable clicks 30");
        assertThat(browser.textOfCard("After the seal"))
                .doesNotContain("billable")
                .contains("sealed by now");
        browser.click("Show the latest");
        browser.seesInCard("After the seal", "were billed on invoice", "30 billable for 30.00", "now 29 billable");
    }

    @Test
    void anAgencysPickerFollowsTheAddress() throws JOSEException {
        browser.open("/advertisers/17/invoices?token=" + PortalSignInTest.tokenFor(portalKey, "17", "23"));
        browser.seesIn(".who", "advertiser 17");
        browser.open("/advertisers/17/invoices/2027-01-05");
        browser.sees("Invoice for 2027-01-05");
        browser.type("advertiser", "23");
        browser.seesIn("h1", "Advertiser 23");
        browser.script("history.back()");

        browser.seesIn(".who", "advertiser 17");
        browser.sees("Invoice for 2027-01-05");
        assertThat(browser.script("return document.querySelector('header select[name=advertiser]').value"))
                .isEqualTo("17");
    }

    @Test
    void anInvoiceHasTheSummaryOfItsPrintedCopy() {
        browser.open("/advertisers/17/invoices/2027-01-06");
        browser.seesInCard(
                "Summary", "Clicks of 2027-01-06 5.00", "Earlier days −1.00", "Rounding 0.00", "Amount due 4.00");
    }

    @ParameterizedTest
    @CsvSource({"Latest minutes, Show all minutes", "Top ads, Show more ads"})
    void aLongerListOfTheDashboardGoesOnWhereItEnded(String card, String more) {
        browser.open("/advertisers/17?from=2027-01-05T07:00:00Z&to=2027-01-05T09:00:00Z");
        assertGoesOnAtRow(card, more, 10);
        assertThat(browser.address()).contains("rows=all");
    }

    @Test
    void theLastPageOfAListGoesOnWhereItEnded() {
        cluster.store(
                "/v1/credits",
                IntStream.range(0, 60).mapToObj(i -> credit("many-" + i, 49)).toList());
        browser.open("/credits?advertiser_id=49");
        assertGoesOnAtRow("Entries, oldest first", "Show more", 50);
    }

    @Test
    void aRuleAndItsPreviewCountTheSameClicksUnderOneName() {
        cluster.store(
                "/v1/clicks",
                List.of(click("r1", 50, 1, cluster.now(), 1_000_000), click("r2", 50, 1, cluster.now(), 1_000_000)));
        cluster.store("/v1/verdicts", List.of(verdict("by-hand", "r1", "void")));
        cluster.publish();
        previewRule("2027-01-07T08:00", "advertiser_id");
        browser.sees("Clicks to void 1", "Clicks matched 2", "Cost of all matched (USD) 2.00", "Their cost (USD) 1.00");
        browser.click("Apply this rule");
        browser.click("Apply the rule");
        browser.sees("Retract this rule", "Clicks matched 2", "Cost of all matched (USD) 2.00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-07T08:00 | ad_id         | “Ad id” needs “Advertiser id”
            2027-01-07T08:00 | reason        | needs “Backfill”, “Source”, “Advertiser id” or “Limit”
            2027-01-07T10:00 | advertiser_id | The start must be before the end.
            2026-01-07T08:00 | advertiser_id | The start must be at most 59 days back, at 2026-11-09 08:00
            """)
    void aBadRuleIsRefusedInTheFormsWords(String from, String field, String words) {
        previewRule(from, field);
        browser.seesIn("[role=alert]", ".");
        assertThat(browser.text("[role=alert]")).contains(words);
    }

    @ParameterizedTest
    @CsvSource({"/advertisers/17%E0%A4", "/advertisers/17/ads/1/windows/2027-01-0x", "/advertisers/1x/invoices"})
    void aDamagedAddressSaysWhatToDo(String address) {
        browser.open(address);
        browser.sees("Check the address");
        assertThat(browser.text("main")).doesNotContain("URI", "Invalid time");
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void anAdvertiserIsToldOfALostQuorumInPlainWords() {
        signInAs(Map.of("role", "advertiser", "advertiser_id", "17"));
        cluster.local().node(2).kill();
        cluster.local().node(3).kill();
        browser.open("/advertisers/17/invoices");
        browser.sees("This could not be loaded");
        assertThat(browser.text("main"))
                .contains("can't answer at the moment", "tell whoever runs it")
                .doesNotContain("leader", "ledger-", "control");
    }

    private static void assertGoesOnAtRow(String card, String more, int row) {
        String rows = "[...document.querySelectorAll(`section[aria-label='" + card + "'] tbody tr`)]";
        browser.seesInCard(card, more);
        Object scrolled = browser.script("""
                [...document.querySelectorAll('a, button')].find((it) => it.textContent === arguments[0]).focus();
                return Math.round(scrollY)""", more);
        browser.press(Keys.ENTER);
        Browser.soon().until(() -> browser.script("return " + rows + ".length > " + row), Boolean.TRUE::equals);

        assertThat(browser.script("return " + rows + ".findIndex((row) => row.contains(document.activeElement))"))
                .as("the row with the focus")
                .isEqualTo((long) row);
        assertThat(browser.script("return Math.round(scrollY)"))
                .isEqualTo(scrolled)
                .isNotEqualTo(0L);
    }

    private static long hiddenWidth() {
        return (Long) browser.script("""
                return Math.max(...[...document.querySelectorAll('.scroller')].map((it) => it.scrollWidth - it.clientWidth))""");
    }

    private static Map<String, Object> credit(String id, long advertiser) {
        return Map.of(
                "credit_id", id, "advertiser_id", advertiser, "amount_micros", 1, "kind", "pricing", "reason", "why");
    }

    private static void previewRule(String from, String field) {
        browser.open("/rules/new");
        browser.setTime("from", from);
        browser.setTime("to", "2027-01-07T09:00");
        browser.type(field, "50" + Keys.ENTER);
    }

    private static void failNextWrite(boolean arrives) {
        browser.script("""
                const real = fetch;
                window.fetch = (url, request) => {
                    if (request.method !== 'POST') return real(url, request);
                    window.fetch = real;
                    return (arguments[0] ? real(url, request) : Promise.resolve())
                        .then(() => Promise.reject(new TypeError('down')));
                }""", arrives);
    }

    private static void enterInVain(long advertiser, String amount) {
        failNextWrite(false);
        enter(advertiser, amount);
        browser.sees(UNKNOWN);
    }

    private static void enter(long advertiser, String amount) {
        fillIn(advertiser, amount);
        browser.click("Enter the credit");
    }

    private static void fillIn(long advertiser, String amount) {
        List.of("advertiser", "amount", "reason").forEach(browser::clear);
        browser.type("advertiser", String.valueOf(advertiser));
        browser.type("amount", amount);
        browser.type("reason", "why" + Keys.ENTER);
    }

    private static void signInAs(Map<String, Object> token) {
        signIn(cluster.node(1)
                .post("/v1/tokens", with(token, "name", "user-" + ++tokens))
                .json()
                .required("token")
                .asString());
    }

    private static void signIn(String token) {
        browser.start(cluster.node(1).url());
        browser.signIn(token);
        browser.sees("Sign out");
    }
}
