package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import clickledger.blocks.Digests;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Writes a column of text with a dictionary for each row group. */
final class LabelWriter extends TextWriter {
    /** Once a dictionary is larger, the chunk's further pages do without it. Reading one row decodes it all. */
    private static final int DICTIONARY_BYTES = 64 * 1024;

    private static final int SLOTS_PER_ENTRY = 8;

    /** The dictionary's page: each text behind its length. */
    private final ByteWriter dictionary = new ByteWriter(0);

    /** Where each entry starts, and the last ends. */
    private final IntArrayList starts = IntArrayList.of(0);

    /** Each entry's hash. */
    private final LongArrayList codes = new LongArrayList();

    /** An open hash table of the entries' numbers plus one. It is kept sparse, since each collision is mispredicted. */
    private char[] slots = new char[SLOTS_PER_ENTRY];

    private boolean isFull;

    LabelWriter(ParquetColumn column, int pageRows, PageEncoder encoder) {
        super(column, pageRows, encoder);
    }

    @Override
    void add(byte[] utf8, int offset, int length) {
        if (isFull) {
            super.add(utf8, offset, length);
        } else {
            numbers[count++] = entryOf(utf8, offset, length);
        }
    }

    @Override
    Encoding writeValues(ByteWriter content) {
        if (isFull || count == 0) {
            return super.writeValues(content);
        }
        isFull = dictionary.size() > DICTIONARY_BYTES;
        return writeEntries(BitPacking.widthOf(codes.size() - 1), content);
    }

    @Override
    void endGroup(Statistics statistics) {
        if (!codes.isEmpty()) {
            addDictionary(codes.size(), dictionary);
        }
        codes.clear();
        Arrays.fill(slots, (char) 0);
        dictionary.truncate(0);
        starts.size(1);
        isFull = false;
    }

    private int entryOf(byte[] utf8, int offset, int length) {
        long code = Digests.code(utf8, offset, length);
        for (int slot = slotOf(code); ; slot++) {
            int entry = slots[slot & (slots.length - 1)] - 1;
            if (entry < 0) {
                return addEntry(code, utf8, offset, length);
            }
            int start = starts.getInt(entry) + Integer.BYTES;
            // No two texts of one length and at most a word have the same code.
            if (codes.getLong(entry) == code
                    && starts.getInt(entry + 1) - start == length
                    && (length <= Long.BYTES
                            || Arrays.equals(
                                    dictionary.array(), start, start + length, utf8, offset, offset + length))) {
                return entry;
            }
        }
    }

    private int addEntry(long code, byte[] utf8, int offset, int length) {
        int lengthAt = dictionary.extend(Integer.BYTES);
        littleEndian(dictionary.array()).putInt(lengthAt, length);
        dictionary.write(utf8, offset, length);
        starts.add(dictionary.size());
        codes.add(code);
        int firstToPlace = codes.size() - 1;
        if (codes.size() * SLOTS_PER_ENTRY > slots.length) {
            slots = new char[2 * slots.length];
            firstToPlace = 0;
        }
        for (int entry = firstToPlace; entry < codes.size(); entry++) {
            int slot = slotOf(codes.getLong(entry));
            while (slots[slot & (slots.length - 1)] != 0) {
                slot++;
            }
            slots[slot & (slots.length - 1)] = (char) (entry + 1);
        }
        return codes.size() - 1;
    }

    private static int slotOf(long code) {
        return (int) (code >>> 40);
    }
}
