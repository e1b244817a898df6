package clickledger.core.clicks;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Counts the voids that a leader has let in to wait for their clicks, and that its applied state may not show yet. */
final class QueuedWaits {
    private record Queued(List<String> clickIds, CompletableFuture<?> answer) {}

    private final ArrayDeque<Queued> requests = new ArrayDeque<>();
    private final Map<String, Integer> voidsById = new HashMap<>();

    /** Takes the click id of each such void of a request. */
    void add(List<String> clickIds, CompletableFuture<?> answer) {
        if (!clickIds.isEmpty()) {
            requests.add(new Queued(clickIds, answer));
            clickIds.forEach(id -> voidsById.merge(id, 1, Integer::sum));
        }
    }

    /** Also lets go of the requests that have their answer. */
    int of(String clickId) {
        while (!requests.isEmpty() && requests.getFirst().answer().isDone()) {
            for (String id : requests.removeFirst().clickIds()) {
                voidsById.computeIfPresent(id, (_, voids) -> voids == 1 ? null : voids - 1);
            }
        }
        return voidsById.getOrDefault(clickId, 0);
    }
}
