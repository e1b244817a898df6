package clickledger.core.migration;

import clickledger.core.io.Header;
import java.util.Locale;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/** A record as 0.2.0 wrote it: a CBOR map with no header. Its fields can be edited on the way to today's format. */
record OldRecord(ObjectNode fields) {
    private static final ObjectMapper CBOR = new CBORMapper();
    private static final int CBOR_MAP = 0b101;

    OldRecord(byte[] bytes) {
        this((ObjectNode) CBOR.readTree(bytes));
    }

    static OldRecord empty() {
        return new OldRecord(CBOR.createObjectNode());
    }

    static boolean isOld(byte[] bytes) {
        return Byte.toUnsignedInt(bytes[0]) >> 5 == CBOR_MAP;
    }

    /** Takes out the simple name of the class, by which 0.2.0 told the records of a sealed interface apart, in lower case. */
    String takeType() {
        return fields.remove("@type").stringValue().toLowerCase(Locale.ROOT);
    }

    OldRecord without(String field) {
        fields.remove(field);
        return this;
    }

    byte[] as(String id) {
        return new Header(id, 1).before(CBOR.writeValueAsBytes(fields));
    }
}
