package clickledger.faults.clients;

import clickledger.faults.history.HistoryEvent;
import clickledger.faults.history.HistoryEvent.Write;
import clickledger.faults.history.SeenOutcome;
import clickledger.faults.history.SentItem;
import clickledger.faults.history.SentItem.Click;
import clickledger.faults.history.SentItem.Verdict;
import clickledger.faults.history.Span;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Sends one request, once, and records what became of each item. */
final class Sender {
    private final ClusterTime time;
    private final Consumer<HistoryEvent> record;
    private final AtomicLong numbers = new AtomicLong();

    Sender(ClusterTime time, Consumer<HistoryEvent> record) {
        this.time = time;
        this.record = record;
    }

    /** The items are all clicks or all verdicts. Each gets an unknown field of {@code paddingBytes}, if any. */
    Write send(Endpoint endpoint, List<SentItem> items, int paddingBytes) {
        long number = numbers.incrementAndGet();
        StringBuilder body = new StringBuilder();
        for (int index = 0; index < items.size(); index++) {
            ObjectNode item = json(items.get(index), Write.tag(number, index));
            body.append(paddingBytes == 0 ? item : item.put("padding", "x".repeat(paddingBytes)));
            body.append('\n');
        }
        String path = items.getFirst() instanceof Click ? "/v1/clicks" : "/v1/verdicts";
        long earliestMs = time.earliestMs();
        long beganNs = System.nanoTime();
        HttpResponse<String> answer;
        try {
            answer = endpoint.post(path, "application/x-ndjson", body.toString());
        } catch (IOException _) {
            answer = null;
        }
        Span span = new Span(endpoint.node(), beganNs, System.nanoTime());
        List<SeenOutcome> outcomes = answer == null
                ? Collections.nCopies(items.size(), SeenOutcome.UNKNOWN)
                : outcomes(answer, items.size());
        if (answer != null && !statusFits(answer, outcomes)) {
            record.accept(
                    new HistoryEvent.Malformed(span, path + " answered " + answer.statusCode() + " " + answer.body()));
        }
        Write write = new Write(span, number, earliestMs, time.latestMs(), items, outcomes);
        record.accept(write);
        return write;
    }

    private static ObjectNode json(SentItem item, String tag) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("click_id", item.clickId());
        return switch (item) {
            case Click click ->
                json.put("advertiser_id", click.advertiser())
                        .put("ad_id", click.ad())
                        .put("event_time", click.eventMs())
                        .put("cost_micros", click.costMicros())
                        .put("source", tag);
            case Verdict verdict ->
                json.put("verdict_id", verdict.verdictId())
                        .put("action", verdict.retracts() ? "retract" : "void")
                        .put("event_time", verdict.eventMs())
                        .put("advertiser_id", verdict.advertiser())
                        .put("reason", tag);
        };
    }

    private static List<SeenOutcome> outcomes(HttpResponse<String> answer, int count) {
        JsonNode body = Endpoint.json(answer);
        if (!body.has("results")) {
            return Collections.nCopies(
                    count,
                    switch (answer.statusCode()) {
                        case 429 -> SeenOutcome.OVERLOADED;
                        case 503 -> SeenOutcome.UNAVAILABLE;
                        default -> SeenOutcome.UNKNOWN;
                    });
        }
        List<SeenOutcome> outcomes = new ArrayList<>(Collections.nCopies(count, SeenOutcome.CONFIRMED));
        for (JsonNode result : body.get("results")) {
            outcomes.set(result.required("index").asInt(), outcome(result));
        }
        return outcomes;
    }

    private static SeenOutcome outcome(JsonNode result) {
        String status = result.required("status").asString();
        return switch (status.equals("retry") ? result.required("code").asString() : status) {
            case "duplicate", "pending" -> SeenOutcome.CONFIRMED;
            case "rejected" -> SeenOutcome.REJECTED;
            case "overloaded" -> SeenOutcome.OVERLOADED;
            case "unavailable" -> SeenOutcome.UNAVAILABLE;
            case "unknown" -> SeenOutcome.UNKNOWN;
            default -> throw new IllegalStateException("an undocumented result: " + result);
        };
    }

    /** A client that reads only the HTTP status must lose nothing. */
    private static boolean statusFits(HttpResponse<String> answer, List<SeenOutcome> outcomes) {
        if (outcomes.stream().anyMatch(SeenOutcome::needsRetry)) {
            return (answer.statusCode() == 429 || answer.statusCode() == 503)
                    && answer.headers().firstValue("Retry-After").isPresent();
        }
        return answer.statusCode() == (outcomes.contains(SeenOutcome.REJECTED) ? 422 : 200);
    }
}
