package clickledger.bench.rig.past;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Work on one large folder. A folder gains or loses one name at a time, so only different folders can overlap. */
public interface Step {
    void run() throws IOException;

    static void runSideBySide(List<Step> steps) {
        try (ExecutorService pool = Executors.newFixedThreadPool(
                steps.size(), Thread.ofPlatform().name("folder-", 0).factory())) {
            CompletableFuture.allOf(
                            steps.stream().map(step -> start(step, pool)).toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private static CompletableFuture<Void> start(Step step, Executor pool) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        step.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                pool);
    }
}
