package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.ByteWriter;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Writes a column of text. A page is its values' lengths, followed by all their bytes. */
class TextWriter extends ParquetColumnWriter {
    private final ByteWriter texts = new ByteWriter(0);

    TextWriter(ParquetColumn column, int pageRows, PageEncoder encoder) {
        super(column, pageRows, encoder);
    }

    void add(byte[] utf8, int offset, int length) {
        numbers[count++] = length;
        texts.write(utf8, offset, length);
    }

    final void add(@Nullable String value) {
        if (value == null) {
            addNull();
        } else {
            byte[] utf8 = value.getBytes(UTF_8);
            add(utf8, 0, utf8.length);
        }
    }

    @Override
    Encoding writeValues(ByteWriter content) {
        writeDeltas(content);
        content.write(texts.array(), 0, texts.size());
        texts.truncate(0);
        return column.encoding();
    }

    @Override
    void endGroup(Statistics statistics) {}
}
