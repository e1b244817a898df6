package clickledger.cli.files;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Finds the clicks that voids would name. Rows that wait share a request, and one that it leaves unread is read alone. */
final class ClickNames {
    private static final int ROWS_A_REQUEST = 200;

    private record Asked(Verdict row, CompletableFuture<Optional<NamedClick>> answer) {}

    /** Its caller bounds the rows that are under way. */
    private final BlockingQueue<Asked> waiting = new LinkedBlockingQueue<>();

    private final ClickLedgerClient client;
    private final VoidListings threads;
    private final Instant now;

    ClickNames(ClickLedgerClient client, VoidListings threads, Instant now) {
        this.client = client;
        this.threads = threads;
        this.now = now;
    }

    /** Empty if it names none that it can reach. */
    CompletableFuture<Optional<NamedClick>> find(Verdict row) {
        Asked asked = new Asked(row, new CompletableFuture<>());
        waiting.add(asked);
        threads.requestThreads().execute(this::readWaiting);
        return asked.answer();
    }

    private void readWaiting() {
        List<Asked> batch = new ArrayList<>();
        if (waiting.drainTo(batch, ROWS_A_REQUEST) == 0) {
            return;
        }
        try {
            readTogether(batch);
        } catch (ApiException _) {
            // An id is malformed, the search took too long, or the upgrade is not finished. Alone, each row meets only
            // its own trouble.
            batch.forEach(this::readAlone);
        } catch (RuntimeException failure) {
            batch.forEach(asked -> asked.answer().completeExceptionally(failure));
        }
    }

    private void readTogether(List<Asked> batch) {
        JsonNode found = client.postRepeatable(
                "/v1/clicks/lookup",
                Map.of(
                        "clicks",
                        batch.stream().map(asked -> nameOf(asked.row())).toList()));
        Set<Integer> unread =
                found.required("unread").valueStream().map(JsonNode::intValue).collect(Collectors.toSet());
        Map<Integer, JsonNode> clicks = new HashMap<>();
        found.required("clicks")
                .forEach(click -> clicks.put(click.required("index").intValue(), click));
        for (int index = 0; index < batch.size(); index++) {
            Asked asked = batch.get(index);
            if (unread.contains(index)) {
                readAlone(asked);
            } else {
                asked.answer()
                        .complete(Optional.ofNullable(clicks.get(index))
                                .filter(click -> !NamedClick.isAnothers(
                                        click, asked.row().advertiserId()))
                                .map(NamedClick::ofLookup));
            }
        }
    }

    private static Map<String, String> nameOf(Verdict row) {
        return row.eventTime() == null
                ? Map.of("click_id", row.clickId())
                : Map.of(
                        "click_id",
                        row.clickId(),
                        "event_time",
                        Long.toString(row.eventTime().toEpochMilli()));
    }

    private void readAlone(Asked asked) {
        var _ = asked.answer().completeAsync(() -> NamedClick.inReach(client, asked.row(), now), threads.rowThreads());
    }
}
