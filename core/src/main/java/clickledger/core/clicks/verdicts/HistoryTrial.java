package clickledger.core.clicks.verdicts;

import static java.util.stream.Collectors.toCollection;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.clicks.verdicts.Rejudging.Draft;
import clickledger.core.clicks.verdicts.Rejudging.Judgement;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One id's stored history at one moment, beside the replay that it is to be compared with. */
record HistoryTrial(
        String clickId, SortedMap<Long, VerdictRow> verdicts, VerdictHistory stored, Moment now, IdReplay replay) {
    static HistoryTrial of(
            String clickId,
            SortedMap<Long, VerdictRow> verdicts,
            VerdictHistory stored,
            Moment now,
            Function<StoredAttempt, @Nullable StoredAttempt> clickOf) {
        return new HistoryTrial(
                clickId,
                verdicts,
                stored,
                now,
                new IdReplay(clickId, verdicts.values(), stored, clickOf, oldestKeptMs(now)));
    }

    static Set<String> idsOf(List<HistoryTrial> trials) {
        return trials.stream().map(HistoryTrial::clickId).collect(toCollection(LinkedHashSet::new));
    }

    static List<ClickKey> likelyClicks(List<HistoryTrial> trials) {
        return trials.stream().flatMap(trial -> trial.replay.likelyClicks()).toList();
    }

    /** Call it once the replays have had their attempts. */
    static Judgement conclude(List<HistoryTrial> trials) {
        Judgement judgement = new Judgement(new ArrayList<>(), new ArrayList<>());
        trials.forEach(trial -> trial.addTo(judgement));
        return judgement;
    }

    private void addTo(Judgement judgement) {
        VerdictHistory right = replay.finish();
        if (right != null && right.agreesWith(stored, now.stampMs())) {
            return;
        }
        VerdictRow first = verdicts.firstEntry().getValue();
        // The index keeps a row a little longer than the store keeps its history, which may since have begun anew.
        boolean mayHaveExpired = first.stampMs() < oldestKeptMs(now)
                && stored.told.stream().noneMatch(told -> told.stored().position() == first.position());
        if (right == null || mayHaveExpired) {
            judgement.unknown().add(clickId);
            return;
        }
        boolean isOld = verdicts.values().stream().anyMatch(row -> row.verdict().rulesVersion() == 1);
        judgement
                .differing()
                .add(new Draft(
                        new Rejudged(clickId, HistoryCodec.encode(right, now.stampMs()), !isOld),
                        verdicts.keySet(),
                        first.stampMs() - VerdictStore.RETENTION_MS - ClickRules.VOID_WAIT_MS));
    }

    private static long oldestKeptMs(Moment now) {
        return now.stampMs() - IdIndex.HISTORY_MS;
    }
}
