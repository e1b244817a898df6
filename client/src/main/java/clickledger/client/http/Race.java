package clickledger.client.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One try of a batch or read, and the hedge that may join it. A 200 confirms every item, so the first one wins. Any other answer waits
 * for its rival, which may store what this one rejects. Thread-safe.
 */
public final class Race {
    private static final int OK = 200;

    final CompletableFuture<Response> first = new CompletableFuture<>();
    private final CompletableFuture<Response> answer = new CompletableFuture<>();
    private @Nullable CompletableFuture<Response> hedge;

    Race() {
        Callbacks.whenDone(first, (response, failure) -> {
            Runnable end = () -> {
                if (failure == null) {
                    answer.complete(response);
                } else {
                    answer.completeExceptionally(failure);
                }
            };
            CompletableFuture<Response> rival = hedge();
            if (rival == null || confirmsAll(response)) {
                end.run();
            } else {
                Callbacks.whenDone(rival, (other, otherFailure) -> {
                    if (!confirmsAll(other)) {
                        end.run();
                    }
                });
            }
        });
    }

    /** That of the first try, unless the hedge wins. */
    public CompletableFuture<Response> answer() {
        return answer;
    }

    /** Null unless one was sent. If the answer is no 200, this is complete before it. */
    public synchronized @Nullable CompletableFuture<Response> hedge() {
        return hedge;
    }

    /** Gives the hedge's answer, for the caller to complete; or null if the first try has ended. */
    synchronized @Nullable CompletableFuture<Response> startHedge() {
        if (first.isDone()) {
            return null;
        }
        hedge = new CompletableFuture<>();
        Callbacks.whenDone(hedge, (response, failure) -> {
            if (confirmsAll(response)) {
                answer.complete(response);
            }
        });
        return hedge;
    }

    static boolean confirmsAll(@Nullable Response response) {
        return response != null && response.status() == OK;
    }
}
