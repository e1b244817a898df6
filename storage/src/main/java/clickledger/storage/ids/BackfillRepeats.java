package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.NearTimes;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Corrects what {@link EntryLookup} found by stamps alone, where a backfilled attempt is involved and event times decide. A
 * duplicate still names its id's latest attempt as the previous one, so that the id keeps one entry in the table. On the loop only.
 */
final class BackfillRepeats {
    private final Segments segments;
    private final SegmentHistory history;
    private final long stampMs;

    // The entry's valid attempts so far, of the ids that it has more than once.
    private final NearTimes earlier = new NearTimes();
    private final Set<String> earlierOrdinary = new HashSet<>();

    BackfillRepeats(Segments segments, SegmentHistory history, long stampMs) {
        this.segments = segments;
        this.history = history;
        this.stampMs = stampMs;
    }

    /** @param firstRow the entry's. The rows from the open segment's end up to it are in flight, and none is backfilled */
    Repeats correct(Repeats byStamps, AttemptRows entry, int firstRow, List<IdIndex.Probe> probes) {
        if (isUnaffected(byStamps, probes)) {
            return byStamps;
        }
        BitSet nearStored = nearStored(probes);
        List<IdProbe.@Nullable Found> rolled = new ArrayList<>();
        probes.forEach(probe -> rolled.addAll(((IdProbe) probe).allLatest()));
        BitSet involved = (BitSet) nearStored.clone();
        Arrays.stream(byStamps.duplicates()).forEach(involved::set);
        Arrays.stream(byStamps.previous()).filter(row -> row >= firstRow).forEach(row -> involved.set(row - firstRow));
        BlockIndex blocks = new BlockIndex();
        blocks.add(entry, 0, 0);
        AttemptRows cursor = entry.again();
        IntArrayList duplicates = new IntArrayList();
        IntArrayList previous = new IntArrayList();
        for (int place = involved.nextSetBit(0); place >= 0; place = involved.nextSetBit(place + 1)) {
            Attempt attempt = blocks.view().moveTo(place, cursor).toAttempt();
            if (attempt.validityAt(stampMs) != ItemStatus.ACCEPTED) {
                continue;
            }
            int claim = Arrays.binarySearch(byStamps.duplicates(), place);
            int latest = claim < 0 ? Repeats.FAR_BACK : byStamps.previous()[claim];
            boolean repeatsUnstored = latest >= segments.open().rows() && latest < firstRow;
            if (attempt.backfill() != null
                    ? nearStored.get(place) || earlier.hasNear(attempt)
                    : claim >= 0 && (repeatsUnstored || ordinaryRepeats(attempt, latest, rolled.get(place)))) {
                duplicates.add(place);
                previous.add(latest);
            }
            earlier.add(attempt);
            if (attempt.backfill() == null) {
                earlierOrdinary.add(attempt.clickId());
            }
        }
        return new Repeats(duplicates.toIntArray(), previous.toIntArray(), byStamps.outlived());
    }

    /** As nearly every entry is during the day after a backfill. */
    private boolean isUnaffected(Repeats byStamps, List<IdIndex.Probe> probes) {
        SegmentBuffer open = segments.open();
        return !open.hasBackfilled()
                && probes.stream().allMatch(probe -> ((IdProbe) probe).backfill == null)
                && Arrays.stream(byStamps.previous())
                        .allMatch(row -> row >= 0
                                || segments.get(open.number() + row).info().backfilled() == null);
    }

    private BitSet nearStored(List<IdIndex.Probe> probes) {
        BitSet near = new BitSet();
        int next = 0;
        for (IdIndex.Probe each : probes) {
            IdProbe probe = (IdProbe) each;
            int first = next;
            if (probe.backfill != null) {
                probe.backfill.search(history).stream().forEach(place -> near.set(first + place));
            }
            next += probe.ids.count();
        }
        return near;
    }

    /** Its id's latest attempt nearly always tells. If that is the backfilled row of another click, an earlier one may. */
    private boolean ordinaryRepeats(Attempt attempt, int latest, IdProbe.@Nullable Found rolled) {
        if (earlierOrdinary.contains(attempt.clickId()) || earlier.hasNear(attempt)) {
            return true;
        }
        SegmentBuffer open = segments.open();
        if (latest >= 0
                && latest < open.rows()
                && repeats(attempt, open.view().attemptAt(latest).toAttempt())) {
            return true;
        }
        if (latest < 0 && rolled != null) {
            Segment segment = segments.get(rolled.segment());
            if (segment.info().backfilled() == null
                    || ClickRules.areNear(
                            attempt.eventTimeMs(),
                            segment.eventTimes().applyAsLong(segment.info().firstPosition() + rolled.row()))
                    || segment.attemptAt(rolled.row()).backfill() == null) {
                return true;
            }
        }
        return history.backfillSearch().isRepeatedBy(attempt, stampMs);
    }

    private static boolean repeats(Attempt ordinary, Attempt stored) {
        return stored.backfill() == null || ClickRules.areNear(ordinary.eventTimeMs(), stored.eventTimeMs());
    }
}
