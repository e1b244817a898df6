package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.core.replica.Done;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PooledLoopTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @AutoClose
    private final LocalMachine machine =
            new LocalMachine(Path.of("unused"), Path.of("unused"), Path.of("unused"), InstantSource.system());

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Done> release = new CompletableFuture<>();
    private final ReplicaLoop replica = newLoop();

    @AfterEach
    void releaseThreads() {
        release.complete(Done.DONE);
    }

    @Test
    void aReplicaThatHangsOnTheNodesThreadHoldsUpNeitherTheNodeNorItsNeighbours() {
        ReplicaLoop neighbour = newLoop();
        onceOnTheNodesThread(release::join);
        CompletableFuture<Void> next = CompletableFuture.runAsync(() -> {}, replica);

        assertThat(machine.loop().after(1)).succeedsWithin(PATIENCE);
        assertThat(CompletableFuture.runAsync(() -> {}, neighbour)).succeedsWithin(PATIENCE);
        assertThat(next).isNotDone();
        assertThat(replica.tasksBegun()).isEqualTo(replica.tasksEnded() + 1);

        release.complete(Done.DONE);
        assertThat(next).succeedsWithin(PATIENCE);
        assertThat(machine.loop().after(1)).succeedsWithin(PATIENCE);
    }

    @Test
    void whatAReplicaGaveTheNodeBeforeItHungIsStillRun() {
        CompletableFuture<Done> ran = new CompletableFuture<>();
        replica.execute(() -> {
            machine.loop().execute(() -> ran.complete(Done.DONE));
            release.join();
        });

        assertThat(ran).succeedsWithin(PATIENCE);
    }

    @Test
    void aTaskThatThrowsOnTheNodesThreadStopsOnlyItsReplica() {
        onceOnTheNodesThread(() -> {
            throw new IllegalStateException("a bug");
        });

        assertThat(failure).succeedsWithin(PATIENCE).isInstanceOf(IllegalStateException.class);
        assertThat(replica.isStopped()).isTrue();
        assertThat(machine.loop().after(1)).succeedsWithin(PATIENCE);
    }

    @Test
    void itIsFinishedOnlyOnceItsLastTaskHasEnded() {
        onceOnTheNodesThread(release::join);

        CompletableFuture<?> finished = replica.finish(() -> {});

        assertThat(machine.loop().after(100)).succeedsWithin(PATIENCE);
        assertThat(finished).isNotDone();
        release.complete(Done.DONE);
        assertThat(finished).succeedsWithin(PATIENCE);
    }

    /** The lists have no lock, so they would lose numbers if two threads ran one loop at once. */
    @Test
    void tasksRunOneAtATimeAndInOrderWhicheverThreadsRunThem() {
        onceOnTheNodesThread(() -> {});
        int count = 50_000;
        List<ReplicaLoop> replicas = List.of(replica, newLoop(), newLoop());
        List<Integer> atNode = new ArrayList<>();
        List<List<Integer>> backAtReplicas = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Semaphore room = new Semaphore(8);
        for (int i = 0; i < count; i++) {
            int number = i;
            ReplicaLoop loop = replicas.get(number % 3);
            room.acquireUninterruptibly();
            loop.execute(() -> machine.loop().execute(() -> {
                atNode.add(number);
                loop.execute(() -> {
                    backAtReplicas.get(number % 3).add(number);
                    room.release();
                });
            }));
        }
        room.acquireUninterruptibly(8);

        assertThat(atNode).hasSize(count);
        assertThat(backAtReplicas).allSatisfy(numbers -> assertThat(numbers).isSorted());
        assertThat(backAtReplicas.stream().mapToInt(List::size).sum()).isEqualTo(count);
    }

    private ReplicaLoop newLoop() {
        return machine.newReplicaLoop("click-0", failure::complete, _ -> {});
    }

    /** Returns once the task has begun. */
    private void onceOnTheNodesThread(Runnable task) {
        AtomicBoolean begun = new AtomicBoolean();
        await().atMost(PATIENCE).until(() -> {
            replica.execute(() -> {
                if (Thread.currentThread().getName().startsWith("peer") && !begun.getAndSet(true)) {
                    task.run();
                }
            });
            return begun.get();
        });
    }
}
