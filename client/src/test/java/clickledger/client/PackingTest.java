package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.Outcome.Status;
import clickledger.client.StubNode.Answer;
import clickledger.client.StubNode.Received;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class PackingTest {
    private static final List<String> TEXTS = Arrays.asList(
            null,
            "",
            "USD",
            "é€x",
            "\"\\\n",
            "\0\0\0",
            "\uD83D\uDE00",
            "half \uD83D",
            "x".repeat(254),
            "x".repeat(255),
            "x".repeat(1000),
            "é".repeat(501));

    private final Random random = new Random(60);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anyClickArrivesAsItsJsonWould(boolean packing) throws IOException {
        List<Click> clicks = Stream.generate(this::anyClick).limit(5000).toList();
        try (StubNode node = StubNode.answering(StubNode.ALL_ACCEPTED);
                ClickLedgerClient client =
                        ClickLedgerClient.to(node.url()).packing(packing).open()) {
            assertThat(client.send(batchOf(clicks)).join().count(Status.ACCEPTED))
                    .isEqualTo(clicks.size());

            Received request = node.received.getFirst();
            assertThat(request.isPacked()).isEqualTo(packing);
            List<JsonNode> expected = clicks.stream()
                    .map(click -> ClientJson.MAPPER.readTree(ItemJson.of(click)))
                    .toList();
            assertThat(request.body().lines().map(line -> ClientJson.MAPPER.readTree(line.getBytes(UTF_8))))
                    .containsExactlyElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {415, 400, 403})
    void whatIsRefusedPackedGoesAsJsonEvenWithNoTimeLeftAndSoDoesTheNext(int refusal) throws IOException {
        try (StubNode node = new StubNode(
                        request -> request.isPacked() ? new Answer(refusal, "{}") : StubNode.ALL_ACCEPTED);
                ClickLedgerClient client = ClickLedgerClient.to(node.url())
                        .writeTimeout(Duration.ofNanos(1))
                        .open()) {
            assertThat(client.submit(click("a")).join().status()).isEqualTo(Status.ACCEPTED);
            assertThat(client.backfill("outage", click("b")).join().status()).isEqualTo(Status.ACCEPTED);

            assertThat(node.received).extracting(Received::isPacked).containsExactly(true, false, false);
        }
    }

    @Test
    void aRefusalOfTheJsonTooIsFinal() throws IOException {
        try (StubNode node = StubNode.answering(new Answer(403, "{\"detail\":\"wrong role\"}"));
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            assertThatThrownBy(() -> client.submit(click("a")).join()).hasMessageContaining("wrong role");
            assertThat(node.received).hasSize(2);
        }
    }

    @Test
    void onlyTheItemsOfASharedRetryAreSentAgain() throws IOException {
        Answer first = new Answer(429, """
                {"accepted":1,"results":[{"indexes":[0,3],"status":"retry","code":"overloaded"},
                {"indexes":[1,4],"status":"duplicate"}]}""");
        Answer second = new Answer(422, """
                {"accepted":1,"results":[{"indexes":[1],"status":"rejected","code":"too_old"}]}""");
        try (StubNode node = StubNode.answering(first, second);
                ClickLedgerClient client = ClickLedgerClient.to(node.url()).open()) {
            Batch batch =
                    batchOf(IntStream.range(0, 5).mapToObj(i -> click("c" + i)).toList());

            assertThat(client.send(batch).join().outcomes())
                    .extracting(Outcome::status)
                    .containsExactly(
                            Status.ACCEPTED, Status.DUPLICATE, Status.ACCEPTED, Status.REJECTED, Status.DUPLICATE);
            assertThat(node.received.getLast().clickIds()).containsExactly("c0", "c3");
            assertThat(node.received).allMatch(Received::isPacked);
        }
    }

    static Click click(String id) {
        return new Click(id, 17, 4211, Instant.ofEpochMilli(1_800_000_000_000L), 250_000, "pub-88");
    }

    static Batch batchOf(List<Click> clicks) {
        Batch.Builder batch = new Batch.Builder(Batch.Kind.CLICKS);
        clicks.forEach(batch::add);
        return batch.build();
    }

    private Click anyClick() {
        return new Click(
                textOr(new UUID(random.nextLong(), random.nextLong()).toString()),
                number(),
                number(),
                Instant.ofEpochMilli(number()),
                number(),
                textOr("pub-" + random.nextInt(1000)),
                textOr(null));
    }

    private String textOr(String usual) {
        return random.nextInt(8) == 0 ? TEXTS.get(random.nextInt(TEXTS.size())) : usual;
    }

    private long number() {
        return random.nextLong() >> random.nextInt(64);
    }
}
