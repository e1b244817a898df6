package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient.Answer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shipper sends a log's lines as they are, and repeats a batch that gets 400 for ever. */
class ShippedLinesTest {
    private static final String MARK_OF_UTF_16 = "\u00ff\u00fe";

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void aBinaryFirstLineHoldsUpNoGoodOne() {
        byte[] body = (MARK_OF_UTF_16 + "a\0\n" + click("good") + "\n").getBytes(ISO_8859_1);

        Answer answer =
                cluster.client().post("/v1/clicks?on_rejected=continue", body, "Content-Type", "application/x-ndjson");

        assertThat(answer.status()).as(answer.json().toString()).isEqualTo(200);
        assertThat(cluster.attempts).map(Attempt::clickId).containsExactly("good");
    }
}
