package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.server.http.TestClient.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No request drops a field or a parameter in silence. */
class RequestCheckTest {
    record Inner(int size) {}

    record Outer(List<Inner> parts) {}

    @AutoClose
    private final FakeCluster cluster = new FakeCluster(
            HttpLimits.forHeap(1L << 30),
            List.of(Route.post("/v1/nested", "Echo")
                    .takes(Outer.class)
                    .json(Outer.class, call -> CompletableFuture.completedFuture(call.json(Outer.class)))));

    private final TestClient client = cluster.client();

    @Test
    void everyRouteRefusesWhatItDoesNotDeclare() {
        List<String> tried = new ArrayList<>();
        client.get("/openapi.json").json().get("paths").forEachEntry((template, methods) -> {
            for (String name : template.startsWith("/v1/") ? methods.propertyNames() : List.<String>of()) {
                String method = name.toUpperCase(Locale.ROOT);
                String path = template.replaceAll("\\{\\w+}", "1");
                tried.add(method + " " + path);
                assertThat(client.send(method, path + "?stray=1", new byte[0])
                                .join()
                                .detail())
                        .as(tried.getLast())
                        .contains("no query parameter 'stray'");
                if (!List.of(
                                "POST /v1/clicks",
                                "POST /v1/verdicts",
                                "POST /v1/credits",
                                "POST /v1/credits/preview",
                                "POST /v1/campaigns",
                                "POST /v1/campaigns/preview",
                                "POST /v1/campaign-ads",
                                "POST /v1/campaign-ads/preview",
                                "POST /v1/backfill",
                                "POST /v1/backfill/preview")
                        .contains(tried.getLast())) {
                    assertThat(client.send(method, path, "{\"stray\": 1}".getBytes(UTF_8))
                                    .join()
                                    .detail())
                            .as(tried.getLast())
                            .contains("no field 'stray'");
                }
            }
        });
        assertThat(tried).contains("POST /v1/rules/1/retract", "DELETE /v1/tokens/1", "GET /v1/periods");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tokens          | {"name": "a", "role": "finance", "expires_at": 1} | (it takes name, role, advertiser_id)
            rules           | {"source": "a", "advertiser": 17}                 | the nearest is advertiser_id
            rules/1/retract | {"advertiser_id": 1}                              | (it takes reason, public_reason)
            rules/1/retract | [{"advertiser_id": 1}]                            | must be one JSON object
            rules/1/retract | {} {"advertiser_id": 1}                           | JSON
            rules/1/retract | advertiser_id=1                                   | not valid JSON
            upgrade/finish  | {"dry_run": true}                                 | it takes none
            nested          | {"parts": [{"size": 1, "sise": 2}]}               | parts has no field
            """)
    void theRefusalNamesTheCause(String path, String body, String detail) {
        Answer answer = client.post("/v1/" + path, body);

        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.detail()).contains(detail);
    }

    @ParameterizedTest
    @ValueSource(strings = {"advertiserId", "Advertiser ID", "dry_run", "score"})
    void aVerdictWithAnUnknownFieldIsRejectedAlone(String field) {
        Answer answer = client.post(
                "/v1/verdicts",
                "[" + voidWith("") + "," + voidWith(",\"" + field + "\": 4") + "," + voidWith("") + "]");

        assertThat(answer.json().at("/results/1/code").asString()).isEqualTo("invalid");
        assertThat(answer.json().at("/results/1/detail").asString()).contains("no field '" + field + "'");
        assertThat(cluster.verdicts).hasSize(2);
    }

    @Test
    void aVerdictMayCarryWhatItsRequestDeclares() {
        String verdict = voidWith(",\"score\": 0.98, \"Größe, ca.\": 7");

        assertThat(client.post("/v1/verdicts?ignore=score", verdict).status()).isEqualTo(422);
        assertThat(client.post("/v1/verdicts?ignore=score,action", verdict).detail())
                .contains("action is always read");
        assertThat(cluster.verdicts).isEmpty();
        assertThat(client.post("/v1/verdicts?ignore=score,Gr%C3%B6%C3%9Fe?+ca.", verdict)
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "173100000, pending, ''",
        "173100001, pending, unmatched",
        "5184000000, pending, unmatched",
        "5184000001, rejected, too_old"
    })
    void aVoidThatCanFindNoClickAnyMoreIsToldSo(long ageMs, String status, String code) {
        Answer answer = client.post("/v1/verdicts", voidWith(",\"event_time\":" + (FakeCluster.NOW_MS - ageMs)));

        assertThat(answer.json().at("/results/0/status").asString()).isEqualTo(status);
        assertThat(answer.json().at("/results/0/code").asString("")).isEqualTo(code);
    }

    private static String voidWith(String more) {
        return "{\"verdict_id\": \"v\", \"click_id\": \"c\", \"action\": \"void\"" + more + "}";
    }
}
