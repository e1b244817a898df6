package clickledger.core.clicks;

import static clickledger.core.clicks.Writes.VerdictGroup.FRESH_MS;
import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static java.util.Objects.requireNonNull;

import clickledger.core.clicks.VoidSearches.Answer;
import clickledger.core.clicks.VoidSearches.Question;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.ClickSpan;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.clicks.verdicts.NearClicks;
import clickledger.core.clicks.verdicts.NearClicks.Target;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.Verdict;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the clicks of voids before they join an entry. What only files hold is read off the loop, so that no click waits
 * behind those reads. {@link EntryVoids} adds what was stored meanwhile.
 */
final class VoidLookups {
    /** A void's time may be a horizon before a duplicate's, and that a horizon before its click's. */
    private static final long FARTHEST_BACK_MS = VERDICT_REACH_MS + 2 * HORIZON_MS;

    /** The leader's backlog bounds what waits. */
    private static final FairQueue.Limits READS = new FairQueue.Limits(6, 4, Integer.MAX_VALUE, Long.MAX_VALUE);

    private final IdIndex ids;
    private final Loop loop;
    private final LongSupplier stampMs;
    private final FairQueue readTurns;
    private final VoidSearches searches;

    /** @param stampMs gives the stamp that this replica has applied */
    VoidLookups(IdIndex ids, Loop loop, LongSupplier stampMs) {
        this.ids = ids;
        this.loop = loop;
        this.stampMs = stampMs;
        readTurns = new FairQueue(loop, READS);
        searches = new VoidSearches(ids, loop, stampMs);
    }

    /**
     * What was known at one stamp.
     *
     * @param candidates for each verdict
     * @param filed spares the lookup of the entry its reads. It is not logged
     * @param lineages likewise
     */
    record Result(
            long stampMs,
            List<List<Candidate>> candidates,
            Map<String, FiledClick> filed,
            Map<String, Lineages.Read> lineages) {}

    /**
     * The quick part of the lookup. The future completes on the loop, where the index reads what the reads ahead could
     * not. So its failure is one of {@link LookupFailures}.
     *
     * @param isRepeat whether a void's key is held, so that its click makes no difference. The retry of a request whose
     *     search outlasted its sender's patience is then quick
     */
    CompletableFuture<Search> begin(List<Verdict> verdicts, Predicate<Verdict> isRepeat) {
        long nowMs = stampMs.getAsLong();
        Supplier<Map<String, FiledClick>> reads = ids.readAhead(verdicts.stream()
                .filter(verdict -> isRecentVoid(verdict, nowMs))
                .map(Verdict::clickId)
                .toList());
        CompletableFuture<Map<String, FiledClick>> read = reads == null
                ? CompletableFuture.completedFuture(Map.of())
                : readTurns.run(verdicts.getFirst().author(), () -> loop.blocking(reads::get));
        return read.thenCompose(filed -> {
            Search begun = new Search(ids, verdicts, filed, stampMs.getAsLong());
            begun.questions.keySet().removeIf(place -> isRepeat.test(verdicts.get(place)));
            IdHistory history = ids.history();
            return !verdicts.isEmpty() && history.hasBackfillSince(nowMs - IdIndex.HISTORY_MS)
                    ? readTurns.run(
                            verdicts.getFirst().author(),
                            () -> loop.blocking(() -> begun.withBackfills(verdicts, history)))
                    : CompletableFuture.completedFuture(begun);
        });
    }

    /** The rest, for a request of so many bytes. The future completes on the loop. */
    CompletableFuture<Result> finish(Search begun, int bytes) {
        return begun.questions.isEmpty()
                ? CompletableFuture.completedFuture(begun.with(List.of()))
                : searches.find(List.copyOf(begun.questions.values()), bytes).thenApply(begun::with);
    }

    void stop(Refusal why) {
        searches.stop(why);
    }

    private static boolean isRecentVoid(Verdict verdict, long nowMs) {
        Long eventTimeMs = verdict.eventTimeMs();
        return verdict.action() == Verdict.Action.VOID && (eventTimeMs == null || eventTimeMs >= nowMs - MAX_AGE_MS);
    }

    /** Begins on the loop with each id's latest click, which settles most voids, and finishes in the history. */
    static final class Search {
        private final Map<String, FiledClick> filed;
        private final long nowMs;
        private final List<List<Candidate>> candidates;
        private final Map<Integer, Question> questions = new LinkedHashMap<>();

        private Map<String, Lineages.Read> lineages = Map.of();

