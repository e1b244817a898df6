package clickledger.storage.runs;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.ledger.store.Row;

/**
 * Writes sorted rows as blocks, and blocks as pages. A page is its blocks followed by their index, which counts
 * positions from the page's start. Pages are written whole, so several tables can share a file as it is written.
 */
final class TableWriter {
    private static final int BLOCK_ROWS = 128;
    private static final int PAGE_BLOCKS = 64;
    static final int PAGE_ROWS = BLOCK_ROWS * PAGE_BLOCKS;

    private final CheckedFile.Writer file;
    private final ByteWriter blocks = new ByteWriter(64);
    private final ByteWriter index = new ByteWriter(64);
    private final ByteWriter root = new ByteWriter(64);
    private final Row previous = new Row();
    private final Row blockKey = new Row();
    private final Row pageKey = new Row();
    private int blockStart;
    private int pageRows;

    TableWriter(CheckedFile.Writer file) {
        this.file = file;
    }

    void add(Row row) {
        if (row.compareKey(previous) < 0) {
            throw new IllegalStateException("rows of advertiser " + row.advertiserId + " are out of order");
        }
        if (pageRows % BLOCK_ROWS == 0) {
            startBlock(row);
        }
        RowCodec.write(blocks, previous, row);
        pageRows++;
    }

    /** Writes what is left, and gives the index of the pages. */
    byte[] finish() {
        if (pageRows > 0) {
            endBlock();
            endPage();
        }
        return root.toArray();
    }

    private void startBlock(Row first) {
        if (pageRows > 0) {
            endBlock();
        }
        if (pageRows == PAGE_ROWS) {
            endPage();
        }
        if (pageRows == 0) {
            pageKey.setKey(first.advertiserId, first.hour, first.adId, first.minute);
        }
        blockKey.setKey(first.advertiserId, first.hour, first.adId, first.minute);
        blockStart = blocks.size();
        RowCodec.reset(previous);
    }

    private void endBlock() {
        KeyIndex.append(index, blockKey, blockStart, blocks.size() - blockStart);
    }

    private void endPage() {
        file.write(blocks.array(), 0, blocks.size());
        KeyIndex.append(root, pageKey, file.position(), index.size());
        file.write(index.array(), 0, index.size());
        blocks.truncate(0);
        index.truncate(0);
        pageRows = 0;
    }
}
