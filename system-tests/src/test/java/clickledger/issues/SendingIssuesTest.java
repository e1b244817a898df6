package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Open bugs of the commands and routes that take files and batches. Each test has ids of its own. */
class SendingIssuesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @KnownIssue(failsWith = "the clicks that the preview prices")
    void aPreviewPricesNoVoidThatSendingRejects() throws IOException {
        cluster.store("/v1/clicks", List.of(click("wordy", 1, 1, NOON, 1)));
        String file = file("wordy.csv", "click_id,reason\nwordy," + "x".repeat(2000) + "\n");

        JsonNode preview = run("void", file, "--preview", "--json").lastLineAsJson();

        assertThat(preview.required("clicks").asInt())
                .as("the clicks that the preview prices")
                .isZero();
    }

    /** The route reserves 800 bytes a row, so unread pages that are far larger take the other tokens' room. */
    @Test
    void aPageOfCreditsEndsNearTheRoomThatItReserved() {
        String reason = "返".repeat(1024);
        cluster.store(
                "/v1/credits",
                IntStream.range(0, 500)
                        .mapToObj(id -> Map.<String, Object>of(
                                "credit_id",
                                "long-" + id,
                                "advertiser_id",
                                2,
                                "amount_micros",
                                5,
                                "kind",
                                "pricing",
                                "reason",
                                reason,
                                "public_reason",
                                reason))
                        .toList());

        Api.Answer page = answered(() -> cluster.node(1).get("/v1/credits?advertiser_id=2&limit=500"));

        assertThat(page.status()).isEqualTo(200);
        assertThat(page.text().getBytes(UTF_8).length)
                .as("the bytes of a page of long credits")
                .isLessThan(2 * 500 * 800);
    }

    private static Api.Answer answered(Callable<Api.Answer> request) {
        return eventually().until(request, answer -> answer.status() != 429 && answer.status() != 503);
    }

    private static String file(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }

    private static Command run(String... words) {
        return Command.run(cluster.local().directory(), words);
    }
}
