package clickledger.client;

import static clickledger.client.PackingTest.batchOf;
import static clickledger.client.PackingTest.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.StubNode.Answer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoidOrderTest {
    @ParameterizedTest
    @CsvSource({"true,200", "false,200", "true,401", "false,401"})
    void aVoidWaitsForItsOwnClickAndForNoOther(boolean submitted, int clicksStatus) throws IOException {
        CompletableFuture<Answer> clicksAnswer = new CompletableFuture<>();
        try (StubNode node = new StubNode(request ->
                        request.target().equals("/v1/clicks") ? clicksAnswer.join() : StubNode.ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .batching(1, Duration.ZERO)
                        .open()) {
            CompletableFuture<Outcome> itsVoid;
            try {
                var _ = submitted ? client.submit(click("held")) : client.send(batchOf(List.of(click("held"))));
                itsVoid = client.submit(voidOf("held"));
                for (int other = 0; other < 20; other++) {
                    assertThat(client.submit(voidOf("other")).join().confirmed())
                            .isTrue();
                }
                assertThat(node.received)
                        .filteredOn(request -> request.target().equals("/v1/verdicts"))
                        .allMatch(request -> request.clickIds().equals(List.of("other")));
            } finally {
                clicksAnswer.complete(new Answer(clicksStatus, StubNode.ALL_ACCEPTED.body()));
            }
            assertThat(itsVoid.join().confirmed()).isTrue();
        }
    }

    private static Verdict voidOf(String clickId) {
        return new Verdict("v", clickId, Verdict.Action.VOID, null, null);
    }
}
