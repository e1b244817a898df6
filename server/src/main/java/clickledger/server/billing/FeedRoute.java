package clickledger.server.billing;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.counts.LedgerRoutes.Entry;
import clickledger.server.http.Call;
import clickledger.server.http.Gzip;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The feed of all ledger entries. Its cursor holds a place in each ledger shard's own feed, and no node keeps any. */
public final class FeedRoute {
    /** The most that a page of columns holds, from all shards together. */
    public static final int MAX_COLUMN_ROWS = 60_000;

    private static final int ROWS_OF_ONE_SHARD = 10_000;

    /** What an entry takes in the heap until it is packed. */
    private static final int ENTRY_BYTES = 300;

    private static final Parameter SINCE =
            Parameter.optional("since", "With no cursor, begin with the entries recorded from this time on.");

    private final NodeServices node;

    /**
     * A page of the feed.
     *
     * @param nextCursor never null, since the feed has no end
     * @param watermark null unless caught up; then every change stamped before it is in this page or an earlier one
     */
    record Feed(
            List<Entry> entries,
            String nextCursor,
            boolean caughtUp,
            @Nullable Instant watermark) {}

    public FeedRoute(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                route("", "Every ledger entry exactly once, from where a cursor left off")
                        .paged()
                        .to(
                                Feed.class,
                                call -> start(call)
                                        .thenCompose(
                                                cursor -> new Reading(node.forCall(call), cursor, call.limit()).fill())
                                        .thenApplyAsync(
                                                feed -> Gzip.ifAccepted(call, Reply.json(feed)), RenderPool.EXECUTOR)),
                route("/columns", "The same as columns, for the command")
                        .query(Parameter.CURSOR)
                        .rowsOfUpTo(ENTRY_BYTES * MAX_COLUMN_ROWS / Call.MAX_LIMIT)
                        .to(ColumnPage.CONTENT_TYPE, this::columns),
                route("/{shard}/columns", "One ledger shard's entries of a period as columns, for the command")
                        .query(Parameter.required("period", "The period that they are billed to."), Parameter.CURSOR)
                        .to(ColumnPage.CONTENT_TYPE, this::columnsOfShard));
    }

    private static Route.Builder route(String suffix, String summary) {
        return Route.get("/v1/feed" + suffix, summary)
                .audited()
                .allow(Role.FINANCE)
                .query(SINCE);
    }

    private CompletableFuture<Reply> columns(Call call) {
        int limit = fittingRows(call, MAX_COLUMN_ROWS);
        return start(call)
                .thenCompose(cursor -> new FeedWaves(node.forCall(call), cursor, limit).fill())
                .thenApply(Reply::columns);
    }

    private CompletableFuture<Reply> columnsOfShard(Call call) {
        ShardId shard = node.shardNamed(call.text("shard"), node.shardMap().ledgerShards());
        int period = call.period("period");
        int limit = fittingRows(call, ROWS_OF_ONE_SHARD);
        String cursor = call.optionalText("cursor");
        return (cursor == null ? startOf(shard, call) : CompletableFuture.completedFuture(cursor))
                .thenCompose(place -> node.forCall(call).ask(shard, readAt(place, limit)))
                .thenApplyAsync(
                        read -> {
                            ColumnWriter page = EntryColumns.newPage();
                            for (LedgerEntry entry : read.entries()) {
                                if (entry.billingPeriod() == period) {
                                    EntryColumns.write(entry, node.spec(), page);
                                }
                            }
                            return Reply.columns(
                                    page.finish(read.nextCursor(), read.caughtUp() ? read.watermarkMs() : null));
                        },
                        RenderPool.EXECUTOR);
    }

    private static int fittingRows(Call call, int most) {
        return Math.clamp(call.roomBytes() / ENTRY_BYTES, 100, most);
    }

    static EntryReads.ReadFeed readAt(String place, int limit) {
        return new EntryReads.ReadFeed(new Page(limit, place.isEmpty() ? null : place));
    }

    private CompletableFuture<FeedCursor> start(Call call) {
        String cursor = call.optionalText("cursor");
        if (cursor != null) {
            return CompletableFuture.completedFuture(ofThisCluster(FeedCursor.of(cursor)));
        }
        ByShard<CompletableFuture<String>> places =
                ByShard.of(node.shardMap().ledgerShards(), shard -> startOf(shard, call));
        return CompletableFuture.allOf(places.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new FeedCursor(node.spec().clusterId(), 0, places.map(CompletableFuture::join)));
    }

    private CompletableFuture<String> startOf(ShardId shard, Call call) {
        Long sinceMs = call.optionalTimeMs(SINCE.name());
        return sinceMs == null
                ? CompletableFuture.completedFuture("")
                : node.forCall(call)
                        .ask(shard, new EntryReads.FindFeedStart(sinceMs))
                        .thenApply(EntryReads.FeedStart::cursor);
    }

    /** A restored cluster has a new identity, and may number its later entries differently. */
    private FeedCursor ofThisCluster(FeedCursor cursor) {
        if (!node.spec().clusterId().equals(cursor.clusterId())
                || !cursor.places()
                        .shards(ShardId.Kind.LEDGER)
                        .equals(node.shardMap().ledgerShards())) {
            throw Problem.invalid("cursor is from the feed of another cluster");
        }
        return cursor;
    }

    /** One request's way through the shards. They take turns, so that a busy one starves no other. */
    private static final class Reading {
        private final NodeServices node;
        private final List<Entry> entries = new ArrayList<>();
        private final List<ShardId> shards;
        private final int limit;
        private ByShard<String> places;
        private ShardId shard;
        private int asked;
        private boolean caughtUp = true;
        private long watermarkMs = Long.MAX_VALUE;

        Reading(NodeServices node, FeedCursor cursor, int limit) {
            this.node = node;
            this.limit = limit;
            shards = node.shardMap().ledgerShards();
            places = cursor.places();
            shard = inTurn(cursor.nextShard());
        }

        private ShardId inTurn(int turn) {
            return shards.get(Math.floorMod(turn, shards.size()));
        }

        CompletableFuture<Feed> fill() {
            if (asked == shards.size() || entries.size() == limit) {
                boolean atEnd = caughtUp && asked == shards.size();
                ShardId last = inTurn(shard.index() - 1);
                ShardId nextShard = FeedCursor.mustStayAt(last, places) ? last : shard;
                String next = new FeedCursor(node.spec().clusterId(), nextShard.index(), places).text();
                return CompletableFuture.completedFuture(
                        new Feed(entries, next, atEnd, atEnd ? Instant.ofEpochMilli(watermarkMs) : null));
            }
            return node.ask(shard, readAt(places.get(shard), limit - entries.size()))
                    .thenComposeAsync(
                            read -> {
                                read.entries().forEach(entry -> entries.add(Entry.of(entry, node.spec())));
                                places = places.with(shard, read.nextCursor());
                                caughtUp &= read.caughtUp();
                                watermarkMs = Math.min(watermarkMs, read.watermarkMs());
                                shard = inTurn(shard.index() + 1);
                                asked++;
                                return fill();
                            },
                            RenderPool.EXECUTOR);
        }
    }
}
