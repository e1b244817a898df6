package clickledger.core.clicks.verdicts;

import static clickledger.core.model.ClickRules.HORIZON_MS;

import clickledger.core.clicks.verdicts.VerdictKey.State;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one click id, and the rules that decide what the next one does. It is read and written whole for each
 * verdict, so it holds no text, and each of its parts has a bound.
 */
public final class VerdictHistory {
    /** Repeats and rejected verdicts may fill half of it, so that they don't hide a later change. */
    static final int MAX_TOLD = 200;

    /** A void reaches back to its click, and is retracted within its own reach, and that is explained for as long. */
    private static final long KEPT_MS = 3 * ClickRules.KEY_MEMORY_MS;

    private static final int MAX_IDLE_KEYS = 4;

    /** All that wait, and a few others. The rest are {@link #shedKeys shed}. */
    final Map<UUID, VerdictKey> keys = LinkedHashMap.newLinkedHashMap(1);

    /** How many voids stand on each void click. A void too old to be retracted still counts, though its key moved on. */
    public final Map<Charge, Long> standing = LinkedHashMap.newLinkedHashMap(1);

    /** The first verdicts, for the click's story. */
    public final List<ToldVerdict> told = new ArrayList<>(1);

    /** When a key was last shed. */
    long shedMs = VerdictKey.NEVER;

    public VerdictKey key(UUID id) {
        return keys.computeIfAbsent(id, _ -> new VerdictKey());
    }

    /** Neither here nor shed, as for nearly every id that a void names. */
    boolean hasNoKey() {
        return keys.isEmpty() && shedMs == VerdictKey.NEVER;
    }

    ItemStatus add(VerdictKey key, FraudVerdict verdict, Moment now, List<Candidate> candidates, VoidChanges changes) {
        return switch (verdict.action()) {
            case VOID -> addVoid(key, verdict, now, candidates, changes);
            case RETRACT -> addRetraction(key, verdict, now, changes);
        };
    }

    ItemStatus addVoid(
            VerdictKey key, FraudVerdict verdict, Moment now, List<Candidate> candidates, VoidChanges changes) {
        if (isHeld(key.lastVoidMs, verdict, now)) {
            return tell(now, repeatVoid(key, verdict, now.stampMs()), false);
        }
        boolean retracted = isHeld(key.lastRetractionMs, verdict, now);
        List<Charge> named = retracted ? List.of() : Candidate.named(verdict, now.stampMs(), candidates);
        if (named.size() > 1) {
            return tell(now, ItemStatus.AMBIGUOUS, false);
        }
        key.lastVoidMs = now.stampMs();
        key.voidMs = now.stampMs();
        key.voidPosition = now.position();
        key.eventTimeMs = verdict.eventTimeMs();
        key.advertiserId = verdict.advertiserId();
        key.takesAnyClick = isVersion1(verdict);
        key.click = null;
        if (retracted) {
            key.state = State.WITHDRAWN;
            return tell(now, isVersion1(verdict) ? ItemStatus.ACCEPTED : ItemStatus.RETRACTED, false);
        }
        if (named.isEmpty()) {
            key.state = State.WAITING;
            Candidate.allowed(verdict, now.stampMs(), candidates).forEach(latest -> key.click = latest.click());
            return tell(now, ItemStatus.PENDING, true);
        }
        tell(now, ItemStatus.ACCEPTED, true);
        stand(key, named.getFirst(), now, changes);
        return ItemStatus.ACCEPTED;
    }

    private static ItemStatus repeatVoid(VerdictKey key, FraudVerdict verdict, long stampMs) {
        if (isVersion1(verdict)) {
            key.lastVoidMs = stampMs;
            return ItemStatus.DUPLICATE;
        }
        if (!Objects.equals(key.eventTimeMs, verdict.eventTimeMs())) {
            return ItemStatus.OTHER_TIME;
        }
        if (!Objects.equals(key.advertiserId, verdict.advertiserId())) {
            return ItemStatus.OTHER_ADVERTISER;
        }
        key.lastVoidMs = stampMs;
        return switch (key.state) {
            case WITHDRAWN -> ItemStatus.RETRACTED;
            case WAITING -> ItemStatus.UNMATCHED;
            case STANDING -> ItemStatus.DUPLICATE;
        };
    }

