package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the attempts of one log entry after another, among themselves, in the entries ahead of it, and in what is stored. On the loop only. */
final class EntryLookup implements IdIndex.Lookup {
    private static final Logger LOG = LoggerFactory.getLogger(EntryLookup.class);

    /** In place of the click of an id that had it before the entry. */
    private static final int STORED = -1;

    private final IdHash hash;
    private final Segments segments;
    private final IdFinder finder;

    /** By place, the latest valid attempt in the entry of each id whose hash was taken. The others are only staged. */
    private final RowTable latest = new RowTable(0);

    // For each place: where the attempt starts, its mark, and for a valid one the place of its click.
    private int[] offsets = {};
    private int[] clicks = {};
    private long[] marks = {};
    private int count;

    private final IntArrayList duplicates = new IntArrayList();
    private final IntArrayList previous = new IntArrayList();
    private final IntArrayList outlived = new IntArrayList();
    private byte[] bytes = {};
    private AttemptRows entry = new AttemptRows(bytes);
    private final BlockIndex blocks = new BlockIndex();
    private long stampMs;

    /** Newest first. */
    private UnstoredEntry[] ahead = {};

    /** The row of the open segment that the entry will begin at. */
    private int firstRow;

    private @Nullable Repeats corrected;

    EntryLookup(IdHash hash, Segments segments, IdFinder finder) {
        this.hash = hash;
        this.segments = segments;
        this.finder = finder;
    }

    EntryLookup of(
            AttemptRows attempts, List<IdIndex.Probe> probes, long entryStampMs, List<IdIndex.Unstored> unstored) {
        ahead = unstored.reversed().stream().map(UnstoredEntry.class::cast).toArray(UnstoredEntry[]::new);
        firstRow = segments.open().rows();
        for (UnstoredEntry earlier : ahead) {
            firstRow += earlier.rows();
        }
        entry = attempts;
        corrected = null;
        bytes = attempts.array();
        stampMs = entryStampMs;
        count = 0;
        int packedBytes = 0;
        for (IdIndex.Probe probe : probes) {
            count += ((IdProbe) probe).ids.count();
            packedBytes += ((IdProbe) probe).packedBytes;
        }
        if (packedBytes != attempts.sizeBytes()) {
            throw new IllegalArgumentException("the probes are of other attempts");
        }
        blocks.clear();
        duplicates.clear();
        previous.clear();
        outlived.clear();
        if (count > 0) {
            layOut(probes, attempts.offset());
            lookUp(probes);
        }
        return this;
    }

    /** Call it if the entry or the horizon before it has backfilled attempts. */
    EntryLookup correctBy(BackfillRepeats backfills, List<IdIndex.Probe> probes) {
        corrected = backfills.correct(repeats(), entry, firstRow, probes);
        BitSet duplicate = new BitSet();
        Arrays.stream(corrected.duplicates()).forEach(duplicate::set);
        for (int place = 0; place < count; place++) {
            // What was taken for a click may repeat an attempt from far back.
            clicks[place] = clicks[place] != STORED && duplicate.get(clicks[place]) ? STORED : clicks[place];
        }
        return this;
    }

    @Override
    public Repeats repeats() {
        return corrected != null
                ? corrected
                : new Repeats(duplicates.toIntArray(), previous.toIntArray(), outlived.toIntArray());
    }

    @Override
    public @Nullable KnownClick clickOf(String clickId, @Nullable FiledClick filed) {
        byte[] id = ClickIds.pack(clickId);
        long idHash = hash.of(id, 0);
        int place = count == 0 ? RowTable.NO_ROW : placeOf(idHash, id);
        if (place != RowTable.NO_ROW && clicks[place] != STORED) {
            if (blocks.isEmpty()) {
                blocks.add(entry, 0, 0);
            }
            return KnownClick.of(blocks.view().moveTo(clicks[place], entry.again()), stampMs);
        }
        // A duplicate that is ahead keeps a stored click within the horizon.
        long repeatedMs = stampMs;
        int start = firstRow;
        for (UnstoredEntry earlier : ahead) {
            start -= earlier.rows();
            int found = earlier.placeOf(idHash, id, 0);
            if (found != RowTable.NO_ROW) {
                OptionalInt claim = earlier.claimAt(found);
                if (claim.isEmpty()
                        || claim.getAsInt() >= start
                        || !mayRepeat(id, earlier.stampMs(), claim.getAsInt())) {
                    return earlier.clickAt(found);
                }
                repeatedMs = earlier.stampMs();
            }
        }
        return finder.clickOf(idHash, id, repeatedMs, filed);
    }

