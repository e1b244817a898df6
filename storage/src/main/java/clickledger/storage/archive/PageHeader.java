package clickledger.storage.archive;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;

/**
 * What stands before a page, in Thrift's compact protocol. The library takes longer over one header than we take over
 * its page, and ours have just two shapes: a dictionary's, whose encoding is PLAIN, and a data page's.
 *
 * @param contentBytes before compression
 * @param checksum of the stored bytes
 * @param values rows, or a dictionary's entries
 */
record PageHeader(Encoding encoding, int values, int contentBytes, int storedBytes, int checksum) {
    /** A field starts with a byte: how far its number is past the last field's, and its type. */
    static final int NEXT_INT = 0x15;

    static final int NEXT_LONG = 0x16;
    static final int NEXT_LIST = 0x19;
    static final int STRUCT = 0x0C;
    static final int END_OF_STRUCT = 0;

    private static final int DATA_PART = 0x10 | STRUCT;
    private static final int DICTIONARY_PART = 0x30 | STRUCT;

    /** @throws IllegalArgumentException if it has another shape */
    static PageHeader read(ByteReader in) {
        int type = readInt(in);
        int contentBytes = readInt(in);
        int storedBytes = readInt(in);
        int checksum = readInt(in);
        boolean isData = type == PageType.DATA_PAGE.getValue();
        require(in.readByte() == (isData ? DATA_PART : DICTIONARY_PART));
        int values = readInt(in);
        Encoding encoding = Encoding.findByValue(readInt(in));
        require(encoding != null && type == typeOf(encoding).getValue());
        if (isData) {
            require(readInt(in) == Encoding.RLE.getValue());
            require(readInt(in) == Encoding.RLE.getValue());
        }
        require(in.readByte() == END_OF_STRUCT);
        require(in.readByte() == END_OF_STRUCT);
        return new PageHeader(encoding, values, contentBytes, storedBytes, checksum);
    }

    void write(ByteWriter out) {
        boolean isData = typeOf(encoding) == PageType.DATA_PAGE;
        writeField(out, NEXT_INT, typeOf(encoding).getValue());
        writeField(out, NEXT_INT, contentBytes);
        writeField(out, NEXT_INT, storedBytes);
        writeField(out, NEXT_INT, checksum);
        out.writeByte(isData ? DATA_PART : DICTIONARY_PART);
        writeField(out, NEXT_INT, values);
        writeField(out, NEXT_INT, encoding.getValue());
        if (isData) {
            // The encodings of the definition and the repetition levels.
            writeField(out, NEXT_INT, Encoding.RLE.getValue());
            writeField(out, NEXT_INT, Encoding.RLE.getValue());
        }
        out.writeByte(END_OF_STRUCT);
        out.writeByte(END_OF_STRUCT);
    }

    static void writeField(ByteWriter out, int start, long value) {
        out.writeByte(start);
        out.writeSigned(value);
    }

    private static PageType typeOf(Encoding encoding) {
        return encoding == Encoding.PLAIN ? PageType.DICTIONARY_PAGE : PageType.DATA_PAGE;
    }

    private static int readInt(ByteReader in) {
        require(in.readByte() == NEXT_INT);
        return (int) in.readSigned();
    }

    private static void require(boolean expected) {
        if (!expected) {
            throw new IllegalArgumentException("a page has a strange header");
        }
    }
}
