package clickledger.core.clicks;

import static clickledger.core.clicks.Writes.VerdictGroup.FRESH_MS;
import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.MAX_AGE_MS;
import static clickledger.core.model.ClickRules.MAX_AHEAD_MS;
import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static java.util.Objects.requireNonNull;

import clickledger.core.clicks.SharedSearches.Answer;
import clickledger.core.clicks.SharedSearches.Question;
import clickledger.core.clicks.backfill.BackfilledIds;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.HistorySearches;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.BackfillLineage;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.ClickSpan;
import clickledger.core.clicks.verdicts.LineageRead;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.clicks.verdicts.NearClicks;
import clickledger.core.clicks.verdicts.NearClicks.Earlier;
import clickledger.core.clicks.verdicts.NearClicks.Target;
import clickledger.core.io.DamagedFileException;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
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
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the clicks of voids before they join an entry. What only files hold is read off the loop, so that no click waits
 * behind those reads. {@link EntryVoids} adds what was stored meanwhile.
 */
final class VoidLookups {
    /** A void's time may be a horizon before a duplicate's, and that a horizon before its click's. */
    private static final long FARTHEST_BACK_MS = VERDICT_REACH_MS + 2 * HORIZON_MS;

    /** The leader's backlog bounds what waits. */
    private static final FairQueue.Limits READS = new FairQueue.Limits(6, 4, Integer.MAX_VALUE, Long.MAX_VALUE);

    /**
     * What a void and its repeats have in common.
     *
     * @param latestClick of the id, so that a repeat never gets an answer from before that click
     */
    private record Key(
            String author,
            String verdictId,
            String clickId,
            long eventTimeMs,
            @Nullable Long advertiserId,
            @Nullable Charge latestClick) {}

    private final IdIndex ids;
    private final Loop loop;
    private final LongSupplier stampMs;
    private final FairQueue readTurns;
    private final SharedSearches<Target, List<Candidate>> searches;
    private final LineageLookups lineages;

    /** @param stampMs gives the stamp that this replica has applied */
    VoidLookups(IdIndex ids, Loop loop, LongSupplier stampMs, HistorySearches steps, LineageLookups lineages) {
        this.lineages = lineages;
        this.ids = ids;
        this.loop = loop;
        this.stampMs = stampMs;
        readTurns = new FairQueue(loop, READS);
        searches = new SharedSearches<>(
                steps,
                loop,
                stampMs,
                targets -> new NearClicks(targets, stampMs.getAsLong() + FRESH_MS, ids.nextPosition()),
                VoidLookups::sequel,
                1);
    }

    /**
     * What was known at one stamp.
     *
     * @param candidates for each verdict
     * @param filed spares the lookup of the entry its reads. It is not logged
     * @param lineages likewise
     * @param lulls of each verdict's history, or none
     */
    record Result(
            long stampMs,
            List<List<Candidate>> candidates,
            Map<String, FiledClick> filed,
            List<LineageRead> lineages,
            List<Lull> lulls) {
        Lull lullAt(int place) {
            return lulls.isEmpty() ? Lull.NONE : lulls.get(place);
        }

        /** Whether the verdict at this place is a void with neither a time nor a click. */
        boolean isBlind(FraudVerdict verdict, int place) {
            return GapVoids.isUntimedVoid(verdict)
                    && Candidate.named(verdict, stampMs, candidates.get(place)).isEmpty();
        }
    }

    /**
     * The quick part of the lookup. The future completes on the loop, where the index reads what the reads ahead could
     * not. So its failure is one of {@link LookupFailures}.
     *
     * @param lulls null if there are none to find
     * @param isRepeat whether a void's key is held, so that its click makes no difference. The retry of a request whose
     *     search outlasted its sender's patience is then quick
     */
    CompletableFuture<Search> begin(
            List<FraudVerdict> verdicts,
            @Nullable Function<String, Lull> lulls,
            BiPredicate<FraudVerdict, Lull> isRepeat) {
        if (lulls == null || verdicts.isEmpty()) {
            return beginWith(verdicts, List.of(), isRepeat);
        }
        return readTurns
                .run(verdicts.getFirst().author(), () -> loop.blocking(() -> lullsOf(verdicts, lulls)))
                .thenCompose(found -> beginWith(verdicts, found, isRepeat));
    }

