package clickledger.core.clicks;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.io.FormatGate;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Query;
import clickledger.core.replica.ReplicaContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores rows that were set aside, on the leader, so that their new stamps don't make them do what they would not have done at their first. */
final class ResentRows {
    /** The time from a search of the history to the entry that follows it is less than this. */
    private static final long MARGIN_MS = 600_000;

    private static final String BACKFILL_NAME = "set-aside";

    /** Seeks an id's last valid attempt that is stamped up to {@code atMs}, or else its first after that. */
    private static final class Nearest implements IdHistory.Seeker {
        private final String clickId;
        private final long atMs;
        private final long toMs;
        private @Nullable StoredAttempt found;

        Nearest(String clickId, long atMs, long toMs) {
            this.clickId = clickId;
            this.atMs = atMs;
            this.toMs = toMs;
        }

        @Override
        public String clickId() {
            return clickId;
        }

        @Override
        public long fromMs() {
            return atMs - HORIZON_MS;
        }

        @Override
        public long toMs() {
            return toMs;
        }

        @Override
        public void take(StoredAttempt attempt) {
            if (attempt.decision() != Decision.INVALID && (found == null || attempt.stampMs() <= atMs)) {
                found = attempt;
            }
        }

        @Override
        public boolean isDone() {
            return found != null && found.stampMs() > atMs;
        }
    }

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
                    List<Integer> kept =
                            places(attempts.size(), place -> !seekers.get(place).isDone());
                    byte[] rows = AttemptRows.pack(
                            kept.stream().map(attempts::get).map(this::billable).toList());
                    return answer(
                            attempts.size(),
                            kept,
                            kept.isEmpty() ? nothing() : writes.store(new StoreAttempts(rows, kept.size())));
                });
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
        return search(nowMs -> {
                    Map<Integer, Nearest> seekers = new HashMap<>();
                    for (int place = 0; place < rows.size(); place++) {
                        RescuedVerdicts.Row row = rows.get(place);
                        if (row.isVoid() && row.verdict().eventTimeMs() == null) {
                            long toMs = Math.min(row.stampMs() + ClickRules.VOID_WAIT_MS, leavingMs(nowMs));
                            seekers.put(place, new Nearest(row.verdict().clickId(), row.stampMs(), toMs));
                        }
                    }
                    return seekers;
                })
                .thenCompose(found -> {
                    Verdicts.Outlook stored = machine.verdictOutlook();
                    List<Integer> kept =
                            places(rows.size(), place -> !isUndone(rows.get(place), request.committed(), stored));
                    List<Verdict> verdicts = kept.stream()
                            .map(place -> {
                                Verdict verdict = rows.get(place).verdict();
                                StoredAttempt named = found.get(place);
                                return named == null
                                                || stored.of(verdict.clickId()).holdsKey(verdict)
                                        ? verdict
                                        : withTimeOf(named, verdict);
                            })
                            .toList();
                    return answer(
                            rows.size(),
                            kept,
                            kept.isEmpty() ? nothing() : writes.store(new StoreVerdicts(verdicts, List.of(), true)));
                });
    }

    /** What is stamped up to this time may be beyond the horizon when the rows are stored. */
    private static long leavingMs(long nowMs) {
        return nowMs + MARGIN_MS - HORIZON_MS;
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

    private static Verdict withTimeOf(StoredAttempt attempt, Verdict verdict) {
        return new Verdict(
                verdict.verdictId(),
                verdict.clickId(),
                verdict.action(),
                verdict.reason(),
                attempt.attempt().eventTimeMs(),
                verdict.author(),
                verdict.advertiserId(),
                verdict.publicReason(),
                ClickRules.VERSION);
    }

    /** Gives what the seekers found, by their rows' places. A deposed leader must not say that the shard has a row. */
    private CompletableFuture<Map<Integer, StoredAttempt>> search(LongFunction<Map<Integer, Nearest>> seekersAt) {
        return context.readBarrier().thenCompose(_ -> {
            Map<Integer, Nearest> seekers = seekersAt.apply(machine.stampMs());
            return searches.sweep(Query.CLUSTER, List.copyOf(seekers.values())).thenApply(_ -> {
                Map<Integer, StoredAttempt> found = new HashMap<>();
                seekers.forEach((place, seeker) -> found.compute(place, (_, _) -> seeker.found));
                return found;
            });
        });
    }

    private static List<Integer> places(int rows, IntPredicate wanted) {
        return IntStream.range(0, rows).filter(wanted).boxed().toList();
    }

    private CompletableFuture<Stored> nothing() {
        return CompletableFuture.completedFuture(new Stored(machine.stampMs(), new byte[0]));
    }

    private static CompletableFuture<Stored> answer(int rows, List<Integer> kept, CompletableFuture<Stored> ofKept) {
        return ofKept.thenApply(stored -> stored.among(rows, kept, ItemStatus.DUPLICATE.code()));
    }
}