    /** Whether {@link LoggedRepeats} will believe that an attempt in flight repeats that row of an earlier entry. */
    private boolean mayRepeat(byte[] id, long attemptStampMs, int row) {
        SegmentBuffer open = segments.open();
        if (row < 0) {
            return row >= segments.firstLive() - open.number();
        }
        int start = firstRow;
        for (UnstoredEntry earlier : ahead) {
            start -= earlier.rows();
            if (row >= start) {
                return earlier.isValidAttemptOf(row - start, id);
            }
        }
        return open.isValidAttemptOf(row, id) && finder.isOpenRowWithinHorizon(row, attemptStampMs);
    }

    /** The id's latest valid attempt in the entry. */
    private int placeOf(long idHash, byte[] id) {
        int place = latest.get(idHash, id, 0, bytes, offsets);
        int staged = segments.open().firstRowWith(idHash) - segments.open().rows();
        return place == RowTable.NO_ROW && staged >= 0 && RowTable.isSameId(id, 0, bytes, offsets[staged])
                ? staged
                : place;
    }

    private void layOut(List<IdIndex.Probe> probes, int entryStart) {
        offsets = IntArrays.grow(offsets, count, 0);
        clicks = IntArrays.grow(clicks, count, 0);
        marks = LongArrays.grow(marks, count, 0);
        int place = 0;
        int start = entryStart;
        for (IdIndex.Probe each : probes) {
            IdProbe probe = (IdProbe) each;
            IdBatch ids = probe.ids;
            finder.finish(probe);
            for (int index = 0; index < ids.count(); index++, place++) {
                offsets[place] = start + ids.offsets()[index] - probe.packedOffset;
                clicks[place] = place;
                marks[place] = RowMarks.ofAttempt(
                        ids.hashes()[index],
                        probe.eventTimesMs[index],
                        probe.backfill != null && probe.backfilled.get(index),
                        stampMs);
            }
            start += probe.packedBytes;
        }
    }

    private void lookUp(List<IdIndex.Probe> probes) {
        LatestRows.Taken taken = segments.open().stage(marks, count);
        segments.open().touchRows(taken.rows());
        latest.clear(2 * taken.places().length);
        int place = 0;
        int next = 0;
        for (IdIndex.Probe each : probes) {
            IdProbe probe = (IdProbe) each;
            for (int index = 0; index < probe.ids.count(); index++, place++) {
                boolean isTaken = next < taken.places().length && taken.places()[next] == place;
                if ((isTaken && isInEntry(place, taken.rows()[next++]))
                        || (ahead.length > 0 && isAhead(place))
                        || (isTaken && isInOpen(place))) {
                    continue;
                }
                IdProbe.Found rolled = probe.latest(index);
                if (rolled != null && RowMarks.isValidAttempt(marks[place])) {
                    repeatsRolled(place, rolled);
                }
            }
        }
    }

    /** Compares the id of an attempt whose hash was taken by that row, and notes what it repeats. */
    private boolean isInEntry(int place, int takenRow) {
        SegmentBuffer open = segments.open();
        long idHash = marks[place] & IdHash.MASK;
        if (takenRow >= open.rows() && latest.firstRowWith(idHash) == RowTable.NO_ROW) {
            latest.put(idHash, takenRow - open.rows(), bytes, offsets);
        }
        int earlier = latest.put(idHash, place, bytes, offsets);
        if (earlier != RowTable.NO_ROW) {
            addDuplicate(place, firstRow + earlier, clicks[earlier]);
        }
        return earlier != RowTable.NO_ROW;
    }

    private boolean isAhead(int place) {
        if (!RowMarks.isValidAttempt(marks[place])) {
            return false;
        }
        int start = firstRow;
        for (UnstoredEntry earlier : ahead) {
            start -= earlier.rows();
            int found = earlier.placeOf(marks[place] & IdHash.MASK, bytes, offsets[place]);
            if (found != RowTable.NO_ROW) {
                addDuplicate(place, start + found, STORED);
                return true;
            }
        }
        return false;
    }

    private boolean isInOpen(int place) {
        int row = segments.open().latestRow(marks[place] & IdHash.MASK, bytes, offsets[place]);
        if (row != RowTable.NO_ROW) {
            repeatsOpen(place, row);
        }
        return row != RowTable.NO_ROW;
    }

    private void repeatsOpen(int place, int row) {
        if (finder.isOpenRowWithinHorizon(row, stampMs)) {
            addDuplicate(place, row, STORED);
        } else {
            outlived.add(row);
        }
    }

    /** Followers can't check such a claim without reading files, so it is checked here against the bytes that are logged. */
    private void repeatsRolled(int place, IdProbe.Found rolled) {
        if (hash.of(bytes, offsets[place]) != rolled.hash()) {
            LOG.error("A lookup took a new id for one of a rolled segment, and is ignored");
        } else if (finder.isWithinHorizon(rolled, stampMs)) {
            addDuplicate(place, (int) (rolled.segment() - segments.open().number()), STORED);
        }
    }

    private void addDuplicate(int place, int previousAttempt, int click) {
        duplicates.add(place);
        previous.add(previousAttempt);
        clicks[place] = click;
    }
}