    /** None if a file can't be read. It may just have been merged, and the loop meets any damage by itself. */
    private static List<Lull> lullsOf(List<FraudVerdict> verdicts, Function<String, Lull> lulls) {
        try {
            return verdicts.stream().map(FraudVerdict::clickId).map(lulls).toList();
        } catch (DamagedFileException | Refusal _) {
            return List.of();
        }
    }

    private CompletableFuture<Search> beginWith(
            List<FraudVerdict> verdicts, List<Lull> lulls, BiPredicate<FraudVerdict, Lull> isRepeat) {
        long nowMs = stampMs.getAsLong();
        IdIndex.ClickReads reads = ids.readAhead(verdicts.stream()
                .filter(verdict -> isRecentVoid(verdict, nowMs))
                .map(FraudVerdict::clickId)
                .toList());
        CompletableFuture<Map<String, FiledClick>> read = reads.needFiles()
                ? readTurns.run(verdicts.getFirst().author(), () -> loop.blocking(reads::make))
                : CompletableFuture.completedFuture(reads.make());
        return read.thenCompose(filed -> {
            Search begun = new Search(ids, verdicts, filed, stampMs.getAsLong());
            begun.lulls = lulls;
            begun.questions
                    .keySet()
                    .removeIf(place ->
                            isRepeat.test(verdicts.get(place), lulls.isEmpty() ? Lull.NONE : lulls.get(place)));
            IdHistory history = ids.history();
            return !verdicts.isEmpty() && history.hasBackfillSince(nowMs - IdIndex.HISTORY_MS)
                    ? readTurns.run(
                            verdicts.getFirst().author(), () -> loop.blocking(() -> begun.withBackfills(history)))
                    : CompletableFuture.completedFuture(begun);
        });
    }

    /** The rest, for a request of so many bytes. The future completes on the loop. */
    CompletableFuture<Result> finish(Search begun, int bytes) {
        if (begun.questions.isEmpty() && begun.inexact.isEmpty()) {
            return CompletableFuture.completedFuture(begun.with(List.of()));
        }
        SharedSearches.Asker asker =
                new SharedSearches.Asker(begun.verdicts.getFirst().author(), bytes, loop.elapsedMs(), false);
        return lineages.answer(asker, BackfilledIds.questionsOf(begun.inexact.values()))
                .thenAccept(begun::takeLineages)
                .thenCompose(_ -> searches.find(asker, List.copyOf(begun.questions.values())))
                .thenApply(begun::with);
    }

    void stop(Refusal why) {
        searches.stop(why);
    }

    /** If no attempt can come any more, the answer covers all that will ever be stored. */
    private static Question<Target> sequel(Question<Target> asked, @Nullable Answer<List<Candidate>> earlier) {
        Target target = asked.target()
                .after(earlier == null ? Earlier.NOTHING : new Earlier(earlier.stampMs(), earlier.found()));
        long stampMs = target.mayGainAttempts(asked.stampMs()) ? asked.stampMs() : Long.MAX_VALUE;
        return new Question<>(asked.key(), asked.clickId(), target, stampMs);
    }

    private static boolean isRecentVoid(FraudVerdict verdict, long nowMs) {
        Long eventTimeMs = verdict.eventTimeMs();
        return verdict.action() == FraudVerdict.Action.VOID
                && (eventTimeMs == null || eventTimeMs >= nowMs - MAX_AGE_MS);
    }

    /** Begins on the loop with each id's latest click, which settles most voids, and finishes in the history. */
    static final class Search {
        private final List<FraudVerdict> verdicts;
        private final Map<String, FiledClick> filed;
        private final long nowMs;
        private final List<List<Candidate>> candidates;
        private final Map<Integer, Question<Target>> questions = new LinkedHashMap<>();

