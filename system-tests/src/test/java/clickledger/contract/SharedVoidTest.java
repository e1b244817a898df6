package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two tokens send one void for a click id that has had verdicts for half a year. */
class SharedVoidTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

    @Test
    void neitherWithdrawsItAfterTheIdsOldVerdictsHaveExpired(@TempDir Path folder) throws IOException {
        try (ManualCluster cluster =
                new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"))) {
            Path local = cluster.local().directory();
            String secret = Command.run(local, "token", "create", "other", "--role=fraud")
                    .succeeded()
                    .out();
            Path token = Files.writeString(folder.resolve("other.token"), secret);
            cluster.store("/v1/clicks", List.of(click("busy", 1, 1, NOON, 1)));
            voidAndRetract(cluster, 1, 50);
            List.of(50, 100, 150).forEach(day -> voidAndRetract(cluster, day, 1));
            Instant clicked = NOON.plus(Duration.ofDays(180));
            cluster.setClock(clicked);
            cluster.store("/v1/clicks", List.of(click("busy", 1, 1, clicked, 1)));
            String file = Files.writeString(folder.resolve("suspects.csv"), "click_id,event_time\nbusy," + clicked)
                    .toString();
            Command.run(local, "void", file).succeeded();
            Command.run(local, "void", file, "--token-file=" + token).succeeded();
            voidAndRetract(cluster, 190, 1);

            Command refused = Command.run(local, "void", file, "--retract");

            assertThat(refused.exitCode()).isOne();
            assertThat(refused.err()).contains("its void stays, since other tokens may have sent it too");
            Api.Answer story = ManualCluster.eventually()
                    .until(
                            () -> cluster.node(1).get("/v1/clicks?click_id=busy&event_time=" + clicked),
                            answer -> answer.status() == 200);
            assertThat(story.json().required("void").asBoolean()).isTrue();
        }
    }

    private static void voidAndRetract(ManualCluster cluster, int day, int times) {
        cluster.setClock(NOON.plus(Duration.ofDays(day)));
        cluster.store(
                "/v1/verdicts",
                IntStream.range(0, times)
                        .mapToObj(turn -> day + "-" + turn)
                        .flatMap(id -> Stream.of(verdict(id, "busy", "void"), verdict(id, "busy", "retract")))
                        .toList());
    }
}
