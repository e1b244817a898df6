package clickledger.core.io;

import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Turns records into CBOR and back: messages, log entries and checkpoint state. Component names are the format, and
 * so are the simple names of a sealed interface's records, when it has {@code @JsonTypeInfo(use = SIMPLE_NAME)}.
 * Bulk data goes in {@code byte[]} components.
 */
public final class Wire {
    private static final ObjectMapper CBOR = builder().build();

    private Wire() {}

    /** These rules, for a mapper that adds its own. */
    public static CBORMapper.Builder builder() {
        return CBORMapper.builder()
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY);
    }

    public static byte[] encode(Object value) {
        return CBOR.writeValueAsBytes(value);
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return CBOR.readValue(bytes, type);
    }
}
