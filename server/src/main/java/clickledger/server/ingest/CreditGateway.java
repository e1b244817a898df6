package clickledger.server.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.cluster.machine.NodeThreads;
import clickledger.core.credits.Credit;
import clickledger.core.credits.CreditRequests;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Bytes;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The routes that take credits and charges. They work on a thread of their own, so that no click waits for them. */
public final class CreditGateway {
    private static final int MAX_BODY_BYTES = 16 << 20;
    private static final long MAX_BYTES_UNDER_WAY = 16 << 20;

    /** What a request counts for at least, which bounds their number. */
    private static final int LEAST_BYTES = 4 << 10;

    private static final long SHORTEST_TRY_MS = 500;

    /** A part's time ends so long before the call's, so that it can still say that nothing was stored. */
    private static final long TO_REPORT_MS = 200;

    private final NodeServices node;
    private final AtomicLong bytesUnderWay = new AtomicLong();

    /** Each request has one task at a time, so admission bounds the queue. */
    private final Executor thread = NodeThreads.own(new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("credits").daemon().factory()));

    /** What {@link CreditReader} takes, for the API description. */
    record CreditItem(
            String creditId,
            Id advertiserId,
            long amountMicros,
            Credit.Kind kind,
            String reason,
            @Nullable String publicReason,
            @Nullable Id adId,
            @Nullable LocalDate servicePeriod,
            @Nullable String currency,
            @Nullable String note) {}

    /** What sending would answer. The sums are of the items that would be accepted, and neither is negative. */
    record CreditPreview(@JsonUnwrapped WriteAnswer answer, BigInteger creditedMicros, BigInteger chargedMicros) {}

    public CreditGateway(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.post("/v1/credits", "Credit or charge advertisers on their next invoice")
                        .audited()
                        .allow(Role.CREDITS)
                        .query(DeclaredNames.PARAMETER)
                        .takesBatchesOf(CreditItem.class, MAX_BODY_BYTES, _ -> requireRoom())
                        .to(
                                WriteAnswer.class,
                                call -> take(call, false)
                                        .thenApply(Sending::answer)
                                        .thenApply(answer ->
                                                Reply.of(answer.httpStatus(), Json.CONTENT_TYPE, answer.toJson()))),
                Route.post("/v1/credits/preview", "What these credits would do. It changes nothing")
                        .allow(Role.CREDITS, Role.FINANCE)
                        .query(DeclaredNames.PARAMETER)
                        .takesBatchesOf(CreditItem.class, MAX_BODY_BYTES, _ -> requireRoom())
                        .to(
                                CreditPreview.class,
                                call -> take(call, true)
                                        .thenApply(Sending::preview)
                                        .thenApply(preview -> Reply.of(
                                                preview.answer().httpStatus(),
                                                Json.CONTENT_TYPE,
                                                Json.write(preview)))));
    }

    private void requireRoom() {
        if (bytesUnderWay.get() >= MAX_BYTES_UNDER_WAY) {
            throw Problem.overloaded("too many credits are under way; nothing was stored, so send it again");
        }
    }

    private CompletableFuture<Sending> take(Call call, boolean preview) {
        requireRoom();
        String contentType = call.header(HttpHeaderNames.CONTENT_TYPE);
        BodyFormat format = BodyFormat.of(contentType);
        Bytes body = Bytes.of(call.body().copy());
        Sending sending = new Sending(call, preview, body.length());
        long bytes = Math.max(LEAST_BYTES, body.length());
        bytesUnderWay.addAndGet(bytes);
        return CompletableFuture.runAsync(
                        () -> {
                            BatchParser.parse(BodyFormat.toUtf8(body, contentType), format, sending.batch);
                            call.takeRoom(sending.batch.invalidBytes());
                        },
                        thread)
                .thenComposeAsync(_ -> sending.send(), thread)
                .whenComplete((_, _) -> bytesUnderWay.addAndGet(-bytes));
    }

    /** One request. */
    private final class Sending {
        private final Call call;
        private final boolean preview;
        private final ParsedBatch<CreditPart> batch;
        private final List<ItemResult> results = new ArrayList<>();

        Sending(Call call, boolean preview, int bodyBytes) {
            this.call = call;
            this.preview = preview;
            CreditReader reader = new CreditReader(node.spec().currency(), DeclaredNames.of(call, CreditReader.FIELDS));
            batch = new ParsedBatch<>(reader, node.shardMap(), bodyBytes);
        }

        CompletableFuture<Sending> send() {
            long leftMs = call.leftMs() - TO_REPORT_MS;
            return new PartSender<CreditPart>(leftMs, (routed, timeoutMs) -> send(routed.part(), timeoutMs))
                    .send(batch)
                    .inTimeFor(call, thread)
                    .thenApply(all -> {
                        results.addAll(all);
                        return this;
                    });
        }

        private void send(CreditPart part, long leftMs) {
            if (leftMs < SHORTEST_TRY_MS) {
                part.refused(new Refusal(Refusal.Code.OVERLOADED, "no time was left for it; send it again"));
                return;
            }
            part.await(completedFuture(part.credits())
                    .thenCompose(credits -> ShardQueue.callLeader(
                            node.shards(),
                            ShardId.CONTROL,
                            CreditRequests.Store.of(call.caller().name(), credits, preview),
                            leftMs))
                    .thenApplyAsync(
                            outcomes -> outcomes.notAccepted().stream()
                                    .map(part::resultOf)
                                    .toList(),
                            thread));
        }

        WriteAnswer answer() {
            return WriteAnswer.of(batch.items(), results, false);
        }

        /** Nothing was stored, so the shard could not see that an item repeats the id of an earlier part's. */
        CreditPreview preview() {
            BitSet notAccepted = new BitSet();
            results.forEach(result -> notAccepted.set(result.index()));
            Map<String, Credit> accepted = new HashMap<>();
            for (ParsedBatch.Routed<CreditPart> routed : batch.parts()) {
                CreditPart part = routed.part();
                for (int item = 0; item < part.items(); item++) {
                    Credit credit = part.credits().get(item);
                    Credit first =
                            notAccepted.get(part.indexOf(item)) ? null : accepted.putIfAbsent(credit.id(), credit);
                    if (first != null) {
                        results.add(part.resultOf(CreditRequests.NotAccepted.ofRepeat(item, first, credit)));
                    }
                }
            }
            return new CreditPreview(answer(), sum(accepted.values(), 1), sum(accepted.values(), -1));
        }

        private static BigInteger sum(Collection<Credit> credits, int sign) {
            return credits.stream()
                    .map(credit -> BigInteger.valueOf(Math.max(0, sign * credit.amountMicros())))
                    .reduce(BigInteger.ZERO, BigInteger::add);
        }
    }
}
