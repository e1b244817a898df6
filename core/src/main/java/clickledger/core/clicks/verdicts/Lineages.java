package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives what is read of ids, up to the end of a history. */
public interface Lineages {
    /** It may leave out the questions that it has no time for. */
    Map<BackfillLineage.Question, LineageRead> answer(
            IdHistory history, Set<BackfillLineage.Question> questions, long stampMs);

    /** The lineage of each of the ids that has a backfilled attempt. It blocks, and reads nothing in a shard that has had no backfill. */
    static Map<String, BackfillLineage> read(
            IdHistory history, Collection<BackfillLineage.Question> questions, long stampMs) {
        Map<String, BackfillLineage> lineages = new HashMap<>();
        new LineageSearch(questions.stream().map(LineageSearch.Target::new).toList(), stampMs)
                .finish(history)
                .forEach((_, read) -> {
                    if (read.lineage() != null) {
                        lineages.put(read.clickId(), read.lineage());
                    }
                });
        return lineages;
    }

    /** Those of the ids that have a valid backfilled attempt. It blocks. */
    static Set<String> backfilledAmong(IdHistory history, Set<String> clickIds, long stampMs) {
        List<LineageSearch.Target> targets = clickIds.stream()
                .map(clickId -> new LineageSearch.Target(new BackfillLineage.Question(clickId, null)))
                .toList();
        Set<String> backfilled = new HashSet<>(clickIds);
        LineageSearch.catchUp(history, targets, stampMs)
                .values()
                .forEach(ordinary -> backfilled.remove(ordinary.clickId()));
        return backfilled;
    }
}
