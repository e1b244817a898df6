package clickledger.recount;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs numbered tasks side by side. No thread outlasts a call, and their work counts as the caller's {@link RecountProgress}. */
record RecountWorkers(int threads) {
    interface Task {
        void run(int number) throws IOException;
    }

    /** After a failure it begins no further task, and throws that. */
    void run(int tasks, Task task) {
        AtomicInteger next = new AtomicInteger();
        Runnable work = RecountProgress.shared(() -> {
            try {
                for (int number = next.getAndIncrement(); number < tasks; number = next.getAndIncrement()) {
                    task.run(number);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                next.set(tasks);
            }
        });
        // The name tells the node that they give way to clicks.
        try (ExecutorService pool = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("recount-", 1).daemon().factory())) {
            List<CompletableFuture<Void>> running = new ArrayList<>();
            while (running.size() < Math.min(threads, tasks)) {
                running.add(CompletableFuture.runAsync(work, pool));
            }
            running.forEach(RecountWorkers::await);
        }
    }

    private static void await(CompletableFuture<Void> work) {
        try {
            work.get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the recount was stopped");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        }
    }
}
