package clickledger.bench.traffic;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Goes through all of a run's attempts again, on several threads. */
public final class Slices {
    /** The work on the attempts with numbers from {@code from} up to {@code end}. */
    public interface Work<T> {
        T on(long from, long end);
    }

    private Slices() {}

    public static <T> List<T> map(long attempts, int maxThreads, Work<T> work) {
        int threads = Math.min(maxThreads, Runtime.getRuntime().availableProcessors());
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("load-replay-", 0).daemon().factory())) {
            List<CompletableFuture<T>> slices = IntStream.range(0, threads)
                    .mapToObj(slice -> CompletableFuture.supplyAsync(
                            () -> work.on(attempts * slice / threads, attempts * (slice + 1) / threads), pool))
                    .toList();
            return slices.stream().map(CompletableFuture::join).toList();
        }
    }
}
