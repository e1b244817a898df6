package clickledger.core.clicks;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.model.Attempt;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds, off the loop, the clicks of voids that only files hold, so that no click waits behind those reads. */
record VoidLookups(IdIndex ids, Loop loop) {
    /** {@code filed} spares the lookup of the group's entry its reads. It is not logged. */
    record Result(Writes.VerdictGroup group, Map<String, FiledClick> filed) {}

    /** {@code stampMs} is the stamp that this replica has applied. The future completes on the loop. */
    CompletableFuture<Result> lookUp(List<Verdict> verdicts, long stampMs) {
        Map<Integer, ClickKey> old = new LinkedHashMap<>();
        List<String> recent = new ArrayList<>();
        for (int i = 0; i < verdicts.size(); i++) {
            Verdict verdict = verdicts.get(i);
            if (Writes.VerdictGroup.needsLookup(verdict, stampMs)) {
                old.put(i, new ClickKey(verdict.clickId(), Objects.requireNonNull(verdict.eventTimeMs())));
            } else if (verdict.action() == Verdict.Action.VOID) {
                recent.add(verdict.clickId());
            }
        }
        Supplier<Map<String, FiledClick>> reads = ids.readAhead(recent);
        if (old.isEmpty() && reads == null) {
            return CompletableFuture.completedFuture(
                    new Result(new Writes.VerdictGroup(verdicts, stampMs, List.of()), Map.of()));
        }
        IdHistory history = ids.history();
        return loop.background(() -> new Result(
                new Writes.VerdictGroup(verdicts, stampMs, find(history, old)),
                reads == null ? Map.of() : reads.get()));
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
