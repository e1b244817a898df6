package clickledger.client;

import clickledger.client.Outcome.Status;
import clickledger.client.http.ApiRequest;
import clickledger.client.http.Nodes;
import clickledger.client.http.Response;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends one batch, and then its unconfirmed items again, until each has a final outcome or time is up. */
final class Delivery {
    /** Nodes answer every write within 5 s. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(7);

    private final Nodes nodes;
    private final Batch batch;
    private final Backoff backoff;
    private final Outcome[] outcomes;
    private final CompletableFuture<BatchResult> result = new CompletableFuture<>();
    private int[] unconfirmed;
    private int requests;

    private Delivery(Nodes nodes, Batch batch, Duration timeout) {
        this.nodes = nodes;
        this.batch = batch;
        this.backoff = new Backoff(timeout);
        this.outcomes = new Outcome[batch.size()];
        this.unconfirmed = new int[batch.size()];
        Arrays.setAll(unconfirmed, position -> position);
    }

    static CompletableFuture<BatchResult> start(Nodes nodes, Batch batch, Duration timeout) {
        Delivery delivery = new Delivery(nodes, batch, timeout);
        delivery.send();
        return delivery.result;
    }

    private void send() {
        requests++;
        byte[] body = batch.bodyOf(unconfirmed);
        nodes.send(new ApiRequest("POST", batch.kind.path, "application/x-ndjson", body, ANSWER_TIMEOUT, true))
                .whenComplete((response, failure) -> {
                    try {
                        if (response == null) {
                            setAll(new Outcome(Status.RETRY, "unknown", failure.getMessage()));
                        } else {
                            read(response);
                        }
                        finishOrRetry(response);
                    } catch (RuntimeException e) {
                        result.completeExceptionally(e);
                    }
                });
    }

    private void read(Response response) {
        int status = response.status();
        boolean mayPass = status >= 500 || status == 429 || status == 408;
        JsonNode results = resultsOf(response);
        if (results.isArray() && (mayPass || status == 200 || status == 422)) {
            setAll(Outcome.ACCEPTED);
            for (JsonNode item : results) {
                outcomes[unconfirmed[item.required("index").asInt()]] = new Outcome(
                        Status.valueOf(item.required("status").asString().toUpperCase(Locale.ROOT)),
                        item.path("code").stringValue(null),
                        item.path("detail").stringValue(null));
            }
        } else if (mayPass) {
            setAll(new Outcome(Status.RETRY, "unknown", ApiException.explain(response)));
        } else {
            throw ApiException.of(response);
        }
    }

    private static JsonNode resultsOf(Response response) {
        try {
            return ClientJson.MAPPER.readTree(response.body()).path("results");
        } catch (JacksonException notJson) {
            // A proxy's error page, for one.
            return ClientJson.MAPPER.missingNode();
        }
    }

    private void setAll(Outcome outcome) {
        for (int position : unconfirmed) {
            outcomes[position] = outcome;
        }
    }

    private void finishOrRetry(@Nullable Response response) {
        int left = 0;
        for (int position : unconfirmed) {
            if (outcomes[position].status() == Status.RETRY) {
                unconfirmed[left++] = position;
            }
        }
        if (left == 0 || backoff.expired()) {
            result.complete(new BatchResult(Collections.unmodifiableList(Arrays.asList(outcomes)), requests));
        } else {
            unconfirmed = Arrays.copyOf(unconfirmed, left);
            nodes.schedule(this::send, backoff.nextPauseMs(response));
        }
    }
}
