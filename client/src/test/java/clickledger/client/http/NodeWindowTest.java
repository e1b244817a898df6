package clickledger.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An endless backlog before a node that stores one request a millisecond, in simulated time. */
class NodeWindowTest {
    private final Map<Long, List<Runnable>> events = new HashMap<>();
    private final NodeWindow window = new NodeWindow(Response::isOverloaded, this::schedule);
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

    private void backlog(int requests) {
        for (int i = 0; i < requests; i++) {
            CompletableFuture<Response> answer = new CompletableFuture<>();
            window.add(70_000, answer, () -> arrive(answer));
        }
    }

    private void arrive(CompletableFuture<Response> answer) {
        boolean fits = queued < room;
        if (fits) {
            queued++;
            busyUntilMs = Math.max(busyUntilMs + 1, nowMs + 15);
        }
        schedule(
                () -> {
                    queued -= fits ? 1 : 0;
                    taken += fits ? 1 : 0;
                    refused += fits ? 0 : 1;
                    answer.complete(new Response(fits ? 200 : 429, "", 0, new byte[0]));
                    backlog(1);
                },
                fits ? busyUntilMs - nowMs : 1);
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
