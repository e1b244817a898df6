package clickledger.issues;

import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
