package clickledger.core.explain;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.VerdictStory;
import clickledger.core.explain.ChangeReads.Causes;
import clickledger.core.explain.ChangeReads.ClickChanges;
import clickledger.core.explain.ChangeReads.ReadCauses;
import clickledger.core.explain.ChangeReads.ReadChanges;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Reason;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link ChangeReads}. No change is stored: clicks are read back with the decisions that they got, and voids
 * and reinstatements follow from each click's verdicts.
 */
public record Explainer(ReplicaContext context, ShardState shard, IdIndex ids, Stories stories) {
    private static final int ROWS_A_STEP = 50_000;

    /** Adds up an entry's changes, which come in order, and lists one page of them. */
    private static final class Summing {
        private final ReadCauses request;
        private final List<Change> listed = new ArrayList<>();
        private Amounts total = Amounts.ZERO;
        private long count;

        Summing(ReadCauses request) {
            this.request = request;
        }

        void offer(Change change) {
            if (!request.kinds().contains(change.kind())
                    || change.billingPeriod() != request.entry().billingPeriod()
                    || change.position() < request.fromPosition()
                    || change.position() >= request.endPosition()) {
                return;
            }
            count++;
            total = total.plus(change.delta());
            if (change.position() >= request.listFrom() && listed.size() < request.limit()) {
                listed.add(change);
            }
        }

        Causes result() {
            return new Causes(count, total, listed);
        }
    }

    public CompletableFuture<Causes> causes(ReadCauses request) {
        Reason reason = request.entry().reason();
        Summing summing = new Summing(request);
        return context.readBarrier().thenCompose(_ -> {
            if (request.entry().watermarkMs() < shard.stampMs() - IdIndex.HISTORY_MS) {
                throw new Refusal(
                        Refusal.Code.NOT_FOUND,
                        "the causes of an entry over 62 days old are in the export of its period");
            }
            IdHistory history = ids.history();
            if (reason == Reason.ON_TIME || reason == Reason.LATE) {
                return context.loop().background(() -> {
                    forEachClick(request, history, click -> summing.offer(counted(click)));
                    return summing.result();
                });
            }
            Function<String, VerdictStory> verdicts = shard.verdictStories();
            return context.loop().background(() -> {
                flips(suspects(request, history), verdicts, history).forEach(summing::offer);
                return summing.result();
            });
        });
    }

    public CompletableFuture<ClickChanges> changes(ReadChanges request) {
        return stories.read(new ReadStory(request.clickId(), request.eventTimeMs()))
                .thenComposeAsync(
                        story -> {
                            ClickStory.Click told = story.click();
                            if (told == null) {
                                throw new Refusal(Refusal.Code.NOT_FOUND, "no attempt with this click_id was counted");
                            }
                            IdHistory history = ids.history();
                            Function<String, VerdictStory> verdicts = shard.verdictStories();
                            ClickKey key = new ClickKey(
                                    request.clickId(), told.attempt().eventTimeMs());
                            return context.loop()
                                    .query(() -> new ClickChanges(history.clicks(List.of(key)).values().stream()
                                            .flatMap(click -> Stream.concat(
                                                    Stream.of(counted(click)),
                                                    flips(List.of(click), verdicts, history)))
                                            .toList()));
                        },
                        context.loop());
    }

    /** The window's clicks that a verdict or duplicate in the range names, or that came in the range and may have met a waiting void. */
    private static List<StoredAttempt> suspects(ReadCauses request, IdHistory history) {
        Set<String> named = new HashSet<>();
        for (long from = request.fromPosition(); from < request.endPosition(); ) {
            RowSearch.Found<VerdictRow> found = history.search().verdicts(from, request.endPosition(), ROWS_A_STEP);
            found.rows().forEach(row -> named.add(row.verdict().clickId()));
            from = found.nextPosition();
        }
        ClickFilter any = new ClickFilter(null, null, null, 0, Long.MAX_VALUE);
        forEachAttempt(
                request,
                history,
                any,
                Decision.DUPLICATE,
                duplicate -> named.add(duplicate.attempt().clickId()));
        ClickFilter window = windowOf(request.entry());
        List<StoredAttempt> clicks = new ArrayList<>(
                history.clicksBefore(request.fromPosition(), window.fromEventMs(), window.toEventMs(), named));
        clicks.removeIf(click -> !window.matchesAdvertiser(click.attempt().advertiserId())
                || !window.matchesAd(click.attempt().adId()));
        forEachClick(request, history, clicks::add);
        return clicks;
    }

    private static void forEachClick(ReadCauses request, IdHistory history, Consumer<StoredAttempt> action) {
        forEachAttempt(request, history, windowOf(request.entry()), Decision.CLICK, action);
    }

    private static void forEachAttempt(
            ReadCauses request,
            IdHistory history,
            ClickFilter filter,
            Decision decision,
            Consumer<StoredAttempt> action) {
        for (long from = request.fromPosition(); from < request.endPosition(); ) {
            RowSearch.Found<StoredAttempt> found =
                    history.search().attempts(filter, from, request.endPosition(), ROWS_A_STEP);
            found.rows().stream()
                    .filter(stored -> stored.decision() == decision)
                    .forEachOrdered(action);
            from = found.nextPosition();
        }
    }

    private Change counted(StoredAttempt click) {
        boolean late = ClickRules.isLate(click.attempt().eventTimeMs(), click.stampMs());
        return change(late ? Change.Kind.LATE : Change.Kind.ON_TIME, click.position(), click.stampMs(), click, null);
    }

    /** In the order of the log. */
    private Stream<Change> flips(
            List<StoredAttempt> clicks, Function<String, VerdictStory> verdicts, IdHistory history) {
        record Flipped(StoredAttempt click, VerdictStory.Flip flip) {}
        List<Flipped> all = clicks.stream()
                .flatMap(click -> verdicts
                        .apply(click.attempt().clickId())
                        .flips(click.attempt().eventTimeMs(), new Moment(click.position(), click.stampMs()))
                        .stream()
                        .map(flip -> new Flipped(click, flip)))
                .sorted(Comparator.comparingLong(each -> each.flip.at().position()))
                .toList();
        Map<Long, VerdictRow> rows = history.verdictsAt(
                all.stream().map(each -> each.flip.verdictPosition()).toList());
        return all.stream()
                .map(each -> change(
                        each.flip.voids() ? Change.Kind.VOID : Change.Kind.REINSTATE,
                        each.flip.at().position(),
                        each.flip.at().stampMs(),
                        each.click,
                        rows.get(each.flip.verdictPosition())));
    }

    private Change change(
            Change.Kind kind, long position, long stampMs, StoredAttempt click, @Nullable VerdictRow verdict) {
        BillingCalendar calendar = context.spec().calendar();
        int period = Math.max(calendar.periodOf(click.attempt().eventTimeMs()), calendar.firstUncutPeriod(stampMs));
        return new Change(kind, position, stampMs, period, click.attempt(), click.stampMs(), verdict);
    }

    private static ClickFilter windowOf(LedgerEntry entry) {
        return new ClickFilter(
                entry.advertiserId(),
                entry.adId(),
                null,
                entry.windowStartMs(),
                entry.windowStartMs() + ClickRules.WINDOW_MS);
    }
}