    ItemStatus addRetraction(VerdictKey key, FraudVerdict verdict, Moment now, VoidChanges changes) {
        boolean duplicate = isHeld(key.lastRetractionMs, verdict, now);
        key.lastRetractionMs = now.stampMs();
        if (duplicate) {
            boolean withdrew = key.holdsVoidAt(now.stampMs()) && key.state == State.WITHDRAWN;
            return tell(now, withdrew || isVersion1(verdict) ? ItemStatus.DUPLICATE : ItemStatus.UNMATCHED, false);
        }
        if (!key.isRetractableAt(now.stampMs())) {
            return tell(now, ItemStatus.PENDING, false);
        }
        Charge click = key.state == State.STANDING ? key.click : null;
        key.state = State.WITHDRAWN;
        key.click = null;
        retell(key, voided -> voided.withdrawnAt(now));
        if (click != null && standing.computeIfPresent(click, (_, voids) -> voids == 1 ? null : voids - 1) == null) {
            changes.reinstated(click, turnAt(click, now));
        }
        return tell(now, ItemStatus.ACCEPTED, true);
    }

    /** Lets waiting voids take the click of a valid attempt, and tells whether the history changed. */
    boolean addAttempt(Charge attempt, boolean isClick, Moment now, VoidChanges changes) {
        boolean changed = false;
        for (VerdictKey key : keys.values()) {
            if (key.isWaitingAt(now.stampMs())) {
                if (isClick) {
                    key.click = Candidate.mayName(key.voidMs, key.advertiserId, attempt) ? attempt : null;
                    changed = true;
                }
                boolean isNear = key.takesAnyClick
                        || key.eventTimeMs == null
                        || Math.abs(key.eventTimeMs - attempt.eventTimeMs()) <= HORIZON_MS;
                if (key.click != null && isNear) {
                    stand(key, key.click, now, changes);
                    changed = true;
                }
            }
        }
        return changed;
    }

    /** The same for a backfilled attempt, or a duplicate of an id that has one. Its click is given, since it may be any. */
    boolean addLinked(Charge click, long eventTimeMs, boolean backfilled, Moment now, VoidChanges changes) {
        boolean changed = false;
        for (VerdictKey key : keys.values()) {
            if (key.waitsFor(eventTimeMs, backfilled, now.stampMs())
                    && Candidate.mayName(key.voidMs, key.advertiserId, click)) {
                stand(key, click, now, changes);
                changed = true;
            }
        }
        return changed;
    }

    /** Lets the void at a position take a click, if it still waits. */
    void endWait(long voidPosition, Charge click, Moment now) {
        for (VerdictKey key : keys.values()) {
            if (key.voidPosition == voidPosition && key.state == State.WAITING) {
                stand(key, click, now, VoidChanges.UNHEARD);
            }
        }
    }

    /** The stamp of the latest void that has found no click, or {@link VerdictStore#NOT_WAITING}. */
    long waitingSinceMs() {
        long sinceMs = VerdictStore.NOT_WAITING;
        for (VerdictKey key : keys.values()) {
            if (key.state == State.WAITING) {
                sinceMs = Math.max(sinceMs, key.voidMs);
            }
        }
        return sinceMs;
    }

    /** Forgets what no rule or reader can ask for any more, and gives up the keys that are to be stored apart. */
    Map<UUID, VerdictKey> shedKeys(long stampMs, Upkeep upkeep) {
        forget(stampMs);
        if (keys.size() <= MAX_IDLE_KEYS) {
            return Map.of();
        }
        Map<UUID, VerdictKey> shed = new LinkedHashMap<>();
        keys.entrySet().stream()
                .filter(entry -> upkeep == Upkeep.OF_FORMAT_2
                        ? !entry.getValue().isWaitingAt(stampMs)
                        : !waitsHere(entry.getValue(), stampMs))
                .skip(MAX_IDLE_KEYS)
                .forEachOrdered(entry -> shed.put(entry.getKey(), entry.getValue()));
        if (keys.keySet().removeAll(shed.keySet())) {
            shedMs = stampMs;
        }
        return shed;
    }

    /** Whether the key must not be shed. One that waits only for a backfill is found again through {@link #told}, if it is there. */
    boolean waitsHere(VerdictKey key, long stampMs) {
        return key.isWaitingAt(stampMs) || (key.waitsForBackfillAt(stampMs) && !tells(key));
    }

    /** The positions of the voids that may wait for a backfill, and whose keys were shed. */
    List<Long> shedWaits(long stampMs) {
        return told.stream()
                .filter(verdict -> stateOf(verdict, stampMs) == VoidStates.State.WAITING && keyOf(verdict) == null)
                .map(verdict -> verdict.stored().position())
                .toList();
    }

    private boolean tells(VerdictKey key) {
        return told.stream().anyMatch(verdict -> verdict.stored().position() == key.voidPosition);
    }

    private @Nullable VerdictKey keyOf(ToldVerdict verdict) {
        return keys.values().stream()
                .filter(key -> verdict.stored().equals(new Moment(key.voidPosition, key.voidMs)))
                .findAny()
                .orElse(null);
    }

    VerdictStory story() {
        return new VerdictStory(List.copyOf(told), List.copyOf(standing.keySet()));
    }

