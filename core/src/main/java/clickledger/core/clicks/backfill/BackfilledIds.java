package clickledger.core.clicks.backfill;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.verdicts.BackfillLineage;
import clickledger.core.clicks.verdicts.Candidate;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.Lineages;
import clickledger.core.clicks.verdicts.Links;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the clicks of one entry's duplicates and voids, where their id has a backfilled attempt. On the loop only, and it changes
 * nothing. What it finds is of no use if the lineages have left a question out.
 *
 * @param duplicates their places in the entry, rising
 */
public record BackfilledIds(IdHistory history, AttemptRows entry, int[] duplicates, long stampMs) {
    /**
     * A void that waits knows the click of its id's ordinary attempts. Only a backfilled attempt within the horizon of one
     * of them can lead them to another.
     */
    private static final long MISLEADS_FOR_MS = ClickRules.VOID_WAIT_MS + ClickRules.HORIZON_MS;

    public Links links(Verdicts verdicts, Lineages lineages) {
        if (!mayHaveLinks()) {
            return Links.NONE;
        }
        BitSet awaited = verdicts.awaited(entry.again(), duplicates, history, stampMs);
        Set<BackfillLineage.Question> questions = new LinkedHashSet<>();
        AttemptRows row = entry.again();
        for (int place = 0; place < awaited.length() && row.next(); place++) {
            if (awaited.get(place)) {
                questions.add(new BackfillLineage.Question(ClickIds.unpack(row.array(), row.start()), null));
            }
        }
        SortedMap<Integer, Charge> clicks = new TreeMap<>();
        var _ = afterEntry(questions, lineages, (click, place) -> {
            if (awaited.get(place)) {
                clicks.put(place, click);
            }
        });
        return new Links(clicks);
    }

    /** Whether the {@link #links} may be others once verdicts of these ids are stored. */
    public boolean linksDependOn(Supplier<Set<String>> idsWithVerdicts) {
        Set<String> clickIds = mayHaveLinks() ? idsWithVerdicts.get() : Set.of();
        AttemptRows row = entry.again();
        for (int place = 0; !clickIds.isEmpty() && row.next(); place++) {
            if (Arrays.binarySearch(duplicates, place) >= 0
                    && clickIds.contains(ClickIds.unpack(row.array(), row.start()))) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the candidates of such voids. Both are by their place among all the entry's verdicts. It gives those places. */
    public BitSet correct(
            List<List<Candidate>> candidates, Supplier<SortedMap<Integer, FraudVerdict>> voids, Lineages lineages) {
        BitSet corrected = new BitSet();
        if (!hasBackfillSince(0)) {
            return corrected;
        }
        SortedMap<Integer, FraudVerdict> open = voids.get();
        open.entrySet().removeIf(each -> hasExact(each.getValue(), candidates.get(each.getKey()), stampMs));
        Map<BackfillLineage.Question, BackfillLineage> after =
                afterEntry(questionsOf(open.values()), lineages, (_, _) -> {});
        open.forEach((place, verdict) -> {
            BackfillLineage lineage = after.get(questionOf(verdict));
            if (lineage != null) {
                corrected.set(place);
                candidates.set(place, lineage.candidates(verdict, stampMs));
            }
        });
        return corrected;
    }

    /** Whether the void names one of these clicks, whatever other attempts its id has. */
    public static boolean hasExact(FraudVerdict verdict, List<Candidate> candidates, long stampMs) {
        return Candidate.allowed(verdict, stampMs, candidates).stream()
                .anyMatch(
                        one -> Objects.equals(verdict.eventTimeMs(), one.click().eventTimeMs()));
    }

    public static BackfillLineage.Question questionOf(FraudVerdict verdict) {
        return new BackfillLineage.Question(verdict.clickId(), verdict.eventTimeMs());
    }

    public static Set<BackfillLineage.Question> questionsOf(Collection<FraudVerdict> voids) {
        return voids.stream().map(BackfilledIds::questionOf).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private boolean mayHaveLinks() {
        return duplicates.length > 0 && hasBackfillSince(stampMs - MISLEADS_FOR_MS);
    }

    private boolean hasBackfillSince(long sinceMs) {
        return history.hasBackfillSince(sinceMs) || entry.again().hasBackfilled();
    }

    /** @param linked hears the click and the place of each of the entry's attempts that joins a lineage */
    private Map<BackfillLineage.Question, BackfillLineage> afterEntry(
            Set<BackfillLineage.Question> questions, Lineages lineages, ObjIntConsumer<Charge> linked) {
        if (questions.isEmpty()) {
            return Map.of();
        }
        Map<String, List<StoredAttempt>> coming = coming(questions);
        Set<String> backfilled = coming.values().stream()
                .flatMap(List::stream)
                .map(StoredAttempt::attempt)
                .filter(attempt -> attempt.backfill() != null)
                .map(Attempt::clickId)
                .collect(Collectors.toSet());
        Set<BackfillLineage.Question> asked = questions.stream()
                .map(one -> new BackfillLineage.Question(
                        one.clickId(), one.eventTimeMs(), backfilled.contains(one.clickId())))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Map<BackfillLineage, BackfillLineage> copies = new HashMap<>();
        Map<BackfillLineage.Question, BackfillLineage> after = new HashMap<>();
        lineages.answer(history, asked, stampMs).forEach((question, read) -> {
            if (read.lineage() != null) {
                List<StoredAttempt> ofId = coming.getOrDefault(question.clickId(), List.of());
                after.put(
                        new BackfillLineage.Question(question.clickId(), question.eventTimeMs()),
                        copies.computeIfAbsent(read.lineage(), before -> with(before, ofId, linked)));
            }
        });
        return after;
    }

    private BackfillLineage with(BackfillLineage before, List<StoredAttempt> coming, ObjIntConsumer<Charge> linked) {
        BackfillLineage after = before.copy();
        for (StoredAttempt next : coming) {
            linked.accept(Objects.requireNonNullElse(after.add(next), Links.LOST), (int)
                    (next.position() - history.endPosition()));
        }
        return after;
    }

    /** The entry's own valid attempts of these ids. */
    private Map<String, List<StoredAttempt>> coming(Set<BackfillLineage.Question> questions) {
        Set<ByteBuffer> packed = questions.stream()
                .map(question -> ByteBuffer.wrap(ClickIds.pack(question.clickId())))
                .collect(Collectors.toSet());
        Map<String, List<StoredAttempt>> coming = new HashMap<>();
        AttemptRows row = entry.again();
        for (int place = 0; row.next(); place++) {
            Attempt attempt =
                    packed.contains(ByteBuffer.wrap(row.array(), row.start(), row.idLength())) ? row.toAttempt() : null;
            if (attempt != null && attempt.validityAt(stampMs) == ItemStatus.ACCEPTED) {
                Decision decision = Arrays.binarySearch(duplicates, place) < 0 ? Decision.CLICK : Decision.DUPLICATE;
                coming.computeIfAbsent(attempt.clickId(), _ -> new ArrayList<>())
                        .add(new StoredAttempt(history.endPosition() + place, stampMs, attempt, decision));
            }
        }
        return coming;
    }
}
