package clickledger.server.billing;

import clickledger.core.ledger.EntryReads;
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

    public Route route() {
        return Route.get("/v1/feed", "Every ledger entry exactly once, from where a cursor left off")
                .audited()
                .allow(Role.FINANCE)
                .query(Parameter.optional(
                        "since", "With no cursor, begin with the entries recorded from this time on."))
                .paged()
                .to(
                        Feed.class,
                        call -> start(call)
                                .thenCompose(cursor -> feed(call, cursor))
                                .thenApplyAsync(feed -> Gzip.ifAccepted(call, Reply.json(feed)), RenderPool.EXECUTOR));
    }

    private CompletableFuture<FeedCursor> start(Call call) {
        String cursor = call.optionalText("cursor");
        Long sinceMs = call.optionalTimeMs("since");
        if (cursor != null) {
            return CompletableFuture.completedFuture(FeedCursor.of(cursor));
        }
        ByShard<CompletableFuture<String>> places = ByShard.of(
                node.shardMap().ledgerShards(),
                shard -> sinceMs == null
                        ? CompletableFuture.completedFuture("")
                        : node.forCall(call)
                                .ask(shard, new EntryReads.FindFeedStart(sinceMs))
                                .thenApply(EntryReads.FeedStart::cursor));
        return CompletableFuture.allOf(places.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new FeedCursor(node.spec().clusterId(), 0, places.map(CompletableFuture::join)));
    }

    private CompletableFuture<Feed> feed(Call call, FeedCursor cursor) {
        List<ShardId> shards = node.shardMap().ledgerShards();
        // A restored cluster has a new identity, and may number its later entries differently.
        if (!node.spec().clusterId().equals(cursor.clusterId())
                || !cursor.places().shards(ShardId.Kind.LEDGER).equals(shards)) {
            throw Problem.invalid("cursor is from the feed of another cluster");
        }
        return new Reading(node.forCall(call), cursor, call.limit()).fill();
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
            String place = places.get(shard);
            Page page = new Page(limit - entries.size(), place.isEmpty() ? null : place);
            return node.ask(shard, new EntryReads.ReadFeed(page))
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
