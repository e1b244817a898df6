package clickledger.core.clicks;

import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes out of a request the verdicts that the leader refuses. They are never logged, so no rule of counting has to know
 * of these refusals.
 */
final class VerdictScreen {
    private final Verdicts.Outlook stored;
    private final long stampMs;
    private final byte[] statuses;
    private final List<Integer> keptPlaces = new ArrayList<>();
    private final List<Verdict> kept = new ArrayList<>();
    private final List<List<Candidate>> candidates = new ArrayList<>();
    private final Set<List<String>> keysOfKeptVoids = new HashSet<>();
    private final Map<String, Long> waiting = new HashMap<>();

    VerdictScreen(StoreVerdicts request, VoidLookups.Result found, Verdicts.Outlook stored) {
        this.stored = stored;
        stampMs = found.stampMs();
        statuses = new byte[request.verdicts().size()];
        Set<Integer> onlyIfFound = Set.copyOf(request.onlyIfFound());
        for (int place = 0; place < statuses.length; place++) {
            Verdict verdict = request.verdicts().get(place);
            List<Candidate> ofVerdict = found.candidates().get(place);
            if (request.onlyIfNew()
                    && (verdict.action() == Verdict.Action.VOID
                            ? stored.holdsKey(verdict)
                            : stored.holdsRetraction(verdict))) {
                statuses[place] = ItemStatus.DUPLICATE.code();
            } else if (verdict.action() == Verdict.Action.VOID && !admitVoid(verdict, ofVerdict)) {
                statuses[place] = ItemStatus.TOO_MANY_WAITING.code();
            } else if (onlyIfFound.contains(place)
                    && !keysOfKeptVoids.contains(keyOf(verdict))
                    && !stored.hasVoid(verdict)) {
                statuses[place] = ItemStatus.NO_VOID.code();
            } else {
                keptPlaces.add(place);
                kept.add(verdict);
                candidates.add(ofVerdict);
            }
        }
    }

    Writes.VerdictGroup group() {
        return new Writes.VerdictGroup(kept, stampMs, Writes.Found.of(candidates));
    }

    /** The answer to the whole request, given that to the {@link #group}. */
    Stored answer(Stored ofGroup) {
        for (int i = 0; i < keptPlaces.size(); i++) {
            statuses[keptPlaces.get(i)] = ofGroup.statuses()[i];
        }
        return new Stored(ofGroup.stampMs(), statuses);
    }

    private boolean admitVoid(Verdict verdict, List<Candidate> found) {
        if (Candidate.named(verdict, stampMs, found).isEmpty()
                && !keysOfKeptVoids.contains(keyOf(verdict))
                && !stored.holdsKey(verdict)) {
            long count = waiting.computeIfAbsent(verdict.clickId(), stored::waitingVoids);
            if (count >= ClickRules.MAX_WAITING_VOIDS) {
                return false;
            }
            waiting.put(verdict.clickId(), count + 1);
        }
        keysOfKeptVoids.add(keyOf(verdict));
        return true;
    }

    private static List<String> keyOf(Verdict verdict) {
        return List.of(verdict.clickId(), verdict.verdictId());
    }
}
