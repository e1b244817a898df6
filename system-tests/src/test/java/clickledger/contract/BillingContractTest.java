package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three days in New York, of which the second has 25 hours. */
class BillingContractTest {
    private static final String FIRST_INSTANT = "2027-11-07T00:00:00-04:00";
    private static final String[] TOTALS = {"clicks", "cost_micros", "amount_due", "rounding_micros"};

    @Test
    void eachClickIsBilledInOnePeriodAndLaterChangesOnLaterInvoices(@TempDir Path directory) throws IOException {
        try (ManualCluster cluster =
                new ManualCluster(directory, "2027-11-07T07:00:00Z", Map.of("billing.zone", "America/New_York"))) {
            Api api = cluster.node(2);
            sendAroundTheLongDay(cluster);
            assertThat(api.get("/v1/periods/2027-11-07/invoices/1").status()).isEqualTo(409);

            cluster.setClock(Instant.parse("2027-11-08T11:14:59.999Z"));
            assertThat(api.read("/v1/periods/2027-11-07").get("state").stringValue())
                    .isEqualTo("open");
            cluster.setClock(Instant.parse("2027-11-08T11:15:00Z"));
            JsonNode sealed = cluster.awaitSeal("2027-11-07");
            checkTheLongDay(api, sealed);

            changeTheSealedDay(cluster);
            cluster.setClock(Instant.parse("2027-11-09T11:15:00Z"));
            cluster.awaitSeal("2027-11-08");
            JsonNode next = api.read("/v1/periods/2027-11-08/invoices/1");
            assertThat(row(next, TOTALS)).isEqualTo("1 17000 1 -7000");
            assertThat(rows(
                            api.list("/v1/periods/2027-11-08/invoices/1", "lines", 1),
                            "ad_id",
                            "service_period",
                            "clicks",
                            "cost_micros"))
                    .containsExactly("1 2027-11-07 -1 -4000", "1 2027-11-08 1 1000", "2 2027-11-07 1 20000");
            assertThat(next.get("number").intValue()).isEqualTo(12);
            assertThat(api.read("/v1/periods/2027-11-07")).isEqualTo(sealed);
            assertThat(rows(api.list("/v1/periods", "periods", 3), "period", "state"))
                    .containsExactly("2027-11-06 sealed", "2027-11-07 sealed", "2027-11-08 sealed", "2027-11-09 open");
        }
    }

    private static void sendAroundTheLongDay(ManualCluster cluster) {
        cluster.store(
                "/v1/clicks",
                List.of(
                        click("day before", 1, 1, "2027-11-06T23:59:59.999-04:00", 1_000),
                        click("first instant", 1, 1, FIRST_INSTANT, 4_000),
                        click("first 1:30", 1, 1, "2027-11-07T01:30:00-04:00", 4_000),
                        click("second 1:30", 1, 1, "2027-11-07T01:30:00-05:00", 4_000),
                        click("second 1:30", 1, 1, "2027-11-07T01:30:00-05:00", 9_000)));
        cluster.setClock(Instant.parse("2027-11-08T05:00:00Z"));
        cluster.store(
                "/v1/clicks",
                List.of(
                        click("last instant", 1, 1, "2027-11-07T23:59:59.999-05:00", 4_000),
                        click("day after", 1, 1, "2027-11-08T00:00:00-05:00", 1_000)));
        cluster.store(
                "/v1/clicks",
                LongStream.rangeClosed(2, 10)
                        .mapToObj(
                                advertiser -> click("of " + advertiser, advertiser, 1, "2027-11-07T20:00:00Z", 25_000))
                        .toList());
    }

    private static void checkTheLongDay(Api api, JsonNode sealed) {
        assertThat(row(sealed, "start", "end", "clicks", "cost_micros"))
                .isEqualTo("2027-11-07T04:00:00Z 2027-11-08T05:00:00Z 13 241000");
        assertThat(row(
                        sealed.get("recount"),
                        "clicks",
                        "cost_micros",
                        "adjustments",
                        "conflicts",
                        "unmatched_verdicts"))
                .isEqualTo("13 241000 0 1 0");
        assertThat(row(api.read("/v1/periods/2027-11-06/invoices/1"), TOTALS)).isEqualTo("1 1000 0 -1000");
        assertThat(row(api.read("/v1/periods/2027-11-07/invoices/1"), TOTALS)).isEqualTo("4 16000 2 4000");
        assertThat(row(api.read("/v1/periods/2027-11-07/invoices/2"), TOTALS))
                .as("half a cent goes to the even cent")
                .isEqualTo("1 25000 2 -5000");
        assertThat(api.get("/v1/periods/2027-11-07/invoices/99").status()).isEqualTo(404);
        assertThat(api.list("/v1/periods/2027-11-07/invoices", "invoices", 3))
                .extracting(invoice -> invoice.get("number").intValue())
                .containsExactly(2, 3, 4, 5, 6, 7, 8, 9, 10, 11);
        JsonNode days = api.read("/v1/advertisers/1/counts?step=day&from=2027-11-06T04:00:00Z&to=2027-11-09T05:00:00Z");
        assertThat(rows(days.get("windows"), "start", "clicks"))
                .containsExactly("2027-11-06T04:00:00Z 1", "2027-11-07T04:00:00Z 4", "2027-11-08T05:00:00Z 1");
    }

    private static void changeTheSealedDay(ManualCluster cluster) {
        cluster.store("/v1/clicks", List.of(click("after the cut", 1, 2, "2027-11-07T22:00:00-05:00", 20_000)));
        JsonNode voided = cluster.store(
                "/v1/verdicts",
                List.of(Map.of(
                        "verdict_id",
                        "v",
                        "click_id",
                        "first instant",
                        "action",
                        "void",
                        "event_time",
                        FIRST_INSTANT)));
        assertThat(voided.get("accepted").intValue()).isEqualTo(1);
    }
}
