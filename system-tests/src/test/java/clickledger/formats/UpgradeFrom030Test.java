package clickledger.formats;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import clickledger.support.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What 0.3.0 has stored and sealed, on a lone node that is upgraded from it. */
class UpgradeFrom030Test {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Duration OVER_A_DAY = Duration.ofHours(25);

    @TempDir
    static Path folder;

    private static LocalCluster local;
    private static ManualCluster cluster;
    private static Instant clicked;
    private static Api.Answer rightAfterTheStart;

    @BeforeAll
    static void voidPastAnIdsTwoHundredthVerdictAndUpgrade() throws IOException {
        Release old = Release.V0_3_0.built();
        Path directory = folder.resolve("cluster");
        old.run(List.of(
                "local",
                "up",
                "--dir=" + directory,
                "--port=" + Ports.free(),
                "--nodes=1",
                "--manual-clock=" + NOON,
                "--set=shards=1",
                "--set=memory.heap=512m",
                "--set=memory.ids=64m"));
        local = LocalCluster.open(directory);
        cluster = new ManualCluster(local, NOON);
        for (int day = 0; day < 3; day++) {
            voidAndWait("day-" + day, IntStream.range(1000, 1070));
        }
        clicked = cluster.now().minusSeconds(3600);
        voidAndWait("farm", IntStream.of(17));
        voidAndWait("another", IntStream.of(1000));
        cluster.awaitSeal("2027-01-09");
        // It stores a checkpoint, so that this release doesn't apply the verdicts again.
        old.run(List.of("backup", "--dir=" + directory, "--out=" + folder.resolve("backup")));
        local.stop();
        cluster.startAll();

        rightAfterTheStart =
                cluster.node(1).post("/v1/backfill?name=early", List.of(click("early", 18, 1, clicked, 1)));
    }

    /** A node that has just started may be too busy, but neither it nor its shard waits for an operator. */
    @Test
    void whatThatReleaseLackedNeedsNoFinish() {
        assertThat(rightAfterTheStart.status()).as(rightAfterTheStart.text()).isIn(200, 429, 503);
        assertThat(rightAfterTheStart.text()).doesNotContain("upgrade");
    }

    @AfterAll
    static void stop() {
        if (local != null) {
            local.kill();
        }
    }

    @Test
    void thatVoidTakesABackfilledClick() {
        List<Map<String, Object>> backlog = List.of(click("unknown", 17, 1, clicked, 1));
        eventually()
                .until(() -> cluster.node(1)
                                .post("/v1/backfill?name=outage", backlog)
                                .status()
                        == 200);
        cluster.publish();

        assertThat(cluster.node(1).clicksOf(17))
                .as("the backfilled click is void")
                .isZero();
    }

    @Test
    void theOldVerifyPassesANewExportOfItsOwnSeal() throws IOException {
        Path export = folder.resolve("export");
        clickledger("export --period 2027-01-05 --dir", local.directory(), "--out", export)
                .succeeded();

        assertThat(Release.V0_3_0.run(List.of("verify", export.toString()))).contains("2027-01-05");
    }

    private static void voidAndWait(String name, IntStream advertisers) {
        cluster.store(
                "/v1/verdicts",
                advertisers
                        .mapToObj(id -> Map.<String, Object>of(
                                "verdict_id",
                                name + "-" + id,
                                "click_id",
                                "unknown",
                                "action",
                                "void",
                                "advertiser_id",
                                id))
                        .toList());
        cluster.setClock(cluster.now().plus(OVER_A_DAY));
    }
}
