package clickledger.cli.files;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import tools.jackson.databind.JsonNode;

/** Finds the clicks that voids would name. Rows that wait share a request, and one that it leaves unread is asked for alone. */
final class ClickNames {
    private static final int ROWS_A_REQUEST = 200;

    /** Two clicks fit a row equally, so its void would be rejected. */
    static final class Tie extends RuntimeException {
        Tie() {
            super("two clicks with this click_id fit it equally; give the exact event_time of one");
        }
    }

    private record Asked(Verdict row, CompletableFuture<Optional<NamedClick>> answer) {}

    /** Its caller bounds the rows that are under way. */
    private final BlockingQueue<Asked> waiting = new LinkedBlockingQueue<>();

    private final ClickLedgerClient client;
    private final VoidListings threads;

    ClickNames(ClickLedgerClient client, VoidListings threads) {
        this.client = client;
        this.threads = threads;
    }

    /** Empty if it names none that it can reach. It fails with {@link Tie} if it names two. */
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
            // An id is malformed, or the search took too long. Alone, each row meets only its own trouble.
            batch.forEach(this::readAlone);
        } catch (RuntimeException failure) {
            batch.forEach(asked -> asked.answer().completeExceptionally(failure));
        }
    }

    private void readTogether(List<Asked> batch) {
        Map<Integer, Optional<NamedClick>> read =
                lookUp(client, batch.stream().map(Asked::row).toList());
        for (int index = 0; index < batch.size(); index++) {
            if (read.containsKey(index)) {
                batch.get(index).answer().complete(read.get(index));
            } else {
                readAlone(batch.get(index));
            }
        }
    }

    /** By the rows' places, without those that are left unread. */
    static Map<Integer, Optional<NamedClick>> lookUp(ClickLedgerClient client, List<Verdict> rows) {
        JsonNode found = client.postRepeatable(
                "/v1/clicks/lookup",
                Map.of("clicks", rows.stream().map(ClickNames::nameOf).toList()));
        Map<Integer, Optional<NamedClick>> read = new HashMap<>();
        for (int index = 0; index < rows.size(); index++) {
            read.put(index, Optional.empty());
        }
        found.required("clicks")
                .forEach(
                        click -> read.put(click.required("index").intValue(), Optional.of(NamedClick.ofLookup(click))));
        found.required("unread").forEach(index -> read.remove(index.intValue()));
        return read;
    }

    private static Map<String, String> nameOf(Verdict row) {
        Map<String, String> name = new HashMap<>(Map.of("click_id", row.clickId()));
        if (row.eventTime() != null) {
            name.put("event_time", Long.toString(row.eventTime().toEpochMilli()));
        }
        if (row.advertiserId() != null) {
            name.put("advertiser_id", row.advertiserId().toString());
        }
        return name;
    }

    private void readAlone(Asked asked) {
        var _ = asked.answer().completeAsync(() -> findAlone(asked.row()), threads.rowThreads());
    }

    private Optional<NamedClick> findAlone(Verdict row) {
        // Only a tie leaves a request's one name unread.
        return lookUp(client, List.of(row)).values().stream().findAny().orElseThrow(Tie::new);
    }
}
