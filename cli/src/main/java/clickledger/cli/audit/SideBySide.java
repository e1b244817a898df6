package clickledger.cli.audit;

import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs an export's parts, a few at a time, and stops all at the first failure. */
final class SideBySide {
    private static final int THREADS = 12;

    interface Part {
        void run() throws IOException;
    }

    private SideBySide() {}

    static void run(List<Part> parts) throws IOException {
        try (ExecutorService threads = Executors.newFixedThreadPool(
                THREADS, Thread.ofPlatform().name("export-", 0).factory())) {
            ExecutorCompletionService<Part> running = new ExecutorCompletionService<>(threads);
            parts.stream()
                    .<Callable<Part>>map(part -> () -> {
                        part.run();
                        return part;
                    })
                    .forEach(running::submit);
            try {
                for (int left = parts.size(); left > 0; left--) {
                    running.take().get();
                }
            } catch (ExecutionException failure) {
                threads.shutdownNow();
                throw new IOException(Refusal.unwrap(failure).getMessage(), failure);
            } catch (InterruptedException _) {
                threads.shutdownNow();
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the export was stopped");
            }
        }
    }
}
