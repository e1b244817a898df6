package clickledger.core.clicks.verdicts;

import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Lineage} of ids. It reads nothing in a shard that has had no backfill. */
public final class Lineages {
    /**
     * What was stored of an id before a position. It stays true, so it can be read off the loop and brought up to date on it.
     *
     * @param attempts the valid ones that are stamped from {@code fromMs} on; null if the id had no backfilled one
     */
    public record Read(
            long endPosition, long fromMs, @Nullable List<StoredAttempt> attempts) {}

    private static final Read NOTHING = new Read(0, 0, null);

    private Lineages() {}

    /** From which stamp on an id's attempts may lead these voids to their clicks. */
    public static Map<String, Long> neededBy(List<Verdict> voids, long stampMs) {
        Map<String, Long> fromMs = new LinkedHashMap<>();
        voids.forEach(verdict -> fromMs.merge(
                verdict.clickId(),
                earliestNear(Objects.requireNonNullElse(verdict.eventTimeMs(), stampMs), stampMs),
                Math::min));
        return fromMs;
    }

    /** For those of the ids that have a backfilled attempt: all attempts from a stamp on, with those that they repeat. */
    public static Map<String, Lineage> read(IdHistory history, Map<String, Long> fromMs) {
        return read(history, fromMs, Map.of(), List.of());
    }

    /**
     * The same, as it will be after some more attempts.
     *
     * @param ahead only saves reads
     * @param coming valid attempts of these ids
     */
    public static Map<String, Lineage> read(
            IdHistory history, Map<String, Long> fromMs, Map<String, Read> ahead, List<StoredAttempt> coming) {
        Map<String, Long> needed = new LinkedHashMap<>(fromMs);
        Set<String> backfilled = new HashSet<>();
        for (StoredAttempt next : coming) {
            needed.merge(next.attempt().clickId(), earliestRepeated(next), Math::min);
            if (next.attempt().backfill() != null) {
                backfilled.add(next.attempt().clickId());
            }
        }
        Map<String, Lineage> lineages = new HashMap<>();
        update(history, needed, ahead, backfilled).forEach((clickId, read) -> {
            if (read.attempts != null) {
                Lineage lineage = new Lineage();
                read.attempts.forEach(lineage::add);
                lineages.put(clickId, lineage);
            }
        });
        for (StoredAttempt next : coming) {
            Lineage lineage = lineages.get(next.attempt().clickId());
            if (lineage != null) {
                lineage.add(next);
            }
        }
        return lineages;
    }

    public static Map<String, Read> readAhead(IdHistory history, Map<String, Long> fromMs) {
        return update(history, fromMs, Map.of(), new HashSet<>());
    }

    private static Map<String, Read> update(
            IdHistory history, Map<String, Long> fromMs, Map<String, Read> ahead, Set<String> backfilled) {
        Map<String, Read> reads = new HashMap<>();
        fromMs.keySet().stream()
                .collect(Collectors.groupingBy(id -> ahead.getOrDefault(id, NOTHING).endPosition, Collectors.toSet()))
                .forEach((position, ids) -> {
                    backfilled.addAll(history.backfilledAmong(ids, position));
                    List<StampRange> seekers = new ArrayList<>();
                    for (String id : ids) {
                        Read known = ahead.getOrDefault(id, NOTHING);
                        reads.put(
                                id,
                                known.attempts == null
                                        ? new Read(
                                                history.endPosition(),
                                                Long.MAX_VALUE,
                                                backfilled.contains(id) ? List.of() : null)
                                        : seek(history, id, known, seekers));
                    }
                    for (long at = position; !seekers.isEmpty() && at != IdHistory.SWEPT; ) {
                        at = history.sweepStep(seekers, false, at);
                    }
                });
        // A duplicate may repeat an attempt from before those that were read, and that another.
        List<StampRange> seekers = new ArrayList<>();
        do {
            seekers.clear();
            reads.replaceAll((id, read) -> {
                long neededMs = read.attempts == null
                        ? Long.MAX_VALUE
                        : read.attempts.stream()
                                .mapToLong(Lineages::earliestRepeated)
                                .reduce(Objects.requireNonNull(fromMs.get(id)), Math::min);
                return neededMs < read.fromMs ? seek(history, id, new Read(0, neededMs, List.of()), seekers) : read;
            });
            history.sweep(seekers, false);
        } while (!seekers.isEmpty());
        return reads;
    }

    /** The result is whole once the seekers have been swept. */
    private static Read seek(IdHistory history, String clickId, Read known, List<StampRange> seekers) {
        List<StoredAttempt> attempts = new ArrayList<>(Objects.requireNonNull(known.attempts));
        seekers.add(new StampRange(clickId, known.fromMs, Long.MAX_VALUE, stored -> {
            if (stored.position() >= known.endPosition && stored.decision() != Decision.INVALID) {
                attempts.add(stored);
            }
        }));
        return new Read(history.endPosition(), known.fromMs, attempts);
    }

    private static long earliestRepeated(StoredAttempt stored) {
        return stored.decision() == Decision.CLICK
                ? Long.MAX_VALUE
                : earliestNear(stored.attempt().eventTimeMs(), stored.stampMs());
    }

    /** No attempt with an earlier stamp is within the horizon of either time. */
    private static long earliestNear(long eventTimeMs, long stampMs) {
        return Math.min(eventTimeMs, stampMs) - ClickRules.HORIZON_MS - ClickRules.MAX_AHEAD_MS;
    }
}
