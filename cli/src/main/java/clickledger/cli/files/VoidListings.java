package clickledger.cli.files;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Reads the voids on click ids. Those that wait share a request, so a live pipe's row is never held back. */
final class VoidListings implements AutoCloseable {
    private static final int IDS_A_REQUEST = 200;
    private static final int REQUESTS_AT_ONCE = 4;
    private static final int ROWS_AT_ONCE = 16;

    /** One of the ids is malformed, or a proxy takes no such body. */
    private static final Set<Integer> READ_SINGLY = Set.of(400, 413);

    /** As long as the client tries a write, so that a file rides out the same outages as its verdicts would. */
    private static final long PATIENCE_NS = TimeUnit.MINUTES.toNanos(10);

    private record Asked(String clickId, long atNs, CompletableFuture<ListedVoids> answer) {
        boolean isOverdue() {
            return System.nanoTime() - atNs > PATIENCE_NS;
        }
    }

    /** Its callers bound the rows that are under way. */
    private final BlockingQueue<Asked> waiting = new LinkedBlockingQueue<>();

    private final ExecutorService requests = pool("void-listings", REQUESTS_AT_ONCE);
    private final ExecutorService rows = pool("void-rows", ROWS_AT_ONCE);

    CompletableFuture<ListedVoids> read(ClickLedgerClient client, String clickId) {
        Asked asked = new Asked(clickId, System.nanoTime(), new CompletableFuture<>());
        queue(client, asked);
        return asked.answer();
    }

    /** Sends a row once its id's voids are read. That may block, and a read that fails is the row's outcome. */
    CompletableFuture<Outcome> thenSend(
            ClickLedgerClient client, String clickId, Function<ListedVoids, CompletableFuture<Outcome>> send) {
        return read(client, clickId).thenComposeAsync(send, rows).exceptionally(VoidListings::outcomeOf);
    }

    /** For other requests that rows share. */
    Executor requestThreads() {
        return requests;
    }

    /** For a row's further reads, which block. */
    Executor rowThreads() {
        return rows;
    }

    @Override
    public void close() {
        requests.shutdownNow();
        rows.shutdownNow();
    }

    private void queue(ClickLedgerClient client, Asked asked) {
        waiting.add(asked);
        requests.execute(() -> readWaiting(client));
    }

    private void readWaiting(ClickLedgerClient client) {
        List<Asked> batch = new ArrayList<>();
        if (waiting.drainTo(batch, IDS_A_REQUEST) == 0) {
            return;
        }
        try {
            readTogether(client, batch);
        } catch (RuntimeException failure) {
            if (failure instanceof ApiException refusal && READ_SINGLY.contains(refusal.status())) {
                batch.forEach(asked -> rows.execute(() -> readSingly(client, asked)));
            } else {
                retryOrFail(client, batch, failure);
            }
        }
    }

    private void readTogether(ClickLedgerClient client, List<Asked> batch) {
        Map<String, ListedVoids> found = new HashMap<>();
        client.postRepeatable(
                        "/v1/verdicts/lookup",
                        Map.of("click_ids", batch.stream().map(Asked::clickId).toList()))
                .required("lists")
                .valueStream()
                .map(ListedVoids::of)
                .forEach(listed -> found.put(listed.clickId(), listed));
        for (Asked asked : batch) {
            ListedVoids listed = found.get(asked.clickId());
            if (listed == null) {
                queue(client, asked);
            } else {
                asked.answer().complete(listed);
            }
        }
    }

    private void readSingly(ClickLedgerClient client, Asked asked) {
        try {
            asked.answer().complete(ListedVoids.read(client, asked.clickId()));
        } catch (RuntimeException failure) {
            retryOrFail(client, List.of(asked), failure);
        }
    }

    private void retryOrFail(ClickLedgerClient client, List<Asked> batch, RuntimeException failure) {
        List<Asked> failed = new ArrayList<>(batch);
        if (failure instanceof ApiException refusal && refusal.isTemporary()) {
            if (batch.stream().noneMatch(Asked::isOverdue)) {
                batch.forEach(asked -> queue(client, asked));
                return;
            }
            // Or each request behind this one would wait out a time limit of its own.
            waiting.drainTo(failed);
        }
        failed.forEach(asked -> asked.answer().completeExceptionally(failure));
    }

    static Outcome outcomeOf(Throwable thrown) {
        Throwable cause = Refusal.unwrap(thrown);
        if (!(cause instanceof ApiException failure) || failure.status() == 401 || failure.status() == 403) {
            throw new CompletionException(cause);
        }
        return "invalid".equals(failure.code())
                ? new Outcome(Outcome.Status.REJECTED, "invalid", failure.getMessage())
                : new Outcome(Outcome.Status.RETRY, "unknown", "can't read its voids: " + failure.getMessage());
    }

    private static ExecutorService pool(String name, int threads) {
        return Executors.newFixedThreadPool(
                threads, Thread.ofVirtual().name(name).factory());
    }
}
