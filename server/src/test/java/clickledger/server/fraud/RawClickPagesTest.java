package clickledger.server.fraud;

import static clickledger.server.http.FakeCluster.NOW_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.explain.Search;
import clickledger.core.model.Attempt;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.TestClient.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RawClickPagesTest {
    private static final String PATH = "/v1/advertisers/1/ads/1/clicks?from=" + NOW_MS + "&to=" + (NOW_MS + 60_000);
    private static final HttpLimits SMALL = HttpLimits.forHeap(256 << 20);
    private static final int ROWS_A_SHARD = 3500;

    @ParameterizedTest
    @ValueSource(ints = {'a', '"', 1, 0x4E00, 0x1F600})
    void noPageOutgrowsItsRoomAndTogetherTheyListEachClickOnce(int character) {
        try (FakeCluster cluster = withSourcesOf(character)) {
            List<Long> listed = new ArrayList<>();
            for (String cursor = ""; cursor != null; ) {
                Answer answer = cluster.client().get(PATH + "&limit=10000&cursor=" + cursor);
                assertThat((long) answer.text().getBytes(UTF_8).length).isLessThanOrEqualTo(SMALL.answerBytes() / 8);
                JsonNode page = answer.json();
                page.get("clicks")
                        .forEach(click -> listed.add(click.get("cost_micros").asLong()));
                cursor =
                        page.hasNonNull("next_cursor") ? page.get("next_cursor").asString() : null;
            }
            assertThat(listed)
                    .isEqualTo(LongStream.range(0, 3 * ROWS_A_SHARD).boxed().toList());
        }
    }

    @Test
    void aPageOfTheUsualSizeTakesOneSearchEvenWithASmallHeap() {
        try (FakeCluster cluster = withSourcesOf(0x1F600)) {
            assertThat(cluster.client().get(PATH).json().get("clicks").size()).isEqualTo(1000);
            assertThat(cluster.asked(Search.SelectAttempts.class)).hasSize(1);
        }
    }

    /** A click's cost is its place in the listing. */
    private static FakeCluster withSourcesOf(int character) {
        String source = Character.toString(character).repeat(128);
        FakeCluster cluster = new FakeCluster(SMALL, List.of());
        cluster.on(Search.SelectAttempts.class, (shard, select) -> {
            long end = Math.min(ROWS_A_SHARD, select.fromPosition() + select.limit());
            List<StoredAttempt> rows = LongStream.range(select.fromPosition(), end)
                    .mapToObj(row -> new StoredAttempt(
                            row,
                            NOW_MS + 1,
                            new Attempt(
                                    "\"".repeat(128),
                                    Long.MAX_VALUE,
                                    Long.MAX_VALUE,
                                    NOW_MS + 1,
                                    (long) shard.index() * ROWS_A_SHARD + row,
                                    source),
                            Decision.DUPLICATE))
                    .toList();
            return new Search.Attempts(rows, end == ROWS_A_SHARD ? Long.MAX_VALUE : end, List.of());
        });
        return cluster;
    }
}
