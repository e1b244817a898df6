package clickledger.storage.ids;

import clickledger.core.io.CheckedFile;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * One range of hashes of an {@link IdMap}. It tells with one read which segments may have a valid attempt of an id.
 *
 * <p>The range is divided into <i>pieces</i> that are made in a processor's cache. A piece is a hash table of blocks. A block has a
 * count, then 16 bits of each entry's hash, and then each entry's segment. An entry whose block is full lies in the next.
 *
 * @param pieceStarts the first block of each piece, and their end
 */
record MapFile(CheckedFile file, HashRange range, int[] pieceStarts) {
    /** An entry names its segment in one byte. */
    static final int MAX_SEGMENTS = 1 << Byte.SIZE;

    private static final int BLOCK_BYTES = CheckedFile.CONTENT_BYTES;
    private static final int CAPACITY = (BLOCK_BYTES - Short.BYTES) / (Short.BYTES + 1);
    private static final int SEGMENTS_AT = Short.BYTES + CAPACITY * Short.BYTES;

    /** One block in a hundred is then full, and one in 200 other ids passes for an entry. */
    private static final int ENTRIES_A_BLOCK = 300;

    /** @param pieceBits it has two to this power of pieces */
    static MapFile write(
            CheckedFile.Writer out,
            Function<CheckedFile.Writer, CheckedFile> finish,
            List<LocatorFile> locators,
            HashRange range,
            int pieceBits) {
        int[] starts = new int[(1 << pieceBits) + 1];
        IdSlice ids = new IdSlice();
        LongArrayList entries = new LongArrayList();
        byte[] blocks = {};
        for (int piece = 0; piece < 1 << pieceBits; piece++) {
            HashRange part = new HashRange(range.depth() + pieceBits, (range.prefix() << pieceBits) + piece);
            entries.clear();
            for (int segment = 0; segment < locators.size(); segment++) {
                locators.get(segment).readIds(part, ids);
                for (int i = 0; i < ids.count; i++) {
                    ids.present[i] |= segment;
                }
                entries.addElements(entries.size(), ids.present, 0, ids.count);
            }
            int count = entries.size() / ENTRIES_A_BLOCK + 1;
            blocks = ByteArrays.grow(blocks, count * BLOCK_BYTES, 0);
            fill(blocks, count, entries, part.depth());
            out.write(blocks, 0, count * BLOCK_BYTES);
            starts[piece + 1] = starts[piece] + count;
        }
        return new MapFile(finish.apply(out), range, starts);
    }

    private static void fill(byte[] blocks, int count, LongArrayList entries, int depth) {
        Arrays.fill(blocks, 0, count * BLOCK_BYTES, (byte) 0);
        int[] filled = new int[count];
        for (int i = 0; i < entries.size(); i++) {
            long entry = entries.getLong(i);
            int block = homeOf(entry & IdHash.MASK, depth, count);
            while (filled[block] == CAPACITY) {
                block = (block + 1) % count;
            }
            int place = filled[block]++;
            Words.setTwo(blocks, block * BLOCK_BYTES + Short.BYTES * (1 + place), fingerprintOf(entry));
            blocks[block * BLOCK_BYTES + SEGMENTS_AT + place] = (byte) entry;
        }
        for (int block = 0; block < count; block++) {
            Words.setTwo(blocks, block * BLOCK_BYTES, (short) filled[block]);
        }
    }

    /** Names each segment, counted from the map's first, that has the hash, and seldom one that has not. */
    void search(long hash, IntConsumer segments) {
        int pieceBits = Integer.numberOfTrailingZeros(pieceStarts.length - 1);
        int piece = HashRange.top(hash << range.depth(), pieceBits);
        int count = pieceStarts[piece + 1] - pieceStarts[piece];
        short wanted = fingerprintOf(hash);
        int filled = CAPACITY;
        for (int block = homeOf(hash, range.depth() + pieceBits, count); filled == CAPACITY; block++) {
            byte[] bytes = file.read((long) (pieceStarts[piece] + block % count) * BLOCK_BYTES, BLOCK_BYTES);
            filled = Words.getTwo(bytes, 0);
            for (int place = 0; place < filled; place++) {
                if (Words.getTwo(bytes, Short.BYTES * (1 + place)) == wanted) {
                    segments.accept(Byte.toUnsignedInt(bytes[SEGMENTS_AT + place]));
                }
            }
        }
    }

    private static int homeOf(long hash, int depth, int blocks) {
        return (int) Math.unsignedMultiplyHigh(hash << depth, blocks);
    }

    /** The bits that have the least say in its block. */
    private static short fingerprintOf(long hash) {
        return (short) (hash >>> IdHash.SPARE_BITS);
    }
}
