package clickledger.storage.archive;

import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.io.ByteWriter;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Writes a column of text with a dictionary for each row group. */
final class LabelWriter extends TextWriter {
    /** Once a dictionary is larger, the chunk's further pages do without it. Reading one row decodes it all. */
    private static final int DICTIONARY_BYTES = 64 * 1024;

    /** The dictionary's page: each text behind its length. */
    private final ByteWriter dictionary = new ByteWriter(0);

    /** Where each entry starts, and the last ends. */
    private final IntArrayList starts = IntArrayList.of(0);

    /** By its text's hash. If another text has that, by the next number that was free. */
    private final Long2IntOpenHashMap entries =
            new Long2IntOpenHashMap(Hash.DEFAULT_INITIAL_SIZE, Hash.VERY_FAST_LOAD_FACTOR / 2);

    private boolean isFull;

    LabelWriter(Column column, int pageRows, PageEncoder encoder) {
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
        int width = BitPacking.widthOf(entries.size() - 1);
        content.writeByte(width);
        RunLengths.write(numbers, count, width, content);
        isFull = dictionary.size() > DICTIONARY_BYTES;
        return Encoding.RLE_DICTIONARY;
    }

    @Override
    void endGroup(Statistics statistics) {
        if (!entries.isEmpty()) {
            addDictionary(entries.size(), dictionary);
        }
        entries.clear();
        dictionary.truncate(0);
        starts.size(1);
        isFull = false;
    }

    private int entryOf(byte[] utf8, int offset, int length) {
        for (long key = RowsDigest.code(utf8, offset, length); ; key++) {
            int entry = entries.getOrDefault(key, -1);
            if (entry < 0) {
                return addEntry(key, utf8, offset, length);
            }
            int start = starts.getInt(entry) + Integer.BYTES;
            if (Arrays.equals(dictionary.array(), start, starts.getInt(entry + 1), utf8, offset, offset + length)) {
                return entry;
            }
        }
    }

    private int addEntry(long key, byte[] utf8, int offset, int length) {
        int lengthAt = dictionary.extend(Integer.BYTES);
        littleEndian(dictionary.array()).putInt(lengthAt, length);
        dictionary.write(utf8, offset, length);
        starts.add(dictionary.size());
        entries.put(key, entries.size());
        return entries.size() - 1;
    }
}
