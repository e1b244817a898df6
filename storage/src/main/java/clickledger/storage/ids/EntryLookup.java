package clickledger.storage.ids;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the attempts of one log entry after another, among themselves and in what is stored. On the loop only. */
final class EntryLookup implements IdIndex.Lookup {
    private static final Logger LOG = LoggerFactory.getLogger(EntryLookup.class);

    /** In place of the click of an id that had it before the entry. */
    private static final int STORED = -1;

    private final IdHash hash;
    private final Segments segments;
    private final IdFinder finder;
    private final AttemptColumns rows = new AttemptColumns();
    private final long[] hashes = new long[AttemptColumns.CAPACITY];

    /** Each id's latest valid attempt in the entry, by its place there. */
    private final RowTable latest = new RowTable(0);

    // For each place: where the attempt starts, and for a valid one the place of its click.
    private int[] offsets = {};
    private int[] clicks = {};

    private final IntArrayList duplicates = new IntArrayList();
    private final IntArrayList previous = new IntArrayList();
    private final IntArrayList outlived = new IntArrayList();
    private byte[] bytes = {};
    private long stampMs;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    EntryLookup(IdHash hash, Segments segments, IdFinder finder) {
        this.hash = hash;
        this.segments = segments;
        this.finder = finder;
    }

    EntryLookup of(AttemptRows attempts, long entryStampMs) {
        bytes = attempts.array();
        stampMs = entryStampMs;
        // Rows of UUIDs take about 40 bytes. A sparse table's probes can be predicted.
        latest.clear(attempts.remainingBytes() / 20);
        duplicates.clear();
        previous.clear();
        outlived.clear();
        for (int first = 0; rows.fill(attempts); first += rows.size()) {
            offsets = IntArrays.grow(offsets, first + rows.size());
            clicks = IntArrays.grow(clicks, first + rows.size());
            for (int row = 0; row < rows.size(); row++) {
                offsets[first + row] = rows.start(row);
                hashes[row] = hash.of(bytes, rows.start(row));
            }
            touched = latest.touch(hashes, 0, rows.size());
            finder.prepare(hashes, rows.size());
            finder.readFiles(rows);
            for (int row = 0; row < rows.size(); row++) {
                if (ClickRules.validity(rows.eventTimeMs(row), stampMs) == ItemStatus.ACCEPTED) {
                    lookUp(row, first + row);
                }
            }
        }
        return this;
    }

    /** Followers can't check a claim on a rolled segment without reading its files, so it is checked here once more. */
    @Override
    public Repeats repeats() {
        for (int i = duplicates.size() - 1; i >= 0; i--) {
            if (previous.getInt(i) < 0
                    && !isRolled(offsets[duplicates.getInt(i)], segments.open().number() + previous.getInt(i))) {
                LOG.error("A lookup took a new id for one of a rolled segment, and is ignored");
                duplicates.removeInt(i);
                previous.removeInt(i);
            }
        }
        return new Repeats(duplicates.toIntArray(), previous.toIntArray(), outlived.toIntArray());
    }

    @Override
    public @Nullable KnownClick clickOf(String clickId, @Nullable FiledClick filed) {
        byte[] id = ClickIds.pack(clickId);
        long idHash = hash.of(id, 0);
        int place = latest.get(idHash, id, 0, bytes, offsets);
        if (place != RowTable.NO_ROW && clicks[place] != STORED) {
            AttemptRows click = new AttemptRows(bytes, offsets[clicks[place]], bytes.length);
            click.next();
            return KnownClick.of(click, stampMs);
        }
        return finder.clickOf(idHash, id, stampMs, filed);
    }

    private void lookUp(int row, int place) {
        int earlier = latest.put(hashes[row], place, bytes, offsets);
        if (earlier != RowTable.NO_ROW) {
            addDuplicate(place, segments.open().rows() + earlier, clicks[earlier]);
            return;
        }
        clicks[place] = place;
        IdFinder.Latest stored = finder.latest(row, bytes, offsets[place], stampMs);
        if (stored != null) {
            int segmentsBack = (int) (segments.open().number() - stored.segment());
            if (stored.withinHorizon()) {
                addDuplicate(place, segmentsBack == 0 ? stored.row() : -segmentsBack, STORED);
            } else if (segmentsBack == 0) {
                outlived.add(stored.row());
            }
        }
    }

    private boolean isRolled(int idOffset, long segment) {
        return segment >= segments.firstLive()
                && segments.get(segment).mayHold(hash.of(bytes, idOffset), bytes, idOffset);
    }

    private void addDuplicate(int place, int previousAttempt, int click) {
        duplicates.add(place);
        previous.add(previousAttempt);
        clicks[place] = click;
    }
}
