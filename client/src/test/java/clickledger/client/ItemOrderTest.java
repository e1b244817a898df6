package clickledger.client;

import static clickledger.client.StubNode.ALL_ACCEPTED;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import clickledger.client.StubNode.Received;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The submitted items of one click id reach the cluster in their order. */
@Timeout(60)
class ItemOrderTest {
    private static final Duration NEVER = Duration.ofHours(1);
    private static final Answer UNAVAILABLE = new Answer(503, "{\"detail\":\"no quorum\"}");

    @Test
    void aRetractionWaitsForItsVoidAndOtherIdsDoNot() throws IOException {
        AtomicBoolean takesVoids = new AtomicBoolean();
        List<String> stored = Collections.synchronizedList(new ArrayList<>());
        try (StubNode node = new StubNode(request -> {
                    String action = ClientJson.MAPPER
                            .readTree(request.body())
                            .get("action")
                            .asString();
                    if (action.equals("void") && !takesVoids.get()) {
                        return UNAVAILABLE;
                    }
                    stored.add(action + " " + request.clickIds().getFirst());
                    return ALL_ACCEPTED;
                });
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .batching(1, NEVER)
                        .connections(0, 1)
                        .open()) {
            client.submit(new Verdict("v", "a", Verdict.Action.VOID, null, null));
            client.submit(new Verdict("v", "a", Verdict.Action.RETRACT_IF_FOUND, null, null));
            client.submit(new Verdict("v", "b", Verdict.Action.RETRACT, null, null))
                    .join();
            takesVoids.set(true);
        }
        assertThat(stored).containsExactly("retract b", "void a", "retract_if_found a");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void holdsWhateverIsRefusedOnTheWay(long seed) throws IOException {
        Random random = new Random(seed);
        List<Click> clicks = LongStream.rangeClosed(1, 600)
                .mapToObj(row -> click("0194f6c2-" + random.nextInt(random.nextBoolean() ? 3 : 200), row))
                .toList();
        List<Click> stored = Collections.synchronizedList(new ArrayList<>());
        try (StubNode node = new StubNode(request -> {
                    if (random.nextInt(4) == 0) {
                        return UNAVAILABLE;
                    }
                    request.body()
                            .lines()
                            .map(ClientJson.MAPPER::readTree)
                            .forEach(row -> stored.add(click(
                                    row.get("click_id").asString(),
                                    row.get("advertiser_id").asLong())));
                    return ALL_ACCEPTED;
                });
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).batching(16, NEVER).open()) {
            clicks.forEach(client::submit);
        }
        assertThat(stored.stream().collect(groupingBy(Click::clickId)))
                .isEqualTo(clicks.stream().collect(groupingBy(Click::clickId)));
    }

    @Test
    void anItemBehindOneThatWasGivenUpIsNotSent() throws IOException {
        CompletableFuture<Answer> gate = new CompletableFuture<>();
        try (StubNode node = new StubNode(_ -> gate.join());
                ClickLedgerClient client = impatient(node).open()) {
            client.submit(click("a", 1));
            CompletableFuture<Outcome> later = client.submit(click("a", 2));
            gate.complete(UNAVAILABLE);

            assertThat(later.join().status()).isEqualTo(Status.RETRY);
            assertThat(node.received).hasSize(1);
        }
    }

    @Test
    void anItemThatWasGivenUpMayBeSubmittedAgain() throws IOException {
        try (StubNode node = StubNode.answering(UNAVAILABLE, ALL_ACCEPTED);
                ClickLedgerClient client = impatient(node).open()) {
            assertThat(client.submit(click("a", 1)).join().status()).isEqualTo(Status.RETRY);
            assertThat(client.submit(click("a", 1)).join().status()).isEqualTo(Status.ACCEPTED);
        }
    }

    @Test
    void aSenderThatStartsOverSendsNoMoreOfAnIdThatWasGivenUp() throws IOException {
        try (StubNode node = StubNode.answering(UNAVAILABLE, ALL_ACCEPTED);
                ClickLedgerClient client = impatient(node).strictOrder().open()) {
            assertThat(client.submit(click("a", 1)).join().status()).isEqualTo(Status.RETRY);
            assertThat(client.submit(click("a", 2)).join().status()).isEqualTo(Status.RETRY);
            assertThat(client.submit(click("b", 3)).join().status()).isEqualTo(Status.ACCEPTED);
            assertThat(node.received).flatMap(Received::clickIds).containsExactly("a", "b");
        }
    }

    @Test
    void aRejectedCopyDoesNotHideThatAnEarlierOneWasGivenUp() throws IOException {
        Answer mixed = new Answer(503, """
                {"accepted": 0, "results": [{"index": 0, "status": "retry"}, {"index": 1, "status": "rejected"}]}""");
        try (StubNode node = StubNode.answering(mixed, ALL_ACCEPTED);
                ClickLedgerClient client =
                        impatient(node).batching(2, NEVER).strictOrder().open()) {
            client.submit(click("a", 1));
            client.submit(click("a", 0)).join();
            CompletableFuture<Outcome> later = client.submit(click("a", 3));
            client.flush();
            assertThat(later.join().status()).isEqualTo(Status.RETRY);
        }
    }

    private static ClientOptions impatient(StubNode node) {
        return ClickLedgerClient.to(node.url()).batching(1, NEVER).writeTimeout(Duration.ZERO);
    }

    private static Click click(String id, long advertiserId) {
        return new Click(id, advertiserId, 4211, Instant.parse("2027-01-05T12:00:00Z"), 250_000, null);
    }
}
