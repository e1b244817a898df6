package clickledger.server.budgets;

import clickledger.core.io.Cursors;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.CampaignDay;
import clickledger.core.ledger.budgets.CampaignStanding;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.CampaignId;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import clickledger.server.http.Values;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads of an advertiser's campaigns, of one campaign's limits and days, and of one ad's campaigns. */
public record CampaignRoutes(NodeServices node) {
    private static final long METERED_TIMEOUT_MS = 25_000;
    private static final Parameter FROM =
            Parameter.optional("from", "The first day, in the campaign's zone. By default it gives 31 days.");

    /** A limit is null if there is none. An advertiser is not shown the {@code author}. */
    record CampaignChange(
            long version,
            String zone,
            @Nullable Long dailyMicros,
            @Nullable Long lifetimeMicros,
            Instant receivedAt,
            @Nullable String author) {}

    record CampaignChanges(
            List<CampaignChange> changes, @Nullable String nextCursor) {}

    /** The ad's clicks from {@code effectiveAt} on belong to the campaign. */
    record AdChange(
            long version,
            CampaignId campaignId,
            Instant receivedAt,
            Instant effectiveAt,
            @Nullable String author) {}

    record AdChanges(List<AdChange> changes, @Nullable String nextCursor) {}

    /**
     * A day that has clicks, in all periods, sealed or not.
     *
     * @param dailyMicros the highest limit that stood on the day, as is {@code lifetimeMicros}
     * @param earlierMicros what the campaign's earlier days bill
     * @param overdeliveryMicros the cost that is not billed
     */
    record Day(
            LocalDate day,
            Instant start,
            Instant end,
            @Nullable Long dailyMicros,
            @Nullable Long lifetimeMicros,
            BigInteger earlierMicros,
            BigInteger costMicros,
            BigInteger billedMicros,
            BigInteger overdeliveryMicros) {
        static Day of(CampaignDay day) {
            return new Day(
                    LocalDate.ofEpochDay(day.day()),
                    Instant.ofEpochMilli(day.startMs()),
                    Instant.ofEpochMilli(day.endMs()),
                    limit(day.dailyMicros()),
                    limit(day.lifetimeMicros()),
                    day.earlierMicros(),
                    day.costMicros(),
                    day.billedMicros(),
                    day.costMicros().subtract(day.billedMicros()));
        }
    }

    /** The figures include every click and verdict that was received before {@code watermark}. */
    record CampaignDays(CampaignSpendRoute.Spend spend, Instant watermark, List<Day> days) {}

    /**
     * A campaign against its newest limits. What concerns a limit is null if there is none.
     *
     * @param day the present one in its zone, which has cost {@code costMicros} so far
     * @param overdeliveryMicros the part of that cost which is not billed
     * @param lifetimeBilledMicros what all its days bill
     */
    record Campaign(
            CampaignId campaignId,
            long version,
            String zone,
            LocalDate day,
            Instant dayEndsAt,
            BigInteger costMicros,
            BigInteger overdeliveryMicros,
            @Nullable Long dailyMicros,
            @Nullable Long dailyLeftMicros,
            BigInteger lifetimeBilledMicros,
            @Nullable Long lifetimeMicros,
            @Nullable Long lifetimeLeftMicros) {
        static Campaign of(BudgetRequests.Standing standing) {
            CampaignStanding spend = standing.spend();
            return new Campaign(
                    new CampaignId(spend.campaignId()),
                    spend.version(),
                    standing.zone(),
                    LocalDate.ofEpochDay(standing.day()),
                    Instant.ofEpochMilli(spend.dayEndsAtMs()),
                    spend.costMicros(),
                    spend.costMicros().subtract(standing.billedMicros()),
                    limit(spend.dailyMicros()),
                    spend.dailyLeftMicros(),
                    spend.billedMicros(),
                    limit(spend.lifetimeMicros()),
                    spend.lifetimeLeftMicros());
        }
    }

    /** The figures include every click and verdict that was received before {@code watermark}. */
    record Campaigns(
            List<Campaign> campaigns,
            Instant watermark,
            @Nullable String nextCursor) {}

    record ChangeCursor(long fromNumber) {}

    record CampaignCursor(long fromCampaignId) {}

    /** For a read that goes through all of an advertiser's unsealed entries at once, which takes the largest some seconds. */
    public static <R> CompletableFuture<R> askMetered(NodeServices node, ShardId shard, Request<R> read) {
        return node.shards().callLeader(shard, read, METERED_TIMEOUT_MS);
    }

    public static void requireOpen(NodeServices node) {
        if (!node.allows(FormatGate.BUDGETS)) {
            throw Problem.conflict("budgets need format version 5; an operator must finish the upgrade first");
        }
    }

    static @Nullable Long limit(long micros) {
        return micros == BudgetChange.NO_LIMIT ? null : micros;
    }

