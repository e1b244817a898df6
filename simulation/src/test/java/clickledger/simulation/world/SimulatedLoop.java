package clickledger.simulation.world;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.ReplicaLoop;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A loop of one program: the node's, or that of one run of a replica. Work on "other threads" runs whole, at a random later moment. */
final class SimulatedLoop implements NodeLoop, ReplicaLoop {
    private final Scheduler scheduler;
    private final PartDice dice;
    private final Program program;
    private final LongSupplier clock;
    private final Consumer<Throwable> onFailure;
    private final Consumer<DamagedFileException> onDamage;
    private final Runnable afterTask;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** What has come due while the loop is stuck, or null. */
    private List<Runnable> held;

    private long stuckSinceMs;
    private long tasksEnded;
    private boolean stopped;

    SimulatedLoop(
            Scheduler scheduler,
            PartDice dice,
            Program program,
            LongSupplier clock,
            Consumer<Throwable> onFailure,
            Consumer<DamagedFileException> onDamage,
            Runnable afterTask) {
        this.afterTask = afterTask;
        this.scheduler = scheduler;
        this.dice = dice;
        this.program = program;
        this.clock = clock;
        this.onFailure = onFailure;
        this.onDamage = onDamage;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        schedule(0, () -> tasks.remove().run());
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        if (!isStopped()) {
            scheduler.after(delayMs, () -> program.run(() -> run(task)));
        }
    }

    @Override
    public long elapsedMs() {
        return clock.getAsLong();
    }

    @Override
    public <T> CompletableFuture<T> background(Callable<T> work) {
        return elsewhere(work, dice.nextInt(dice.chance(0.05) ? 2000 : 30), 5);
    }

    @Override
    public <T> CompletableFuture<T> query(Callable<T> work) {
        return elsewhere(work, dice.nextInt(dice.chance(0.05) ? 1000 : 5), 5);
    }

    @Override
    public <T> CompletableFuture<T> blocking(Callable<T> work) {
        return elsewhere(work, program.node().diskDelayMs(), 2);
    }

    @Override
    public <T> CompletableFuture<T> adopt(CompletableFuture<T> outcome) {
        return ReplicaLoop.super.adopt(outcome);
    }

    @Override
    public boolean isStopped() {
        return stopped || !program.isAlive();
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public CompletableFuture<?> finish(Runnable last) {
        stop();
        return program.loop().blocking(Executors.callable(last));
    }

    @Override
    public long tasksBegun() {
        return tasksEnded + (held == null ? 0 : 1);
    }

    @Override
    public long tasksEnded() {
        return tasksEnded;
    }

    /** As if a task took this long. */
    void stick(long forMs) {
        if (held == null) {
            held = new ArrayList<>();
            stuckSinceMs = scheduler.nowMs();
            scheduler.after(
                    forMs,
                    () -> program.run(() -> {
                        List<Runnable> due = held;
                        held = null;
                        due.forEach(task -> schedule(0, task));
                    }));
        }
    }

    long stuckForMs() {
        return held == null ? 0 : scheduler.nowMs() - stuckSinceMs;
    }

    private void run(Runnable task) {
        if (held != null) {
            held.add(task);
            return;
        }
        tasksEnded++;
        try {
            if (!stopped) {
                task.run();
            }
            if (!isStopped()) {
                afterTask.run();
            }
        } catch (RuntimeException e) {
            if (program.isAlive()) {
                stop();
                onFailure.accept(e);
            }
        }
    }

    private <T> CompletableFuture<T> elsewhere(Callable<T> work, long delayMs, int returnMs) {
        CompletableFuture<T> result = new CompletableFuture<>();
        schedule(delayMs, () -> {
            try {
                T value = work.call();
                schedule(dice.nextInt(returnMs), () -> result.complete(value));
            } catch (Exception e) {
                // A read of a log may lose a race with the deletion of its replica.
                if (!(e instanceof UnreadableException lost && lost.problem().equals("it is missing"))) {
                    program.expect(e);
                }
                if (Refusal.unwrap(e) instanceof DamagedFileException damage) {
                    onDamage.accept(damage);
                }
                execute(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }
}
