package clickledger.server.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.cluster.machine.NodeThreads;
import clickledger.core.replica.Refusal;
import clickledger.server.http.Bytes;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Takes the requests of a route that no click may wait for. They are parsed on a thread of their own, within a budget of memory. */
final class SideIntake {
    static final int MAX_BODY_BYTES = 16 << 20;

    private static final long MAX_BYTES_UNDER_WAY = 16 << 20;

    /** What a request counts for at least, which bounds their number. */
    private static final int LEAST_BYTES = 4 << 10;

    private static final long SHORTEST_TRY_MS = 500;

    /** A part's time ends so long before the call's, so that it can still say that nothing was stored. */
    private static final long TO_REPORT_MS = 200;

    private final NodeServices node;
    private final String items;
    private final AtomicLong bytesUnderWay = new AtomicLong();

    /** Each request has one task at a time, so admission bounds the queue. */
    private final Executor thread;

    /** What was read of a request, and the results of its items that were not accepted. */
    record Taken<P extends ItemGroup>(ParsedBatch<P> batch, List<ItemResult> results) {
        WriteAnswer answer() {
            return WriteAnswer.of(batch.items(), results, false);
        }
    }

    /** Hands a part to its shards within so many ms, and gives the results of its items that were not accepted. */
    interface Sender<P> {
        CompletableFuture<List<ItemResult>> send(P part, long leftMs);
    }

    /** @param items what a refusal and the thread call them */
    SideIntake(NodeServices node, String items) {
        this.node = node;
        this.items = items;
        thread = NodeThreads.own(new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(items).daemon().factory()));
    }

    Executor thread() {
        return thread;
    }

    void requireRoom() {
        if (bytesUnderWay.get() >= MAX_BYTES_UNDER_WAY) {
            throw Problem.overloaded("too many " + items + " are under way; nothing was stored, so send it again");
        }
    }

    /** It completes on the thread. */
    <P extends ItemGroup> CompletableFuture<Taken<P>> take(Call call, ItemReader<P> reader, Sender<P> sender) {
        requireRoom();
        String contentType = call.header(HttpHeaderNames.CONTENT_TYPE);
        BodyFormat format = BodyFormat.of(contentType);
        Bytes body = Bytes.of(call.body().copy());
        ParsedBatch<P> batch = new ParsedBatch<>(reader, node.shardMap(), body.length());
        long bytes = Math.max(LEAST_BYTES, body.length());
        bytesUnderWay.addAndGet(bytes);
        return CompletableFuture.runAsync(
                        () -> {
                            BatchParser.parse(BodyFormat.toUtf8(body, contentType), format, batch);
                            call.takeRoom(batch.invalidBytes());
                        },
                        thread)
                .thenComposeAsync(
                        _ -> new PartSender<P>(
                                        call.leftMs() - TO_REPORT_MS,
                                        (routed, leftMs) -> send(routed.part(), leftMs, sender))
                                .send(batch)
                                .inTimeFor(call, thread),
                        thread)
                .thenApply(results -> new Taken<>(batch, new ArrayList<>(results)))
                .whenComplete((_, _) -> bytesUnderWay.addAndGet(-bytes));
    }

    private static <P extends ItemGroup> void send(P part, long leftMs, Sender<P> sender) {
        if (leftMs < SHORTEST_TRY_MS) {
            part.refused(new Refusal(Refusal.Code.OVERLOADED, "no time was left for it; send it again"));
        } else {
            part.await(completedFuture(part).thenCompose(_ -> sender.send(part, leftMs)));
        }
    }
}
