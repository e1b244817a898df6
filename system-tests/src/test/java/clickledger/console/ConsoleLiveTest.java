package clickledger.console;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console while time passes: pages are drawn again under the user's hands, minutes are revised, and downloads stall. */
class ConsoleLiveTest {
    /** Takes over the timers of 30 s. {@code elapse()} fires those that are set and were set before {@code mark()}. */
    private static final String HELD_TIMERS = """
            const [set, clear] = [setTimeout, clearTimeout];
            const timers = new Map();
            let last = 0, marked = 0;
            window.setTimeout = (run, ms) => ms === 30000 ? (timers.set(--last, run), last) : set(run, ms);
            window.clearTimeout = (id) => timers.delete(id) || clear(id);
            window.mark = () => marked = last;
            window.elapse = () => timers.forEach((run, id) => id >= marked && run());
            """;

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        browser = new Browser(directory);
        cluster = new ManualCluster(directory.resolve("cluster"), "2027-01-05T08:00:00Z", Map.of());
    }

    @BeforeEach
    void signIn() {
        browser.start(cluster.node(1).url());
        browser.signIn(cluster.node(1).token());
        browser.sees("Sign out");
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void aPressOutlastsARefresh() {
        storeClick("pressed", 1, 77);
        browser.open("/advertisers/1");
        browser.sees("Gross clicks 1");
        browser.script("""
                const real = fetch;
                window.fetch = async (url, request) => {
                    const answer = await real(url, request);
                    const isNew = url.includes('/ads?') && (await answer.clone().json()).ads?.[0].clicks === 2;
                    if (isNew) setTimeout(() => window.hasArrived = true, 500);
                    return answer;
                }""");
        browser.hold("77");
        storeClick("meanwhile", 1, 77);
        Browser.soon().until(() -> browser.script("return window.hasArrived") != null);

        browser.release();

        browser.sees("Ad 77", "Gross clicks 2");
    }

    @Test
    void theFocusStaysOnOneOfTwoLikeButtonsThroughARefresh() {
        storeClick("focused", 2, 1);
        cluster.store("/v1/verdicts", List.of(verdict("one", "focused", "void"), verdict("two", "focused", "void")));
        browser.open("/clicks?id=focused");
        browser.focus("section[aria-label=Verdicts] tr:nth-child(2) button");
        cluster.store("/v1/verdicts", List.of(verdict("three", "focused", "void")));
        browser.seesInCard("Verdicts", "three");

        assertThat(browser.text("tr:has(button:focus)")).contains("two");
    }

    @Test
    void theFocusStaysOnOneOfTwoLikeLinksThoughARowComesBeforeThem() {
        String minute = thisMinute();
        for (int ad = 1; ad <= 3; ad++) {
            storeClick("like-" + ad, 3, ad);
        }
        voidClick("like-2");
        voidClick("like-3");
        browser.open("/advertisers/3?" + minute);
        browser.focus("a[href*='/entries/3-3-']");
        voidClick("like-1");
        browser.seesInCard("What revised this minute", "Ad 1");

        assertThat(browser.text("tr:has(a:focus)")).startsWith("Ad 3 Revision 2");
    }

    @Test
    void aRevisedMinuteMarksItsAdsAndLeadsToItsRevisions() {
        String minute = thisMinute();
        storeClick("kept", 4, 11);
        storeClick("revised", 4, 12);
        Instant before = cluster.now();
        pass(Duration.ofMinutes(5));
        voidClick("revised");

        browser.open("/advertisers/4?" + minute + "&as_of=" + before);
        browser.sees("Gross clicks 2", "Voided 0");
        assertThat(browser.text("main")).doesNotContain("What revised");
        browser.click("Show the latest");
        browser.seesInCard("Top ads", "11 1 0 1", "12 revised 1 1 0");
        browser.seesInCard("What revised this minute", "Ad 12 Revision 2 fraud");
        browser.click("Revision 2");
        browser.seesInCard("Clicks and verdicts", "revised void");
    }

    @Test
    void minutesAreFinishedAndZerosKnownAsOfATimeAfterAQuietStretch() {
        storeClick("before-the-quiet", 5, 1);
        Instant start = cluster.now();
        pass(Duration.ofMinutes(40));
        storeClick("after-the-quiet", 5, 1);
        String asOf = "/advertisers/5?as_of=" + start.plusSeconds(1800);

        browser.open(asOf);
        browser.sees("Gross clicks 1");
        assertThat(browser.textOfCard("Latest minutes")).doesNotContain("still counting");
        browser.open(asOf + "&from=" + start.plusSeconds(600) + "&to=" + start.plusSeconds(1200));
        browser.sees("Gross clicks 0", "No clicks in this range.");
    }

    @Test
    void aLookUpWithAWrongDateOrAStraySpaceSaysWhatToCheck() {
        Instant then = cluster.now();
        storeClick("sought", 6, 1);
        pass(Duration.ofDays(3));

        browser.open("/clicks?id=sought&event_time=" + cluster.now());
        browser.seesInCard("Not found", "No click near that time", "check the id and the date");
        browser.open("/clicks?id=sought%20&event_time=" + then);
        browser.seesInCard("Not found", "No click near that time", "ends with a space");
        browser.click("sought");
        browser.seesInCard("Click", "State billable");
    }

    @Test
    void aDownloadThatIsNeverAnsweredEndsAndCanBeTriedAgain() throws IOException {
        storeClick("unanswered", 7, 1);
        browser.open("/advertisers/7");
        browser.sees("Gross clicks 1");
        browser.script(HELD_TIMERS + """
                window.real = fetch;
                window.fetch = (url, request) => !url.includes('.csv') ? real(url, request)
                    : new Promise((_, fail) => request.signal?.addEventListener('abort', fail))""");
        browser.click("Ads as CSV");
        browser.script("mark(); elapse(); window.fetch = real");
        browser.seesIn("[role=alert]", "The node did not answer.");

        browser.press(Keys.ENTER);

        assertThat(browser.downloaded("ads-7-" + today() + ".csv")).contains(",1,0,1,100000,");
        assertThat(browser.text("main")).doesNotContain("did not answer");
    }

    @Test
    void aSlowDownloadGoesOnWhileItsPiecesCome() throws IOException {
        storeClick("slow", 8, 1);
        browser.open("/advertisers/8");
        browser.sees("Gross clicks 1");
        browser.script(HELD_TIMERS + """
                const real = fetch;
                window.fetch = async (url, request) => {
                    const answer = await real(url, request);
                    if (!url.includes('.csv')) return answer;
                    const bytes = [...new Uint8Array(await answer.arrayBuffer())];
                    mark();
                    return new Response(new ReadableStream({pull(body) {
                        if (bytes.length > 0) return body.enqueue(Uint8Array.of(bytes.shift()));
                        elapse();
                        request.signal.throwIfAborted();
                        body.close();
                    }}), answer);
                }""");
        browser.click("Ads as CSV");

        assertThat(browser.downloaded("ads-8-" + today() + ".csv")).contains(",1,0,1,100000,");
    }

    @Test
    void anInvoiceIsOfferedForDownloadOnceItIsSealed() throws IOException {
        String day = today();
        storeClick("invoiced", 9, 1);
        browser.open("/advertisers/9/invoices/" + day);
        browser.sees("There is no invoice yet");
        assertThat(browser.text("main")).doesNotContain("Download");

        pass(Duration.ofDays(2));
        cluster.awaitSeal(day);

        browser.click("Download for printing");
        assertThat(browser.downloaded("invoice-" + day + "-9.html")).contains(day);
    }

    private static String today() {
        return LocalDate.ofInstant(cluster.now(), ZoneOffset.UTC).toString();
    }

    /** Begins a minute, and gives its range. */
    private static String thisMinute() {
        Instant start = cluster.now().truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
        cluster.setClock(start);
        return "from=" + start + "&to=" + start.plusSeconds(60);
    }

    private static void pass(Duration time) {
        cluster.setClock(cluster.now().plus(time));
        cluster.publish();
    }

    private static void storeClick(String id, long advertiser, long ad) {
        cluster.store("/v1/clicks", List.of(click(id, advertiser, ad, cluster.now(), 100_000)));
        cluster.publish();
    }

    private static void voidClick(String id) {
        cluster.store("/v1/verdicts", List.of(verdict("void", id, "void")));
        cluster.publish();
    }
}
