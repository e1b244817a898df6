package clickledger.server.fraud;

import clickledger.blocks.ColumnPage;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.explain.Search;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.counts.LedgerQueries;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.LogCursor;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The raw clicks of an ad, and their duplicates: one click shard after another, each in the order of its log. */
public final class RawClickRoutes {
    /** A page ends after so many searches even if it isn't full, so that every request is answered soon. */
    private static final int SEARCHES_A_PAGE = 16;

    /** A row's JSON without its two texts, at the most. */
    private static final int BARE_ROW_BYTES = 300;

    /** A {@code char} that JSON writes by its number. */
    private static final int ESCAPE_BYTES = 6;

    /** An id of 128 quotes, and a source of 128 characters of two {@code char}s each. */
    private static final int WIDEST_ROW_BYTES = BARE_ROW_BYTES + 2 * 128 + 2 * 128 * ESCAPE_BYTES;

    private final NodeServices node;

    /** {@code status} is {@code click} or {@code duplicate}. Only a click can be void. */
    public record RawClick(
            String clickId,
            Id advertiserId,
            Id adId,
            Instant eventTime,
            long costMicros,
            @Nullable String source,
            Instant receivedAt,
            Decision status,
            @JsonProperty("void") boolean isVoid) {

        static List<RawClick> of(Search.Attempts found) {
            Set<Long> voided = Set.copyOf(Objects.requireNonNull(found.voidPositions()));
            return found.attempts().stream()
                    .map(row -> of(row, voided.contains(row.position())))
                    .toList();
        }

        private static RawClick of(StoredAttempt row, boolean isVoid) {
            return new RawClick(
                    row.attempt().clickId(),
                    new Id(row.attempt().advertiserId()),
                    new Id(row.attempt().adId()),
                    Instant.ofEpochMilli(row.attempt().eventTimeMs()),
                    row.attempt().costMicros(),
                    row.attempt().source(),
                    Instant.ofEpochMilli(row.stampMs()),
                    row.decision(),
                    isVoid);
        }
    }

    record RawClicks(List<RawClick> clicks, @Nullable String nextCursor) {}

    /** The rows so far. Their JSON never outgrows the room that was reserved for it. */
    private static final class Page {
        final List<RawClick> rows = new ArrayList<>();
        private final int limit;
        private final long roomBytes;
        private long bytes;

        Page(Call call) {
            limit = call.limit();
            roomBytes = call.roomBytes();
        }

        /** How many more to ask for. Once half of the room is used, each search would bring too few. */
        int wantedRows() {
            long fitting = (roomBytes - bytes) / WIDEST_ROW_BYTES;
            int missing = limit - rows.size();
            return missing <= fitting ? missing : bytes > roomBytes / 2 ? 0 : (int) Math.max(1, fitting);
        }

        void add(RawClick row) {
            rows.add(row);
            bytes += BARE_ROW_BYTES + bytesOf(row.clickId()) + (row.source() == null ? 0 : bytesOf(row.source()));
        }

        private static int bytesOf(String text) {
            return text.chars()
                    .map(c -> c < ' ' || c > '~' ? ESCAPE_BYTES : c == '"' || c == '\\' ? 2 : 1)
                    .sum();
        }
    }

    public RawClickRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                route("", "An ad's raw clicks and their duplicates").paged().json(RawClicks.class, this::clicks),
                route("/columns", "The same as columns, for the command")
                        .query(Parameter.CURSOR)
                        .to(ColumnPage.CONTENT_TYPE, this::columns));
    }

    private static Route.Builder route(String suffix, String summary) {
        return Route.get("/v1/advertisers/{advertiser}/ads/{ad}/clicks" + suffix, summary)
                .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                .query(
                        Parameter.required("from", "Event times from this one on."),
                        Parameter.required("to", "Event times before this one."),
                        Parameter.optional("source", "Only this source's."))
                .rowsOfUpTo(WIDEST_ROW_BYTES);
    }

    private ClickFilter filterOf(Call call) {
        long advertiserId = call.id("advertiser");
        call.caller().requireAdvertiser(advertiserId);
        TimeRange range = LedgerQueries.range(node, call).range();
        return new ClickFilter(advertiserId, call.id("ad"), call.optionalText("source"), range.fromMs(), range.toMs());
    }

    private CompletableFuture<RawClicks> clicks(Call call) {
        ClickFilter filter = filterOf(call);
        return node.byMap(map -> fill(call, map, new Page(call), filter, LogCursor.of(call, map), SEARCHES_A_PAGE));
    }

    private CompletableFuture<Reply> columns(Call call) {
        ClickFilter filter = filterOf(call);
        return node.byMap(map -> RawClickColumns.page(node, call, map, filter)).thenApply(Reply::columns);
    }

    private CompletableFuture<RawClicks> fill(
            Call call, ShardMap map, Page page, ClickFilter filter, LogCursor at, int searchesLeft) {
        if (at.isEnd(map) || page.wantedRows() == 0 || searchesLeft == 0) {
            return CompletableFuture.completedFuture(new RawClicks(page.rows, at.encode(map)));
        }
        Search.SelectAttempts search =
                new Search.SelectAttempts(filter, at.position(), Long.MAX_VALUE, page.wantedRows(), true);
        ShardId shard = ShardId.click(at.shard());
        return node.forCall(call)
                .ask(shard, OfKeys.in(map, shard, search))
                .thenComposeAsync(
                        found -> {
                            RawClick.of(found).forEach(page::add);
                            LogCursor next = found.nextPosition() == Long.MAX_VALUE
                                    ? at.nextShard(map)
                                    : at.movedTo(found.nextPosition());
                            return fill(call, map, page, filter, next, searchesLeft - 1);
                        },
                        RenderPool.EXECUTOR);
    }
}