        /** The voids whose click depends on whether their id has a backfilled attempt. */
        private final Map<Integer, FraudVerdict> inexact = new LinkedHashMap<>();

        private List<LineageRead> lineages = List.of();
        private List<Lull> lulls = List.of();

        Search(IdIndex ids, List<FraudVerdict> verdicts, Map<String, FiledClick> filed, long nowMs) {
            this.verdicts = verdicts;
            this.filed = filed;
            this.nowMs = nowMs;
            candidates = new ArrayList<>(Collections.nCopies(verdicts.size(), List.of()));
            IdIndex.Lookup index = ids.lookUp(new AttemptRows(new byte[0]), nowMs);
            for (int i = 0; i < verdicts.size(); i++) {
                if (verdicts.get(i).action() == FraudVerdict.Action.VOID) {
                    begin(i, verdicts.get(i), index);
                }
            }
        }

        private void begin(int place, FraudVerdict verdict, IdIndex.Lookup index) {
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
                    Key key = new Key(
                            verdict.author(),
                            verdict.verdictId(),
                            verdict.clickId(),
                            timeMs,
                            verdict.advertiserId(),
                            span == null ? null : span.click());
                    questions.put(place, new Question<>(key, verdict.clickId(), target, nowMs));
                }
            }
        }

        /** Settles the voids that have the very time of a backfilled click. Off the loop. */
        private Search withBackfills(IdHistory history) {
            Function<Question<Target>, IdHistory.ClickKey> keyOf = asked -> new IdHistory.ClickKey(
                    asked.target().clickId(), asked.target().eventTimeMs());
            Map<IdHistory.ClickKey, StoredAttempt> exact = history.backfilledClicks(
                    questions.values().stream().map(keyOf).toList());
            for (int place = 0; place < verdicts.size(); place++) {
                FraudVerdict verdict = verdicts.get(place);
                Question<Target> asked = questions.get(place);
                StoredAttempt click = asked == null ? null : exact.get(keyOf.apply(asked));
                List<Candidate> own = click == null ? List.of() : List.of(new Candidate(Charge.of(click.attempt()), 0));
                if (BackfilledIds.hasExact(verdict, own, nowMs + FRESH_MS)) {
                    candidates.set(place, own);
                    questions.remove(place);
                } else if (verdict.action() == FraudVerdict.Action.VOID
                        && !BackfilledIds.hasExact(verdict, candidates.get(place), nowMs)) {
                    inexact.put(place, verdict);
                }
            }
            return this;
        }

        /** Takes the voids of backfilled ids out of the search. */
        private void takeLineages(Map<BackfillLineage.Question, LineageRead> reads) {
            lineages = List.copyOf(reads.values());
            inexact.forEach((place, verdict) -> {
                BackfillLineage lineage = requireNonNull(reads.get(BackfilledIds.questionOf(verdict)))
                        .lineage();
                if (lineage != null) {
                    // The screen must know which voids will wait. The read may be from before the latest click.
                    List<Candidate> linked = lineage.candidates(verdict, nowMs);
                    candidates.set(place, linked.isEmpty() ? candidates.get(place) : linked);
                    questions.remove(place);
                }
            });
        }

        /** The rest, on this thread. */
        Result finish(IdHistory history) {
            List<Target> targets =
                    questions.values().stream().map(Question::target).toList();
            Map<Target, List<Candidate>> found = NearClicks.find(history, targets, nowMs + FRESH_MS);
            return with(targets.stream()
                    .map(target -> new Answer<>(nowMs, requireNonNull(found.get(target))))
                    .toList());
        }

        /** An answer to an earlier try is older, and the entry must be brought up from there. */
        private Result with(List<Answer<List<Candidate>>> answers) {
            Iterator<Answer<List<Candidate>>> next = answers.iterator();
            questions
                    .keySet()
                    .forEach(place -> candidates.set(place, next.next().found()));
            return new Result(
                    answers.stream().mapToLong(Answer::stampMs).reduce(nowMs, Math::min),
                    candidates,
                    filed,
                    lineages,
                    lulls);
        }
    }
}
