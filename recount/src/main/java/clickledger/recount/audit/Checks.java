package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checks that don't depend on each other. They run side by side, on databases that share the limits, and fail as if they had run in turn. */
final class Checks {
    private final List<Consumer<Database>> checks = new ArrayList<>();
    private final AtomicInteger next = new AtomicInteger();
    private final NavigableMap<Integer, RuntimeException> failures = new ConcurrentSkipListMap<>();

    void add(Consumer<Database> check) {
        checks.add(check);
    }

    /** Call it once. */
    void run(Limits limits, Scratch scratch) {
        int workers = Math.clamp(checks.size(), 1, limits.threads());
        try (ExecutorService pool = Executors.newFixedThreadPool(
                workers, Thread.ofPlatform().name("verify-", 0).factory())) {
            IntStream.range(0, workers)
                    .mapToObj(worker -> CompletableFuture.runAsync(
                            () -> {
                                try (Database database =
                                        new Database(limits.sharedBy(workers), scratch.resolve("spill-" + worker))) {
                                    work(database);
                                }
                            },
                            pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        if (!failures.isEmpty()) {
            throw failures.firstEntry().getValue();
        }
    }

    /** Every check before one that fails has been taken, and is run to its end. */
    private void work(Database database) {
        while (failures.isEmpty()) {
            int index = next.getAndIncrement();
            if (index >= checks.size()) {
                return;
            }
            try {
                checks.get(index).accept(database);
            } catch (RuntimeException failure) {
                failures.put(index, failure);
            }
        }
    }
}
