package clickledger.kafka;

import clickledger.client.Batch;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/** Turns a record's value into an item of the API. It only renames: the cluster alone judges the values. */
final class FieldMapping {
    private static final List<String> CLICK =
            List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros", "source", "currency");
    private static final List<String> VERDICT =
            List.of("verdict_id", "click_id", "action", "reason", "public_reason", "event_time", "advertiser_id");

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DateTimeFeature.WRITE_DATES_AS_TIMESTAMPS)
            .addModule(new SimpleModule().addSerializer(Struct.class, new StructSerializer()))
            .build();

    private final Batch.Kind kind;
    private final Map<String, JsonPointer> places = new LinkedHashMap<>();

    /** Each renaming is {@code FIELD=NAME} or {@code FIELD=/JSON/POINTER}. */
    FieldMapping(Batch.Kind kind, List<String> renamings) {
        this.kind = kind;
        List<String> fields = kind == Batch.Kind.CLICKS ? CLICK : VERDICT;
        for (String renaming : renamings) {
            String[] sides = renaming.split("\\s*=\\s*", 2);
            if (sides.length < 2 || sides[1].isEmpty() || !fields.contains(sides[0])) {
                throw new IllegalArgumentException("'" + renaming + "' is not FIELD=NAME with a field of " + fields);
            }
            JsonPointer place = sides[1].startsWith("/") ? JsonPointer.compile(sides[1]) : topLevel(sides[1]);
            if (places.put(sides[0], place) != null) {
                throw new IllegalArgumentException(sides[0] + " is given twice");
            }
        }
        fields.forEach(field -> places.putIfAbsent(field, topLevel(field)));
    }

    private static JsonPointer topLevel(String name) {
        return JsonPointer.empty().appendProperty(name);
    }

    /** One line of JSON. Throws {@link RejectedException} if the value can't be an item. */
    byte[] toItem(@Nullable Object value) {
        try {
            if (!(toTree(value) instanceof ObjectNode record)) {
                throw invalid(value == null ? "the record has no value" : "the value is no JSON object, map or struct");
            }
            byte[] item = JSON.writeValueAsBytes(rename(record));
            if (item.length >= Batch.MAX_BYTES) {
                throw invalid("an item must be shorter than 16 MiB");
            }
            return item;
        } catch (JacksonException e) {
            throw invalid("the value is not JSON: " + e.getOriginalMessage());
        }
    }

    private static JsonNode toTree(@Nullable Object value) {
        if (value instanceof String text) {
            return JSON.readTree(text);
        } else if (value instanceof byte[] bytes) {
            return JSON.readTree(bytes);
        } else if (value instanceof ByteBuffer bytes) {
            return JSON.readTree(new ByteBufferBackedInputStream(bytes.duplicate()));
        }
        return JSON.valueToTree(value);
    }

    private ObjectNode rename(ObjectNode record) {
        ObjectNode item = JSON.createObjectNode();
        places.forEach((field, place) -> {
            JsonNode value = record.at(place);
            if (!value.isMissingNode()) {
                item.set(field, value);
            }
        });
        if (kind == Batch.Kind.VERDICTS) {
            addOtherFields(record, item);
        }
        return item;
    }

    /** The cluster refuses a verdict with a field such as dry_run or amount. Without that field, it would void a whole click. */
    private void addOtherFields(ObjectNode record, ObjectNode verdict) {
        record.remove(places.values().stream()
                .filter(place -> !record.at(place).isMissingNode())
                .map(JsonPointer::getMatchingProperty)
                .toList());
        record.forEachEntry((name, value) -> {
            if (!places.containsKey(name)) {
                verdict.set(name, value);
            } else if (!value.isNull() && !verdict.hasNonNull(name)) {
                throw invalid(
                        "the record has " + name + ", but clickledger.fields takes that from " + places.get(name));
            }
        });
    }

    private static RejectedException invalid(String detail) {
        return new RejectedException("invalid", detail);
    }

    private static final class StructSerializer extends ValueSerializer<Struct> {
        @Override
        public void serialize(Struct struct, JsonGenerator json, SerializationContext context) {
            json.writeStartObject();
            for (Field field : struct.schema().fields()) {
                // In an optional field, null is a value, which the schema's default must not replace.
                Object value = field.schema().isOptional() ? struct.getWithoutDefault(field.name()) : struct.get(field);
                context.defaultSerializeProperty(field.name(), value, json);
            }
            json.writeEndObject();
        }
    }
}
