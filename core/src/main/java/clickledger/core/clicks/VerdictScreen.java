package clickledger.core.clicks;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Takes out of a request the verdicts that the leader refuses. They are never archived, so no rule of counting has to know
 * of these refusals. Each verdict is judged as if those before it in the request were stored.
 */
final class VerdictScreen {
    private final long stampMs;
    private final byte[] statuses;
    private final List<Integer> keptPlaces = new ArrayList<>();
    private final List<FraudVerdict> kept = new ArrayList<>();
    private final List<List<Candidate>> candidates = new ArrayList<>();
    private final List<Lull> lulls = new ArrayList<>();

    private final List<String> misses = new ArrayList<>();
    private final List<String> waits = new ArrayList<>();

    /**
     * @param asSent whether they come from their sender, who may not retract a rule's void before it is given
     * @param outOfReach what {@link GapVoids} found
     */
    VerdictScreen(
            StoreVerdicts request,
            boolean asSent,
            VoidLookups.Result found,
            Set<String> outOfReach,
            Verdicts.Outlook stored,
            QueuedWaits queued) {
        stampMs = found.stampMs();
        List<FraudVerdict> verdicts = request.verdicts();
        statuses = new byte[verdicts.size()];
        Set<Integer> onlyIfFound = Set.copyOf(request.onlyIfFound());
        // One id after another, so that only one history is in memory.
        Map<String, List<Integer>> placesById = IntStream.range(0, verdicts.size())
                .boxed()
                .collect(groupingBy(place -> verdicts.get(place).clickId(), LinkedHashMap::new, toList()));
        placesById.forEach((clickId, places) -> {
            Verdicts.Rehearsal id = stored.of(clickId, found.lullAt(places.getFirst()));
            for (int place : places) {
                FraudVerdict verdict = verdicts.get(place);
                List<Candidate> ofVerdict = found.candidates().get(place);
                boolean wouldWait = wouldWait(id, verdict, ofVerdict);
                if (request.onlyIfNew()
                        && (verdict.action() == FraudVerdict.Action.VOID
                                ? id.holdsKey(verdict)
                                : id.holdsRetraction(verdict))) {
                    statuses[place] =
                            (isRulesRetractedVoid(id, verdict) ? ItemStatus.RETRACTED : ItemStatus.DUPLICATE).code();
                } else if (GapVoids.isUntimedVoid(verdict) && outOfReach.contains(clickId) && !id.holdsKey(verdict)) {
                    statuses[place] = ItemStatus.AMBIGUOUS.code();
                } else if (wouldWait && id.waitingVoids() >= ClickRules.MAX_WAITING_VOIDS) {
                    statuses[place] = ItemStatus.TOO_MANY_WAITING.code();
                } else if (onlyIfFound.contains(place) && misses(id, verdict)) {
                    statuses[place] = (id.hasVoid(verdict) ? ItemStatus.UNMATCHED : ItemStatus.NO_VOID).code();
                    id.assumeMiss(verdict);
                } else if (onlyIfFound.contains(place) && !id.holdsRetraction(verdict) && id.mayHaveMissed(verdict)) {
                    statuses[place] = Stored.MAY_HAVE_MISSED;
                    id.assumeDoubt(verdict);
                } else if (asSent && request.needsRulesVoid(verdict) && !id.holdsKey(verdict)) {
                    statuses[place] = ItemStatus.NO_VOID.code();
                } else {
                    if (wouldWait) {
                        requireRoom(id.waitingVoids() + queued.of(clickId));
                        waits.add(clickId);
                    }
                    keptPlaces.add(place);
                    if (place < places.getLast()) {
                        id.assume(verdict, ofVerdict);
                    }
                }
            }
            misses.addAll(id.assumedMisses());
        });
        Collections.sort(keptPlaces);
        for (int place : keptPlaces) {
            kept.add(verdicts.get(place));
            candidates.add(found.candidates().get(place));
            if (!found.lulls().isEmpty()) {
                lulls.add(found.lullAt(place));
            }
        }
    }

    Writes.VerdictGroup group() {
        return new Writes.VerdictGroup(kept, stampMs, Writes.Found.of(candidates), lulls);
    }

    boolean keptAll() {
        return kept.size() == statuses.length;
    }

    /** They must be logged before the {@link #group}, which may hold their voids. */
    List<String> misses() {
        return misses;
    }

    /** The click id of each void in the {@link #group} that will wait. */
    List<String> waits() {
        return waits;
    }

    /** The answer to the whole request, given that to the {@link #group}. */
    Stored answer(Stored ofGroup) {
        for (int i = 0; i < keptPlaces.size(); i++) {
            statuses[keptPlaces.get(i)] = ofGroup.statuses()[i];
        }
        return new Stored(ofGroup.stampMs(), statuses);
    }

    private static boolean isRulesRetractedVoid(Verdicts.Rehearsal id, FraudVerdict verdict) {
        return verdict.action() == FraudVerdict.Action.VOID
                && verdict.author().startsWith(FraudVerdict.RULE_AUTHOR_PREFIX)
                && id.holdsRetraction(verdict);
    }

    /** The repeat of a retraction that found no void must not withdraw one that has come since. */
    private static boolean misses(Verdicts.Rehearsal id, FraudVerdict retraction) {
        return !id.hasVoid(retraction) || (!id.holdsRetraction(retraction) && id.hasMissed(retraction));
    }

    private boolean wouldWait(Verdicts.Rehearsal id, FraudVerdict verdict, List<Candidate> found) {
        return verdict.action() == FraudVerdict.Action.VOID
                && Candidate.named(verdict, stampMs, found).isEmpty()
                && !id.holdsKey(verdict);
    }

    /** Queued voids may be this one's first try, or never be stored. So they delay it, and don't get it rejected. */
    private static void requireRoom(long waitingOrQueued) {
        if (waitingOrQueued >= ClickRules.MAX_WAITING_VOIDS) {
            throw new Refusal(
                    Refusal.Code.OVERLOADED, "many other voids of one click id are being stored; send it again");
        }
    }
}