    VoidStates voidStates(long stampMs, boolean tellsAll) {
        List<VoidStates.Told> states = new ArrayList<>();
        for (ToldVerdict verdict : told) {
            VoidStates.State state = stateOf(verdict, stampMs);
            if (state != null) {
                states.add(new VoidStates.Told(verdict.stored().position(), state));
            }
        }
        return new VoidStates(
                states,
                standing.values().stream().mapToLong(Long::longValue).sum(),
                keys.values().stream()
                                .filter(key -> key.mayStillTakeAClick(stampMs))
                                .count()
                        + shedWaits(stampMs).size(),
                tellsAll);
    }

    /** As if the verdict were a void: a history doesn't hold actions. */
    private VoidStates.@Nullable State stateOf(ToldVerdict verdict, long stampMs) {
        if (verdict.withdrawn() != null) {
            return VoidStates.State.WITHDRAWN;
        }
        if (verdict.click() != null) {
            return VoidStates.State.STANDING;
        }
        return switch (verdict.status()) {
            // Version 1 accepted a void whose retraction had come first.
            case RETRACTED, ACCEPTED -> VoidStates.State.WITHDRAWN;
            case PENDING -> stateAfterWait(verdict, stampMs);
            default -> null;
        };
    }

    /** Only its key tells whether a void of version 1 has found its click. */
    private VoidStates.State stateAfterWait(ToldVerdict verdict, long stampMs) {
        VerdictKey key = keyOf(verdict);
        if (key != null && key.state == State.STANDING) {
            return VoidStates.State.STANDING;
        }
        long storedMs = verdict.stored().stampMs();
        boolean waits = key == null
                ? shedMs > storedMs && !verdict.waitedUntold() && ClickRules.mayBeBackfilled(storedMs, stampMs)
                : key.mayStillTakeAClick(stampMs);
        return waits ? VoidStates.State.WAITING : VoidStates.State.EXPIRED;
    }

    /** Whether {@link #told} has no room for a repeat now. For the past, see {@link Verdicts#tellsAll}. */
    boolean isFull() {
        return told.size() >= MAX_TOLD / 2;
    }

    /** If not all are told, it goes by stamps, and then may say so of one just before. */
    boolean hasVerdictSince(Moment since, boolean tellsAll) {
        return told.stream().anyMatch(verdict -> verdict.stored().position() >= since.position())
                || (!tellsAll
                        && (shedMs >= since.stampMs()
                                || keys.values().stream()
                                        .anyMatch(key ->
                                                Math.max(key.lastVoidMs, key.lastRetractionMs) >= since.stampMs())));
    }

    /** Compares a history that has all its keys with a stored one, which may have shed some. Both forget what is too old. */
    boolean agreesWith(VerdictHistory stored, long stampMs) {
        forget(stampMs);
        stored.forget(stampMs);
        return told.equals(stored.told)
                && standing.equals(stored.standing)
                && (stored.shedMs != VerdictKey.NEVER || keys.size() == stored.keys.size())
                && stored.keys.entrySet().stream()
                        .allMatch(key -> key.getValue().actsLike(keys.get(key.getKey()), stampMs));
    }

    private void forget(long stampMs) {
        keys.values().removeIf(key -> !key.holdsVoidAt(stampMs) && !key.holdsRetractionAt(stampMs));
        standing.keySet().removeIf(click -> stampMs - click.eventTimeMs() > KEPT_MS);
        told.removeIf(verdict -> stampMs - verdict.stored().stampMs() > KEPT_MS);
    }

    private static boolean isHeld(long lastMs, FraudVerdict verdict, Moment now) {
        return now.stampMs() - lastMs <= (isVersion1(verdict) ? ClickRules.VERDICT_REACH_MS : ClickRules.KEY_MEMORY_MS);
    }

    private static boolean isVersion1(FraudVerdict verdict) {
        return verdict.rulesVersion() == 1;
    }

    private void stand(VerdictKey key, Charge click, Moment now, VoidChanges changes) {
        key.state = State.STANDING;
        key.click = click;
        retell(key, voided -> voided.standingOn(click, now));
        if (standing.merge(click, 1L, Long::sum) == 1) {
            changes.voided(click, turnAt(click, now));
        }
    }

    private long turnAt(Charge click, Moment now) {
        return VerdictStory.turnAt(told, click.eventTimeMs(), now.position());
    }

    private ItemStatus tell(Moment now, ItemStatus status, boolean mayChangeClick) {
        if (told.size() < (mayChangeClick ? MAX_TOLD : MAX_TOLD / 2)) {
            told.add(new ToldVerdict(now, status, null, null, null, false));
        }
        return status;
    }

    private void retell(VerdictKey key, UnaryOperator<ToldVerdict> change) {
        Moment stored = new Moment(key.voidPosition, key.voidMs);
        told.replaceAll(verdict -> verdict.stored().equals(stored) ? change.apply(verdict) : verdict);
    }
}
