package clickledger.core.clicks;

import clickledger.core.ids.IdHistory;
import clickledger.core.ids.IdHistory.ClickKey;
import clickledger.core.ids.IdIndex;
import clickledger.core.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Loop;
import clickledger.core.verdicts.Charge;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Finds, off the loop, the clicks that voids name and that may have left the horizon. */
record OldClicks(IdIndex ids, Loop loop) {

    /** {@code stampMs} is the stamp that this replica has applied. The future completes on the loop. */
    CompletableFuture<Writes.VerdictGroup> lookUp(List<Verdict> verdicts, long stampMs) {
        Map<Integer, ClickKey> keys = new LinkedHashMap<>();
        for (int i = 0; i < verdicts.size(); i++) {
            Verdict verdict = verdicts.get(i);
            if (Writes.VerdictGroup.needsLookup(verdict, stampMs)) {
                keys.put(i, new ClickKey(verdict.clickId(), Objects.requireNonNull(verdict.eventTimeMs())));
            }
        }
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(new Writes.VerdictGroup(verdicts, stampMs, List.of()));
        }
        IdHistory history = ids.history();
        return loop.background(() -> new Writes.VerdictGroup(verdicts, stampMs, find(history, keys)));
    }

    private static List<Writes.Found> find(IdHistory history, Map<Integer, ClickKey> keys) {
        Map<ClickKey, StoredAttempt> clicks = history.clicks(List.copyOf(keys.values()));
        List<Writes.Found> found = new ArrayList<>();
        keys.forEach((index, key) -> {
            StoredAttempt stored = clicks.get(key);
            if (stored != null) {
                Attempt click = stored.attempt();
                found.add(new Writes.Found(
                        index,
                        new Charge(click.advertiserId(), click.adId(), click.eventTimeMs(), click.costMicros())));
            }
        });
        return found;
    }
}
