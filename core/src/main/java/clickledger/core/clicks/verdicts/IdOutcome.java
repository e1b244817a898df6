package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a shard would make of some rows of one id, if it had no others. Its time grows with the square of the rows. */
public final class IdOutcome {
    private final IdentityHashMap<StampedRow, ItemStatus> statuses = new IdentityHashMap<>(2);
    private final List<StoredAttempt> valid = new ArrayList<>();
    private final List<Charge> clicks = new ArrayList<>();
    private final Map<Long, Charge> clicksByAttemptTime = new HashMap<>();
    private final Map<String, VerdictKey> keys = new HashMap<>();
    private final VerdictHistory history = new VerdictHistory();
    private final BackfillLineage lineage;

    /** @param rows in the order of a log */
    public IdOutcome(List<StampedRow> rows) {
        lineage = new BackfillLineage(rows.stream()
                .map(StampedRow::verdict)
                .filter(Objects::nonNull)
                .map(verdict -> new BackfillLineage.Question(verdict.clickId(), verdict.eventTimeMs()))
                .toList());
        for (StampedRow row : rows) {
            Moment now = new Moment(statuses.size(), row.stampMs());
            Attempt attempt = row.attempt();
            statuses.put(row, attempt != null ? add(attempt, now) : add(Objects.requireNonNull(row.verdict()), now));
        }
    }

    /** What that very object was answered. */
    public ItemStatus statusOf(StampedRow row) {
        return Objects.requireNonNull(statuses.get(row));
    }

    public List<Charge> clicks() {
        return clicks;
    }

    /** The click of the first valid attempt with this event time. */
    public @Nullable Charge clickAt(long eventTimeMs) {
        return clicksByAttemptTime.get(eventTimeMs);
    }

    /** By verdict id. */
    public Map<String, VerdictKey> keys() {
        return keys;
    }

    private ItemStatus add(Attempt attempt, Moment now) {
        ItemStatus validity = attempt.validityAt(now.stampMs());
        if (validity != ItemStatus.ACCEPTED) {
            return validity;
        }
        boolean isClick = valid.reversed().stream()
                .noneMatch(earlier -> attempt.repeats(earlier.attempt(), now.stampMs() - earlier.stampMs()));
        valid.add(new StoredAttempt(
                now.position(), now.stampMs(), attempt, isClick ? Decision.CLICK : Decision.DUPLICATE));
        Charge click = Objects.requireNonNull(lineage.add(valid.getLast()));
        clicksByAttemptTime.putIfAbsent(attempt.eventTimeMs(), click);
        if (isClick) {
            clicks.add(click);
        }
        if (isClick && attempt.backfill() == null) {
            history.addAttempt(click, true, now, VoidChanges.UNHEARD);
        } else {
            history.addLinked(click, attempt.eventTimeMs(), attempt.backfill() != null, now, VoidChanges.UNHEARD);
        }
        return isClick ? ItemStatus.ACCEPTED : ItemStatus.DUPLICATE;
    }

    private ItemStatus add(FraudVerdict verdict, Moment now) {
        VerdictKey key = keys.computeIfAbsent(verdict.verdictId(), id -> history.key(VerdictKey.idOf(id)));
        return history.add(key, verdict, now, lineage.candidates(verdict, now.stampMs()), VoidChanges.UNHEARD);
    }
}
