package clickledger.storage.runs;

import clickledger.blocks.ByteReader;
import clickledger.core.io.CheckedFile;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Reads what {@link TableWriter} wrote. A seek reads one index and one block; a scan reads further ahead as it goes. */
final class TableCursor implements RowCursor {
    private static final byte[] NOTHING = new byte[0];
    private static final int MAX_BLOCKS_AHEAD = 64;

    private final CheckedFile file;
    private final KeyIndex pages;
    private final Row row = new Row();
    private final Row target = new Row();
    private KeyIndex blocks = KeyIndex.EMPTY;
    private int page = -1;
    private long pageStart;
    private int block = -1;
    private ByteReader reader = new ByteReader(NOTHING);
    private boolean onRow;

    /** Blocks of the present page that were read together, from {@link #bufferStart} to {@link #bufferEnd} within it. */
    private byte[] buffer = NOTHING;

    private long bufferStart;
    private long bufferEnd;
    private int blocksAhead = 1;

    TableCursor(CheckedFile file, KeyIndex pages) {
        this.file = file;
        this.pages = pages;
    }

    @Override
    public boolean next() {
        onRow = reader.hasMore() || openNextBlock();
        if (onRow) {
            RowCodec.read(reader, row);
        }
        return onRow;
    }

    @Override
    public boolean seek(long advertiserId, int hour, long adId, int minute) {
        if (onRow && row.compareKey(advertiserId, hour, adId, minute) >= 0) {
            return true;
        }
        target.setKey(advertiserId, hour, adId, minute);
        int wantedPage = pages.lastBelow(page, target);
        if (wantedPage > page) {
            openPage(wantedPage);
        }
        int wantedBlock = blocks.lastBelow(block, target);
        if (wantedBlock > block) {
            blocksAhead = 1;
            openBlock(wantedBlock);
        }
        while (next()) {
            if (row.compareKey(target) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Row row() {
        return row;
    }

    /** Whether the next block begins with this ad's hour, or earlier. If not, at most a block's rows lie between here and its end. */
    boolean reachesAnotherBlockBy(long advertiserId, int hour, long adId) {
        target.setKey(advertiserId, hour, adId, Integer.MAX_VALUE);
        return block + 1 < blocks.size()
                ? blocks.startsBelow(block + 1, target)
                : page + 1 < pages.size() && pages.startsBelow(page + 1, target);
    }

    private boolean openNextBlock() {
        if (block + 1 == blocks.size()) {
            if (page + 1 == pages.size()) {
                return false;
            }
            openPage(page + 1);
        }
        openBlock(block + 1);
        return true;
    }

    private void openPage(int number) {
        page = number;
        blocks = new KeyIndex(file.read(pages.position(page), pages.length(page)));
        pageStart = pages.position(page) - endOf(blocks.size() - 1);
        block = -1;
        bufferEnd = 0;
    }

    private void openBlock(int number) {
        block = number;
        if (endOf(block) > bufferEnd) {
            int last = Math.min(block + blocksAhead, blocks.size()) - 1;
            bufferStart = blocks.position(block);
            int length = (int) (endOf(last) - bufferStart);
            buffer = ByteArrays.grow(buffer, length, 0);
            file.read(pageStart + bufferStart, buffer, 0, length);
            bufferEnd = endOf(last);
            blocksAhead = Math.min(MAX_BLOCKS_AHEAD, blocksAhead * 2);
        }
        reader = new ByteReader(
                buffer, (int) (blocks.position(block) - bufferStart), (int) (endOf(block) - bufferStart));
        RowCodec.reset(row);
    }

    private long endOf(int number) {
        return blocks.position(number) + blocks.length(number);
    }
}
