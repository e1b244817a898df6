package clickledger.core.explain;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.RowSearch.Found;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.clicks.verdicts.VoidStates;
import clickledger.core.explain.Search.Attempts;
import clickledger.core.explain.Search.Burst;
import clickledger.core.explain.Search.ClickSum;
import clickledger.core.explain.Search.ClickSums;
import clickledger.core.explain.Search.VerdictRows;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.KeyRange;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Answers the {@link Search} requests and the lookups, off the loop. It finds only ids that the shard owns now. */
public record Searches(ReplicaContext context, ShardState shard, IdIndex ids, Supplier<KeyRange> keys) {
    /** How many matching rows one request handles. So many costs can't overflow a sum. */
    private static final int ROWS_A_STEP = Search.STEP_BYTES / Search.ATTEMPT_BYTES;

    /** How many rows one request scans for their buckets. */
    private static final int BUCKETS_A_STEP = Search.STEP_BYTES / 32;

    /** A verdict is read with its two reasons, of up to 4 KiB each. */
    private static final int VERDICTS_A_STEP = Search.STEP_BYTES / (9 << 10);

    /** A lookup takes no further id once it has so many verdicts for each that was asked for. */
    private static final int VERDICTS_AN_ID = 8;

    /** Null if the request is not a search. */
    @Nullable
    public CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Search.ReadEnd _ ->
                context.readBarrier().thenApply(_ -> new Search.End(ids.nextPosition(), shard.stampMs()));
            case Search.ReadMarks(List<Long> positions) ->
                run(
                        null,
                        rows -> new Search.Marks(
                                positions.stream().map(rows::markBefore).toList()));
            case Search.SelectAttempts select ->
                afterBarrier(select.filter(), () -> {
                    Predicate<Attempt> isVoid = voidNow();
                    return rows -> attempts(rows, select, isVoid);
                });
            case Search.ReadWithdrawals(List<String> salts) ->
                context.readBarrier()
                        .thenApply(_ -> new Search.Withdrawals(
                                salts.stream().map(shard::withdrawnOf).toList()));
            case Search.SelectClicks select -> run(select.filter(), rows -> clicks(rows, select));
            case Search.SelectBuckets select -> run(select.filter(), rows -> buckets(rows.all(), select));
            case Search.SumClicks sum ->
                afterBarrier(sum.filter(), () -> {
                    Predicate<Attempt> isVoid = sum.voidApart() ? voidNow() : _ -> false;
                    ToIntFunction<StoredAttempt> periodsLate = sum.voidApart() ? this::periodsLate : _ -> 0;
                    return rows -> sums(rows, sum, isVoid, periodsLate);
                });
            case Search.SelectVerdicts select ->
                run(null, rows -> verdicts(select.author() == null ? rows.all() : rows, select));
            case LookUpVerdicts(List<String> clickIds) -> context.readBarrier().thenCompose(_ -> lookUp(clickIds));
            case LookUpClicks(List<LookUpClicks.Name> names) ->
                context.readBarrier().thenCompose(_ -> new ClickLookup(context, shard, ids).answer(names));
            case Search.FindClicks find ->
                context.readBarrier().thenCompose(_ -> {
                    IdHistory history = ids.history();
                    return context.loop()
                            .query(() -> new Search.Clicks(history.clicks(find.keys()).values().stream()
                                    .map(StoredAttempt::attempt)
                                    .toList()));
                });
            default -> null;
        };
    }

    private CompletableFuture<LookUpVerdicts.Found> lookUp(List<String> clickIds) {
        record Told(String clickId, VerdictStory story, VoidStates voids) {}
        Function<String, VerdictStory> stories = shard.verdictStories();
        List<Told> told = new ArrayList<>();
        List<Long> positions = new ArrayList<>();
        for (String clickId : clickIds) {
            VerdictStory story = stories.apply(clickId);
            told.add(new Told(clickId, story, shard.voidStates(clickId)));
            positions.addAll(story.positions());
            if (positions.size() >= VERDICTS_AN_ID * clickIds.size()) {
                break;
            }
        }
        IdHistory history = ids.history();
        return context.loop().query(() -> {
            Map<Long, VerdictRow> rows = new HashMap<>(history.verdictsAt(positions));
            rows.replaceAll((_, row) -> withoutReasons(row));
            return new LookUpVerdicts.Found(told.stream()
                    .map(id -> new LookUpVerdicts.OfId(id.clickId(), id.story().withText(rows), id.voids()))
                    .toList());
        });
    }

    /** Call it on the loop, and use the result anywhere. */
    private Predicate<Attempt> voidNow() {
        Function<String, VerdictStory> stories = shard.verdictStories();
        return click -> stories.apply(click.clickId()).isVoid(click.eventTimeMs());
    }

    private <T> CompletableFuture<T> run(@Nullable ClickFilter filter, Function<OwnRows, T> search) {
        return afterBarrier(filter, () -> search);
    }

    /** Calls {@code prepare} on the loop, and the search that it gives off the loop. */
    private <T> CompletableFuture<T> afterBarrier(
            @Nullable ClickFilter filter, Supplier<Function<OwnRows, T>> prepare) {
        return context.readBarrier().thenCompose(_ -> {
            long oldestMs = shard.stampMs() - IdIndex.HISTORY_MS;
            if (filter != null
                    && oldestMs > context.spec().createdAtMs()
                    && filter.fromEventMs() < oldestMs + ClickRules.MAX_AHEAD_MS) {
                throw new Refusal(
                        Refusal.Code.INVALID,
                        "clicks can be searched back to " + Instant.ofEpochMilli(oldestMs + ClickRules.MAX_AHEAD_MS)
                                + "; older ones are in the exports of their periods");
            }
            OwnRows rows = new OwnRows(ids.history().search(), keys.get());
            Function<OwnRows, T> search = prepare.get();
            return context.loop().query(() -> search.apply(rows));
        });
    }

    private static Attempts attempts(RowSearch rows, Search.SelectAttempts select, Predicate<Attempt> isVoid) {
        Found<StoredAttempt> found = rows.attempts(
                select.filter(),
                select.fromPosition(),
                select.endPosition(),
                Math.clamp(select.limit(), 1, ROWS_A_STEP));
        List<Long> voidPositions = select.markVoid()
                ? found.rows().stream()
                        .filter(row -> row.decision() == Decision.CLICK && isVoid.test(row.attempt()))
                        .map(StoredAttempt::position)
                        .toList()
                : null;
        return new Attempts(found.rows(), found.nextPosition(), voidPositions);
    }

    private static Attempts clicks(RowSearch rows, Search.SelectClicks select) {
        Found<StoredAttempt> found = rows.attempts(
                select.filter(),
                sieveOf(select.buckets()),
                select.fromPosition(),
                select.endPosition(),
                select.buckets() == null ? select.limit() : ROWS_A_STEP);
        List<StoredAttempt> clicks = new ArrayList<>();
        for (StoredAttempt row : found.rows()) {
            if (clicks.size() == select.limit()) {
                return new Attempts(clicks, row.position());
            }
            if (row.decision() == Decision.CLICK) {
                clicks.add(row);
            }
        }
        return new Attempts(clicks, found.nextPosition());
    }

    /** It reads neither ids nor decisions, which take most of a row's time. */
    private static Search.Buckets buckets(RowSearch rows, Search.SelectBuckets select) {
        Found<StoredAttempt> first = rows.attempts(select.filter(), select.fromPosition(), select.endPosition(), 1);
        long from = first.rows().isEmpty()
                ? first.nextPosition()
                : first.rows().getFirst().position();
        IntArrayList buckets = new IntArrayList();
        RowSearch.Sieve noting = (source, advertiserId, adId, eventTimeMs) -> {
            buckets.add(Burst.bucketOf(source, advertiserId, adId, eventTimeMs));
            return false;
        };
        long next = rows.attempts(
                        select.filter(), noting, from, Math.min(select.endPosition(), from + BUCKETS_A_STEP), 1)
                .nextPosition();
        return new Search.Buckets(buckets.toIntArray(), next);
    }

    private static RowSearch.Sieve sieveOf(int @Nullable [] buckets) {
        if (buckets == null) {
            return RowSearch.Sieve.NONE;
        }
        // Sparse, so that the test of a row that is not wanted is one guessed branch.
        int mask = (Integer.highestOneBit(Math.min(buckets.length + 1, Burst.BUCKETS >> 7)) << 7) - 1;
        BitSet mayBeWanted = new BitSet(mask + 1);
        Arrays.stream(buckets).forEach(bucket -> mayBeWanted.set(bucket & mask));
        return (source, advertiserId, adId, eventTimeMs) -> {
            int bucket = Burst.bucketOf(source, advertiserId, adId, eventTimeMs);
            return mayBeWanted.get(bucket & mask) && Arrays.binarySearch(buckets, bucket) >= 0;
        };
    }

    private int periodsLate(StoredAttempt click) {
        BillingCalendar calendar = context.spec().calendar();
        long eventTimeMs = click.attempt().eventTimeMs();
        return Stories.billingPeriod(calendar, eventTimeMs, click.stampMs()) - calendar.periodOf(eventTimeMs);
    }

    private static ClickSums sums(
            RowSearch rows, Search.SumClicks sum, Predicate<Attempt> isVoid, ToIntFunction<StoredAttempt> periodsLate) {
        record Key(Burst burst, int periodsLate) {}
        Found<StoredAttempt> found =
                rows.attempts(sum.filter(), sieveOf(sum.buckets()), sum.fromPosition(), sum.endPosition(), ROWS_A_STEP);
        Map<Key, ClickSum> sums = new LinkedHashMap<>();
        for (StoredAttempt row : found.rows()) {
            if (row.decision() == Decision.CLICK) {
                Burst burst = sum.buckets() != null || sum.bySource()
                        ? Burst.of(row.attempt())
                        : Burst.ofMinute(row.attempt());
                int late = periodsLate.applyAsInt(row);
                ClickSum one = isVoid.test(row.attempt())
                        ? new ClickSum(
                                burst,
                                0,
                                0,
                                1,
                                late,
                                sum.withVoidCost() ? row.attempt().costMicros() : 0)
                        : new ClickSum(burst, 1, row.attempt().costMicros(), 0, late, 0);
                sums.merge(new Key(burst, late), one, ClickSum::plus);
            }
        }
        return new ClickSums(List.copyOf(sums.values()), found.nextPosition());
    }

    private static VerdictRows verdicts(RowSearch rows, Search.SelectVerdicts select) {
        Found<VerdictRow> found = rows.verdicts(
                select.fromPosition(), select.endPosition(), Math.clamp(select.limit(), 1, VERDICTS_A_STEP));
        return new VerdictRows(
                found.rows().stream()
                        .filter(row -> select.author() == null
                                || select.author().equals(row.verdict().author()))
                        .map(Searches::withoutReasons)
                        .toList(),
                found.nextPosition());
    }

    private static VerdictRow withoutReasons(VerdictRow row) {
        FraudVerdict given = row.verdict();
        FraudVerdict brief = new FraudVerdict(
                given.verdictId(),
                given.clickId(),
                given.action(),
                null,
                given.eventTimeMs(),
                given.author(),
                given.advertiserId(),
                null,
                given.rulesVersion());
        return new VerdictRow(row.position(), row.stampMs(), brief);
    }
}
