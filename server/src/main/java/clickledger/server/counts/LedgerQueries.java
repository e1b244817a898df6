package clickledger.server.counts;

import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The query parameters that reads of ledger shards share. */
public final class LedgerQueries {
    public static final Parameter FROM = Parameter.required("from", "Windows that start at or after this time.");
    public static final Parameter TO = Parameter.required("to", "Windows that start before this time.");

    public static final Parameter STEP =
            Parameter.optional("step", "minute (the default), hour or day. Hours and days begin in the billing zone.");
    public static final Parameter AS_OF =
            Parameter.optional("as_of", "Show the figures as they stood at this earlier watermark.");

    /** So many rows are written as JSON in about the time that handing them to another thread takes. */
    private static final int QUICK_ROWS = 200;

    private LedgerQueries() {}

    /** A route of the dashboard, in JSON or as a download: the same callers may ask both for the same range. */
    public static Route.Builder dashboard(String path, String summary) {
        return Route.get(path, summary)
                .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                .query(FROM, TO, AS_OF);
    }

    public static CountReads.ReadCounts counts(Call call, @Nullable Long adId, Page page) {
        return new CountReads.ReadCounts(
                call.id("advertiser"), adId, range(call), step(call), call.optionalTimeMs(AS_OF.name()), page);
    }

    /** Where the clocks change, an hour or a day is shorter than usual. */
    static long mostWindows(Call call) {
        TimeRange range = range(call);
        long shortestMs = TimeUnit.MINUTES.toMillis(
                switch (step(call)) {
                    case MINUTE -> 1;
                    case HOUR -> 30;
                    case DAY -> 12 * 60;
                });
        return range.toMs() / shortestMs - range.fromMs() / shortestMs + 2;
    }

    /** Asks again for as long as the ads are being ranked and the client waits. */
    static CompletableFuture<CountReads.TopAds> topAds(NodeServices node, Call call, Page page) {
        long advertiserId = call.id("advertiser");
        return node.forCall(call)
                .askLedger(
                        advertiserId,
                        new CountReads.ReadTopAds(advertiserId, range(call), call.optionalTimeMs(AS_OF.name()), page))
                .thenCompose(top -> top.isUnfinished()
                        ? topAds(node, call, new Page(page.limit(), top.nextCursor()))
                        : CompletableFuture.completedFuture(top));
    }

    public static TimeRange range(Call call) {
        return range(call.timeMs(FROM.name()), call.timeMs(TO.name()));
    }

    /** An end that is not given is open. */
    public static TimeRange optionalRange(Call call) {
        return range(
                Objects.requireNonNullElse(call.optionalTimeMs(FROM.name()), TimeRange.ALL.fromMs()),
                Objects.requireNonNullElse(call.optionalTimeMs(TO.name()), TimeRange.ALL.toMs()));
    }

    /** The ledger shards make and check their own cursors. */
    public static Page page(Call call) {
        return new Page(call.limit(), call.optionalText(Parameter.CURSOR.name()));
    }

    /**
     * Makes a page into its view. A long one first leaves the thread that brought it, which carries replication or is a
     * shard's loop, and would be held up for milliseconds while the view is written.
     */
    public static <V> CompletableFuture<V> view(List<?> rows, Supplier<V> view) {
        return rows.size() > QUICK_ROWS
                ? CompletableFuture.supplyAsync(view, RenderPool.EXECUTOR)
                : CompletableFuture.completedFuture(view.get());
    }

    private static CountReads.Step step(Call call) {
        return call.choice(STEP.name(), CountReads.Step.MINUTE);
    }

    private static TimeRange range(long fromMs, long toMs) {
        if (fromMs > toMs) {
            throw Problem.invalid("from is after to");
        }
        return new TimeRange(fromMs, toMs);
    }
}