    public List<Route> routes() {
        return List.of(
                Route.get(
                                "/v1/advertisers/{advertiser}/campaigns",
                                "An advertiser's campaigns, with each one's spend against its limits")
                        .allow(Role.ADVERTISER, Role.BUDGETS, Role.FINANCE)
                        .paged()
                        .costly()
                        .json(Campaigns.class, this::campaigns),
                Route.get(
                                "/v1/advertisers/{advertiser}/campaigns/{campaign}/changes",
                                "A campaign's limits, newest first")
                        .allow(Role.ADVERTISER, Role.BUDGETS, Role.FINANCE)
                        .paged()
                        .json(CampaignChanges.class, this::ofCampaign),
                Route.get(
                                "/v1/advertisers/{advertiser}/campaigns/{campaign}/days",
                                "What each day of a campaign costs and bills, and what is left")
                        .allow(Role.ADVERTISER, Role.BUDGETS, Role.FINANCE)
                        .query(FROM)
                        .costly()
                        .json(CampaignDays.class, this::days),
                Route.get("/v1/advertisers/{advertiser}/campaign-ads/{ad}/changes", "An ad's campaigns, newest first")
                        .allow(Role.ADVERTISER, Role.BUDGETS, Role.FINANCE)
                        .paged()
                        .json(AdChanges.class, this::ofAd));
    }

    private CompletableFuture<Campaigns> campaigns(Call call) {
        requireOpen(node);
        CampaignCursor cursor = call.cursor(CampaignCursor.class);
        BudgetRequests.ListCampaigns read = new BudgetRequests.ListCampaigns(
                call.id("advertiser"), cursor == null ? 0 : Math.max(0, cursor.fromCampaignId()), call.limit());
        return askMetered(node.forCall(call), node.shardMap().ledgerShardOf(read.advertiserId()), read)
                .thenApplyAsync(
                        found -> new Campaigns(
                                found.campaigns().stream().map(Campaign::of).toList(),
                                Instant.ofEpochMilli(found.watermarkMs()),
                                found.nextCampaignId() == null
                                        ? null
                                        : Cursors.encode(new CampaignCursor(found.nextCampaignId()))),
                        RenderPool.EXECUTOR);
    }

    private CompletableFuture<CampaignChanges> ofCampaign(Call call) {
        return changes(
                call,
                Kind.CAMPAIGN,
                campaignOf(call),
                CampaignChanges::new,
                change -> new CampaignChange(
                        change.version(),
                        change.limits().zone(),
                        limit(change.limits().dailyMicros()),
                        limit(change.limits().lifetimeMicros()),
                        Instant.ofEpochMilli(change.stampMs()),
                        authorFor(call, change)));
    }

    private CompletableFuture<AdChanges> ofAd(Call call) {
        return changes(
                call,
                Kind.AD,
                call.id("ad"),
                AdChanges::new,
                change -> new AdChange(
                        change.version(),
                        new CampaignId(change.campaignId()),
                        Instant.ofEpochMilli(change.stampMs()),
                        Instant.ofEpochMilli(BudgetChange.effectiveAtMs(change.stampMs())),
                        authorFor(call, change)));
    }

    private <V, P> CompletableFuture<P> changes(
            Call call,
            Kind kind,
            long id,
            BiFunction<List<V>, @Nullable String, P> page,
            Function<BudgetChange, V> view) {
        requireOpen(node);
        long advertiserId = call.id("advertiser");
        int limit = call.limit();
        ChangeCursor cursor = call.cursor(ChangeCursor.class);
        return node.forCall(call)
                .askLedger(
                        advertiserId,
                        new BudgetRequests.ListChanges(
                                kind,
                                advertiserId,
                                id,
                                cursor == null ? Long.MAX_VALUE : cursor.fromNumber(),
                                limit + 1))
                .thenApplyAsync(
                        found -> {
                            List<BudgetChange> changes = found.unpack();
                            return page.apply(
                                    changes.stream().limit(limit).map(view).toList(),
                                    changes.size() > limit
                                            ? Cursors.encode(new ChangeCursor(
                                                    changes.getLast().number()))
                                            : null);
                        },
                        RenderPool.EXECUTOR);
    }

    private CompletableFuture<CampaignDays> days(Call call) {
        requireOpen(node);
        BudgetRequests.ListDays read =
                new BudgetRequests.ListDays(call.id("advertiser"), campaignOf(call), call.optionalPeriod(FROM.name()));
        return askMetered(node.forCall(call), node.shardMap().ledgerShardOf(read.advertiserId()), read)
                .thenApplyAsync(
                        found -> new CampaignDays(
                                CampaignSpendRoute.Spend.of(found.spend()),
                                Instant.ofEpochMilli(found.watermarkMs()),
                                found.days().stream().map(Day::of).toList()),
                        RenderPool.EXECUTOR);
    }

    private static long campaignOf(Call call) {
        return Values.unsigned("campaign", call.text("campaign"), Long.MAX_VALUE);
    }

    private static @Nullable String authorFor(Call call, BudgetChange change) {
        return call.caller().role() == Role.ADVERTISER ? null : change.author();
    }
}
