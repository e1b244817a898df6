package clickledger.server.fraud;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.explain.Search;
import clickledger.core.io.Cursors;
import clickledger.core.model.Birth;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.ShardId;
import clickledger.server.fraud.RawClickRoutes.RawClick;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An ad's raw clicks as columns, from several click shards side by side. Each shard's come in the order of its log. */
public final class RawClickColumns {
    private static final int WIDTH = 9;
    private static final int SHARDS_A_PAGE = 8;

    /** An id of 128 bytes, a source of 128 characters of four, and the numbers. */
    private static final int WIDEST_ROW_BYTES = 700;

    private static final long DONE = -1;

    /** Where the list goes on in each click shard's log. */
    record ShardPositions(List<Long> positions) {
        /** A shard that was born meanwhile starts behind those of its inherited rows that its parent has listed. */
        List<Long> on(ShardMap map) {
            int founding = map.clickShards().size() - map.version();
            if (positions.size() > map.clickShards().size()) {
                throw Problem.unavailable("this node has yet to hear of a new click shard");
            }
            if (positions.size() < founding) {
                throw Problem.invalid("cursor is not one that this list gave");
            }
            List<Long> all = new ArrayList<>(positions);
            for (Birth birth : map.births().subList(positions.size() - founding, map.version())) {
                long listedTo = all.get(birth.parent().index());
                all.add(listedTo == DONE ? birth.position() : Math.min(listedTo, birth.position()));
            }
            return all;
        }
    }

    private RawClickColumns() {}

    static CompletableFuture<byte[]> page(NodeServices node, Call call, ShardMap map, ClickFilter filter) {
        ShardPositions given = call.cursor(ShardPositions.class);
        List<Long> positions = given == null
                ? new ArrayList<>(Collections.nCopies(map.clickShards().size(), 0L))
                : given.on(map);
        List<ShardId> shards = IntStream.range(0, positions.size())
                .filter(index -> positions.get(index) != DONE)
                .limit(SHARDS_A_PAGE)
                .mapToObj(ShardId::click)
                .toList();
        int share = Math.clamp(call.roomBytes() / WIDEST_ROW_BYTES / Math.max(1, shards.size()), 1, 10_000);
        List<CompletableFuture<Search.Attempts>> searches = shards.stream()
                .map(shard -> node.forCall(call)
                        .ask(
                                shard,
                                OfKeys.in(
                                        map,
                                        shard,
                                        new Search.SelectAttempts(
                                                filter, positions.get(shard.index()), Long.MAX_VALUE, share, true))))
                .toList();
        return CompletableFuture.allOf(searches.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> {
                            ColumnWriter page = new ColumnWriter(WIDTH);
                            for (int i = 0; i < shards.size(); i++) {
                                Search.Attempts found = searches.get(i).resultNow();
                                RawClick.of(found).forEach(click -> write(click, page));
                                positions.set(
                                        shards.get(i).index(),
                                        found.nextPosition() == Long.MAX_VALUE ? DONE : found.nextPosition());
                            }
                            boolean isLast = positions.stream().allMatch(position -> position == DONE);
                            return page.finish(isLast ? null : Cursors.encode(new ShardPositions(positions)));
                        },
                        RenderPool.EXECUTOR);
    }

    private static void write(RawClick click, ColumnWriter page) {
        page.text(click.clickId())
                .number(click.advertiserId().value())
                .number(click.adId().value())
                .number(click.eventTime().toEpochMilli())
                .number(click.costMicros())
                .text(click.source())
                .number(click.receivedAt().toEpochMilli())
                .number(click.status() == Decision.DUPLICATE ? 1 : 0)
                .number(click.isVoid() ? 1 : 0);
    }

    public static RawClick next(ColumnPage page) {
        return new RawClick(
                page.text(0),
                new Id(page.number(1)),
                new Id(page.number(2)),
                Instant.ofEpochMilli(page.number(3)),
                page.number(4),
                page.optionalText(5),
                Instant.ofEpochMilli(page.number(6)),
                page.number(7) == 1 ? Decision.DUPLICATE : Decision.CLICK,
                page.number(8) == 1);
    }
}
