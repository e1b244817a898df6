package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes' {@link ItemLimit}s before a model of one shard, which works through one queue. */
class ItemLimitTest {
    private static final long MS = 1_000_000;
    private static final int REQUEST_ITEMS = 33;
    private static final int FAST = 1_350_000;

    private static final class Node {
        int wayMs;
        final ItemLimit limit = new ItemLimit(1 << 17, () -> wayMs);
        int connections = Integer.MAX_VALUE;
        int underWay;
        long answered;
    }

    private record Request(Node node, long sentMs, long answerMs) {}

    private final Random random = new Random(1);
    private final List<Node> nodes = Stream.generate(Node::new).limit(3).toList();
    private final ArrayDeque<Request> queued = new ArrayDeque<>();
    private final PriorityQueue<Request> committing = new PriorityQueue<>(Comparator.comparingLong(Request::answerMs));
    private final List<Long> delaysMs = new ArrayList<>();
    private int commitMs = 20;
    private int connections = 1_000_000;
    private long nowMs;
    private long refused;

    /** Rates are items a second. It forgets the figures of the time before. */
    private void run(int forMs, double offered, double capacity) {
        delaysMs.clear();
        refused = 0;
        nodes.forEach(node -> node.answered = 0);
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
            for (int i = requestsInOneMs(offered); i > 0; i--) {
                offer(nodes.get(random.nextInt(nodes.size())));
            }
            for (int i = requestsInOneMs(capacity); i > 0 && !queued.isEmpty(); i--) {
                Request next = queued.remove();
                committing.add(new Request(next.node, next.sentMs, nowMs + commitMs + next.node.wayMs));
            }
            while (!committing.isEmpty() && committing.element().answerMs <= nowMs) {
                answer(committing.remove());
            }
        }
    }

    private int requestsInOneMs(double itemsPerSecond) {
        return (int) (itemsPerSecond / 1000 / REQUEST_ITEMS + random.nextDouble());
    }

    private void offer(Node node) {
        if (node.underWay >= node.limit.items()) {
            node.limit.refused();
            refused++;
        } else if (node.underWay < Math.min(connections, node.connections) * REQUEST_ITEMS) {
            node.underWay += REQUEST_ITEMS;
            queued.add(new Request(node, nowMs, 0));
        }
    }

    private void answer(Request request) {
        request.node.underWay -= REQUEST_ITEMS;
        request.node.answered += REQUEST_ITEMS;
        request.node.limit.answered(REQUEST_ITEMS, request.sentMs * MS, nowMs * MS);
        delaysMs.add(nowMs - request.sentMs);
    }

    private double answeredPerSecond(int inMs) {
        return 1000.0 * REQUEST_ITEMS * delaysMs.size() / inMs;
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 300_000, FAST})
    void twiceTheCapacityIsCutToItWithShortWaitsAndFairShares(int capacity) {
        run(2_000, 0.5 * capacity, capacity);
        run(5_000, 2.0 * capacity, capacity);
        assertThat(answeredPerSecond(5_000)).isGreaterThan(0.98 * capacity);

        run(5_000, 2.0 * capacity, capacity);
        assertThat(answeredPerSecond(5_000)).isGreaterThan(0.98 * capacity);
        assertThat(delaysMs).allMatch(ms -> ms < 200);
        assertThat(nodes).allMatch(node -> node.answered > 5 * capacity / 4);
    }

    /** A sender takes its refused voids to the next node, so all must pace them. */
    @ParameterizedTest
    @ValueSource(ints = {5, 20, 130})
    void aNodeThatRefusesNothingSeesTheQueueOfAnOverloadUntilItEnds(int unqueuedMs) {
        commitMs = unqueuedMs;
        run(2_000, 0.8 * 300_000, 300_000);
        assertThat(nodes).noneMatch(node -> node.limit.hasQueue(nowMs * MS));

        Node modest = nodes.getFirst();
        modest.connections = 60;
        run(3_000, 3.0 * 300_000, 300_000);
        for (int look = 0; look < 50; look++) {
            run(100, 3.0 * 300_000, 300_000);
            assertThat(modest.underWay).isLessThan(modest.limit.items());
            assertThat(modest.limit.hasQueue(nowMs * MS)).isTrue();
        }

        run(3_000, 0.8 * 300_000, 300_000);
        assertThat(nodes).noneMatch(node -> node.limit.hasQueue(nowMs * MS));
    }

    @Test
    void aTrickleThatTurnsSlowHasNoQueue() {
        run(2_000, 3_000, FAST);
        commitMs = 300;

        for (int look = 0; look < 50; look++) {
            run(100, 3_000, FAST);
            assertThat(nodes).noneMatch(node -> node.limit.hasQueue(nowMs * MS));
        }
    }

    @Test
    void aQueueThatOnlyTheSendersConnectionsBoundIsCutToo() {
        connections = 4_000;
        run(2_000, 0.5 * FAST, FAST);
        run(4_000, 2.0 * FAST, FAST);
        run(2_000, 2.0 * FAST, FAST);

        assertThat(delaysMs).allMatch(ms -> ms < 200);
        assertThat(answeredPerSecond(2_000)).isGreaterThan(0.98 * FAST);
    }

    @Test
    void aLullAmidOverloadDoesNotLowerIt() {
        run(5_000, 2.0 * FAST, FAST);
        run(800, 0.05 * FAST, FAST);
        run(250, 2.0 * FAST, FAST);

        assertThat(answeredPerSecond(250)).isGreaterThan(0.9 * FAST);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5})
    void sendersThatComeBackTogetherAfterRetryAfterMeetTheLowLimit(double shareMeanwhile) {
        run(5_000, 600_000, 300_000);
        run(1_500, shareMeanwhile * 300_000, 300_000);
        run(1_000, 1_500_000, 300_000);

        assertThat(delaysMs).allMatch(ms -> ms < 200);
    }

    @Test
    void aSecondOrTwoOfSlowerWorkIsNotRefused() {
        run(2_000, 0.8 * FAST, FAST);
        run(1_500, 0.8 * FAST, 0.72 * FAST);

        assertThat(refused).isZero();
    }

    @Test
    void aSlightExcessIsCutToo() {
        run(25_000, 1.03 * FAST, FAST);
        run(2_000, 1.03 * FAST, FAST);

        assertThat(delaysMs).allMatch(ms -> ms < 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 300_000, FAST})
    void atFourFifthsOfTheCapacityAFailoverAndItsBacklogAreNotRefused(int capacity) {
        run(3_000, 2.0 * capacity, capacity);
        for (int phaseMs = 0; phaseMs < 250; phaseMs += 60) {
            run(4_000 + phaseMs, 0.8 * capacity, capacity);
            run(600, 0.8 * capacity, 0);
            assertThat(refused).isZero();
            run(1_000, 0.8 * capacity, capacity);
            assertThat(refused).isZero();
            run(150, 0.8 * capacity, 0);
            run(3_000, 0.8 * capacity, capacity);
            assertThat(refused).isZero();
        }
    }

    @Test
    void aLongElectionAndItsBacklogNeverLowerIt() {
        for (int phaseMs = 10; phaseMs <= 1_000; phaseMs += 10) {
            run(1_000 + phaseMs, 50_000, 250_000);
            run(1_500, 50_000, 0);
            assertThat(refused).isZero();
            run(400, 50_000, 250_000);
            assertThat(nodes).allMatch(node -> node.limit.items() == 1 << 17);
        }
    }

    /** The cut lasts until the detour is there, and then its connections are slow at first. */
    @ParameterizedTest
    @ValueSource(ints = {25_000, 60_000, 200_000})
    void aLongDetourIsNoOverload(int rate) {
        nodes.forEach(node -> node.wayMs = 20);
        run(5_000, rate, 4 * rate);
        run(1_500, rate, 0);
        nodes.forEach(node -> node.wayMs = 200);
        run(1_500, rate, 0.7 * rate);
        run(2_000, rate, 4 * rate);

        run(30_000, rate, 4 * rate);
        assertThat(refused).isZero();
        assertThat(nodes).noneMatch(node -> node.limit.hasQueue(nowMs * MS));
    }

    /** With no backlog to show the shard's capacity, a lower limit costs too little to look like a mistake. */
    @Test
    void aLongerWayGetsNothingRefused() {
        run(5_000, 25_000, FAST);
        nodes.forEach(node -> node.wayMs = 220);
        run(30_000, 25_000, FAST);

        assertThat(refused).isZero();
    }

    @Test
    void aFarNodeKeepsItsShareOfAnOverloadedShard() {
        commitMs = 5;
        nodes.forEach(node -> node.wayMs = 10);
        nodes.getFirst().wayMs = 70;
        run(2_000, 0.5 * FAST, FAST);
        run(20_000, 1.5 * FAST, FAST);
        run(5_000, 1.5 * FAST, FAST);

        assertThat(answeredPerSecond(5_000)).isGreaterThan(0.98 * FAST);
        assertThat(nodes).allMatch(node -> node.answered > 5 * FAST / 4);
    }

    @Test
    void aNetworkThatWasSlowAllAlongLosesNoThroughputWhenOverloadBegins() {
        commitMs = 300;
        run(2_000, 240_000, 300_000);
        run(10_000, 600_000, 300_000);

        assertThat(answeredPerSecond(10_000)).isGreaterThan(0.95 * 300_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 300, 900})
    void aNetworkThatTurnsSlowIsSoonNotRefusedAndKeepsItsThroughputUnderOverload(int delayMs) {
        int capacity = 300_000;
        run(2_000, 0.8 * capacity, capacity);
        commitMs = delayMs;
        run(20_000, 0.8 * capacity, capacity);
        if (delayMs < 200) {
            assertThat(refused).isZero();
        }
        run(60_000, 0.8 * capacity, capacity);
        assertThat(refused).isZero();

        run(60_000, 2.0 * capacity, capacity);
        run(5_000, 2.0 * capacity, capacity);
        assertThat(answeredPerSecond(5_000)).isGreaterThan(0.95 * capacity);
    }
}
