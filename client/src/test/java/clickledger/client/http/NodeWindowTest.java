package clickledger.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An endless backlog before a node that stores one request a millisecond, in simulated time. */
class NodeWindowTest {
    private final Map<Long, List<Runnable>> events = new HashMap<>();
    private final NodeWindow window = new NodeWindow(Response::isOverloaded, this::schedule, this::nowNs);
    private final Random random = new Random(1);
    private int roundTripMs;
    private double strayRefusals;
    private long nowMs;
    private int room = 80;
    private int queued;
    private long busyUntilMs;
    private int taken;
    private int refused;

    @Test
    void itKeepsTheNodeBusyAndIsSeldomRefused() {
        backlog(5_000);
        run(1_000);

        run(10_000);

        assertThat(taken).isGreaterThan(9_900);
        assertThat(refused).isBetween(10, 200);
    }

    @Test
    void itAsksANodeWithNoRoomOnlyNowAndThenAndSoonUsesItFullyAgain() {
        backlog(5_000);
        run(1_000);
        room = 0;
        run(2_000);

        run(10_000);
        assertThat(refused).isBetween(9, 21);

        room = 80;
        run(2_000);
        run(1_000);
        assertThat(taken).isGreaterThan(990);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 70, 150})
    void overADistanceItKeepsTheNodeBusyToo(int ms) {
        roundTripMs = ms;
        backlog(5_000);
        run(3_000);

        run(10_000);

        assertThat(taken).isGreaterThan(9_500);
        assertThat(refused).isLessThan(700);
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 150})
    void aFarNodeThatRefusesAllForAMomentEachSecondIsUsedForTheRest(int ms) {
        roundTripMs = ms;
        backlog(5_000);
        run(3_000);
        int takenInAll = 0;
        for (int second = 0; second < 20; second++) {
            room = 0;
            run(200);
            takenInAll += taken;
            room = 80;
            run(800);
            takenInAll += taken;
        }

        assertThat(takenInAll).isGreaterThan(15_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 150})
    void norDoTheRefusalsThatOtherSendersCauseStopIt(int ms) {
        roundTripMs = ms;
        backlog(5_000);
        run(3_000);
        strayRefusals = 0.03;
        run(10_000);

        run(10_000);

        assertThat(taken).isGreaterThan(2_500);
    }

    @Test
    void aFarNodeIsSoonUsedFullyAfterALongRefusal() {
        roundTripMs = 150;
        room = 0;
        backlog(5_000);
        run(10_000);

        room = 80;
        run(4_000);
        run(1_000);

        assertThat(taken).isGreaterThan(900);
    }

    private long nowNs() {
        return nowMs * 1_000_000;
    }

    private void backlog(int requests) {
        for (int i = 0; i < requests; i++) {
            CompletableFuture<Response> answer = new CompletableFuture<>();
            window.add(70_000, answer, () -> arrive(answer));
        }
    }

    private void arrive(CompletableFuture<Response> answer) {
        boolean fits = queued < room && random.nextDouble() >= strayRefusals;
        if (fits) {
            queued++;
            busyUntilMs = Math.max(busyUntilMs + 1, nowMs + 15);
        }
        long heldMs = fits ? busyUntilMs - nowMs : 1;
        schedule(() -> queued -= fits ? 1 : 0, heldMs);
        schedule(
                () -> {
                    taken += fits ? 1 : 0;
                    refused += fits ? 0 : 1;
                    answer.complete(new Response(fits ? 200 : 429, "", 0, new byte[0]));
                    backlog(1);
                },
                heldMs + roundTripMs);
    }

    private void schedule(Runnable task, long delayMs) {
        events.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>()).add(task);
    }

    private void run(int forMs) {
        taken = 0;
        refused = 0;
        for (int ms = 0; ms < forMs; ms++) {
            events.getOrDefault(++nowMs, List.of()).forEach(Runnable::run);
        }
    }
}
