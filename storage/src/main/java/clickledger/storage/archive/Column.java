package clickledger.storage.archive;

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
 * @param key whether the id index reads single values of it at the rate of retries
 */
record Column(String name, boolean text, boolean optional, boolean key) {
    static Column integer(String name) {
        return new Column(name, false, false, false);
    }

    static Column text(String name) {
        return new Column(name, true, false, false);
    }

    Column orNull() {
        return new Column(name, text, true, key);
    }

    Column asKey() {
        return new Column(name, text, optional, true);
    }

    Type type() {
        return text ? Type.BYTE_ARRAY : Type.INT64;
    }

    /** Neither encoding has a dictionary, so any page can be read alone. */
    Encoding encoding() {
        return text ? Encoding.DELTA_LENGTH_BYTE_ARRAY : Encoding.DELTA_BINARY_PACKED;
    }

    /** Bit-packed deltas leave zstd nothing to find. */
    CompressionCodec codec() {
        return text ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED;
    }

    SchemaElement schemaElement() {
        SchemaElement element = new SchemaElement(name)
                .setType(type())
                .setRepetition_type(optional ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
        return text
                ? element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()))
                : element;
    }
}
