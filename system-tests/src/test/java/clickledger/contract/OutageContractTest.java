package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.rows;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a node without a quorum answers, and what that is worth afterwards. */
class OutageContractTest {
    @Test
    void aLoneNodeConfirmsNothingButTellsWhyAndRetriesCountOnce(@TempDir Path directory) throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of())) {
            Api api = cluster.node(1);
            Map<String, Object> confirmed = click("confirmed", 1, 1, cluster.now(), 1);
            Map<String, Object> failed = click("failed", 1, 1, cluster.now(), 1);
            cluster.store("/v1/clicks", List.of(confirmed));
            cluster.local().node(2).kill();
            cluster.local().node(3).kill();

            Api.Answer write = api.post("/v1/clicks", failed);

            assertThat(write.status()).isEqualTo(503);
            assertThat(rows(write.json().get("results"), "status", "code"))
                    .containsAnyOf("retry unknown", "retry unavailable");
            assertThat(api.get("/v1/advertisers/1/ledger").status()).isEqualTo(503);
            assertThat(api.post("/v1/clock", Map.of("now", cluster.now().toString()))
                            .status())
                    .isEqualTo(503);
            JsonNode status = api.read("/v1/status");
            assertThat(rows(status.get("nodes"), "state").subList(1, 3)).containsOnly("down");
            assertThat(status.get("watermark").isNull()).isTrue();
            assertThat(api.get("/health/ready").status()).isEqualTo(503);

            cluster.local().node(1).kill();
            cluster.startAll();
            Api.Answer again = eventually()
                    .until(
                            () -> cluster.node(2).post("/v1/clicks", List.of(confirmed, failed)),
                            it -> it.status() == 200);

            assertThat(rows(again.json().get("results"), "index", "status")).contains("0 duplicate");
            cluster.publish();
            assertThat(cluster.node(3).clicksOf(1)).isEqualTo(2);
        }
    }
}
