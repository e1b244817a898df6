package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.ClickIds;

/** Writes the column of click ids. UUIDs stay packed for as long as their page may become a {@link UuidPage}. */
final class IdWriter extends TextWriter {
    /**
     * UUIDs that have parts in common, such as a time, are smaller by zstd. So one page in this many is compressed both
     * ways, and those that follow go the way that won.
     */
    private static final int PAGES_PER_TRIAL = 64;

    private final boolean hasUuidPages;
    private final byte[] text = new byte[ClickIds.MAX_LENGTH];
    private final ByteWriter frame = new ByteWriter(0);

    /** The two halves of each UUID since the page began, or since its last other id. */
    private final long[] halves;

    private int uuids;
    private int fittingPages;
    private boolean isTrial;
    private boolean areRandom;

    IdWriter(ParquetColumn column, ParquetLayout layout, PageEncoder encoder) {
        super(column, layout.pageRows(column), encoder);
        hasUuidPages = layout.hasUuidPages();
        halves = new long[2 * pageRows];
    }

    void addPacked(byte[] packed, int offset) {
        if (ClickIds.isUuid(packed, offset)) {
            halves[2 * uuids] = ClickIds.uuidHigh(packed, offset);
            halves[2 * uuids++ + 1] = ClickIds.uuidLow(packed, offset);
        } else {
            addUuidsAsText();
            add(packed, offset + 1, ClickIds.packedLength(packed, offset) - 1);
        }
    }

    @Override
    void endPage(int rows) {
        boolean fits = hasUuidPages && uuids == UuidPage.ROWS;
        isTrial = fits && fittingPages++ % PAGES_PER_TRIAL == 0;
        if (fits && areRandom && !isTrial) {
            UuidPage.write(halves, frame);
            addPage(column.encoding(), rows, UuidPage.CONTENT_BYTES, frame);
            uuids = 0;
        } else {
            addUuidsAsText();
            super.endPage(rows);
        }
    }

    @Override
    ByteWriter compress(ByteWriter content) {
        ByteWriter compressed = super.compress(content);
        if (!isTrial) {
            return compressed;
        }
        UuidPage.write(halves, frame);
        areRandom = frame.size() <= compressed.size();
        return areRandom ? frame : compressed;
    }

    private void addUuidsAsText() {
        for (int i = 0; i < uuids; i++) {
            add(text, 0, ClickIds.unpackUuid(halves[2 * i], halves[2 * i + 1], text, 0));
        }
        uuids = 0;
    }
}
