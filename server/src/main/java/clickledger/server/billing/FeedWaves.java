package clickledger.server.billing;

import clickledger.blocks.ColumnWriter;
import clickledger.core.ledger.EntryReads;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import clickledger.server.http.NodeServices;
import clickledger.server.http.RenderPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One page of the feed as columns, from several shards side by side. Those that are within a slice come first, and a further wave
 * follows only if all have caught up. So no more than one wave's are ever within a slice, which keeps the cursor short.
 */
final class FeedWaves {
    private static final int SHARDS_A_WAVE = 12;

    private final NodeServices node;
    private final int limit;
    private final List<ShardId> unasked;
    private final ColumnWriter page = EntryColumns.newPage();
    private ByShard<String> places;
    private boolean caughtUp = true;
    private long watermarkMs = Long.MAX_VALUE;

    FeedWaves(NodeServices node, FeedCursor cursor, int limit) {
        this.node = node;
        this.limit = limit;
        places = cursor.places();
        unasked = new ArrayList<>(node.shardMap().ledgerShards());
        Collections.rotate(unasked, -cursor.nextShard());
        unasked.sort(Comparator.comparing(shard -> !FeedCursor.isWithinSlice(places.get(shard))));
    }

    CompletableFuture<byte[]> fill() {
        int share = (limit - page.rows()) / SHARDS_A_WAVE;
        if (unasked.isEmpty() || !caughtUp || page.rows() > limit / 2) {
            int nextShard = unasked.isEmpty() ? 0 : unasked.getFirst().index();
            String next = new FeedCursor(node.spec().clusterId(), nextShard, places).text();
            return CompletableFuture.completedFuture(
                    page.finish(next, caughtUp && unasked.isEmpty() ? watermarkMs : null));
        }
        List<ShardId> wave = List.copyOf(unasked.subList(0, Math.min(SHARDS_A_WAVE, unasked.size())));
        unasked.removeAll(wave);
        List<CompletableFuture<EntryReads.Feed>> reads = wave.stream()
                .map(shard -> node.ask(shard, FeedRoute.readAt(places.get(shard), share)))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(
                        _ -> {
                            for (int i = 0; i < wave.size(); i++) {
                                add(wave.get(i), reads.get(i).resultNow());
                            }
                            return fill();
                        },
                        RenderPool.EXECUTOR);
    }

    private void add(ShardId shard, EntryReads.Feed read) {
        read.entries().forEach(entry -> EntryColumns.write(entry, node.spec(), page));
        places = places.with(shard, read.nextCursor());
        caughtUp &= read.caughtUp();
        watermarkMs = Math.min(watermarkMs, read.watermarkMs());
    }
}
