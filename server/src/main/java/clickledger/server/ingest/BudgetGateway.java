package clickledger.server.ingest;

import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.budgets.CampaignRoutes;
import clickledger.server.http.Call;
import clickledger.server.http.CampaignId;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes that take campaigns' limits and ads' campaigns. Each change goes to its advertiser's ledger shard. */
public final class BudgetGateway {
    private final NodeServices node;
    private final SideIntake intake;

    /** What {@link BudgetReader} takes, for the API description. A limit must be given, as null if there is none. */
    record CampaignItem(
            Id advertiserId,
            CampaignId campaignId,
            long version,
            String zone,
            @Nullable Long dailyMicros,
            @Nullable Long lifetimeMicros) {}

    /** Likewise. */
    record CampaignAdItem(Id advertiserId, Id adId, long version, CampaignId campaignId) {}

    /** Clicks from {@code effectiveAt} on follow all items that are accepted or duplicates. It is null if there are none, and in a preview. */
    record BudgetAnswer(
            @JsonUnwrapped WriteAnswer answer, @Nullable Instant effectiveAt) {}

    public BudgetGateway(NodeServices node) {
        this.node = node;
        intake = new SideIntake(node, "budget changes");
    }

    public List<Route> routes() {
        return List.of(
                route(
                        Route.post("/v1/campaigns", "Set campaigns' daily and lifetime limits")
                                .audited(),
                        Kind.CAMPAIGN,
                        false),
                route(
                        Route.post("/v1/campaigns/preview", "What these limits would be answered. It changes nothing"),
                        Kind.CAMPAIGN,
                        true),
                route(Route.post("/v1/campaign-ads", "Put ads into campaigns").audited(), Kind.AD, false),
                route(
                        Route.post("/v1/campaign-ads/preview", "What these ads would be answered. It changes nothing"),
                        Kind.AD,
                        true));
    }

    private Route route(Route.Builder route, Kind kind, boolean preview) {
        return route.allow(Role.BUDGETS)
                .takesBatchesOf(
                        kind == Kind.CAMPAIGN ? CampaignItem.class : CampaignAdItem.class,
                        SideIntake.MAX_BODY_BYTES,
                        _ -> intake.requireRoom())
                .to(BudgetAnswer.class, call -> take(call, kind, preview));
    }

    private CompletableFuture<Reply> take(Call call, Kind kind, boolean preview) {
        CampaignRoutes.requireOpen(node);
        LongAccumulator stampMs = new LongAccumulator(Math::max, 0);
        return intake.take(call, new BudgetReader(kind), (part, leftMs) -> {
                    ShardMap map = node.shardMap();
                    Map<ShardId, List<Integer>> byShard = IntStream.range(0, part.items())
                            .boxed()
                            .collect(Collectors.groupingBy(
                                    item -> map.ledgerShardOf(part.change(item).advertiserId())));
                    return Futures.each(List.copyOf(byShard.entrySet()), share -> {
                                List<Integer> items = share.getValue();
                                BudgetRequests.Store store = BudgetRequests.Store.of(
                                        call.caller().name(),
                                        items.stream().map(part::change).toList(),
                                        preview);
                                return ShardQueue.callLeader(node.shards(), share.getKey(), store, leftMs)
                                        .handleAsync(
                                                (outcomes, failure) -> {
                                                    if (failure != null) {
                                                        return items.stream()
                                                                .map(item -> ItemResult.retry(
                                                                        part.indexOf(item), Refusal.of(failure)));
                                                    }
                                                    stampMs.accumulate(outcomes.stampMs());
                                                    return outcomes.notAccepted().stream()
                                                            .map(other -> resultOf(
                                                                    part.indexOf(items.get(other.index())), other));
                                                },
                                                intake.thread());
                            })
                            .thenApply(shares ->
                                    shares.stream().flatMap(results -> results).toList());
                })
                .thenApply(taken -> {
                    WriteAnswer answer = taken.answer();
                    Instant effectiveAt =
                            stampMs.get() == 0 ? null : Instant.ofEpochMilli(BudgetChange.effectiveAtMs(stampMs.get()));
                    return Reply.of(
                            answer.httpStatus(), Json.CONTENT_TYPE, Json.write(new BudgetAnswer(answer, effectiveAt)));
                });
    }

    private static ItemResult resultOf(int index, BudgetRequests.NotAccepted item) {
        return item.conflict() == null
                ? new ItemResult(index, WriteAnswer.Status.DUPLICATE, null, null)
                : new ItemResult(index, WriteAnswer.Status.REJECTED, WriteAnswer.Code.CONFLICT, item.conflict());
    }
}
