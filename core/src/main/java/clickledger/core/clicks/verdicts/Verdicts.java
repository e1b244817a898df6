package clickledger.core.clicks.verdicts;

import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies verdicts, and new clicks, to the histories in a {@link VerdictStore}. It is deterministic. */
public final class Verdicts {
    /** The verdicts on an id, and its clicks that are void now. */
    public record Story(List<AnsweredVerdict> verdicts, List<Charge> voidClicks) {}

    private final VerdictStore store;
    private final VoidChanges changes;

    /** The histories that the current log entry changed, so that many verdicts on one id encode it once. */
    private Map<String, VerdictHistory> changed = new LinkedHashMap<>();

    public Verdicts(VerdictStore store, VoidChanges changes) {
        this.store = store;
        this.changes = changes;
    }

    /** Applies a verdict. {@code click} is a void's click, if one is known. */
    public ItemStatus add(Verdict verdict, long stampMs, long position, @Nullable Charge click) {
        VerdictHistory history = changed.computeIfAbsent(verdict.clickId(), clickId -> load(clickId, stampMs));
        ItemStatus status = switch (verdict.action()) {
            case VOID -> history.addVoid(verdict.verdictId(), stampMs, click, changes);
            case RETRACT -> history.addRetraction(verdict.verdictId(), stampMs, changes);
        };
        history.tell(verdict, stampMs, position, status);
        return status;
    }

    /** Stores what {@link #add} changed. Call it before any other method. */
    public void commit(long stampMs) {
        changed.forEach((clickId, history) -> put(clickId, history, stampMs));
        changed = new LinkedHashMap<>();
    }

    /** Lets any voids that wait for these new clicks take effect. */
    public void addClicks(AttemptColumns rows, IntPredicate isClick, long stampMs) {
        if (store.anyWaiting(stampMs)) {
            for (int row = 0; row < rows.size(); row++) {
                if (store.mayBeWaiting(rows.array(), rows.start(row)) && isClick.test(row)) {
                    addClick(rows, row, stampMs);
                }
            }
        }
    }

    public Story story(String clickId, long stampMs) {
        VerdictHistory history = load(clickId, stampMs);
        return new Story(List.copyOf(history.told), List.copyOf(history.standing.keySet()));
    }

    /** Tells on any thread whether a click is void now. */
    public Predicate<Attempt> voidTest(long stampMs) {
        VerdictStore.Reader reader = store.reader();
        return click -> {
            byte[] stored = reader.get(click.clickId());
            return stored != null
                    && HistoryCodec.decode(click.clickId(), stored, stampMs).standing.keySet().stream()
                            .anyMatch(charge -> charge.eventTimeMs() == click.eventTimeMs());
        };
    }

    private void addClick(AttemptColumns rows, int row, long stampMs) {
        String clickId = ClickIds.unpack(rows.array(), rows.start(row));
        VerdictHistory history = load(clickId, stampMs);
        Charge click = new Charge(rows.advertiserId(row), rows.adId(row), rows.eventTimeMs(row), rows.costMicros(row));
        if (history.addClick(click, stampMs, changes)) {
            put(clickId, history, stampMs);
        }
    }

    private VerdictHistory load(String clickId, long stampMs) {
        VerdictHistory history = HistoryCodec.decode(clickId, store.get(clickId), stampMs);
        history.storedWaitingSinceMs = history.waitingSinceMs();
        return history;
    }

    private void put(String clickId, VerdictHistory history, long stampMs) {
        store.put(
                clickId,
                HistoryCodec.encode(history, stampMs),
                stampMs,
                history.storedWaitingSinceMs,
                history.waitingSinceMs());
    }
}