        Search(IdIndex ids, List<Verdict> verdicts, Map<String, FiledClick> filed, long nowMs) {
            this.filed = filed;
            this.nowMs = nowMs;
            candidates = new ArrayList<>(Collections.nCopies(verdicts.size(), List.of()));
            IdIndex.Lookup index = ids.lookUp(new AttemptRows(new byte[0]), nowMs);
            for (int i = 0; i < verdicts.size(); i++) {
                if (verdicts.get(i).action() == Verdict.Action.VOID) {
                    begin(i, verdicts.get(i), index);
                }
            }
        }

        private void begin(int place, Verdict verdict, IdIndex.Lookup index) {
            boolean isRecent = isRecentVoid(verdict, nowMs);
            KnownClick latest = isRecent ? index.clickOf(verdict.clickId(), filed.get(verdict.clickId())) : null;
            ClickSpan span = latest == null ? null : new ClickSpan(Charge.of(latest), latest.stampMs());
            Long timeMs = verdict.eventTimeMs();
            if (timeMs == null) {
                candidates.set(place, span == null ? List.of() : List.of(new Candidate(span.click(), 0)));
            } else if (timeMs >= nowMs - FARTHEST_BACK_MS && timeMs <= nowMs + MAX_AHEAD_MS + HORIZON_MS) {
                long oldestMs = nowMs + FRESH_MS - VERDICT_REACH_MS;
                long lastStampMs = isRecent && latest == null ? nowMs - HORIZON_MS : nowMs;
                Target target = new Target(verdict.clickId(), timeMs, verdict.advertiserId(), oldestMs, lastStampMs);
                if (span != null && target.isSettledBy(span, nowMs + FRESH_MS)) {
                    candidates.set(place, List.of(new Candidate(span.click(), span.distanceMs(timeMs))));
                } else {
                    VoidSearches.Key key = new VoidSearches.Key(
                            verdict.author(),
                            verdict.verdictId(),
                            verdict.clickId(),
                            timeMs,
                            verdict.advertiserId(),
                            span == null ? null : span.click());
                    questions.put(place, new Question(key, target));
                }
            }
        }

        /** Takes the voids of backfilled ids out of the search, and reads what {@link BackfilledVoids} needs. Off the loop. */
        private Search withBackfills(List<Verdict> verdicts, IdHistory history) {
            Function<Question, IdHistory.ClickKey> keyOf = asked -> new IdHistory.ClickKey(
                    asked.target().clickId(), asked.target().eventTimeMs());
            Map<IdHistory.ClickKey, StoredAttempt> exact = history.backfilledClicks(
                    questions.values().stream().map(keyOf).toList());
            List<Verdict> open = new ArrayList<>();
            for (int place = 0; place < verdicts.size(); place++) {
                Verdict verdict = verdicts.get(place);
                Question asked = questions.get(place);
                StoredAttempt click = asked == null ? null : exact.get(keyOf.apply(asked));
                if (click != null && BackfilledVoids.isExact(verdict, Charge.of(click.attempt()), nowMs + FRESH_MS)) {
                    candidates.set(place, List.of(new Candidate(Charge.of(click.attempt()), 0)));
                    questions.remove(place);
                } else if (verdict.action() == Verdict.Action.VOID
                        && candidates.get(place).stream()
                                .noneMatch(one -> BackfilledVoids.isExact(verdict, one.click(), nowMs))) {
                    open.add(verdict);
                }
            }
            lineages = Lineages.readAhead(history, Lineages.neededBy(open, nowMs));
            questions
                    .values()
                    .removeIf(
                            asked -> requireNonNull(lineages.get(asked.target().clickId()))
                                            .attempts()
                                    != null);
            return this;
        }

        /** The rest, on this thread. */
        Result finish(IdHistory history) {
            List<Target> targets =
                    questions.values().stream().map(Question::target).toList();
            Map<Target, List<Candidate>> found = NearClicks.find(history, targets, nowMs + FRESH_MS);
            return with(targets.stream()
                    .map(target -> new Answer(nowMs, requireNonNull(found.get(target))))
                    .toList());
        }

        /** An answer to an earlier try is older, and the entry must be brought up from there. */
        private Result with(List<Answer> answers) {
            Iterator<Answer> next = answers.iterator();
            questions
                    .keySet()
                    .forEach(place -> candidates.set(place, next.next().candidates()));
            return new Result(
                    answers.stream().mapToLong(Answer::stampMs).min().orElse(nowMs), candidates, filed, lineages);
        }
    }
}
