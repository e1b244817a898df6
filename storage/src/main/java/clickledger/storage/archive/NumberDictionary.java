package clickledger.storage.archive;

import static clickledger.storage.archive.BitPacking.WORDS;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary page of 64-bit integers. It may take half a megabyte, and a void needs one entry of it. So the page consists of pieces that can be
 * read alone: the last entry of each is its checksum. No row uses that entry, and other readers never notice it. One thread only.
 */
final class NumberDictionary implements DataPage.Entries {
    private static final int PIECE_BYTES = 1024;
    private static final int CHECKED_BYTES = PIECE_BYTES - Long.BYTES;

    /** A reader that wants more entries is scanning, and gets the whole page. */
    private static final int MAX_PIECES_READ = 64;

    private final StoredFile file;
    private final Supplier<ByteReader> readPage;
    private final long contentOffset;
    private final long contentBytes;
    private byte @Nullable [] whole;
    private int piecesRead;

    /**
     * @param offset of the page, whose header is shorter than a piece
     * @param readPage gives its content, checked
     */
    NumberDictionary(StoredFile file, long offset, long end, Supplier<ByteReader> readPage) {
        this.file = file;
        this.readPage = readPage;
        contentBytes = (end - offset) / PIECE_BYTES * PIECE_BYTES;
        contentOffset = end - contentBytes;
    }

    /** Adds a value to a page's content, and tells its entry. */
    static int append(long value, ByteWriter content) {
        int at = content.extend(Long.BYTES);
        WORDS.set(content.array(), at, value);
        if (content.size() % PIECE_BYTES == CHECKED_BYTES) {
            int end = content.extend(Long.BYTES);
            WORDS.set(content.array(), end, checksum(content.array(), end - CHECKED_BYTES, at / PIECE_BYTES));
        }
        return at / Long.BYTES;
    }

    /** Fills the last piece up. Like the checksums, those entries are negative and all differ. */
    static void finish(ByteWriter content) {
        while (content.size() % PIECE_BYTES != 0) {
            append(-content.size(), content);
        }
    }

    @Override
    public long code(long entry) {
        long at = entry * Long.BYTES;
        file.check(at >= 0 && at < contentBytes, "a row has an entry that its dictionary lacks");
        if (whole == null && piecesRead++ < MAX_PIECES_READ) {
            int piece = (int) (at / PIECE_BYTES);
            ByteReader read = file.read(contentOffset + (long) piece * PIECE_BYTES, PIECE_BYTES);
            check(read.array(), read.position(), piece);
            return (long) WORDS.get(read.array(), read.position() + (int) at % PIECE_BYTES);
        }
        return (long) WORDS.get(readWhole(), (int) at);
    }

    byte[] readWhole() {
        if (whole == null) {
            ByteReader page = readPage.get();
            file.check(page.remaining() == contentBytes, "a dictionary has a strange size");
            byte[] content = page.readBytes(page.remaining());
            for (int at = 0; at < content.length; at += PIECE_BYTES) {
                check(content, at, at / PIECE_BYTES);
            }
            whole = content;
        }
        return whole;
    }

    private void check(byte[] bytes, int start, int piece) {
        long stored = (long) WORDS.get(bytes, start + CHECKED_BYTES);
        file.check(stored == checksum(bytes, start, piece), "a piece of a dictionary fails its checksum");
    }

    /** With the piece's number, since a wrong offset might lead to another sound one. */
    private static long checksum(byte[] bytes, int start, int piece) {
        return Long.MIN_VALUE
                | (long) piece << Integer.SIZE
                | Integer.toUnsignedLong(ParquetLayout.pageChecksum(bytes, start, CHECKED_BYTES));
    }
}
