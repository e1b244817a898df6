import clickledger.client.*;
import tools.jackson.databind.*;

/** Passes the requests of load.py, one a line, to the Java client, and gives its outcomes the shape of a node's answer. */
final ObjectMapper json = new ObjectMapper();

final Map<String, SpendFollower> followers = new ConcurrentHashMap<>();

void main(String[] urls) throws Exception {
    try (var client = ClickLedgerClient.to(urls).token(System.getenv("CLICKLEDGER_TOKEN"))
            .writeTimeout(Duration.ofSeconds(30)).readTimeout(Duration.ofSeconds(30)).open()) {
        for (String line; (line = IO.readln()) != null; ) {
            JsonNode request = json.readTree(line);
            String path = request.get("path").asString();
            (path.startsWith("spend/") ? CompletableFuture.supplyAsync(() -> spend(client, path), Thread::startVirtualThread)
                    : request.get("items").isNull() ? client.getAsync(path).thenApply(body -> "200 " + body) : write(client, path, request.get("items")))
                    .exceptionally(this::failure)
                    .thenAccept(answer -> IO.println(request.get("number") + " " + answer));
        }
    }
}

/** One call of the follower spend/NAME/DAY, which reads columns, as one page. */
String spend(ClickLedgerClient client, String path) {
    var page = json.createObjectNode().put("caught_up", false);
    var rows = page.putArray("ads");
    try {
        Instant watermark = followers.computeIfAbsent(path, _ -> client.spend(LocalDate.parse(path.split("/")[2]))).catchUp(ads -> ads.forEach(ad -> rows.addObject()
                .put("advertiser_id", ad.advertiserId()).put("ad_id", ad.adId()).put("clicks", ad.clicks()).put("voided", ad.voided()).put("cost_micros", ad.costMicros())));
        page.put("caught_up", true).put("watermark", watermark.toString());
    } catch (ApiException | UncheckedIOException e) {
        if (rows.isEmpty()) {
            throw e;
        }
    }
    return "200 " + page;
}

String failure(Throwable e) {
    if (!(e.getCause() instanceof ApiException || e.getCause() instanceof UncheckedIOException)) {
        System.err.println("the client failed: " + e);
    }
    return (e.getCause() instanceof ApiException refusal ? refusal.status() : 0) + " " + json.createObjectNode().put("detail", e.toString());
}

CompletableFuture<String> write(ClickLedgerClient client, String path, JsonNode items) {
    var outcomes = new ArrayList<CompletableFuture<Outcome>>();
    for (JsonNode item : items) {
        String id = item.get("click_id").asString();
        Instant time = item.get("event_time").isNull() ? null : Instant.ofEpochMilli(item.get("event_time").asLong());
        Long advertiser = item.get("advertiser_id").isNull() ? null : item.get("advertiser_id").asLong();
        if (item.has("verdict_id")) {
            var action = Verdict.Action.valueOf(item.get("action").asString().toUpperCase(Locale.ROOT));
            outcomes.add(client.submit(new Verdict(item.get("verdict_id").asString(), id, action, item.get("reason").asString(), time, advertiser, null)));
        } else {
            var click = new Click(id, advertiser, item.get("ad_id").asLong(), time, item.get("cost_micros").asLong(), item.get("source").stringValue(null));
            outcomes.add(path.contains("=") ? client.backfill(path.split("=")[1], click) : client.submit(click));
        }
    }
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new)).thenApply(_ -> {
        var answer = json.createObjectNode().put("accepted", 0);
        var results = answer.putArray("results");
        for (int i = 0; i < outcomes.size(); i++) {
            Outcome outcome = outcomes.get(i).join();
            String status = outcome.status().name().toLowerCase(Locale.ROOT);
            answer.put(status, answer.path(status).asInt() + 1);
            if (!status.equals("accepted")) {
                results.addObject().put("index", i).put("status", status).put("detail", outcome.detail())
                        .put("code", status.equals("retry") && "overloaded".equals(outcome.code()) ? "unavailable" : outcome.code());
            }
        }
        return (answer.has("retry") ? 503 : answer.has("rejected") ? 422 : 200) + " " + answer;
    });
}
