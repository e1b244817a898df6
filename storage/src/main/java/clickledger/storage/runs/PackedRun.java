package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Wire;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A run as one file: a table of entries, three tables of {@link RollUps}, and the publishes. */
final class PackedRun implements SortedRun {
    /** A publish's slot: its watermark, when it was recorded, and the position and length of its whole record. */
    static final int PUBLISH_BYTES = 28;

    private static final int COPY_BYTES = 64 << 10;

    private static final int ADVERTISER_BITS = 1 << 17;

    private static final int RECORDED_AT = 8;
    private static final int RECORD_POSITION = 16;
    private static final int RECORD_LENGTH = 24;

    private static final int PUBLISHES = 0;
    private static final int ENTRIES = 1;
    private static final int ADVERTISER_MINUTES = 2;
    private static final int AD_MINUTES = 3;
    private static final int AD_HOURS = 4;

    private final SectionedFile file;
    private final RunSummary summary;
    private volatile @Nullable Long fingerprint;

    /** A bit for each advertiser, in a new run of one publish. A dashboard's read meets up to 16 of those, and few have its advertiser. */
    private volatile @Nullable BitSet advertisers;

    PackedRun(CheckedFile file, RunSummary summary) {
        this.file = new SectionedFile(file);
        this.summary = summary;
    }

    @Override
    public RunSummary summary() {
        return summary;
    }

    @Override
    public FileRef file() {
        return file.file().ref();
    }

    @Override
    public RowCursor entries() {
        return file.table(ENTRIES);
    }

    @Override
    public long fingerprint() {
        Long known = fingerprint;
        return known == null ? readBack(_ -> {}) : known;
    }

    /** Gives every entry, and takes the fingerprint on the way, so that one reading serves all checks and the run's merge. */
    long readBack(Consumer<Row> check) {
        long sum = 0;
        BitSet seen = summary.publishes() == 1 ? new BitSet(ADVERTISER_BITS) : null;
        for (RowCursor entries = entries(); entries.next(); ) {
            sum += entries.row().fingerprint();
            check.accept(entries.row());
            if (seen != null) {
                seen.set(bitOf(entries.row().advertiserId));
            }
        }
        fingerprint = sum;
        advertisers = seen;
        return sum;
    }

    @Override
    public RowCursor adHours() {
        return file.table(AD_HOURS);
    }

    RowCursor advertiserMinutes() {
        return file.table(ADVERTISER_MINUTES);
    }

    RowCursor adMinutes() {
        return file.table(AD_MINUTES);
    }

    @Override
    public void sum(Selection selection, Grouping grouping, Consumer<Row> into) {
        if (!mayHave(selection.advertiserId())) {
            return;
        }
        boolean byAd = grouping == Grouping.BY_AD;
        boolean allAds = selection.adId() == Selection.ALL_ADS;
        boolean wholeRun = selection.hasAllPublishes(summary);
        RowCursor rollUp = byAd ? adHours() : allAds ? advertiserMinutes() : adMinutes();
        TableCursor entries = file.table(ENTRIES);
        int hour = Math.max(selection.firstHour(), Row.hourOf(summary.firstMinute()));
        int lastHour = Math.min(selection.lastHour(), Row.hourOf(summary.lastMinute()));
        // Most hours are too small to be rolled up, which their entries show. After one that is, the next probably is
        // too.
        boolean isLarge = false;
        while (hour <= lastHour) {
            if (!isLarge) {
                if (!entries.seek(selection.advertiserId(), hour, selection.adId(), 0)
                        || entries.row().advertiserId != selection.advertiserId()) {
                    return;
                }
                if (entries.row().hour > hour) {
                    hour = entries.row().hour;
                    continue;
                }
                isLarge = entries.reachesAnotherBlockBy(
                        selection.advertiserId(), hour, allAds ? Long.MAX_VALUE : selection.adId());
            }
            boolean mayRollUp = isLarge && wholeRun && (!byAd || selection.hasWholeHour(summary, hour));
            isLarge = mayRollUp && sumHour(rollUp, byAd ? wholeHour(selection, hour) : selection, hour, into);
            if (!isLarge) {
                sumHour(entries, selection, hour, into);
            }
            hour++;
        }
    }

