package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static clickledger.core.model.ClickRules.VOID_WAIT_MS;

import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The verdicts on one click id, and the rules that decide what the next one does. */
final class VerdictHistory {
    /** The stamp of something that never happened. */
    static final long NEVER = Long.MIN_VALUE / 2;

    /** A sender that repeats one verdict for ever must not grow the history for ever. The archive has them all. */
    static final int MAX_TOLD = 1000;

    /** What is known of one verdict id. */
    static final class Key {
        long lastVoidMs = NEVER;
        long lastRetractionMs = NEVER;

        /** The stamp of the latest void that was no duplicate. The fields below describe that void. */
        long voidMs = NEVER;

        boolean waiting;

        /** The click that it keeps void. */
        @Nullable
        Charge target;
    }

    final Map<String, Key> keys = new LinkedHashMap<>();

    /** How many voids stand on each void click. A void too old to be retracted still counts, though its key moved on. */
    final Map<Charge, Long> standing = new LinkedHashMap<>();

    /** The first verdicts, for the click's story. */
    final List<AnsweredVerdict> told = new ArrayList<>();

    /** {@link #waitingSinceMs} as the store last heard it. */
    long storedWaitingSinceMs = VerdictStore.NOT_WAITING;

    ItemStatus addVoid(String verdictId, long stampMs, @Nullable Charge found, VoidChanges changes) {
        Key key = keys.computeIfAbsent(verdictId, _ -> new Key());
        boolean duplicate = inReach(key.lastVoidMs, stampMs);
        key.lastVoidMs = stampMs;
        if (duplicate) {
            return ItemStatus.DUPLICATE;
        }
        key.voidMs = stampMs;
        key.waiting = false;
        key.target = null;
        if (inReach(key.lastRetractionMs, stampMs)) {
            return ItemStatus.ACCEPTED;
        }
        if (found == null) {
            key.waiting = true;
            return ItemStatus.PENDING;
        }
        stand(key, found, changes);
        return ItemStatus.ACCEPTED;
    }

    ItemStatus addRetraction(String verdictId, long stampMs, VoidChanges changes) {
        Key key = keys.computeIfAbsent(verdictId, _ -> new Key());
        boolean duplicate = inReach(key.lastRetractionMs, stampMs);
        key.lastRetractionMs = stampMs;
        if (duplicate) {
            return ItemStatus.DUPLICATE;
        }
        if (!inReach(key.voidMs, stampMs)) {
            return ItemStatus.PENDING;
        }
        Charge target = key.target;
        key.waiting = false;
        key.target = null;
        if (target != null && standing.computeIfPresent(target, (_, voids) -> voids == 1 ? null : voids - 1) == null) {
            changes.reinstated(target);
        }
        return ItemStatus.ACCEPTED;
    }

    /** Lets the waiting voids take effect on a new click, and tells whether there were any. */
    boolean addClick(Charge click, long stampMs, VoidChanges changes) {
        boolean matched = false;
        for (Key key : keys.values()) {
            if (key.waiting && stampMs - key.voidMs <= VOID_WAIT_MS) {
                key.waiting = false;
                stand(key, click, changes);
                matched = true;
            }
        }
        return matched;
    }

    void tell(Verdict verdict, long stampMs, long position, ItemStatus status) {
        if (told.size() < MAX_TOLD) {
            Key key = keys.get(verdict.verdictId());
            Charge found = key != null && status == ItemStatus.ACCEPTED ? key.target : null;
            told.add(new AnsweredVerdict(
                    verdict, stampMs, position, status, found == null ? null : found.eventTimeMs()));
        }
    }

    long waitingSinceMs() {
        long sinceMs = VerdictStore.NOT_WAITING;
        for (Key key : keys.values()) {
            if (key.waiting) {
                sinceMs = Math.max(sinceMs, key.voidMs);
            }
        }
        return sinceMs;
    }

    private void stand(Key key, Charge click, VoidChanges changes) {
        key.target = click;
        if (standing.merge(click, 1L, Long::sum) == 1) {
            changes.voided(click);
        }
    }

    private static boolean inReach(long earlierMs, long stampMs) {
        return stampMs - earlierMs <= VERDICT_REACH_MS;
    }
}
