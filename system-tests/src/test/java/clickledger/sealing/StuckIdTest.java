package clickledger.sealing;

import static clickledger.contract.Api.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import clickledger.support.Release;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** 0.4.0 logs an entry that it can't apply, for an id with many attempts and a waiting void. This build must serve and seal from there. */
@StartsFirst
class StuckIdTest {
    private static final Instant START = Instant.parse("2027-01-05T12:00:00Z");
    private static final String BACKFILL = "/v1/backfill?name=outage";
    private static final List<Map<String, Object>> REPEATS =
            Collections.nCopies(50_000, click("undefined", 17, 1, START, 300));

    @TempDir
    Path folder;

    @AfterEach
    void killNodes() throws IOException {
        LocalCluster.nodesIn(folder).forEach(LocalNode::kill);
    }

    @Test
    void aShardThatTheLastReleaseLeftStuckServesAndSeals() throws IOException {
        Release.V0_4_0
                .built()
                .run(List.of(
                        "local",
                        "up",
                        "--dir=" + folder,
                        "--port=" + Ports.free(),
                        "--manual-clock=" + START,
                        "--set=shards=1",
                        "--set=memory.heap=512m",
                        "--set=memory.ids=64m"));
        LocalCluster local = LocalCluster.open(folder);
        try (ManualCluster cluster = new ManualCluster(local, START)) {
            cluster.store("/v1/clicks", REPEATS);
            cluster.store(
                    "/v1/verdicts",
                    List.of(Map.of("verdict_id", "v", "click_id", "undefined", "action", "void", "advertiser_id", 18)));
            cluster.store(BACKFILL, List.of(click("lost", 17, 1, START, 300)));
            assertThat(cluster.node(1).post(BACKFILL, REPEATS).status())
                    .as("0.4.0 reads billions of rows for this")
                    .isIn(429, 503);
            local.kill();

            cluster.startAll();

            cluster.store("/v1/clicks", List.of(click("new", 17, 1, START, 300)));
            cluster.setClock(Instant.parse("2027-01-06T07:00:00Z"));
            assertThat(Api.row(cluster.awaitSeal("2027-01-05").get("recount"), "clicks", "adjustments"))
                    .isEqualTo("3 0");
            assertThat(Api.row(cluster.store(BACKFILL, REPEATS), "accepted", "duplicate"))
                    .isEqualTo("0 50000");
        }
    }
}
