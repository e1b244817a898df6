package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.http.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One sender before thirty nodes, on a clock of its own. */
class OpenBatchesTest {
    private static final int NODES = 30;
    private static final long SECOND_NS = 1_000_000_000;
    private static final long LINGER_NS = 5_000_000;

    private final Routes routes = routes(NODES);
    private final OpenBatches<Added> batches = new OpenBatches<>(() -> routes, Batch.Kind.CLICKS, 500, LINGER_NS);
    private final Random random = new Random(1);
    private long nowNs = -SECOND_NS;

    private record Added(int leader, long atNs) {}

    private record Sent(long leaders, long waitedNs) {}

    @Test
    void aBusySenderMakesFewRequestsAndEachIsForOneLeader() {
        sendForASecond(170_000);

        assertThat(sendForASecond(170_000))
                .hasSizeBetween(1_400, 1_530)
                .allMatch(sent -> sent.leaders == 1 && sent.waitedNs < 4.1 * LINGER_NS);
    }

    @Test
    void aSenderThatSlowsDownJoinsItsClicksBySectorsAndThenKeepsToItsOwnLinger() {
        sendForASecond(170_000);
        sendForASecond(10_000);

        assertThat(sendForASecond(10_000))
                .hasSizeBetween(380, 420)
                .allMatch(sent -> sent.leaders > 1 && sent.leaders <= 4 && sent.waitedNs < 4.1 * LINGER_NS);

        sendForASecond(250);
        assertThat(sendForASecond(250)).allMatch(sent -> sent.waitedNs < 2 * LINGER_NS);
    }

    private List<Sent> sendForASecond(int clicks) {
        List<Sent> sent = new ArrayList<>();
        for (int click = 0; click < clicks; click++) {
            String id = Long.toHexString(random.nextLong());
            byte[] json = ("{\"click_id\":\"" + id + "\"}").getBytes(UTF_8);
            int leader = routes.leaderOfClick(id.getBytes(UTF_8), 0, id.length());
            batches.add(json, 0, json.length, new Added(leader, nowNs), () -> nowNs);
            nowNs += SECOND_NS / clicks;
            batches.closeLingered(nowNs);
            for (OpenBatches.Closed<Added> closed : batches.takeClosed()) {
                long firstNs =
                        closed.tags().stream().mapToLong(Added::atNs).min().orElseThrow();
                sent.add(new Sent(
                        closed.tags().stream().map(Added::leader).distinct().count(), nowNs - firstNs));
            }
        }
        return sent;
    }

    static Routes routes(int count) {
        String nodes = IntStream.rangeClosed(1, count)
                .mapToObj(id -> "{\"id\":%d,\"url\":\"http://127.0.0.1:%d\",\"state\":\"ready\"}".formatted(id, id))
                .collect(joining(","));
        String ranges = IntStream.range(0, count)
                .mapToObj(i -> "{\"from\":%d,\"node\":%d}".formatted((1L << 32) / count * i, i + 1))
                .collect(joining(","));
        return Routes.parse("{\"node\":1,\"nodes\":[%s],\"clicks\":[%s],\"advertisers\":[]}"
                .formatted(nodes, ranges)
                .getBytes(UTF_8));
    }
}
