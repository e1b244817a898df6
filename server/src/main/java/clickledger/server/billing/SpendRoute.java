package clickledger.server.billing;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.core.io.Cursors;
import clickledger.core.ledger.SpendReads;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.Role;
import clickledger.server.billing.SpendCursor.Position;
import clickledger.server.http.Call;
import clickledger.server.http.Gzip;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Reply;
import clickledger.server.http.Route;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** Each ad's running total for a day. A page asks all ledger shards at once, and its cursor holds a place in each. */
public final class SpendRoute {
    /** Such places are long, so only this many shards are left within a publish. */
    private static final int MAX_WITHIN_PUBLISHES = 16;

    /** How long a request helps a shard to sum the day, before it answers with what the others have. */
    private static final Duration SUMMING = Duration.ofSeconds(1);

    /** Pages follow one another, so a far reader's snapshot takes a round trip for each. */
    private static final int MAX_COLUMN_ROWS = 60_000;

    /** A shard's answer is unpacked on a thread that carries replication. */
    private static final int MAX_SHARD_ROWS = 10_000;

    /** What an ad takes in the heap until it is packed. */
    private static final int AD_BYTES = 200;

    private final NodeServices node;

    /**
     * A page of totals. The rows come last, so that a reader can ask for the next page before it has read them.
     *
     * @param nextCursor never null, since a day can always change
     * @param watermark null unless caught up; then this page and the earlier ones hold every change stamped before it
     */
    record SpendPage(
            String nextCursor, boolean caughtUp, @Nullable Instant watermark, List<AdSpend> ads) {}

    private record Found(String nextCursor, @Nullable Long watermarkMs, List<SpendReads.AdSpend> ads) {
        Reply json() {
            return Reply.json(new SpendPage(
                    nextCursor,
                    watermarkMs != null,
                    watermarkMs == null ? null : Instant.ofEpochMilli(watermarkMs),
                    ads.stream().map(AdSpend::of).toList()));
        }

        Reply columns() {
            ColumnWriter page = new ColumnWriter(5);
            for (SpendReads.AdSpend ad : ads) {
                page.number(ad.place().advertiserId())
                        .number(ad.place().adId())
                        .number(ad.total().clicks())
                        .number(ad.total().voided())
                        .money(ad.total().costMicros());
            }
            return Reply.columns(page.finish(nextCursor, watermarkMs));
        }
    }

    @JsonSerialize(using = RowWriter.class)
    record AdSpend(Id advertiserId, Id adId, long clicks, long voided, BigInteger costMicros) {
        static AdSpend of(SpendReads.AdSpend ad) {
            return new AdSpend(
                    new Id(ad.place().advertiserId()),
                    new Id(ad.place().adId()),
                    ad.total().clicks(),
                    ad.total().voided(),
                    ad.total().costMicros());
        }
    }

    /** It takes a third of the time that reflection does. */
    static final class RowWriter extends ValueSerializer<AdSpend> {
        private static final SerializedString ADVERTISER_ID = new SerializedString("advertiser_id");
        private static final SerializedString AD_ID = new SerializedString("ad_id");
        private static final SerializedString CLICKS = new SerializedString("clicks");
        private static final SerializedString VOIDED = new SerializedString("voided");
        private static final SerializedString COST_MICROS = new SerializedString("cost_micros");

        @Override
        public void serialize(AdSpend ad, JsonGenerator json, SerializationContext context) {
            json.writeStartObject();
            json.writeName(ADVERTISER_ID).writeString(ad.advertiserId().toString());
            json.writeName(AD_ID).writeString(ad.adId().toString());
            json.writeName(CLICKS).writeNumber(ad.clicks());
            json.writeName(VOIDED).writeNumber(ad.voided());
            Json.SUMS.serialize(ad.costMicros(), json.writeName(COST_MICROS), context);
            json.writeEndObject();
        }
    }

