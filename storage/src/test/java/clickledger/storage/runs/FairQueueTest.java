package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.testkit.ManualLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final ManualLoop loop = new ManualLoop();
    private final FairQueue queue = new FairQueue(loop, new FairQueue.Limits(3, 2, 2, 1000));
    private final Map<String, CompletableFuture<Done>> started = new LinkedHashMap<>();

    @Test
    void aNewcomerPassesThoseWhoRunAlready() {
        List.of("a1", "a2", "a3", "b1", "b2", "c1").forEach(this::ask);
        assertThat(started.keySet()).containsExactly("a1", "a2", "b1");

        end("a1");
        assertThat(started.keySet()).containsExactly("a1", "a2", "b1", "c1");
        end("c1");
        end("b1");
        assertThat(started).hasSize(6);
    }

    @Test
    void onlyTheCallerWithTooMuchWaitingIsRefused() {
        List.of("a1", "a2", "a3", "a4").forEach(this::ask);

        assertThat(Refusal.of(ask("a5").exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);
        assertThat(ask("b1")).isNotDone();
    }

    @Test
    void workThatHasWaitedTooLongIsNotBegunAndFailuresFreeTheirTurns() {
        List.of("a1", "a2").forEach(this::ask);
        CompletableFuture<Done> stale = ask("a3");
        loop.run(1001);
        started.get("a1").completeExceptionally(new IllegalStateException());
        loop.run(0);
        assertThat(queue.run("a", () -> {
                    throw new IllegalStateException();
                }))
                .isCompletedExceptionally();
        ask("a4");

        assertThat(stale).isCompletedExceptionally();
        assertThat(started.keySet()).containsExactly("a1", "a2", "a4");
    }

    @Test
    void aWaitingQueryGetsItsTurnWhileTheLoopIsBusy() {
        ManualLoop queryThreads = new ManualLoop();
        FairQueue turns = new FairQueue(new TwoThreads(loop, queryThreads), new FairQueue.Limits(1, 1, 2, 1000));
        List<CompletableFuture<Integer>> answers =
                Stream.of(1, 2, 3).map(number -> turns.query("a", () -> number)).toList();

        queryThreads.run(0);

        assertThat(answers).map(CompletableFuture::resultNow).containsExactly(1, 2, 3);
    }

    private record TwoThreads(Loop own, Loop queries) implements Loop {
        @Override
        public void execute(Runnable task) {
            own.execute(task);
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            own.schedule(delayMs, task);
        }

        @Override
        public long elapsedMs() {
            return own.elapsedMs();
        }

        @Override
        public <T> CompletableFuture<T> background(Callable<T> work) {
            return own.background(work);
        }

        @Override
        public <T> CompletableFuture<T> query(Callable<T> work) {
            return queries.query(work);
        }
    }

    /** The name's letter is the caller. */
    private CompletableFuture<Done> ask(String name) {
        return queue.run(name.substring(0, 1), () -> started.computeIfAbsent(name, _ -> new CompletableFuture<>()));
    }

    private void end(String name) {
        started.get(name).complete(Done.DONE);
        loop.run(0);
    }
}
