package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An advertiser sees each campaign's spend against its limits, and an invoice that a budget has capped adds up on each page. */
class ConsoleOverdeliveryTest {
    private static final long USD = 1_000_000;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static ManualCluster cluster;

    private static String advertiser;

    /** Campaign 0 costs 130 on the sealed day, and 5 more come late. On the open day it costs 40, and campaign 1 costs 12. */
    @BeforeAll
    static void billOneDay(@TempDir Path directory) throws IOException {
        browser = new Browser(directory);
        cluster = new ManualCluster(directory.resolve("cluster"), "2027-01-05T08:00:00Z", Map.of());
        cluster.store("/v1/campaigns", List.of(campaign(0, "UTC", 100 * USD, 900 * USD)));
        cluster.store(
                "/v1/campaigns",
                LongStream.rangeClosed(1, 9000)
                        .mapToObj(id -> campaign(id, "Asia/Kolkata", 10 * USD, null))
                        .toList());
        cluster.store(
                "/v1/campaign-ads", List.of(Map.of("advertiser_id", 17, "ad_id", 2, "version", 1, "campaign_id", 1)));
        Instant first = Instant.parse("2027-01-05T09:00:00Z");
        cluster.setClock(first);
        cluster.store("/v1/clicks", List.of(Api.click("a", 17, 1, first, 130 * USD)));
        cluster.setClock(Instant.parse("2027-01-06T08:00:00Z"));
        cluster.awaitSeal("2027-01-05");
        cluster.store(
                "/v1/clicks",
                List.of(
                        Api.click("late", 17, 1, first, 5 * USD),
                        Api.click("b", 17, 1, cluster.now(), 40 * USD),
                        Api.click("c", 17, 2, cluster.now(), 12 * USD)));
        cluster.publish();
        advertiser = Command.run(
                        cluster.local().directory(),
                        "token",
                        "create",
                        "shop",
                        "--role",
                        "advertiser",
                        "--advertiser",
                        "17")
                .succeeded()
                .out();
        ManualCluster.eventually()
                .until(() -> cluster.node(1).as(advertiser).get("/v1/whoami").status() == 200);
    }

    @Test
    void theInvoiceNamesTheCampaignAndItsDay() {
        signIn(cluster.node(1).token());
        browser.open("/advertisers/17/invoices/2027-01-05");
        browser.seesInCard("Overdelivery", "0 2027-01-05", "30.00");
        browser.seesInCard("Summary", "130.00", "Overdelivery", "30.00", "Amount due 100.00");
        browser.sees("Cost less overdelivery plus rounding");
        browser.seesInCard("After the seal", "+5.00", "overdelivery \u22125.00 2027-01-06 not sealed yet");
        browser.click("0");
        browser.seesInCard("Days", "2027-01-05 135.00 100.00 900.00 35.00 100.00");
        browser.seesInCard("Changes of its limits", "UTC 100.00 900.00 admin");
        browser.open("/advertisers/17/statements/2027-01");
        browser.seesInCard("Its invoices", "130.00", "Overdelivery", "100.00");
        browser.open("/periods/2027-01-05");
        browser.seesInCard("Overdelivery", "changes the invoices by", "30.00");
        browser.open("/periods/2027-01-06");
        browser.sees("57.00", "Overdelivery \u22127.00");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void anAdvertiserSeesEachCampaignAgainstItsLimitsAPageAtATime() {
        signIn(advertiser);
        browser.click("Campaigns");
        browser.seesInCard(
                "Spend against limits",
                "0 2027-01-06 UTC 40.00 100.00 0.00 140.00 900.00",
                "1 daily limit reached 2027-01-06 Asia/Kolkata 12.00 10.00 2.00 10.00 no limit");
        assertThat(browser.script(
                        "return [...document.querySelectorAll('progress')].slice(0, 4).map(bar => bar.value).join()"))
                .isEqualTo("40,15,100,0");
        browser.click("Next page");
        browser.seesIn("tbody tr:first-child", "50 2027-01-06");
        browser.seesIn("tbody tr:last-child", "99 2027-01-06");
        cluster.store("/v1/campaigns", List.of(campaign(50, 2, "Asia/Kolkata", 77 * USD, null)));
        browser.seesIn("tbody tr:first-child", "77.00");
        browser.type("campaign", "50");
        browser.click("Open");
        browser.seesInCard("Changes of its limits", "77.00", "10.00");
        assertThat(browser.textOfCard("Changes of its limits")).doesNotContain("admin");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void anAddressIsOnlyText() {
        signIn(advertiser);
        browser.open("/advertisers/17/campaigns/%3Cimg%20src=x%3E");
        browser.sees("Campaign <img src=x>", "This could not be loaded");
        assertThat(browser.script("return document.querySelector('main img')")).isNull();
        browser.open("/advertisers/18/campaigns");
        browser.sees("Advertiser 18", "This could not be loaded");
        assertThat(browser.errors()).allMatch(error -> error.contains("Failed to load resource"));
    }

    private static void signIn(String token) {
        browser.start(cluster.node(1).url());
        browser.signIn(token);
        browser.sees("Sign out");
    }

    private static Map<String, Object> campaign(long id, String zone, Long daily, Long lifetime) {
        return campaign(id, 1, zone, daily, lifetime);
    }

    private static Map<String, Object> campaign(long id, long version, String zone, Long daily, Long lifetime) {
        Map<String, Object> item =
                new HashMap<>(Map.of("advertiser_id", 17, "campaign_id", id, "version", version, "zone", zone));
        item.put("daily_micros", daily);
        item.put("lifetime_micros", lifetime);
        return item;
    }
}
