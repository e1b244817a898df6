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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The query parameters that reads of ledger shards share. */
public final class LedgerQueries {
    static final Parameter STEP = Parameter.optional("step", "minute (the default), hour, day or month.");
    static final Parameter AD_STEP = Parameter.optional(
            "step", "hour, day or month: a row for each ad in each of them, in order of time and then of ad.");
    public static final Parameter AS_OF =
            Parameter.optional("as_of", "Show the figures as they stood at this earlier watermark.");

    /** So many rows are written as JSON in about the time that handing them to another thread takes. */
    private static final int QUICK_ROWS = 200;

    private LedgerQueries() {}

    /** A route of the dashboard, in JSON or as a download: the same callers may ask both for the same range. */
    public static Route.Builder dashboard(String path, String summary) {
        return Route.get(path, summary)
                .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                .query(AskedRange.FROM, AskedRange.TO, AskedRange.ZONE, AS_OF);
    }

    public static AskedRange range(NodeServices node, Call call) {
        return AskedRange.of(call, node.spec().calendar());
    }

    static CompletableFuture<CountReads.Counts> counts(
            NodeServices node, Call call, AskedRange asked, @Nullable Long adId, Page page) {
        long advertiserId = call.id("advertiser");
        CountReads.Step step = step(call);
        return node.forCall(call)
                .askLedger(
                        advertiserId,
                        new CountReads.ReadCounts(
                                advertiserId,
                                adId,
                                asked.range(),
                                step,
                                call.optionalTimeMs(AS_OF.name()),
                                page,
                                asked.otherZone()));
    }

    /** Where the clocks change, a step is shorter than usual. */
    static long mostWindows(NodeServices node, Call call) {
        TimeRange range = range(node, call).range();
        long shortestMs = TimeUnit.MINUTES.toMillis(
                switch (step(call)) {
                    case MINUTE -> 1;
                    case HOUR -> 30;
                    case DAY -> 12 * 60;
                    case MONTH -> 26 * 24 * 60;
                });
        return range.toMs() / shortestMs - range.fromMs() / shortestMs + 2;
    }

    /** Asks again for as long as the ads are being ranked and the client waits. */
    static CompletableFuture<CountReads.TopAds> topAds(NodeServices node, Call call, TimeRange range, Page page) {
        long advertiserId = call.id("advertiser");
        return node.forCall(call)
                .askLedger(
                        advertiserId,
                        new CountReads.ReadTopAds(advertiserId, range, call.optionalTimeMs(AS_OF.name()), page))
                .thenCompose(top -> top.isUnfinished()
                        ? topAds(node, call, range, new Page(page.limit(), top.nextCursor()))
                        : CompletableFuture.completedFuture(top));
    }

    static CompletableFuture<CountReads.AdSteps> adSteps(NodeServices node, Call call, AskedRange asked, Page page) {
        long advertiserId = call.id("advertiser");
        CountReads.Step step = step(call);
        if (step == CountReads.Step.MINUTE) {
            throw Problem.invalid(
                    "ads are listed by hour, day or month; for minutes, read one ad's counts, or the ledger");
        }
        return node.forCall(call)
                .askLedger(
                        advertiserId,
                        new CountReads.ReadAdSteps(
                                advertiserId,
                                asked.range(),
                                step,
                                call.optionalTimeMs(AS_OF.name()),
                                page,
                                asked.otherZone()));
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

    static boolean hasStep(Call call) {
        return call.optionalText(STEP.name()) != null;
    }

    static CountReads.Step step(Call call) {
        return call.choice(STEP.name(), CountReads.Step.MINUTE);
    }
}
