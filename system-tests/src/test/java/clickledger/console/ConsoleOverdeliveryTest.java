package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An invoice that a budget has capped adds up on each page that shows it. */
class ConsoleOverdeliveryTest {
    @Test
    void theInvoiceNamesTheCampaignAndItsDay(@TempDir Path directory) throws IOException {
        try (Browser browser = new Browser(directory);
                ManualCluster cluster =
                        new ManualCluster(directory.resolve("cluster"), "2027-01-05T08:00:00Z", Map.of())) {
            cluster.store(
                    "/v1/campaigns",
                    List.of(Map.of(
                            "advertiser_id",
                            17,
                            "campaign_id",
                            0,
                            "version",
                            1,
                            "zone",
                            "UTC",
                            "daily_micros",
                            100_000_000,
                            "lifetime_micros",
                            900_000_000)));
            cluster.setClock(Instant.parse("2027-01-05T09:00:00Z"));
            cluster.store("/v1/clicks", List.of(Api.click("a", 17, 1, cluster.now(), 130_000_000)));
            cluster.setClock(Instant.parse("2027-01-06T08:00:00Z"));
            cluster.awaitSeal("2027-01-05");
            browser.start(cluster.node(1).url());
            browser.signIn(cluster.node(1).token());
            browser.sees("Sign out");

            browser.open("/advertisers/17/invoices/2027-01-05");
            browser.seesInCard("Overdelivery", "0 2027-01-05", "30.00");
            browser.seesInCard("Summary", "130.00", "Overdelivery", "30.00", "Amount due 100.00");
            browser.sees("Cost less overdelivery plus rounding");
            browser.open("/advertisers/17/statements/2027-01");
            browser.seesInCard("Its invoices", "130.00", "Overdelivery", "100.00");
            browser.open("/periods/2027-01-05");
            browser.seesInCard("Overdelivery", "changes the invoices by", "30.00");
            assertThat(browser.errors()).isEmpty();
        }
    }
}
