package clickledger.server.ingest;

import static clickledger.server.http.TestClient.click;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.Attempt;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.server.http.Bytes;
import clickledger.server.http.FakeCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestCoalescerTest {
    private final FakeCluster cluster = new FakeCluster();
    private final RequestCoalescer<ClickPart> coalescer =
            new RequestCoalescer<>(List.of(new ShardQueue<>(cluster, ShardId.click(0), ClickPart::join, 1_000)));
    private final Round round = new Round();

    private final class Round implements Executor {
        private final Queue<Runnable> tasks = new ArrayDeque<>();

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        void read(String id) {
            ParsedBatch<ClickPart> batch =
                    new ParsedBatch<>(new ClickReader("USD", new KnownLayouts()), ShardMap.initial(1, 1), 0);
            BatchParser.parse(Bytes.of(click(id).getBytes(UTF_8)), BodyFormat.JSON, batch);
            batch.parts().getFirst().part().reportTo(new Results(List.of(), List.of()));
            coalescer.add(batch.parts(), this);
        }

        void endRound() {
            tasks.remove().run();
            assertThat(tasks).isEmpty();
        }
    }

    /** Ids that belong to the first shard. */
    private static String id(int number) {
        return GatewayTest.idsOn(0, "c" + number + "-").findFirst().orElseThrow();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneMessageLeavesWhenTheRoundEnds() {
        round.read(id(1));
        round.read(id(2));
        round.read(id(3));
        assertThat(cluster.attempts).isEmpty();

        round.endRound();
        assertThat(cluster.asked(StoreAttempts.class)).hasSize(1);

        round.read(id(4));
        round.endRound();
        assertThat(cluster.attempts).extracting(Attempt::clickId).containsExactly(id(1), id(2), id(3), id(4));
    }
}
