package clickledger.storage.ids;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.function.Consumer;

/** A rolled segment's rows on disk. It keeps the offset of each block of rows in memory, so a row costs one read. */
final class RowsFile implements Rows {
    private static final int BLOCK_GROUPS = 4;
    private static final int BLOCK_ROWS = BLOCK_GROUPS * RowWriter.GROUP_ROWS;
    private static final int SCAN_BLOCKS = 64;
    private static final int HEADER_INTS = 2;

    private final CheckedFile file;
    private final int blocks;
    private final int[] blockOffsets;
    private final long rowsStart;

    RowsFile(CheckedFile file) {
        this.file = file;
        int[] header = Formats.readInts(file, 0, HEADER_INTS);
        Formats.requireVersion(header[0], file.ref().name());
        blocks = header[1];
        blockOffsets = Formats.readInts(file, HEADER_INTS * Integer.BYTES, blocks + 1);
        rowsStart = (HEADER_INTS + blocks + 1L) * Integer.BYTES;
    }

    static FileRef write(FileStore store, long segment, PackedRows rows) {
        int blocks = Math.ceilDiv(rows.count(), BLOCK_ROWS);
        int[] offsets = new int[blocks + 1];
        for (int block = 0; block < blocks; block++) {
            offsets[block] = rows.groupOffsets()[block * BLOCK_GROUPS];
        }
        offsets[blocks] = rows.length();
        try (CheckedFile.Writer file = new CheckedFile.Writer(store, Formats.rowsName(segment))) {
            Formats.writeInts(file, Formats.VERSION, blocks);
            Formats.writeInts(file, offsets);
            file.write(rows.bytes(), 0, rows.length());
            file.write(rows.dictionary().bytes(), 0, rows.dictionary().length());
            return file.finish();
        }
    }

    @Override
    public RowCursor read(int row) {
        int block = row / BLOCK_ROWS;
        return readBlocks(block, block + 1).skip(row % BLOCK_ROWS + 1);
    }

    @Override
    public RowCursor readOnFrom(int row) {
        int block = row / BLOCK_ROWS;
        return readBlocks(block, Math.min(blocks, block + SCAN_BLOCKS)).skip(row % BLOCK_ROWS + 1);
    }

    @Override
    public void forEach(Consumer<RowCursor> action) {
        for (int block = 0; block < blocks; block += SCAN_BLOCKS) {
            for (RowCursor row = readBlocks(block, Math.min(blocks, block + SCAN_BLOCKS)); row.next(); ) {
                action.accept(row);
            }
        }
    }

    @Override
    public byte[][] sources() {
        long start = rowsStart + blockOffsets[blocks];
        byte[] packed = file.read(start, (int) (file.length() - start));
        return new SourceDictionary.Packed(packed, packed.length).unpack();
    }

    long memoryBytes() {
        return (long) Integer.BYTES * blockOffsets.length;
    }

    private RowCursor readBlocks(int from, int to) {
        byte[] bytes = file.read(rowsStart + blockOffsets[from], blockOffsets[to] - blockOffsets[from]);
        return new RowCursor(bytes, 0, bytes.length);
    }
}
