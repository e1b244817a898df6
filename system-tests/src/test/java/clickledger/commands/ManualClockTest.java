package clickledger.commands;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The generator's check of sealed periods, in a zone, grace and currency that are not the defaults. */
class ManualClockTest {
    private static final Instant MIDNIGHT_IN_TOKYO = Instant.parse("2027-01-04T15:00:00Z");

    private LocalCluster cluster;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        String settings = "--set billing.zone=Asia/Tokyo --set billing.grace=1h --set billing.currency=JPY";
        clickledger(
                        "local up --nodes 1 " + settings + " --manual-clock " + MIDNIGHT_IN_TOKYO,
                        "--port",
                        Ports.free(),
                        "--dir",
                        directory)
                .succeeded();
        cluster = LocalCluster.open(directory);
    }

    @AfterEach
    void stop() {
        cluster.kill();
    }

    @Test
    void weekOldVoidsAreCreditedOnALaterInvoice() {
        JsonNode periods =
                load("--scenario old-verdicts").succeeded().lastLineAsJson().at("/check/periods");

        assertThat(periods).hasSize(9);
        assertThat(periods.at("/1/period").asString()).isEqualTo("2027-01-05");
        assertThat(periods.at("/1/ledger/clicks").asLong()).isGreaterThan(3000);
        // They arrive a week later, but within the grace of the day before.
        assertThat(periods.at("/7/ledger/clicks").asLong()).isLessThan(-1500);
    }

    @Test
    void oneMicroTooManyShowsInThePeriodTheInvoiceAndItsLine() throws IOException {
        try (ClickLedgerClient client =
                ClusterOptions.of(cluster.directory()).client().open()) {
            client.submit(new Click("stray", 2, 2, MIDNIGHT_IN_TOKYO, 1, null));
        }
        Command run = load("--duration 2h");

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.lastLineAsJson().at("/check/examples").toString())
                .contains(
                        "/v1/advertisers/2/ads/2 at " + MIDNIGHT_IN_TOKYO,
                        "period 2027-01-05",
                        "the invoice for 2027-01-05 to advertiser 2",
                        "line in 2027-01-05 for ad 2");
    }

    private Command load(String options) {
        return clickledger("load --json --scale 0.0002 " + options, "--dir", cluster.directory());
    }
}
