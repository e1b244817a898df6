package clickledger.storage.archive;

import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;

/**
 * One column of a flat Parquet schema: a 64-bit integer or UTF-8 text.
 *
 * @param sinceFormat files of an earlier format lack it. Such columns come last in their table
 */
record ParquetColumn(String name, Kind kind, boolean optional, int sinceFormat) {
    /** Both tables have it, and the manifest gives its range. */
    static final String EVENT_TIME = "event_time_ms";

    ParquetColumn(String name, Kind kind, boolean optional) {
        this(name, kind, optional, 1);
    }

    enum Kind {
        INTEGER,
        /** An ad's or an advertiser's id: an integer that may be anything, and often repeats. */
        NUMBER_ID,
        TEXT,
        /** Text of which the id index reads single values, at the rate of retries. */
        KEY,
        /** Text that usually has few distinct values. */
        LABEL
    }

    static ParquetColumn integer(String name) {
        return new ParquetColumn(name, Kind.INTEGER, false);
    }

    static ParquetColumn text(String name) {
        return new ParquetColumn(name, Kind.TEXT, false);
    }

    static int indexOf(String name, List<ParquetColumn> schema) {
        return schema.stream().map(ParquetColumn::name).toList().indexOf(name);
    }

    ParquetColumn orNull() {
        return new ParquetColumn(name, kind, true, sinceFormat);
    }

    ParquetColumn since(int format) {
        return new ParquetColumn(name, kind, optional, format);
    }

    boolean isText() {
        return kind != Kind.INTEGER && kind != Kind.NUMBER_ID;
    }

    Type type() {
        return isText() ? Type.BYTE_ARRAY : Type.INT64;
    }

    /** Of the pages that use no dictionary. */
    Encoding encoding() {
        return isText() ? Encoding.DELTA_LENGTH_BYTE_ARRAY : Encoding.DELTA_BINARY_PACKED;
    }

    /** Bit-packed deltas leave zstd nothing to find. */
    CompressionCodec codec() {
        return isText() ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
    }

    SchemaElement schemaElement() {
        SchemaElement element = new SchemaElement(name)
                .setType(type())
                .setRepetition_type(optional ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        return isText()
                ? element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()))
                : element;
    }
}
