package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static clickledger.core.model.ClickRules.VOID_WAIT_MS;

import clickledger.core.clicks.verdicts.VerdictKey.State;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one click id under version 1 of the rules, which release 0.2.0 logged. That release ended a segment
 * by the size of these histories, so its entries must still give the very same bytes. A history stays in this form until
 * a verdict of a later version comes, and readers see it through {@link #upgraded}.
 */
final class Version1History implements History {
    static final long NEVER = VerdictKey.NEVER;

    /** A sender that repeats one verdict for ever must not grow the history for ever. The archive has them all. */
    static final int MAX_TOLD = 1000;

    /** {@code foundMs} is the event time of the click that a void found at once. */
    record Told(
            Verdict verdict,
            long stampMs,
            long position,
            ItemStatus status,
            @Nullable Long foundMs) {}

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
    final List<Told> told = new ArrayList<>();

    ItemStatus add(Verdict verdict, Moment now, @Nullable Charge found, VoidChanges changes) {
        ItemStatus status = switch (verdict.action()) {
            case VOID -> addVoid(verdict.verdictId(), now.stampMs(), found, changes);
            case RETRACT -> addRetraction(verdict.verdictId(), now.stampMs(), changes);
        };
        tell(verdict, now.stampMs(), now.position(), status);
        return status;
    }

    private ItemStatus addVoid(String verdictId, long stampMs, @Nullable Charge found, VoidChanges changes) {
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

    private ItemStatus addRetraction(String verdictId, long stampMs, VoidChanges changes) {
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

    @Override
    public boolean addAttempt(Charge click, boolean isClick, Moment now, VoidChanges changes) {
        boolean matched = false;
        for (Key key : keys.values()) {
            if (isClick && key.waiting && now.stampMs() - key.voidMs <= VOID_WAIT_MS) {
                key.waiting = false;
                stand(key, click, changes);
                matched = true;
            }
        }
        return matched;
    }

    private void tell(Verdict verdict, long stampMs, long position, ItemStatus status) {
        if (told.size() < MAX_TOLD) {
            Key key = keys.get(verdict.verdictId());
            Charge found = key != null && status == ItemStatus.ACCEPTED ? key.target : null;
            told.add(new Told(verdict, stampMs, position, status, found == null ? null : found.eventTimeMs()));
        }
    }

    @Override
    public long waitingSinceMs() {
        long sinceMs = VerdictStore.NOT_WAITING;
        for (Key key : keys.values()) {
            if (key.waiting) {
                sinceMs = Math.max(sinceMs, key.voidMs);
            }
        }
        return sinceMs;
    }

    @Override
    public VerdictHistory upgraded() {
        VerdictHistory history = new VerdictHistory();
        history.standing.putAll(standing);
        keys.forEach((verdictId, old) -> {
            VerdictKey key = history.key(VerdictKey.idOf(verdictId));
            key.lastVoidMs = old.lastVoidMs;
            key.lastRetractionMs = old.lastRetractionMs;
            key.voidMs = old.voidMs;
            key.takesAnyClick = true;
            key.click = old.target;
            key.state = old.waiting ? State.WAITING : old.target != null ? State.STANDING : State.WITHDRAWN;
        });
        Map<String, Integer> latestVoids = new HashMap<>();
        for (Told old : told) {
            String verdictId = old.verdict().verdictId();
            Moment moment = new Moment(old.position(), old.stampMs());
            boolean isFreshVoid = old.verdict().action() == Verdict.Action.VOID && old.status() != ItemStatus.DUPLICATE;
            if (isFreshVoid) {
                latestVoids.put(verdictId, history.told.size());
                VerdictKey key = history.key(VerdictKey.idOf(verdictId));
                key.voidPosition = old.position();
                key.eventTimeMs = old.verdict().eventTimeMs();
            } else if (old.status() == ItemStatus.ACCEPTED && latestVoids.containsKey(verdictId)) {
                int index = latestVoids.get(verdictId);
                history.told.set(index, history.told.get(index).withdrawnAt(moment));
            }
            Charge click = old.foundMs() == null ? null : chargeAt(old.foundMs());
            boolean waited = isFreshVoid && old.status() == ItemStatus.PENDING;
            history.told.add(new ToldVerdict(moment, old.status(), click, click == null ? null : moment, null, waited));
        }
        return history;
    }

    /** Of a click that is no longer void, only the event time was kept. No advertiser has the id 0. */
    private Charge chargeAt(long eventTimeMs) {
        return standing.keySet().stream()
                .filter(click -> click.eventTimeMs() == eventTimeMs)
                .findAny()
                .orElse(new Charge(0, 0, eventTimeMs, 0));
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
