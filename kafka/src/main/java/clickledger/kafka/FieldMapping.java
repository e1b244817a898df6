package clickledger.kafka;

import clickledger.client.Batch;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Date;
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

/** Turns a record's value into an item of the API. It only renames, and refuses what the cluster could not tell from another value. */
final class FieldMapping {
    private static final List<String> CLICK =
            List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros", "source", "currency");
    private static final List<String> VERDICT =
            List.of("verdict_id", "click_id", "action", "reason", "public_reason", "event_time", "advertiser_id");

    private static final Pattern NAME_OF_CURRENCY = Pattern.compile("(?i)currency|ccy|^cur\\z");

    /** What the API's list of ignored fields has a question mark for. */
    private static final Pattern UNWRITABLE = Pattern.compile("[,\\p{C}\\p{Z}&&[^ ]]|^ | \\z|^\\z");

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DateTimeFeature.WRITE_DATES_AS_TIMESTAMPS)
            .addModule(new SimpleModule()
                    .addSerializer(Struct.class, new StructSerializer())
                    .addSerializer(ByteBuffer.class, new BufferSerializer()))
            .build();

    private final Batch.Kind kind;
    private final Map<String, JsonPointer> places = new LinkedHashMap<>();
    private final JsonPointer costParent;
    private final Set<String> ignored = new HashSet<>();
    private String statedCurrency = "";
    private boolean trustsDefaults;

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
        costParent = places.getOrDefault("cost_micros", topLevel("cost_micros")).head();
    }

    /** For records in which nothing has replaced a null with its schema's default. */
    FieldMapping trustingDefaults() {
        trustsDefaults = true;
        return this;
    }

    /** These fields stay in Kafka. Unlike a declaration in the request, that works with nodes of any release. */
    FieldMapping ignoring(List<String> names) {
        for (String name : names) {
            if (kind == Batch.Kind.CLICKS) {
                throw new IllegalArgumentException("it is for verdicts; a click may have any other fields");
            } else if (places.containsKey(name)) {
                throw new IllegalArgumentException(name + " is always read, and can't be ignored");
            }
            ignored.add(fold(name));
        }
        return this;
    }

    /** For clicks that have no currency. An empty code states none. */
    FieldMapping stating(String currency) {
        if (!currency.isEmpty() && (kind != Batch.Kind.CLICKS || !currency.matches("[A-Za-z]{3}"))) {
            throw new IllegalArgumentException("it is for clicks, and must be a code such as USD");
        }
        statedCurrency = currency;
        return this;
    }

    private static String fold(String name) {
        return UNWRITABLE.matcher(name).replaceAll("?").replace(' ', '_').toLowerCase(Locale.ROOT);
    }

    private static JsonPointer topLevel(String name) {
        return JsonPointer.empty().appendProperty(name);
    }

    /** The item's fields. Throws {@link RejectedException} if the value can't be an item. */
    ObjectNode toFields(@Nullable Object value) {
        try {
            if (!(toTree(value) instanceof ObjectNode record)) {
                throw invalid(value == null ? "the record has no value" : "the value is no JSON object, map or struct");
            }
            places.forEach((field, place) -> refuseTwoReadings(field, place, record, value));
            return rename(record);
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    /** One line. Throws {@link RejectedException} too. */
    static byte[] toJson(ObjectNode fields) {
        try {
            byte[] item = JSON.writeValueAsBytes(fields);
            if (item.length >= Batch.MAX_BYTES) {
                throw invalid("an item must be shorter than 16 MiB");
            }
            return item;
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    private static RejectedException notJson(JacksonException e) {
        return invalid("the value is not JSON: "
                + e.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(not recognized as one since).*", ""));
    }

    /** Of a value that {@link #toFields} has taken. */
    boolean isVoidWithNoTime(@Nullable Object value) {
        JsonNode item = toFields(value);
        return item.path("action").stringValue("").equals("void") && !item.hasNonNull("event_time");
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

    private void refuseTwoReadings(String field, JsonPointer place, ObjectNode record, @Nullable Object value) {
        if (record.at(place).isBinary()) {
            throw invalid(
                    field + " is binary, and could be written as text in several ways; make it a string or a number");
        }
        // A default currency is the cluster's, which a null means too, or else the cluster rejects it.
        if (!trustsDefaults && !field.equals("currency") && isDefault(value, place)) {
            throw invalid(
                    field + " is its schema's default, which may stand for a null; " + SinkSettings.HOW_TO_KEEP_NULLS);
        }
    }

    /** Whether the value at that place, or one around it, is the default of its field. */
    private static boolean isDefault(@Nullable Object parent, JsonPointer place) {
        if (place.matches()) {
            return false;
        } else if (parent instanceof Map<?, ?> map) {
            return isDefault(map.get(place.getMatchingProperty()), place.tail());
        } else if (parent instanceof List<?> list) {
            int index = place.getMatchingIndex();
            return index >= 0 && index < list.size() && isDefault(list.get(index), place.tail());
        } else if (parent instanceof Struct struct) {
            Field field = struct.schema().field(place.getMatchingProperty());
            Object value = field == null ? null : valueOf(struct, field);
            return value != null && (value.equals(field.schema().defaultValue()) || isDefault(value, place.tail()));
        }
        return false;
    }

    /** In an optional field, null is a value, which the schema's default must not replace. */
    private static @Nullable Object valueOf(Struct struct, Field field) {
        return field.schema().isOptional() ? struct.getWithoutDefault(field.name()) : struct.get(field);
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
            List<JsonPointer> taken = places.values().stream()
                    .filter(place -> !record.at(place).isMissingNode())
                    .toList();
            addOtherFields(record, taken, item);
        } else if (!item.hasNonNull("currency")
                && (record.hasNonNull("currency") || record.at(costParent).hasNonNull("currency"))) {
            // Without it, the cost would be billed in the cluster's currency.
            throw passedOver("currency");
        } else if (!item.hasNonNull("currency")
                || "".equals(item.path("currency").stringValue(null))) {
            tellCurrency(record, item);
        }
        return item;
    }

    private void tellCurrency(ObjectNode record, ObjectNode click) {
        if (!statedCurrency.isEmpty()) {
            if (!record.at(costParent).path("currency").asString("").isEmpty()
                    || !record.path("currency").asString("").isEmpty()) {
                throw passedOver("currency");
            }
            click.put("currency", statedCurrency);
            return;
        }
        addCurrencies(record, click);
        if (!costParent.matches()) {
            addCurrencies(record.at(costParent), click);
        }
    }

    /** The cluster judges whether each names its currency. A second cur gets a prefix, since cur_ would be any other field. */
    private void addCurrencies(JsonNode parent, ObjectNode click) {
        parent.forEachEntry((name, value) -> {
            if (!value.isNull() && NAME_OF_CURRENCY.matcher(name).find() && !value.equals(click.get(name))) {
                click.set(
                        freeName(name.equalsIgnoreCase("cur") && click.has(name) ? "currency_" + name : name, click),
                        value);
            }
        });
    }

    /**
     * The cluster refuses a verdict with an unknown field, which may change what it means, so all go along but the ignored.
     * It looks only at the top level, so the fields beside a nested one that is taken move up with it.
     */
    private void addOtherFields(JsonNode parent, List<JsonPointer> taken, ObjectNode verdict) {
        for (int i = 0; parent.isArray() && i < parent.size(); i++) {
            descend(String.valueOf(i), parent.path(i), taken, verdict);
        }
        parent.forEachEntry((name, value) -> {
            if (descend(name, value, taken, verdict) || (value.isNull() && verdict.has(name))) {
                return;
            }
            if (!places.containsKey(name)) {
                String free = freeName(name, verdict);
                if (!ignored.contains(fold(name)) && !ignored.contains(fold(free))) {
                    verdict.set(free, value);
                }
            } else if (!value.isNull() && !verdict.hasNonNull(name)) {
                throw passedOver(name);
            }
        });
    }

    /** An envelope and its content may each have a status or a currency. A second note replaces the first. */
    private static String freeName(String name, ObjectNode item) {
        return item.hasNonNull(name) && !name.equalsIgnoreCase("note") ? freeName(name + "_", item) : name;
    }

    /** Returns false if nothing was taken from this child. */
    private boolean descend(String name, JsonNode child, List<JsonPointer> taken, ObjectNode verdict) {
        List<JsonPointer> within = taken.stream()
                .map(place -> place.matchProperty(name))
                .filter(Objects::nonNull)
                .toList();
        if (!within.stream().allMatch(JsonPointer::matches)) {
            addOtherFields(child, within, verdict);
        }
        return !within.isEmpty();
    }

    private RejectedException passedOver(String field) {
        return invalid("the record has " + field + ", but clickledger.fields takes that from " + places.get(field));
    }

    private static RejectedException invalid(String detail) {
        return new RejectedException("invalid", detail);
    }

    /** Jackson's own can't put a direct or read-only buffer into a tree. */
    private static final class BufferSerializer extends ValueSerializer<ByteBuffer> {
        @Override
        public void serialize(ByteBuffer bytes, JsonGenerator json, SerializationContext context) {
            byte[] copy = new byte[bytes.remaining()];
            bytes.get(bytes.position(), copy);
            json.writeBinary(copy);
        }
    }

    private static final class StructSerializer extends ValueSerializer<Struct> {
        @Override
        public void serialize(Struct struct, JsonGenerator json, SerializationContext context) {
            json.writeStartObject();
            for (Field field : struct.schema().fields()) {
                Object value = valueOf(struct, field);
                // As a number, a day would pass for its midnight.
                if (value instanceof java.util.Date day
                        && Date.LOGICAL_NAME.equals(field.schema().name())) {
                    value = LocalDate.ofEpochDay(Date.fromLogical(field.schema(), day))
                            .toString();
                }
                context.defaultSerializeProperty(field.name(), value, json);
            }
            json.writeEndObject();
        }
    }
}