    public SpendRoute(NodeServices node) {
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                route("", "A day's running total of each ad that has changed since the cursor, or of all")
                        .paged()
                        .to(
                                SpendPage.class,
                                call -> spend(call, call.limit(), found -> Gzip.ifAccepted(call, found.json()))),
                route("/columns", "The same as columns, for the Java client")
                        .query(Parameter.CURSOR)
                        .rowsOfUpTo(AD_BYTES * MAX_COLUMN_ROWS / Call.MAX_LIMIT)
                        .to(
                                ColumnPage.CONTENT_TYPE,
                                call -> spend(
                                        call,
                                        Math.clamp(call.roomBytes() / AD_BYTES, 100, MAX_COLUMN_ROWS),
                                        Found::columns)));
    }

    private static Route.Builder route(String suffix, String summary) {
        return Route.get("/v1/spend" + suffix, summary)
                .audited()
                .allow(Role.SPEND, Role.FINANCE)
                .query(Parameter.required("day", "The day of the clicks in the billing zone, such as 2027-01-05."));
    }

    private CompletableFuture<Reply> spend(Call call, int limit, Function<Found, Reply> render) {
        int day = call.period("day");
        ByShard<Position> places = places(call, day);
        List<ShardId> shards = places.shards(ShardId.Kind.LEDGER);
        int behind =
                (int) places.values().stream().filter(Position::isWithinPublish).count();
        long startNs = System.nanoTime();
        ByShard<CompletableFuture<Spend>> answers = ByShard.of(shards, shard -> {
            Position place = places.get(shard);
            int share = Math.ceilDiv(limit, place.isWithinPublish() ? behind : shards.size());
            return ask(node.forCall(call), shard, place.read(day, Math.min(share, MAX_SHARD_ROWS)), startNs);
        });
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        _ -> render.apply(page(day, places, answers.map(CompletableFuture::join), limit)),
                        RenderPool.EXECUTOR);
    }

    private ByShard<Position> places(Call call, int day) {
        List<ShardId> shards = node.shardMap().ledgerShards();
        SpendCursor cursor = call.cursor(SpendCursor.class);
        if (cursor == null) {
            return ByShard.of(shards, _ -> Position.START);
        }
        ByShard<Position> places = cursor.positions();
        // A restored cluster has a new identity, and may number its later publishes differently.
        if (!cursor.clusterId().equals(node.spec().clusterId())
                || !places.shards(ShardId.Kind.LEDGER).equals(shards)) {
            throw Problem.invalid("cursor is from another cluster; start again without it");
        }
        if (cursor.day() != day) {
            throw Problem.invalid(
                    "cursor is for the day " + BillingCalendar.name(cursor.day()) + "; start a new day without it");
        }
        return places;
    }

    private static CompletableFuture<Spend> ask(NodeServices node, ShardId shard, ReadSpend read, long startNs) {
        return node.ask(shard, read)
                .thenComposeAsync(
                        spend -> spend.equals(Spend.UNFINISHED) && System.nanoTime() - startNs < SUMMING.toNanos()
                                ? ask(node, shard, read, startNs)
                                : CompletableFuture.completedFuture(spend),
                        RenderPool.EXECUTOR);
    }

    private Found page(int day, ByShard<Position> places, ByShard<Spend> answers, int limit) {
        List<SpendReads.AdSpend> ads = new ArrayList<>();
        List<Position> next = new ArrayList<>(places.values());
        boolean caughtUp = true;
        for (ShardId shard : inTurn(places)) {
            Position place = places.get(shard);
            Spend taken = answers.get(shard).cutTo(limit - ads.size());
            if (!place.isWithinPublish()
                    && place.after(taken).isWithinPublish()
                    && next.stream().filter(Position::isWithinPublish).count() >= MAX_WITHIN_PUBLISHES) {
                taken = taken.cutTo(0);
            }
            ads.addAll(taken.ads());
            next.set(shard.index(), place.after(taken));
            caughtUp &= taken.caughtUp();
        }
        long watermarkMs =
                answers.values().stream().mapToLong(Spend::watermarkMs).min().orElseThrow();
        String cursor =
                Objects.requireNonNull(Cursors.encode(SpendCursor.of(node.spec().clusterId(), day, next)));
        return new Found(cursor, caughtUp ? watermarkMs : null, ads);
    }

    /** Another shard comes first from page to page, so that a busy one starves no other. */
    private static List<ShardId> inTurn(ByShard<Position> places) {
        List<ShardId> shards = new ArrayList<>(places.shards(ShardId.Kind.LEDGER));
        Collections.rotate(shards, ThreadLocalRandom.current().nextInt(shards.size()));
        return shards;
    }
}
