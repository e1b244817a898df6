package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The event times of some attempts, by id. */
public final class NearTimes {
    private final Map<String, NavigableSet<Long>> timesMs = new HashMap<>();

    public void add(Attempt attempt) {
        timesMs.computeIfAbsent(attempt.clickId(), _ -> new TreeSet<>()).add(attempt.eventTimeMs());
    }

    /** Whether one with this attempt's id has an event time within the horizon of its own. */
    public boolean hasNear(Attempt attempt) {
        NavigableSet<Long> ofId = timesMs.get(attempt.clickId());
        Long firstMs = ofId == null ? null : ofId.ceiling(attempt.eventTimeMs() - ClickRules.HORIZON_MS);
        return firstMs != null && ClickRules.areNear(firstMs, attempt.eventTimeMs());
    }
}