    private boolean mayHave(long advertiserId) {
        BitSet known = advertisers;
        return known == null || known.get(bitOf(advertiserId));
    }

    private static int bitOf(long advertiserId) {
        return (int) HashCommon.mix(advertiserId) & (ADVERTISER_BITS - 1);
    }

    @Override
    public long roughRowsByAd(Selection selection) {
        int first = Math.max(selection.firstHour(), Row.hourOf(summary.firstMinute()));
        int end = Math.min(selection.lastHour(), Row.hourOf(summary.lastMinute())) + 1;
        int firstWhole = selection.hasWholeHour(summary, first) ? first : first + 1;
        int endWhole = selection.hasWholeHour(summary, end - 1) ? end : end - 1;
        if (!selection.hasAllPublishes(summary) || firstWhole >= endWhole) {
            return roughRows(ENTRIES, selection, first, end) + 1;
        }
        return roughRows(ENTRIES, selection, first, firstWhole)
                + roughRows(AD_HOURS, selection, firstWhole, endWhole)
                + roughRows(ENTRIES, selection, endWhole, end)
                + end
                - first;
    }

    private long roughRows(int table, Selection selection, int firstHour, int endHour) {
        KeyIndex pages = new KeyIndex(file.section(table));
        Row key = new Row();
        key.setKey(selection.advertiserId(), firstHour, 0, 0);
        int firstPage = pages.lastBelow(0, key);
        key.hour = endHour;
        return (long) (pages.lastBelow(firstPage, key) - firstPage) * TableWriter.PAGE_ROWS;
    }

    /** A sum by ad stands at its hour's first minute, which a selection may lack if the run has nothing there. */
    private static Selection wholeHour(Selection selection, int hour) {
        return selection.between(hour * Row.HOUR_MINUTES, (hour + 1) * Row.HOUR_MINUTES);
    }

    /** Gives the selected rows of one hour, and says whether the table has that hour at all. */
    private static boolean sumHour(RowCursor table, Selection selection, int hour, Consumer<Row> into) {
        boolean found = false;
        for (boolean more = table.seek(selection.advertiserId(), hour, selection.adId(), 0);
                more;
                more = table.next()) {
            Row row = table.row();
            if (row.advertiserId != selection.advertiserId() || row.hour != hour || !selection.hasAd(row.adId)) {
                break;
            }
            found = true;
            if (selection.hasMinute(row.minute) && selection.hasPublish(row.publish)) {
                into.accept(row);
            }
        }
        return found;
    }

    /** A run's bytes follow from its entries, so this gives the file that merging it alone would. */
    PackedRun copyTo(FileStore store, String name) {
        CheckedFile source = file.file();
        try (CheckedFile.Writer copy = new CheckedFile.Writer(store, name)) {
            byte[] piece = new byte[(int) Math.min(COPY_BYTES, source.length())];
            while (copy.position() < source.length()) {
                int length = (int) Math.min(piece.length, source.length() - copy.position());
                source.read(copy.position(), piece, 0, length);
                copy.write(piece, 0, length);
            }
            PackedRun copied = new PackedRun(new CheckedFile(store, copy.finish()), summary);
            copied.fingerprint = fingerprint;
            return copied;
        }
    }

    @Override
    public Publish publish(long number) {
        return Wire.unpack(encodedPublish(number), Publish.class);
    }

    byte[] encodedPublish(long number) {
        int slot = slotOf(number);
        return file.file().read(slots().getLong(slot + RECORD_POSITION), slots().getInt(slot + RECORD_LENGTH));
    }

    @Override
    public long watermarkMs(long publish) {
        return slots().getLong(slotOf(publish));
    }

    @Override
    public long recordedAtMs(long publish) {
        return slots().getLong(slotOf(publish) + RECORDED_AT);
    }

    private ByteBuffer slots() {
        return ByteBuffer.wrap(file.section(PUBLISHES));
    }

    private int slotOf(long publish) {
        return Math.toIntExact(publish - summary.firstPublish()) * PUBLISH_BYTES;
    }
}
