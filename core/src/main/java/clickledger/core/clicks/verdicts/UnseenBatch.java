package clickledger.core.clicks.verdicts;

import static java.util.Objects.requireNonNull;

import clickledger.core.clicks.ids.ClickSeeker;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges many {@link Rejudging#unseen unseen} verdicts again, in short steps. All share two sweeps, one for the clicks at their exact
 * times and one for the attempts of the rest, so each reads a locator once. For one thread at a time, off the loop.
 */
public final class UnseenBatch {
    private final List<HistoryTrial> trials = new ArrayList<>();
    private final List<ClickSeeker> exact = new ArrayList<>();
    private final Map<ClickKey, StoredAttempt> likely = new HashMap<>();
    private final Set<String> backfilled = new HashSet<>();

    /** Null during the first sweep. */
    private @Nullable List<StampRange> ranges;

    private long position;

    /** Only during a step, since it keeps segments in memory. */
    private @Nullable IdHistory history;

    /** Call it before the first step. Each id is judged as of this moment. */
    public void add(Rejudging moment, List<VerdictRow> unseen) {
        List<HistoryTrial> added =
                moment.trials(unseen, duplicate -> requireNonNull(history).clickOf(duplicate));
        List<ClickKey> keys = HistoryTrial.likelyClicks(added);
        Map<ClickKey, StoredAttempt> backfilledClicks = moment.rows().backfilledClicks(keys);
        likely.putAll(backfilledClicks);
        keys.stream()
                .filter(key -> !backfilledClicks.containsKey(key))
                .map(ClickSeeker::new)
                .forEach(exact::add);
        backfilled.addAll(Lineages.backfilledAmong(
                moment.rows(), HistoryTrial.idsOf(added), moment.now().stampMs()));
        trials.addAll(added);
    }

    public int size() {
        return trials.size();
    }

    /** Does a moment's work, and tells whether more is left. */
    public boolean step(IdHistory current) {
        history = current;
        position = current.wideStep(ranges == null ? exact : ranges, ranges == null, position);
        history = null;
        if (position == IdHistory.SWEPT && ranges == null) {
            ranges = rangesOfTheRest();
            position = 0;
        }
        return position != IdHistory.SWEPT;
    }

    /** The ids whose histories may be wrong. Call it after the last step. */
    public List<String> suspects() {
        return HistoryTrial.conclude(trials).differing().stream()
                .map(Rejudging.Draft::history)
                .filter(Rejudged::showsFault)
                .map(Rejudged::clickId)
                .toList();
    }

    private List<StampRange> rangesOfTheRest() {
        for (ClickSeeker seeker : exact) {
            StoredAttempt click = seeker.found();
            if (click != null) {
                likely.put(seeker.key(), click);
            }
        }
        return trials.stream()
                .flatMap(trial ->
                        trial.replay().seekers(likely, backfilled).stream().map(range -> range.before(trial.now())))
                .toList();
    }
}
