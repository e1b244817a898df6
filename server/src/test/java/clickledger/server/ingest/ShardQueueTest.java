package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Bytes;
import clickledger.server.http.FakeCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ShardQueueTest {
    private final FakeCluster cluster = new FakeCluster();
    private final ShardQueue<ClickPart> queue = new ShardQueue<>(cluster, ShardId.click(0), ClickPart::join, 1);
    private final Queue<CompletableFuture<Stored>> held = new ArrayDeque<>();

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** A queue that is full and not stalled tells senders to slow down, and can get whole requests refused. */
    @Test
    void aSilentShardDoesNotPassForABusyOneAfterItsMessagesHaveTimedOut() {
        cluster.on(StoreAttempts.class, (_, _) -> {
            held.add(new CompletableFuture<>());
            return held.element();
        });
        sendOne();
        await().atMost(Duration.ofMinutes(1)).until(queue::isStalled);
        held.remove().completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "no answer in time"));

        sendOne();

        assertThat(queue.isFull()).isTrue();
        assertThat(queue.isStalled()).as("the shard still counts as failing").isTrue();
    }

    @Test
    void aNodeThatHasJustStartedKeepsMoreTimeForItsAnswer() {
        cluster.hasKnownLeaders = false;
        sendOne();
        assertThat(cluster.lastTimeoutsMs.get(StoreAttempts.class)).isEqualTo(2_000);

        cluster.hasKnownLeaders = true;
        sendOne();
        assertThat(cluster.lastTimeoutsMs.get(StoreAttempts.class)).isEqualTo(4_000);
    }

    /** A shard refuses a whole message while it searches for one of its voids. */
    @Test
    void theVerdictsOfTwoTokensNeverShareAMessage() {
        ShardQueue<VerdictPart> verdicts = new ShardQueue<>(cluster, ShardId.click(0), VerdictPart::join, 100);

        verdicts.send(Stream.of("ann", "ann", "bob").map(ShardQueueTest::voidBy).toList());

        assertThat(cluster.asked(StoreVerdicts.class))
                .extracting(message ->
                        message.verdicts().stream().map(FraudVerdict::author).toList())
                .containsExactly(List.of("ann", "ann"), List.of("bob"));
    }

    private static VerdictPart voidBy(String author) {
        VerdictPart part = new VerdictPart();
        part.add(0, new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, author), false);
        part.reportTo(new Results(List.of(), List.of()));
        return part;
    }

    private void sendOne() {
        ParsedBatch<ClickPart> batch =
                new ParsedBatch<>(new ClickReader("USD", new KnownLayouts()), ShardMap.initial(1, 1), 0);
        BatchParser.parse(Bytes.of(click("c").getBytes(UTF_8)), BodyFormat.JSON, batch);
        ClickPart part = batch.parts().getFirst().part();
        part.reportTo(new Results(List.of(), List.of()));
        assertThat(queue.admit(part)).isTrue();
        queue.send(List.of(part));
    }
}
