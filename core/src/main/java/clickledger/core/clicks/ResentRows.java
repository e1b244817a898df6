package clickledger.core.clicks;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.io.FormatGate;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Query;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Stores rows that were set aside, on the leader, so that their new stamps don't make them do what they would not have done at their
 * first. Where it can't be sure of that, it leaves the row out, and answers {@link ItemStatus#AMBIGUOUS}.
 */
final class ResentRows {
    /** The time from a search of the history to the entry that follows it is less than this. */
    private static final long MARGIN_MS = 600_000;

    private static final String BACKFILL_NAME = "set-aside";

    private final ReplicaContext context;
    private final ClickMachine machine;
    private final EarlyWrites writes;
    private final HistorySearches searches;

    ResentRows(ReplicaContext context, ClickMachine machine, IdIndex ids, EarlyWrites writes) {
        this.context = context;
        this.machine = machine;
        this.writes = writes;
        searches = new HistorySearches(ids, context.loop());
    }

    /**
     * Leaves out an attempt if the shard has one of the same click. It might now be a second click, move the end of its id's
     * horizon, or seem to be unbilled because it is too old.
     */
    CompletableFuture<Stored> store(RescuedAttempts request) {
        List<Attempt> attempts = request.toAttempts();
        List<SameClick> seekers = IntStream.range(0, attempts.size())
                .mapToObj(place -> new SameClick(attempts.get(place), request.stampsMs()[place]))
                .toList();
        return context.readBarrier()
                .thenCompose(_ -> searches.sweep(Query.CLUSTER, seekers))
                .thenCompose(_ -> {
                    List<Integer> kept = toStore(seekers);
                    IntPredicate inDoubt = place -> seekers.get(place).isInDoubt();
                    byte[] rows = AttemptRows.pack(
                            kept.stream().map(attempts::get).map(this::billable).toList());
                    return answer(
                            attempts.size(),
                            kept,
                            inDoubt,
                            kept.isEmpty() ? nothing() : writes.store(new StoreAttempts(rows, kept.size())));
                });
    }

    /** The places of those that are surely new clicks, also beside each other. */
    private static List<Integer> toStore(List<SameClick> seekers) {
        Map<String, List<SameClick>> byId = new HashMap<>();
        List<Integer> kept = new ArrayList<>();
        for (int place = 0; place < seekers.size(); place++) {
            SameClick seeker = seekers.get(place);
            List<SameClick> earlier = byId.computeIfAbsent(seeker.clickId(), _ -> new ArrayList<>());
            earlier.forEach(seeker::follow);
            if (!seeker.isDone() && !seeker.isInDoubt()) {
                earlier.add(seeker);
                kept.add(place);
            }
        }
        return kept;
    }

    /** Whether it was an ordinary attempt in a lost history. */
    static boolean isMadeBackfill(Attempt stored) {
        return BACKFILL_NAME.equals(stored.backfill());
    }

    /** It was valid when it was confirmed. If it has grown too old since, it goes as a backfill, which reaches further back. */
    private Attempt billable(Attempt attempt) {
        return attempt.backfill() == null
                        && attempt.validityAt(machine.stampMs() + MARGIN_MS) == ItemStatus.TOO_OLD
                        && context.allows(FormatGate.BACKFILL)
                ? attempt.backfilledAs(BACKFILL_NAME)
                : attempt;
    }

    /**
     * Leaves out a void that has been undone by a retraction which could not find it. A void with no time gets that of its
     * click, if it would not find it without.
     */
    CompletableFuture<Stored> store(RescuedVerdicts request) {
        List<RescuedVerdicts.Row> rows = request.rows();
        return seekClicksOf(rows).thenCompose(seekers -> {
            Verdicts.Outlook stored = machine.verdictOutlook();
            IntPredicate undone = place -> isUndone(rows.get(place), request.committed(), stored);
            seekers.keySet().removeIf(place -> {
                Verdict verdict = rows.get(place).verdict();
                return undone.test(place) || stored.of(verdict.clickId()).holdsKey(verdict);
            });
            IntPredicate inDoubt =
                    place -> seekers.containsKey(place) && seekers.get(place).isInDoubt();
            List<Integer> kept = places(rows.size(), undone.or(inDoubt).negate());
            List<Verdict> verdicts = kept.stream()
                    .map(place -> {
                        Verdict verdict = rows.get(place).verdict();
                        Long timeMs =
                                seekers.containsKey(place) ? seekers.get(place).neededTimeMs() : null;
                        return timeMs == null ? verdict : withTime(timeMs, verdict);
                    })
                    .toList();
            return answer(
                    rows.size(),
                    kept,
                    inDoubt,
                    kept.isEmpty() ? nothing() : writes.store(new StoreVerdicts(verdicts, List.of(), true)));
        });
    }

    /**
     * A miss has the stamp of the entry before it. So it may seem the earlier, but then the void was never committed. A
     * retraction that was never committed may be the first try of the very one that missed.
     */
    private static boolean isUndone(RescuedVerdicts.Row row, boolean committed, Verdicts.Outlook stored) {
        return (row.isVoid() || !committed)
                && stored.of(row.verdict().clickId())
                        .hasMissedAfter(row.verdict(), committed ? row.stampMs() : Long.MIN_VALUE);
    }

    private static Verdict withTime(long eventTimeMs, Verdict verdict) {
        return new Verdict(
                verdict.verdictId(),
                verdict.clickId(),
                verdict.action(),
                verdict.reason(),
                eventTimeMs,
                verdict.author(),
                verdict.advertiserId(),
                verdict.publicReason(),
                ClickRules.VERSION);
    }

    /** For the voids with no time, by their places. A deposed leader must not say that the shard has a row. */
    private CompletableFuture<Map<Integer, VoidedClick>> seekClicksOf(List<RescuedVerdicts.Row> rows) {
        return context.readBarrier().thenCompose(_ -> {
            Map<Integer, VoidedClick> seekers = new HashMap<>();
            for (int place = 0; place < rows.size(); place++) {
                RescuedVerdicts.Row row = rows.get(place);
                if (row.isVoid() && row.verdict().eventTimeMs() == null) {
                    seekers.put(
                            place,
                            new VoidedClick(row.verdict().clickId(), row.stampMs(), machine.stampMs() + MARGIN_MS));
                }
            }
            return searches.sweep(Query.CLUSTER, List.copyOf(seekers.values())).thenApply(_ -> seekers);
        });
    }

    private static List<Integer> places(int rows, IntPredicate wanted) {
        return IntStream.range(0, rows).filter(wanted).boxed().toList();
    }

    private CompletableFuture<Stored> nothing() {
        return CompletableFuture.completedFuture(new Stored(machine.stampMs(), new byte[0]));
    }

    private static CompletableFuture<Stored> answer(
            int rows, List<Integer> kept, IntPredicate inDoubt, CompletableFuture<Stored> ofKept) {
        return ofKept.thenApply(stored -> {
            Stored all = stored.among(rows, kept, ItemStatus.DUPLICATE.code());
            places(rows, inDoubt).forEach(place -> all.statuses()[place] = ItemStatus.AMBIGUOUS.code());
            return all;
        });
    }
}
