package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the commands say of rows that are bad, late or in conflict is what then happens. Each test has ids of its own. */
class OddRowsTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Instant EARLIER = NOON.minus(Duration.ofDays(3));

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), EARLIER.toString(), Map.of("shards", "1"));
        cluster.store("/v1/clicks", List.of(click("timely", 7, 1, EARLIER, 1)));
        cluster.setClock(NOON);
        cluster.awaitSeal("2027-01-04");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aPreviewPricesNoVoidThatSendingRejects() throws IOException {
        cluster.store("/v1/clicks", List.of(click("wordy", 1, 1, NOON, 1)));
        String tooLong = "x".repeat(1025);
        String file = file(
                "wordy.csv",
                "click_id,verdict_id,reason,public_reason",
                "wordy,a," + tooLong + ",",
                "wordy,b,," + tooLong,
                "wordy," + "v".repeat(129) + ",,",
                "wordy,rule-1-" + NOON.toEpochMilli() + ",,");

        Command preview = run("void", file, "--preview", "--json");

        assertThat(preview.lastLineAsJson().required("clicks").asInt()).isZero();
        assertThat(preview.err().lines().filter(line -> line.startsWith(file)))
                .hasSize(4)
                .isSubsetOf(run("void", file).err().lines().toList());
    }

    @Test
    void aPreviewOfCreditsComparesEachRepeatWithTheFirstRowOfItsId() throws IOException {
        String file = file(
                "credits.csv",
                "credit_id,advertiser_id,amount_micros,kind,reason",
                "a,1,5,fraud,x",
                IntStream.range(0, 2000).mapToObj(id -> id + "z,1,1,fraud,x").collect(joining("\n")),
                "a,1,7,fraud,x\n".repeat(20) + "a,1,5,fraud,x");

        JsonNode preview = run("credits", "send", file, "--json").lastLineAsJson();

        assertThat(Api.row(preview, "accepted", "duplicate", "bad")).isEqualTo("2001 1 20");
    }

    @Test
    void aRulesPreviewPutsABackfilledClickUnderThePeriodThatBillsIt() {
        cluster.store("/v1/backfill?name=outage", List.of(click("late", 7, 1, EARLIER, 1)));

        JsonNode preview = run("void", "--advertiser=7", "--from=" + EARLIER, "--to=" + NOON, "--json")
                .succeeded()
                .lastLineAsJson();

        assertThat(preview.required("periods").valueStream().map(part -> Api.row(part, "period", "clicks", "sealed")))
                .containsExactly("2027-01-02 1 true", "2027-01-05 1 false");
    }

    /** The cluster sees the same if the earlier row had a wrong time. */
    @Test
    void aFileThatIsCutDownToOneClickOfAnIdLeavesAndReportsTheVoidThatWaitsForTheOther() throws IOException {
        Command waits = run("void", file("reused.csv", "click_id,event_time", "reused," + EARLIER));
        assertThat(waits.err()).contains("or later by a backfill");
        cluster.store("/v1/clicks", List.of(click("reused", 8, 1, NOON, 1)));
        String file = file("reused.csv", "click_id,event_time", "reused," + NOON);
        run("void", file).succeeded();

        Command retracted = run("void", file, "--retract");

        assertThat(retracted.exitCode()).isOne();
        assertThat(retracted.out()).contains(EARLIER.toEpochMilli() + ",waiting");
        cluster.store("/v1/backfill?name=reused", List.of(click("reused", 9, 1, EARLIER, 1)));
        cluster.publish();
        assertThat(cluster.node(1).clicksOf(8)).isOne();
        assertThat(cluster.node(1).clicksOf(9)).isZero();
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

        Api.Answer page = eventually()
                .until(
                        () -> cluster.node(1).get("/v1/credits?advertiser_id=2&limit=500"),
                        answer -> answer.status() != 429 && answer.status() != 503);

        assertThat(page.status()).isEqualTo(200);
        assertThat(page.text().getBytes(UTF_8).length)
                .as("the bytes of a page of long credits")
                .isLessThan(2 * 500 * 800);
    }

    private static String file(String name, String... lines) throws IOException {
        return Files.write(folder.resolve(name), List.of(lines)).toString();
    }

    private static Command run(String... words) {
        return Command.run(cluster.local().directory(), words);
    }
}
