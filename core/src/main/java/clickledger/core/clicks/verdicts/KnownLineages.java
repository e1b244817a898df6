package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.IdHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Remembers what a replica has read of ids, so that one which comes in every entry is searched for once. It only saves reads. On the loop only. */
public final class KnownLineages {
    /** Past this, the half that was the least work to read is forgotten. */
    private static final int MAX_IDS = 2048;

    private static final long KEPT_MS = 3_600_000;

    /** The loop brings a read up to date over so many rows of the log: two of the largest entries. */
    private static final long MAX_ROWS_BEHIND = 500_000;

    private record Known(LineageRead read, long stampMs) {}

    /** Answers what takes no search, and notes the rest. */
    public final class AtHand implements Lineages {
        private final Map<String, List<LineageRead>> brought;
        private final List<LineageSearch.Target> missing = new ArrayList<>();

        private AtHand(List<LineageRead> brought) {
            this.brought = brought.stream().distinct().collect(Collectors.groupingBy(LineageRead::clickId));
        }

        @Override
        public Map<BackfillLineage.Question, LineageRead> answer(
                IdHistory history, Set<BackfillLineage.Question> questions, long stampMs) {
            List<LineageSearch.Target> targets = targets(history, questions, brought, stampMs);
            List<LineageSearch.Target> close =
                    targets.stream().filter(target -> isClose(target, history)).toList();
            Map<LineageSearch.Target, LineageRead> found = LineageSearch.catchUp(history, close, stampMs);
            targets.stream().filter(target -> !found.containsKey(target)).forEach(missing::add);
            return remember(targets, found, stampMs);
        }

        public List<LineageSearch.Target> missing() {
            return missing;
        }

        private boolean isClose(LineageSearch.Target target, IdHistory history) {
            return target.known().answers(target.question())
                    && history.endPosition() - target.known().endPosition() <= MAX_ROWS_BEHIND
                    && (target.known().endPosition() > 0
                            || brought.containsKey(target.known().clickId()));
        }
    }

    private final Map<String, Known> byId = new HashMap<>();
    private long mendedSegments;

    /** It also uses what an entry's requests have had read off the loop. */
    public AtHand atHand(List<LineageRead> brought) {
        return new AtHand(brought);
    }

    /** Answers all, however long it takes. It is for rows that come with no findings. */
    public Lineages searching() {
        return (history, questions, stampMs) -> {
            List<LineageSearch.Target> targets = targets(history, questions, stampMs);
            return remember(targets, new LineageSearch(targets, stampMs).finish(history), stampMs);
        };
    }

    /** Where a search for each question can begin. */
    public List<LineageSearch.Target> targets(
            IdHistory history, Set<BackfillLineage.Question> questions, long stampMs) {
        return targets(history, questions, Map.of(), stampMs);
    }

    private List<LineageSearch.Target> targets(
            IdHistory history,
            Set<BackfillLineage.Question> questions,
            Map<String, List<LineageRead>> brought,
            long stampMs) {
        long mended = history.mendedSegments();
        byId.values().removeIf(known -> mended != mendedSegments || stampMs - known.stampMs() > KEPT_MS);
        mendedSegments = mended;
        return questions.stream()
                .map(question -> Stream.concat(
                                brought.getOrDefault(question.clickId(), List.of()).stream(),
                                Stream.ofNullable(byId.get(question.clickId())).map(Known::read))
                        .filter(read -> read.answers(question))
                        .max(Comparator.<LineageRead, Boolean>comparing(read -> read.lineage() != null)
                                .thenComparingLong(LineageRead::endPosition))
                        .map(read -> new LineageSearch.Target(question, read))
                        .orElseGet(() -> new LineageSearch.Target(question)))
                .toList();
    }

    private Map<BackfillLineage.Question, LineageRead> remember(
            List<LineageSearch.Target> targets, Map<LineageSearch.Target, LineageRead> found, long stampMs) {
        Map<BackfillLineage.Question, LineageRead> answers = new LinkedHashMap<>();
        targets.stream()
                .filter(found::containsKey)
                .forEach(target -> answers.put(target.question(), found.get(target)));
        answers.values().stream()
                .distinct()
                .forEach(read -> byId.put(read.clickId(), new Known(read.withoutTimes(), stampMs)));
        if (byId.size() > MAX_IDS) {
            byId.values().stream()
                    .map(Known::read)
                    .sorted(Comparator.comparingLong(LineageRead::rowsRead).reversed())
                    .skip(MAX_IDS / 2)
                    .toList()
                    .forEach(read -> byId.remove(read.clickId()));
        }
        return answers;
    }
}
