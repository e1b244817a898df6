package clickledger.server.budgets;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.budgets.BudgetRequests.ReadSpending;
import clickledger.core.ledger.budgets.BudgetRequests.Spending;
import clickledger.core.ledger.budgets.CampaignStanding;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.http.Call;
import clickledger.server.http.CampaignId;
import clickledger.server.http.Gzip;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** What is left of each campaign's limits. A reader goes round the ledger shards, and each gives what has changed since its last turn. */
public record CampaignSpendRoute(NodeServices node) {
    /** How long a request helps a shard to sum, before it answers with what it has. */
    private static final Duration SUMMING = Duration.ofSeconds(1);

    /**
     * One campaign, by its newest limits. What concerns a limit is null if there is none.
     *
     * @param costMicros of the day that ends at {@code dayEndsAt}
     */
    @JsonSerialize(using = RowWriter.class)
    record Spend(
            Id advertiserId,
            CampaignId campaignId,
            long version,
            Instant dayEndsAt,
            BigInteger costMicros,
            @Nullable Long dailyMicros,
            @Nullable Long dailyLeftMicros,
            @Nullable Long lifetimeLeftMicros) {
        static Spend of(CampaignStanding spend) {
            return new Spend(
                    new Id(spend.advertiserId()),
                    new CampaignId(spend.campaignId()),
                    spend.version(),
                    Instant.ofEpochMilli(spend.dayEndsAtMs()),
                    spend.costMicros(),
                    CampaignRoutes.limit(spend.dailyMicros()),
                    spend.dailyLeftMicros(),
                    spend.lifetimeLeftMicros());
        }
    }

    /** After a midnight or a failover, a reader waits for a million rows. */
    static final class RowWriter extends ValueSerializer<Spend> {
        private static final SerializedString ADVERTISER_ID = new SerializedString("advertiser_id");
        private static final SerializedString CAMPAIGN_ID = new SerializedString("campaign_id");
        private static final SerializedString VERSION = new SerializedString("version");
        private static final SerializedString DAY_ENDS_AT = new SerializedString("day_ends_at");
        private static final SerializedString COST_MICROS = new SerializedString("cost_micros");
        private static final SerializedString DAILY_MICROS = new SerializedString("daily_micros");
        private static final SerializedString DAILY_LEFT_MICROS = new SerializedString("daily_left_micros");
        private static final SerializedString LIFETIME_LEFT_MICROS = new SerializedString("lifetime_left_micros");

        @Override
        public void serialize(Spend row, JsonGenerator json, SerializationContext context) {
            json.writeStartObject();
            json.writeName(ADVERTISER_ID).writeString(row.advertiserId().toString());
            json.writeName(CAMPAIGN_ID).writeString(row.campaignId().toString());
            json.writeName(VERSION).writeNumber(row.version());
            Json.TIMES.serialize(row.dayEndsAt(), json.writeName(DAY_ENDS_AT), context);
            Json.SUMS.serialize(row.costMicros(), json.writeName(COST_MICROS), context);
            writeLimit(json.writeName(DAILY_MICROS), row.dailyMicros());
            writeLimit(json.writeName(DAILY_LEFT_MICROS), row.dailyLeftMicros());
            writeLimit(json.writeName(LIFETIME_LEFT_MICROS), row.lifetimeLeftMicros());
            json.writeEndObject();
        }

        private static void writeLimit(JsonGenerator json, @Nullable Long micros) {
            if (micros == null) {
                json.writeNull();
            } else {
                json.writeNumber(micros.longValue());
            }
        }
    }

    /**
     * The rows come last, so that a reader can ask for the next page before it has read them.
     *
     * @param watermark null unless caught up; then this page and the earlier ones hold every click and verdict stamped before it
     */
    record CampaignSpendPage(
            String nextCursor, boolean caughtUp, @Nullable Instant watermark, List<Spend> campaigns) {}

