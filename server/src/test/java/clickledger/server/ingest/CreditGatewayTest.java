package clickledger.server.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.credits.CreditRequests;
import clickledger.core.replica.Refusal;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway's side of credits, when the control shard can't take them. */
class CreditGatewayTest {
    private static final String CREDIT = """
            {"credit_id": "a", "advertiser_id": 17, "amount_micros": -5, "kind": "pricing", "reason": "why"}""";

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 429, overloaded", "UNAVAILABLE, 503, unavailable", "UNKNOWN, 503, unknown"})
    void aRefusalConfirmsNothing(Refusal.Code refusal, int status, String code) {
        cluster.on(CreditRequests.Store.class, (_, _) -> {
            throw new Refusal(refusal, "no");
        });

        TestClient.Answer answer = cluster.client().post("/v1/credits", "[{}, " + CREDIT + "]");

        assertThat(answer.status()).isEqualTo(status);
        assertThat(answer.json().get("accepted").intValue()).isZero();
        assertThat(answer.json().get("results").findValuesAsString("code")).containsExactly("invalid", code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"type", "direction", "entryType", "is_debit", "Transaction Type", "Dr/Cr"})
    void aFieldThatMayMeanAChargeIsNotIgnored(String field) {
        TestClient.Answer answer =
                cluster.client().post("/v1/credits", CREDIT.replace("-5", "5, \"" + field + "\": \"charge\""));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json().at("/results/0/detail").asString()).endsWith("ignore=" + field);
        assertThat(cluster.asked(CreditRequests.Store.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/credits", "/v1/credits/preview"})
    void aDeclaredFieldPasses(String path) {
        String credit = CREDIT.replace("-5", "5, \"invoice_id\": 7");
        cluster.on(CreditRequests.Store.class, (_, _) -> completedFuture(new CreditRequests.Outcomes(List.of())));

        assertThat(cluster.client().post(path, credit).status()).isEqualTo(422);
        assertThat(cluster.client().post(path + "?ignore=invoice_id", credit).status())
                .isEqualTo(200);
    }

    @Test
    void aBodyThatIsNoBatchIsRefusedWhole() {
        assertThat(cluster.client().post("/v1/credits", "[" + CREDIT).status()).isEqualTo(400);
        assertThat(cluster.client()
                        .post("/v1/credits", Collections.nCopies(10_001, CREDIT).toString())
                        .status())
                .isEqualTo(413);
        assertThat(cluster.asked(CreditRequests.Store.class)).isEmpty();
    }
}
