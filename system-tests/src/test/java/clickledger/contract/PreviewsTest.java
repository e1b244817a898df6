package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A seeded history of a few ids that are used again and again. Each preview must give the clicks or money that sending then moves. */
class PreviewsTest {
    private static final int IDS = 40;
    private static final int ADVERTISERS = 2;

    private final Random random = new Random(Long.getLong("seed", 1));

    @TempDir
    Path folder;

    @AutoClose
    private ManualCluster cluster;

    private long ties;
    private long voided;

    @Test
    void everyPreviewIsWhatSendingThenDoes() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-05T12:00:00Z", Map.of());
        for (int round = 0; round < 4; round++) {
            cluster.store("/v1/clicks", clicks(23));
            previewAndBackfill(clicks(5 * 24));
            previewAndVoid(folder.resolve(round + ".csv"));
            cluster.setClock(cluster.now().plus(Duration.ofHours(10 + random.nextInt(30))));
        }
        assertThat(List.of(ties, voided)).allMatch(seen -> seen > 0);
    }

    /** A void that waits may take a row's click at once, so the void ones count too. */
    private void previewAndBackfill(List<Map<String, Object>> rows) {
        long before = total("clicks", "voided");
        JsonNode preview = cluster.store("/v1/backfill/preview?name=outage", rows);

        JsonNode results = cluster.store("/v1/backfill?name=outage", rows).get("results");

        assertThat(total("clicks", "voided") - before)
                .isEqualTo(preview.get("accepted").longValue());
        // A write that the nodes had to repeat is answered as a duplicate.
        assertThat(results.valueStream()).containsAll(preview.get("results"));
    }

    private void previewAndVoid(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of("click_id,event_time,advertiser_id"));
        for (int id = 0; id < IDS; id++) {
            lines.add("c%d,%s,%s"
                    .formatted(
                            id,
                            random.nextInt(3) > 0
                                    ? ""
                                    : cluster.now().minus(Duration.ofMinutes(random.nextInt(5 * 24 * 60))),
                            random.nextBoolean() ? "" : 1 + random.nextInt(ADVERTISERS)));
        }
        Files.write(file, lines);
        long beforeMicros = total("cost_micros");
        JsonNode preview = voidFile(file, "--preview");

        JsonNode sent = voidFile(file, "--reason=fraud");

        assertThat(beforeMicros - total("cost_micros"))
                .isEqualTo(preview.get("cost_micros").longValue());
        assertThat(sent.get("pending")).as("pending, of %s", sent).isEqualTo(preview.get("unmatched"));
        // If a lead moves meanwhile, its shard's ties are in doubt, and the command asks for the file again.
        assertThat(sent.get("bad").longValue() + sent.get("unconfirmed").longValue())
                .as("bad or unconfirmed, of %s", sent)
                .isEqualTo(preview.get("bad").longValue());
        JsonNode again = ManualCluster.eventually()
                .until(
                        () -> voidFile(file, "--reason=fraud"),
                        it -> it.get("unconfirmed").longValue() == 0);
        assertThat(Api.row(again, "pending", "bad"))
                .as("pending and bad, of %s", again)
                .isEqualTo(Api.row(preview, "unmatched", "bad"));
        assertThat(beforeMicros - total("cost_micros"))
                .isEqualTo(preview.get("cost_micros").longValue());
        ties += preview.get("bad").longValue();
        voided += preview.get("clicks").longValue();
    }

    private JsonNode voidFile(Path file, String option) {
        return Command.run(cluster.local().directory(), "void", file.toString(), "--json", option)
                .lastLineAsJson();
    }

    private List<Map<String, Object>> clicks(int maxAgeHours) {
        return Stream.generate(() -> Api.click(
                        "c" + random.nextInt(IDS),
                        1 + random.nextInt(ADVERTISERS),
                        1,
                        cluster.now().minus(Duration.ofHours(random.nextInt(maxAgeHours))),
                        1 + random.nextInt(1_000_000)))
                .limit(IDS)
                .toList();
    }

    private long total(String... fields) {
        cluster.publish();
        return IntStream.rangeClosed(1, ADVERTISERS)
                .mapToObj(id -> cluster.node(1).read("/v1/advertisers/" + id + "/ads?from=2026-12-01&to=2027-02-01"))
                .flatMap(answer -> answer.get("ads").valueStream())
                .flatMap(ad -> Stream.of(fields).map(ad::required))
                .mapToLong(JsonNode::longValue)
                .sum();
    }
}
