package clickledger.core.clicks;

import clickledger.core.clicks.ids.HistorySearches;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.BackfillLineage;
import clickledger.core.clicks.verdicts.LineageRead;
import clickledger.core.clicks.verdicts.LineageSearch;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A leader's searches for the lineages of ids. All who ask the same share one. On the loop only. */
final class LineageLookups {
    /** Most take milliseconds, and are for other senders than the one whose id takes minutes. */
    private static final int SEARCHES_AT_ONCE = 4;

    private final IdIndex ids;
    private final ClickMachine machine;
    private final SharedSearches<LineageSearch.Target, LineageRead> searches;

    LineageLookups(IdIndex ids, Loop loop, ClickMachine machine, HistorySearches steps) {
        this.ids = ids;
        this.machine = machine;
        searches = new SharedSearches<>(
                steps,
                loop,
                machine::stampMs,
                targets -> new LineageSearch(targets, machine.stampMs()),
                null,
                SEARCHES_AT_ONCE);
    }

    /** Goes on from what the replica has read before. */
    CompletableFuture<Map<BackfillLineage.Question, LineageRead>> answer(
            SharedSearches.Asker asker, Set<BackfillLineage.Question> questions) {
        return questions.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : find(asker, machine.lineages().targets(ids.history(), questions, machine.stampMs()));
    }

    /** It fails with {@code OVERLOADED} while the search goes on. */
    CompletableFuture<Map<BackfillLineage.Question, LineageRead>> find(
            SharedSearches.Asker asker, List<LineageSearch.Target> targets) {
        List<SharedSearches.Question<LineageSearch.Target>> questions = targets.stream()
                .map(target ->
                        new SharedSearches.Question<>(target, target.question().clickId(), target, machine.stampMs()))
                .toList();
        return searches.find(asker, questions).thenApply(answers -> {
            Map<BackfillLineage.Question, LineageRead> reads = new LinkedHashMap<>();
            for (int i = 0; i < targets.size(); i++) {
                reads.put(targets.get(i).question(), answers.get(i).found());
            }
            return reads;
        });
    }

    /** Of the targets of a request that got no answer, those that held it up. The others are worth asking for at once. */
    List<LineageSearch.Target> toBlame(List<LineageSearch.Target> targets) {
        List<LineageSearch.Target> overdue =
                targets.stream().filter(searches::isOverdue).toList();
        return overdue.isEmpty() ? targets : overdue;
    }

    void stop(Refusal why) {
        searches.stop(why);
    }
}
