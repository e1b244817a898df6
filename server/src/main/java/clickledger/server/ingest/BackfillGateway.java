package clickledger.server.ingest;

import clickledger.cluster.machine.NodeThreads;
import clickledger.core.clicks.backfill.PreviewBackfill;
import clickledger.core.clicks.ids.NearTimes;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Bytes;
import clickledger.server.http.Call;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The routes that take old clicks with their true times. They work on a thread of their own, so that no ordinary click waits for them. */
public final class BackfillGateway {
    private static final int MAX_BODY_BYTES = 16 << 20;
    private static final long MAX_BYTES_UNDER_WAY = 16 << 20;

    /** What a request counts for at least, which bounds their number. */
    private static final int LEAST_BYTES = 64 << 10;

    /** For all parts of a request. A search that outlasts this stores its clicks all the same, but no sender would ever hear so. */
    private static final long TIMEOUT_MS = 12_000;

    private static final int RULES_A_PAGE = 10_000;
    private static final Parameter NAME =
            Parameter.required("name", "Stored with each click. A rule on it reverts the backfill.");

    private final NodeServices node;
    private final KnownLayouts layouts = new KnownLayouts();
    private final AtomicLong bytesUnderWay = new AtomicLong();

    /** Admission bounds the queue. */
    private final Executor thread = NodeThreads.own(new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("backfill").daemon().factory()));

    /** What sending would answer. The cost is that of the clicks that would be accepted. */
    record BackfillPreview(@JsonUnwrapped WriteAnswer answer, BigInteger costMicros, List<MatchedRule> rules) {}

    /** The accepted clicks that a standing rule would void. One that {@code hasLimit} voids only those of them that are in a burst. */
    record MatchedRule(long ruleId, long clicks, BigInteger costMicros, boolean hasLimit) {}

    /** The accepted clicks are in no order. */
    private record Outcome(WriteAnswer answer, List<Attempt> accepted) {}

    public BackfillGateway(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/backfill", "Store clicks that are up to 14 days old")
                        .audited()
                        .allow(Role.INGEST)
                        .query(NAME)
                        .takesPackableBatchesOf(Gateway.ClickItem.class, MAX_BODY_BYTES, _ -> requireRoom())
                        .to(
                                WriteAnswer.class,
                                call -> take(call, false)
                                        .thenApply(Outcome::answer)
                                        .thenApply(answer -> OnRejected.FAIL.replyWith(answer, call))),
                Route.post("/v1/backfill/preview", "What this backfill would bill. It changes nothing")
                        .allow(Role.INGEST)
                        .query(NAME)
                        .takesPackableBatchesOf(Gateway.ClickItem.class, MAX_BODY_BYTES, _ -> requireRoom())
                        .to(
                                BackfillPreview.class,
                                call -> take(call, true)
                                        .thenCompose(this::preview)
                                        .thenApply(preview -> Reply.of(
                                                preview.answer().httpStatus(),
                                                Json.CONTENT_TYPE,
                                                Json.write(preview)))));
    }

    private void requireRoom() {
        if (bytesUnderWay.get() >= MAX_BYTES_UNDER_WAY) {
            throw Problem.overloaded("too many backfilled clicks are under way; nothing was stored, so send it again");
        }
    }

    private CompletableFuture<Outcome> take(Call call, boolean preview) {
        String name = Values.backfillName("name", Values.required("name", call.optionalText("name")));
        requireRoom();
        call.noteForAudit("backfill " + name);
        ClickReader reader = new ClickReader(node.spec().currency(), layouts);
        ItemBody body = reader.open(Bytes.of(call.body().copy()), call.header(HttpHeaderNames.CONTENT_TYPE));
        call.takeRoom(body.jsonBytes());
        long bytes = Math.max(LEAST_BYTES, body.jsonBytes());
        ShardMap map = node.shardMap();
        ParsedBatch<ClickPart> batch = new ParsedBatch<>(reader, map, body.jsonBytes());
        bytesUnderWay.addAndGet(bytes);
        return CompletableFuture.supplyAsync(
                        () -> {
                            body.readInto(batch);
                            call.takeRoom(batch.invalidBytes());
                            return new Sending(batch, map, name, preview);
                        },
                        thread)
                .thenCompose(Sending::send)
                .whenComplete((_, _) -> bytesUnderWay.addAndGet(-bytes));
    }

    /** One request. Its answers are taken on the routes' thread. */
    private final class Sending {
        private final ParsedBatch<ClickPart> batch;
        private final ShardMap map;
        private final boolean preview;
        private final Map<ClickPart, List<Attempt>> attempts = new HashMap<>();
        private final List<Attempt> accepted = new ArrayList<>();

        /** A preview stores nothing, so a shard can't see that a row repeats one of an earlier part. */
        private final NearTimes previewed = new NearTimes();

        Sending(ParsedBatch<ClickPart> batch, ShardMap map, String name, boolean preview) {
            this.batch = batch;
            this.map = map;
            this.preview = preview;
            batch.parts()
                    .forEach(routed -> attempts.put(routed.part(), routed.part().backfilledAs(name)));
        }

        CompletableFuture<Outcome> send() {
            return new PartSender<ClickPart>(TIMEOUT_MS, this::send)
                    .send(batch)
                    .all()
                    .thenApplyAsync(
                            results -> new Outcome(WriteAnswer.of(batch.items(), results, false), accepted), thread);
        }

        private void send(ParsedBatch.Routed<ClickPart> routed, long timeoutMs) {
            ClickPart part = routed.part();
            List<Attempt> rows = Objects.requireNonNull(attempts.get(part));
            part.await(CompletableFuture.completedFuture(ShardId.click(routed.shard()))
                    .thenCompose(shard -> ask(shard, part.message(), timeoutMs))
                    .thenApplyAsync(
                            stored -> results(
                                    part, rows, preview ? PreviewBackfill.after(previewed, rows, stored) : stored),
                            thread));
        }

        private CompletableFuture<Stored> ask(ShardId shard, StoreAttempts message, long timeoutMs) {
            Request<Stored> request = preview ? OfKeys.in(map, shard, new PreviewBackfill(message.rows())) : message;
            return node.shards().callLeader(shard, request, timeoutMs);
        }

        private List<WriteAnswer.ItemResult> results(ClickPart part, List<Attempt> rows, Stored stored) {
            for (int item = 0; item < rows.size(); item++) {
                if (stored.status(item) == ItemStatus.ACCEPTED) {
                    accepted.add(rows.get(item));
                }
            }
            List<WriteAnswer.ItemResult> results = new ArrayList<>();
            part.explain(stored, 0, results);
            return results;
        }
    }

    private CompletableFuture<BackfillPreview> preview(Outcome outcome) {
        return matchedRules(outcome.accepted, Long.MAX_VALUE, new ArrayList<>())
                .thenApply(rules -> new BackfillPreview(outcome.answer, cost(outcome.accepted), rules));
    }

    private CompletableFuture<List<MatchedRule>> matchedRules(
            List<Attempt> clicks, long belowId, List<MatchedRule> into) {
        return node.ask(ShardId.CONTROL, new RuleRequests.ListRules(belowId, RULES_A_PAGE))
                .thenComposeAsync(
                        page -> {
                            for (Rule rule : page.rules()) {
                                List<Attempt> matched = rule.retracted() != null
                                                || rule.outcome().state() == Rule.State.FAILED
                                        ? List.of()
                                        : clicks.stream()
                                                .filter(rule.terms().filter()::matches)
                                                .toList();
                                if (!matched.isEmpty()) {
                                    into.add(new MatchedRule(
                                            rule.id(),
                                            matched.size(),
                                            cost(matched),
                                            rule.terms().maxClicksPerMinute() != null));
                                }
                            }
                            return page.rules().size() < RULES_A_PAGE
                                    ? CompletableFuture.completedFuture(into)
                                    : matchedRules(
                                            clicks, page.rules().getLast().id(), into);
                        },
                        thread);
    }

    private static BigInteger cost(List<Attempt> clicks) {
        return BigInteger.valueOf(clicks.stream().mapToLong(Attempt::costMicros).sum());
    }
}
