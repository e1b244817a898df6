package clickledger.simulation.world;

import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** The loop of one life of one replica. Work on "other threads" runs whole, at a random later moment. */
final class SimulatedLoop implements Loop {
    private final Scheduler scheduler;
    private final Node node;
    private final String name;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean stopped;

    SimulatedLoop(Scheduler scheduler, Node node, String name) {
        this.scheduler = scheduler;
        this.node = node;
        this.name = name;
    }

    void stop() {
        stopped = true;
    }

    /** A future's callback swallows a crash and goes on, so every effect checks that its replica still lives. */
    void step(String step) {
        if (stopped) {
            throw new Node.Crash();
        }
        node.step(name + " " + step);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        schedule(0, () -> tasks.remove().run());
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        scheduler.after(
                delayMs,
                () -> node.run(() -> {
                    try {
                        if (!stopped) {
                            task.run();
                        }
                    } catch (RuntimeException e) {
                        expectRefusal(new IllegalStateException("a task threw", e));
                    }
                }));
    }

    @Override
    public long elapsedMs() {
        return scheduler.nowMs();
    }

    @Override
    public <T> CompletableFuture<T> background(Callable<T> work) {
        return elsewhere(work, scheduler.random().nextInt(scheduler.chance(0.05) ? 2000 : 30));
    }

    @Override
    public <T> CompletableFuture<T> query(Callable<T> work) {
        return elsewhere(work, scheduler.random().nextInt(scheduler.chance(0.05) ? 1000 : 5));
    }

    void expectRefusal(Throwable failure) {
        if (!stopped && !(Refusal.unwrap(failure) instanceof Refusal)) {
            throw scheduler.fail(Invariant.NO_REPLICA_FAILS, name + " on node " + node.id() + " failed", failure);
        }
    }

    private <T> CompletableFuture<T> elsewhere(Callable<T> work, long delayMs) {
        CompletableFuture<T> result = new CompletableFuture<>();
        schedule(delayMs, () -> {
            try {
                T value = work.call();
                schedule(scheduler.random().nextInt(5), () -> result.complete(value));
            } catch (Exception e) {
                expectRefusal(e);
                execute(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }
}
