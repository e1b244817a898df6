package clickledger.server.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.explain.Search;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.TimeRange;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.counts.LedgerQueries;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.LogCursor;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The raw clicks of an ad, and their duplicates: one click shard after another, each in the order of its log. */
public final class RawClickRoutes {
    /** A page ends after so many searches even if it isn't full, so that every request is answered soon. */
    private static final int SEARCHES_A_PAGE = 16;

    private final NodeServices node;

    /** {@code status} is {@code click} or {@code duplicate}. Only a click can be void; that is null until an upgrade is finished. */
    record RawClick(
            String clickId,
            Id advertiserId,
            Id adId,
            Instant eventTime,
            long costMicros,
            @Nullable String source,
            Instant receivedAt,
            Decision status,
            @JsonProperty("void") @Nullable Boolean isVoid) {

        static List<RawClick> of(Search.Attempts found) {
            Set<Long> voided = found.voidPositions() == null ? null : Set.copyOf(found.voidPositions());
            return found.attempts().stream()
                    .map(row -> of(row, voided == null ? null : voided.contains(row.position())))
                    .toList();
        }

        private static RawClick of(StoredAttempt row, @Nullable Boolean isVoid) {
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

    public RawClickRoutes(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/advertisers/{advertiser}/ads/{ad}/clicks", "An ad's raw clicks and their duplicates")
                        .allow(Role.ADVERTISER, Role.FRAUD, Role.FINANCE)
                        .query(
                                Parameter.required("from", "Event times from this one on."),
                                Parameter.required("to", "Event times before this one."),
                                Parameter.optional("source", "Only this source's."))
                        .paged()
                        .json(RawClicks.class, this::clicks));
    }

    private CompletableFuture<RawClicks> clicks(Call call) {
        long advertiserId = call.id("advertiser");
        call.caller().requireAdvertiser(advertiserId);
        TimeRange range = LedgerQueries.range(call);
        ClickFilter filter =
                new ClickFilter(advertiserId, call.id("ad"), call.optionalText("source"), range.fromMs(), range.toMs());
        return fill(
                call, new ArrayList<>(), call.limit(), filter, LogCursor.of(call, node.shardMap()), SEARCHES_A_PAGE);
    }

    private CompletableFuture<RawClicks> fill(
            Call call, List<RawClick> page, int limit, ClickFilter filter, LogCursor at, int searchesLeft) {
        if (at.isEnd(node.shardMap()) || page.size() == limit || searchesLeft == 0) {
            return CompletableFuture.completedFuture(new RawClicks(page, at.encode(node.shardMap())));
        }
        Search.SelectAttempts search = new Search.SelectAttempts(
                filter, at.position(), Long.MAX_VALUE, limit - page.size(), node.allows(FormatGate.VOID_STATES));
        return node.forCall(call)
                .ask(ShardId.click(at.shard()), search)
                .thenComposeAsync(
                        found -> {
                            page.addAll(RawClick.of(found));
                            LogCursor next = found.nextPosition() == Long.MAX_VALUE
                                    ? at.nextShard()
                                    : new LogCursor(at.shard(), found.nextPosition());
                            return fill(call, page, limit, filter, next, searchesLeft - 1);
                        },
                        RenderPool.EXECUTOR);
    }
}
