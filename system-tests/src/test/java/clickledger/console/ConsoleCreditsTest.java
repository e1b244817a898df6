package clickledger.console;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A charge goes from the console's form to the advertiser's invoice. */
class ConsoleCreditsTest {
    @Test
    void aChargeIsEnteredAfterItsMoneyIsShownAndKeepsItsReasonPrivate(@TempDir Path directory) throws IOException {
        try (Browser browser = new Browser(directory);
                ManualCluster cluster =
                        new ManualCluster(directory.resolve("cluster"), "2027-01-05T08:00:00Z", Map.of())) {
            signIn(browser, cluster, Map.of("name", "desk", "role", "credits"));
            browser.type("advertiser", "17");
            browser.click("charge");
            browser.type("amount", "80.5");
            browser.type("reason", "<b>underbilled</b>");
            browser.type("public_reason", "<i>Floor price</i>");
            browser.click("Enter");
            browser.sees("Advertiser 17 is charged 80.50");
            assertThat(cluster.node(1).list("/v1/credits", "credits", 5)).isEmpty();

            browser.click("Enter the charge");
            browser.seesInCard("Entries, oldest first", "No. 1", "<b>underbilled</b>", "+80.50");
            cluster.setClock(Instant.parse("2027-01-06T08:00:00Z"));
            cluster.awaitSeal("2027-01-05");

            signIn(browser, cluster, Map.of("name", "books", "role", "finance"));
            browser.open("/periods/2027-01-05");
            browser.seesInCard("Credits and charges", "change the invoices by +80.50", "<b>underbilled</b>");
            browser.click("Credits");
            browser.sees("Entries, oldest first");
            assertThat(browser.text("body")).doesNotContain("New entry");

            signIn(browser, cluster, Map.of("name", "acme", "role", "advertiser", "advertiser_id", "17"));
            browser.open("/advertisers/17/invoices/2027-01-05");
            browser.seesInCard("Credits and charges", "<i>Floor price</i>", "+80.50");
            browser.sees("Amount due (USD) 80.50", "No clicks were billed.");
            assertThat(browser.text("body")).doesNotContain("underbilled", "desk");
            assertThat(browser.errors()).isEmpty();
        }
    }

    private static void signIn(Browser browser, ManualCluster cluster, Map<String, String> token) {
        browser.start(cluster.node(1).url());
        browser.signIn(cluster.node(1)
                .post("/v1/tokens", token)
                .json()
                .required("token")
                .asString());
        browser.sees("Sign out");
    }
}
