package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/**
 * Writes a column of ads' or advertisers' ids. Ids that lie close together pack as well as entries of a dictionary would. But if a row group's first
 * page has them far apart, the group is gathered whole, and gets a {@link NumberDictionary} if that is smaller.
 */
final class NumberIdWriter extends IntegerWriter {
    private static final int FAR_APART_BITS = 32;

    private final LongArrayList gathered = new LongArrayList();
    private final LongArrayList entries = new LongArrayList();
    private final Long2IntOpenHashMap entryOf = new Long2IntOpenHashMap(0, 0.5f);
    private final ByteWriter dictionary = new ByteWriter(0);
    private boolean isFirstPage = true;

    /** While gathered entries are written, their width. Otherwise 0. */
    private int entryBits;

    NumberIdWriter(ParquetColumn column, int pageRows, PageEncoder encoder) {
        super(column, pageRows, encoder);
        entryOf.defaultReturnValue(-1);
    }

    @Override
    void endPage(int rows) {
        noteRange();
        if (isFirstPage ? rangeBits() > FAR_APART_BITS : !gathered.isEmpty()) {
            gathered.addElements(gathered.size(), numbers, 0, count);
            count = 0;
        } else {
            writePage(rows);
        }
        isFirstPage = false;
    }

    @Override
    Encoding writeValues(ByteWriter content) {
        return entryBits == 0 ? super.writeValues(content) : writeEntries(entryBits, content);
    }

    @Override
    void endGroup(Statistics statistics) {
        LongArrayList values = gathered;
        if (!gathered.isEmpty() && makeDictionary()) {
            addDictionary(dictionary.size() / Long.BYTES, dictionary);
            entryBits = bitsOfEntries();
            values = entries;
        }
        for (int first = 0; first < values.size(); first += pageRows) {
            count = Math.min(pageRows, values.size() - first);
            values.getElements(first, numbers, 0, count);
            writePage(count);
        }
        gathered.clear();
        isFirstPage = true;
        entryBits = 0;
        super.endGroup(statistics);
    }

    /** Tells whether it saves bytes. */
    private boolean makeDictionary() {
        entries.clear();
        entryOf.clear();
        dictionary.truncate(0);
        for (int row = 0; row < gathered.size(); row++) {
            long id = gathered.getLong(row);
            int entry = entryOf.get(id);
            if (entry < 0) {
                entry = NumberDictionary.append(id, dictionary);
                entryOf.put(id, entry);
            }
            entries.add(entry);
        }
        NumberDictionary.finish(dictionary);
        return dictionary.size() < gathered.size() / Byte.SIZE * (rangeBits() - bitsOfEntries());
    }

    private int bitsOfEntries() {
        return BitPacking.widthOf(dictionary.size() / Long.BYTES - 1);
    }
}
