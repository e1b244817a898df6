package clickledger.core.clicks;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Lineage;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Replaces what {@link EntryVoids} found for the voids of ids that have a backfilled attempt. On the loop only, and it changes nothing.
 *
 * @param ahead what was read off the loop, by click id
 */
record BackfilledVoids(IdHistory history, Map<String, Lineages.Read> ahead, long stampMs) {
    List<Writes.Found> correct(
            List<Writes.Found> found, List<Writes.VerdictGroup> groups, AttemptRows entry, int[] duplicates) {
        if (!history.hasBackfillSince(0) && !entry.hasBackfilled()) {
            return found;
        }
        SortedMap<Integer, Verdict> open = new TreeMap<>();
        int count = 0;
        for (Writes.VerdictGroup group : groups) {
            for (Verdict verdict : group.verdicts()) {
                if (verdict.action() == Verdict.Action.VOID && !group.isStale(stampMs)) {
                    open.put(count, verdict);
                }
                count++;
            }
        }
        List<List<Candidate>> candidates = Writes.Found.byIndex(found, count);
        open.entrySet()
                .removeIf(each -> candidates.get(each.getKey()).stream()
                        .anyMatch(one -> isExact(each.getValue(), one.click(), stampMs)));
        if (open.isEmpty()) {
            return found;
        }
        Map<String, Long> needed = Lineages.neededBy(List.copyOf(open.values()), stampMs);
        Map<String, Lineage> lineages =
                Lineages.read(history, needed, ahead, coming(needed.keySet(), entry, duplicates));
        open.forEach((place, verdict) -> {
            Lineage lineage = lineages.get(verdict.clickId());
            if (lineage != null) {
                candidates.set(place, lineage.candidates(verdict, stampMs));
            }
        });
        return Writes.Found.of(candidates);
    }

    /** Whether the void names this click, whatever other attempts its id has. */
    static boolean isExact(Verdict verdict, Charge click, long stampMs) {
        return Objects.equals(verdict.eventTimeMs(), click.eventTimeMs())
                && Candidate.mayName(stampMs, verdict.advertiserId(), click);
    }

    /** The entry's own valid attempts of these ids. */
    private List<StoredAttempt> coming(Set<String> clickIds, AttemptRows row, int[] duplicates) {
        Set<ByteBuffer> packed =
                clickIds.stream().map(id -> ByteBuffer.wrap(ClickIds.pack(id))).collect(Collectors.toSet());
        List<StoredAttempt> coming = new ArrayList<>();
        for (int place = 0; row.next(); place++) {
            if (packed.contains(ByteBuffer.wrap(row.array(), row.start(), row.idLength()))
                    && row.toAttempt().validityAt(stampMs) == ItemStatus.ACCEPTED) {
                coming.add(new StoredAttempt(
                        history.endPosition() + place,
                        stampMs,
                        row.toAttempt(),
                        Arrays.binarySearch(duplicates, place) < 0 ? Decision.CLICK : Decision.DUPLICATE));
            }
        }
        return coming;
    }
}
