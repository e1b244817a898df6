package clickledger.core.io;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Teaches Jackson the rules of {@link Wire}. */
final class Cbor {

    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.WRAP_EXCEPTIONS, DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(SerializationFeature.WRAP_EXCEPTIONS)
            .annotationIntrospector(new Components())
            .addModule(new SimpleModule()
                    .setSerializerModifier(new AddedConstants())
                    .addSerializer(byte[].class, new BytesWriter())
                    .addDeserializer(byte[].class, new BytesReader()))
            .build();

    private static final ClassValue<ObjectReader> READERS = new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
            return MAPPER.readerFor(type).withAttribute(Payloads.class, new Payloads(List.of()));
        }
    };

    /** Each class's id and the version that brought it, since an annotation is slow to ask. */
    private static final ClassValue<Header> FORMATS = new ClassValue<>() {
        @Override
        protected Header computeValue(Class<?> type) {
            Format format = type.getAnnotation(Format.class);
            if (format == null) {
                throw new IllegalArgumentException(type.getName() + " has no @Format");
            }
            return new Header(format.value(), format.since());
        }
    };

    private Cbor() {}

    static ObjectReader reader(Class<?> type, List<byte[]> payloads) {
        ObjectReader reader = READERS.get(type);
        return payloads.isEmpty() ? reader : reader.withAttribute(Payloads.class, new Payloads(payloads));
    }

    private record Payloads(List<byte[]> list) {}

    /** Writes one value, and finds the oldest version that has all that it holds. */
    static final class Output {
        private final @Nullable List<byte[]> payloads;
        private int version = 1;

        Output(@Nullable List<byte[]> payloads) {
            this.payloads = payloads;
        }

        byte[] write(Object value) {
            return MAPPER.writer().withAttribute(Output.class, this).writeValueAsBytes(value);
        }

        String idOf(Object value) {
            Header format = FORMATS.get(value.getClass());
            needs(format.version());
            return format.id();
        }

        int version() {
            return version;
        }

        private void needs(int since) {
            version = Math.max(version, since);
        }

        private static Output of(SerializationContext context) {
            return (Output) context.getAttribute(Output.class);
        }
    }

    private static final class Components extends JacksonAnnotationIntrospector {
        @Override
        public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember component) {
            return !component.hasAnnotation(Since.class);
        }

        @Override
        public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated component) {
            if (!component.hasAnnotation(Since.class)) {
                return JsonInclude.Value.empty();
            }
            return component.getRawType().isPrimitive()
                    ? JsonInclude.Value.ALL_NON_DEFAULT
                    : JsonInclude.Value.ALL_NON_NULL;
        }

        @Override
        public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated component) {
            return component.getRawType().isPrimitive() && !component.hasAnnotation(Since.class)
                    ? JsonSetter.Value.forValueNulls(Nulls.FAIL)
                    : JsonSetter.Value.empty();
        }

        @Override
        public @Nullable Object findSerializer(MapperConfig<?> config, Annotated component) {
            Since since = component.getAnnotation(Since.class);
            if (since != null) {
                return new AddedWriter(since.value());
            }
            return component.hasAnnotation(Tagged.class) ? new TaggedWriter() : null;
        }

        @Override
        public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated component) {
            return component.hasAnnotation(Tagged.class) ? new TaggedReader(component.getRawType()) : null;
        }
    }

    private static final class AddedWriter extends ValueSerializer<Object> {
        private final int since;

        AddedWriter(int since) {
            this.since = since;
        }

        @Override
        public void serialize(Object value, JsonGenerator cbor, SerializationContext context) {
            Output.of(context).needs(since);
            context.writeValue(cbor, value);
        }
    }

    /** Gives an enum that has gained constants a writer which knows their versions. */
    private static final class AddedConstants extends ValueSerializerModifier {
        @Override
        public ValueSerializer<?> modifyEnumSerializer(
                SerializationConfig config,
                JavaType type,
                BeanDescription.Supplier description,
                ValueSerializer<?> plain) {
            Map<String, Integer> versions = Arrays.stream(type.getRawClass().getFields())
                    .filter(constant -> constant.isAnnotationPresent(Since.class))
                    .collect(Collectors.toMap(
                            Field::getName,
                            constant -> constant.getAnnotation(Since.class).value()));
            return versions.isEmpty()
                    ? plain
                    : new ValueSerializer<Enum<?>>() {
                        @Override
                        public void serialize(Enum<?> constant, JsonGenerator cbor, SerializationContext context) {
                            Output.of(context).needs(versions.getOrDefault(constant.name(), 1));
                            cbor.writeString(constant.name());
                        }
                    };
        }
    }

    private static final class TaggedWriter extends ValueSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator cbor, SerializationContext context) {
            cbor.writeStartArray().writeString(Output.of(context).idOf(value));
            context.writeValue(cbor, value);
            cbor.writeEndArray();
        }
    }

    private static final class TaggedReader extends ValueDeserializer<Object> {
        private final Class<?> expected;

        TaggedReader(Class<?> expected) {
            this.expected = expected;
        }

        @Override
        public Object deserialize(JsonParser cbor, DeserializationContext context) {
            Class<?> type = FormatCatalog.typeOf(String.valueOf(cbor.nextStringValue()), expected);
            cbor.nextToken();
            Object value = context.readValue(cbor, type);
            cbor.nextToken();
            return value;
        }
    }

    private static final class BytesWriter extends ValueSerializer<byte[]> {
        @Override
        public void serialize(byte[] bytes, JsonGenerator cbor, SerializationContext context) {
            List<byte[]> payloads = Output.of(context).payloads;
            if (payloads == null || bytes.length < Wire.SHORTEST_PAYLOAD_BYTES) {
                cbor.writeBinary(bytes);
            } else {
                cbor.writeNumber(payloads.size());
                payloads.add(bytes);
            }
        }
    }

    private static final class BytesReader extends ValueDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser cbor, DeserializationContext context) {
            return cbor.hasToken(JsonToken.VALUE_NUMBER_INT)
                    ? ((Payloads) context.getAttribute(Payloads.class)).list().get(cbor.getIntValue())
                    : cbor.getBinaryValue();
        }
    }
}
