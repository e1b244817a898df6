package clickledger.server.audit;

import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Reconciliation;
import clickledger.core.sealing.Seal;
import clickledger.core.tokens.Role;
import clickledger.recount.Findings;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.Id;
import clickledger.server.http.LogCursor;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Route;
import clickledger.server.recount.FindingLists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conflicts and unmatched verdicts that a seal counts, one click shard after another. */
public final class FindingRoutes {
    private final NodeServices node;
    private final SealCache seals;

    /** A duplicate, beside the fields of its click, which are the ones that count. */
    record Conflict(
            String clickId,
            Instant receivedAt,
            Id advertiserId,
            Id adId,
            long costMicros,
            Id clickAdvertiserId,
            Id clickAdId,
            long clickCostMicros) {

        static Conflict of(Findings.Conflict found) {
            return new Conflict(
                    found.clickId(),
                    Instant.ofEpochMilli(found.stampMs()),
                    new Id(found.advertiserId()),
                    new Id(found.adId()),
                    found.costMicros(),
                    new Id(found.clickAdvertiserId()),
                    new Id(found.clickAdId()),
                    found.clickCostMicros());
        }
    }

    record UnmatchedVerdict(String verdictId, String clickId, FraudVerdict.Action action, Instant receivedAt) {
        static UnmatchedVerdict of(Findings.Unmatched found) {
            return new UnmatchedVerdict(
                    found.verdictId(),
                    found.clickId(),
                    found.isVoid() ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT,
                    Instant.ofEpochMilli(found.stampMs()));
        }
    }

    record Conflicts(List<Conflict> conflicts, @Nullable String nextCursor) {}

    record UnmatchedVerdicts(
            List<UnmatchedVerdict> verdicts, @Nullable String nextCursor) {}

    /** One page while it is filled. Only one of its lists is used. */
    private record Listing(
            int period, boolean ofConflicts, int limit, List<Conflict> conflicts, List<UnmatchedVerdict> verdicts) {
        int room() {
            return limit - conflicts.size() - verdicts.size();
        }
    }

    public FindingRoutes(NodeServices node, SealCache seals) {
        this.node = node;
        this.seals = seals;
    }

    public List<Route> routes() {
        return List.of(
                Route.get(
                                "/v1/periods/{period}/conflicts",
                                "A sealed period's duplicates that differed from their click")
                        .audited()
                        .allow(Role.FRAUD, Role.FINANCE)
                        .paged()
                        .json(Conflicts.class, call -> {
                            Listing listing = listing(call, true);
                            return list(call, listing).thenApply(next -> new Conflicts(listing.conflicts(), next));
                        }),
                Route.get("/v1/periods/{period}/unmatched", "The verdicts that a sealed period reports as unmatched")
                        .audited()
                        .allow(Role.FRAUD, Role.FINANCE)
                        .paged()
                        .json(UnmatchedVerdicts.class, call -> {
                            Listing listing = listing(call, false);
                            return list(call, listing)
                                    .thenApply(next -> new UnmatchedVerdicts(listing.verdicts(), next));
                        }));
    }

    private static Listing listing(Call call, boolean ofConflicts) {
        return new Listing(call.period("period"), ofConflicts, call.limit(), new ArrayList<>(), new ArrayList<>());
    }

    /** Fills the listing, and gives where the next page starts. */
    private CompletableFuture<@Nullable String> list(Call call, Listing listing) {
        return seals.of(listing.period()).thenCompose(seal -> {
            ShardMap map = seal.shardMap(node.spec());
            LogCursor from = LogCursor.of(call, map);
            Reconciliation counts = seal.recount();
            boolean none = (listing.ofConflicts() ? counts.conflicts() : counts.unmatchedVerdicts()) == 0;
            return fill(
                            new FindingSources(node.shards(), map.clickShards()),
                            seal,
                            map,
                            listing,
                            none ? LogCursor.end(map) : from)
                    .thenApply(next -> next.encode(map));
        });
    }

    private CompletableFuture<LogCursor> fill(
            FindingSources sources, Seal seal, ShardMap map, Listing listing, LogCursor at) {
        if (at.isEnd(map) || listing.room() == 0) {
            return CompletableFuture.completedFuture(at);
        }
        Stream<FindingLists.Read> later = IntStream.range(
                        at.shard() + 1, map.clickShards().size())
                .mapToObj(shard -> read(seal, map, listing, shard, 0));
        return sources.read(read(seal, map, listing, at.shard(), at.position()), later)
                .thenCompose(page -> {
                    page.conflicts().forEach(found -> listing.conflicts().add(Conflict.of(found)));
                    page.unmatched().forEach(found -> listing.verdicts().add(UnmatchedVerdict.of(found)));
                    if (listing.room() > 0) {
                        return fill(sources, seal, map, listing, at.nextShard(map));
                    }
                    long last = listing.ofConflicts()
                            ? page.conflicts().getLast().position()
                            : page.unmatched().getLast().position();
                    return CompletableFuture.completedFuture(at.movedTo(last + 1));
                });
    }

    private static FindingLists.Read read(Seal seal, ShardMap map, Listing listing, int index, long fromPosition) {
        ShardId shard = ShardId.click(index);
        return new FindingLists.Read(
                shard,
                listing.period(),
                listing.ofConflicts(),
                fromPosition,
                listing.room(),
                map.ancestryOf(shard).birth().isPresent()
                        ? seal.archives().get(shard).carried()
                        : null);
    }
}
