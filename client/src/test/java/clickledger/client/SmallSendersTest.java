package clickledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ClickIds;
import clickledger.client.http.Routes;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the messages that many senders cause, on a clock of their own. A gateway calls a leader once in each beat in which it has items for it. */
@Tag("slow")
class SmallSendersTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final long LINGER_NS = 5_000_000;

    private final Random random = new Random(1);
    private final Set<List<Long>> calls = new HashSet<>();
    private long requests;

    @ParameterizedTest(name = "{0} nodes, {2} senders of {3} clicks/s")
    @CsvSource({
        // One gateway for each sender would make 61,000, 136,000, 137,000, 188,000 and 48,000 calls.
        "30, 14, 3000, 80, 245000, 6000",
        "96, 48, 3000, 80, 245000, 6000",
        "96, 48, 250, 1000, 50000, 60000",
        "96, 48, 100, 8000, 42000, 25000",
        "96, 48, 24, 83000, 42000, 5000",
        // These keep to their gateways.
        "96, 48, 3000, 2, 6200, 6200",
        "5, 10, 3000, 80, 175000, 2100"
    })
    void requestsAndCallsASecond(int nodes, int beatMs, int senders, int rate, int mostRequests, int mostCalls) {
        Routes routes = OpenBatchesTest.routes(nodes);
        for (int sender = 0; sender < senders; sender++) {
            send(routes, rate, beatMs * 1_000_000L, 1 + sender % nodes);
        }

        assertThat(requests).isBetween(1L, (long) mostRequests);
        assertThat(calls.size()).isLessThan(mostCalls);
    }

    /** Only the second after time 0 counts. */
    private void send(Routes routes, int rate, long beatNs, int ownGateway) {
        OpenBatches<Integer> batches = new OpenBatches<>(() -> routes, Batch.Kind.CLICKS, 500, LINGER_NS);
        long nowNs = -SECOND_NS / 10 - 100 * SECOND_NS / rate;
        while (nowNs < SECOND_NS) {
            String id = Long.toHexString(random.nextLong());
            long atNs = nowNs;
            int leader = routes.leaderOfKey(ClickIds.key(id.getBytes(StandardCharsets.US_ASCII), 0, id.length()));
            batches.add(PackingTest.click(id), leader, () -> atNs);
            long nextNs = nowNs + (long) (random.nextExponential() * SECOND_NS / rate);
            for (long leftNs = batches.untilLingeredNs(nowNs);
                    leftNs <= nextNs - nowNs;
                    leftNs = batches.untilLingeredNs(nowNs)) {
                nowNs += Math.max(0, leftNs);
                batches.closeLingered(nowNs);
                count(batches.takeClosed(), nowNs, beatNs, ownGateway);
            }
            nowNs = nextNs;
        }
    }

    private void count(List<OpenBatches.Closed<Integer>> sent, long nowNs, long beatNs, int ownGateway) {
        if (nowNs < 0 || nowNs >= SECOND_NS) {
            return;
        }
        for (OpenBatches.Closed<Integer> request : sent) {
            requests++;
            int named = request.batch().way.leader();
            long node = named == Routes.NO_NODE ? ownGateway : named;
            for (long leader : request.tags()) {
                if (leader != node) {
                    calls.add(List.of(nowNs / beatNs, node, leader));
                }
            }
        }
    }
}
