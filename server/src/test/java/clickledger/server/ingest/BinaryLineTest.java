package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient.Answer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BinaryLineTest {
    @ParameterizedTest
    @CsvSource({"fffe7b002200, 400", "feff007b0022, 400", "1f8b08000000, 400", "fffe7200, 200", "1f8b, 200"})
    void withNoGoodLineOnlyWhatMayBeClicksInAnotherEncodingIsRefused(String body, int status) {
        try (FakeCluster cluster = new FakeCluster()) {
            Answer answer = cluster.client()
                    .post(
                            "/v1/clicks?on_rejected=continue",
                            HexFormat.of().parseHex(body),
                            "Content-Type",
                            "application/x-ndjson");

            assertThat(answer.status()).isEqualTo(status);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fffe7b00", "feff007b", "1f8b0800"})
    void aShippersFirstLineThatLooksLikeUtf16OrGzipHoldsUpNoOther(String start) {
        String line = new String(HexFormat.of().parseHex(start), ISO_8859_1);
        byte[] body = (line + "\n" + click("good")).getBytes(ISO_8859_1);
        try (FakeCluster cluster = new FakeCluster()) {
            Answer answer = cluster.client()
                    .post("/v1/clicks?on_rejected=continue", body, "Content-Type", "application/x-ndjson");

            assertThat(answer.status()).isEqualTo(200);
            assertThat(answer.json().get("rejected").asInt()).isOne();
            assertThat(cluster.attempts).map(Attempt::clickId).containsExactly("good");
        }
    }
}
