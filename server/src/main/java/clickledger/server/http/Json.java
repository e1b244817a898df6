package clickledger.server.http;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * The API's JSON, made from records: names in snake case, enums in lower case, an {@code Instant} as RFC 3339 in UTC,
 * and a {@code BigInteger} with all its digits.
 */
public final class Json {
    public static final String CONTENT_TYPE = "application/json";

    /** A {@code BigInteger} makes its digits slowly, and nearly all fit a long. */
    public static final ValueSerializer<BigInteger> SUMS = new ValueSerializer<>() {
        @Override
        public void serialize(BigInteger sum, JsonGenerator json, SerializationContext context) {
            if (sum.bitLength() < Long.SIZE) {
                json.writeNumber(sum.longValue());
            } else {
                json.writeNumber(sum);
            }
        }
    };

    public static final ValueSerializer<Instant> TIMES = new TimeSerializer();

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .addModule(new SimpleModule().addSerializer(Instant.class, TIMES).addSerializer(BigInteger.class, SUMS))
            .build();

    private Json() {}

    public static byte[] write(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** The parser's words, without its advice to programmers on how to make it lenient. */
    public static String syntaxError(JacksonException failure) {
        return failure.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(not recognized as one since).*", "");
    }

    /** NDJSON: each value, and a line feed after it. */
    public static byte[] writeLines(List<?> values) {
        ByteArrayBuilder lines = new ByteArrayBuilder();
        try (SequenceWriter writer =
                MAPPER.writer().withRootValueSeparator("\n").writeValues(lines)) {
            writer.writeAll(values);
        }
        if (!values.isEmpty()) {
            lines.append('\n');
        }
        return lines.toByteArray();
    }

    /**
     * Reads a request's body. Components for ids, times and enums should be strings, which take numbers too, and go
     * through {@link Values}, so that the message names the cause.
     */
    public static <T> T read(byte[] body, Class<T> type) {
        try {
            T value = MAPPER.readValue(body, type);
            if (value != null) {
                return value;
            }
        } catch (StreamReadException e) {
            throw Problem.invalid("the body is not valid JSON: " + syntaxError(e));
        } catch (JacksonException e) {
            if (!e.getPath().isEmpty()) {
                throw Problem.invalid(pathOf(e) + " has the wrong type");
            }
        }
        throw Problem.invalid("the body must be one JSON object");
    }

    private static String pathOf(JacksonException failure) {
        return failure.getPath().stream()
                .map(step -> step.getPropertyName() != null ? step.getPropertyName() : String.valueOf(step.getIndex()))
                .collect(Collectors.joining("."));
    }
}