    /**
     * @param moments at which each shard's last whole turn began
     * @param shard whose turn it is
     * @param watermarkMs the lowest of this round's turns so far
     */
    record CampaignSpendCursor(
            String clusterId,
            long[] moments,
            int shard,
            @Nullable Turn turn,
            long watermarkMs) {}

    /** A turn that has begun, and the last campaign that it has given. */
    record Turn(long moment, long advertiserId, long campaignId) {}

    public Route route() {
        return Route.get(
                        "/v1/spend/campaigns",
                        "What is left of each campaign that has changed since the cursor, or of all")
                .audited()
                .allow(Role.SPEND, Role.BUDGETS, Role.FINANCE)
                .paged()
                .to(CampaignSpendPage.class, this::read);
    }

    private CompletableFuture<Reply> read(Call call) {
        CampaignRoutes.requireOpen(node);
        List<ShardId> shards = node.shardMap().ledgerShards();
        CampaignSpendCursor at = Objects.requireNonNullElse(
                call.cursor(CampaignSpendCursor.class),
                new CampaignSpendCursor(node.spec().clusterId(), new long[shards.size()], 0, null, Long.MAX_VALUE));
        if (!at.clusterId().equals(node.spec().clusterId())
                || at.moments().length != shards.size()
                || at.shard() < 0
                || at.shard() >= shards.size()) {
            throw Problem.invalid("cursor is from another cluster; start again without it");
        }
        Turn turn = at.turn();
        List<ShardId> asked = shards.stream()
                .skip(at.shard())
                .limit(turn == null ? call.limit() : 1)
                .toList();
        int share = call.limit() / asked.size();
        long startNs = System.nanoTime();
        return Futures.each(
                        asked,
                        shard -> ask(
                                node.forCall(call),
                                shard,
                                new ReadSpending(
                                        at.moments()[shard.index()],
                                        turn == null ? 0 : turn.advertiserId(),
                                        turn == null ? 0 : turn.campaignId(),
                                        share),
                                startNs))
                .thenApplyAsync(answers -> Gzip.ifAccepted(call, Reply.json(page(at, answers))), RenderPool.EXECUTOR);
    }

    private static CompletableFuture<Spending> ask(NodeServices node, ShardId shard, ReadSpending read, long startNs) {
        return node.ask(shard, read)
                .thenComposeAsync(
                        answer -> answer.moment() == 0 && System.nanoTime() - startNs < SUMMING.toNanos()
                                ? ask(node, shard, read, startNs)
                                : completedFuture(answer),
                        RenderPool.EXECUTOR);
    }

    /** It takes the answers up to the first that leaves its turn unfinished, so that the cursor has one such place. */
    private static CampaignSpendPage page(CampaignSpendCursor at, List<Spending> answers) {
        List<Spend> campaigns = new ArrayList<>();
        long[] moments = at.moments().clone();
        int shard = at.shard();
        Turn turn = at.turn();
        long watermarkMs = at.watermarkMs();
        for (Spending answer : answers) {
            if (answer.moment() == 0) {
                break;
            }
            List<CampaignStanding> rows = answer.unpack();
            rows.forEach(row -> campaigns.add(Spend.of(row)));
            watermarkMs = Math.min(watermarkMs, answer.watermarkMs());
            long began = turn == null ? answer.moment() : turn.moment();
            turn = answer.more()
                    ? new Turn(
                            began, rows.getLast().advertiserId(), rows.getLast().campaignId())
                    : null;
            if (turn != null) {
                break;
            }
            moments[shard++] = began;
        }
        boolean caughtUp = shard == moments.length;
        CampaignSpendCursor next = new CampaignSpendCursor(
                at.clusterId(), moments, caughtUp ? 0 : shard, turn, caughtUp ? Long.MAX_VALUE : watermarkMs);
        return new CampaignSpendPage(
                Objects.requireNonNull(Cursors.encode(next)),
                caughtUp,
                caughtUp ? Instant.ofEpochMilli(watermarkMs) : null,
                campaigns);
    }
}
