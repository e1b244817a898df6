package clickledger.server.http;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;

/** Makes JSON Schemas from the records that {@link Json} writes, so that the description can't drift from them. */
final class Schemas {
    private static final String DEFINITIONS = "#/components/schemas/";
    private static final String SUM = "Sum";
    private static final Set<Class<?>> INTEGERS = Set.of(int.class, Integer.class, long.class, Long.class);
    private static final Map<Class<?>, Map<String, Object>> SIMPLE = Map.of(
            String.class,
            typed("string"),
            boolean.class,
            typed("boolean"),
            Boolean.class,
            typed("boolean"),
            double.class,
            object("type", "number", "format", "double"),
            Double.class,
            object("type", "number", "format", "double"),
            BigInteger.class,
            object("$ref", DEFINITIONS + SUM),
            LocalDate.class,
            object("type", "string", "format", "date"),
            Instant.class,
            object("type", "string", "format", "date-time"),
            CampaignId.class,
            object("type", "string", "pattern", "^(0|[1-9][0-9]*)$"),
            Id.class,
            object("type", "string", "pattern", "^[1-9][0-9]*$"));
    private static final Map<String, Object> EPOCH_MS_OR_ID = object("type", "integer", "format", "int64");

    private final Map<String, Object> definitions = new TreeMap<>();
    private final Map<Use, String> names = new HashMap<>();

    /** A request may give ids and times as numbers too, so a record that is both read and written has two schemas. */
    private record Use(Class<?> view, boolean inRequest) {}

    /** Generators know no format above int64, and take an unknown one for 32 bits. Its name lets their users map it to more. */
    Schemas() {
        definitions.put(
                SUM,
                object(
                        "type",
                        "integer",
                        "format",
                        "int64",
                        "description",
                        "A sum of money. It has up to 128 bits: if yours can pass 2^63, map this schema to a big integer."));
    }

    /** A JSON object from alternating names and values, in that order. */
    static Map<String, Object> object(Object... namesAndValues) {
        Map<String, Object> object = new LinkedHashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            object.put((String) namesAndValues[i], namesAndValues[i + 1]);
        }
        return object;
    }

    static Map<String, Object> typed(String type) {
        return object("type", type);
    }

    Map<String, Object> definitions() {
        return definitions;
    }

    Map<String, Object> of(Type type, boolean inRequest) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            Map<String, Object> element = of(arguments[arguments.length - 1], inRequest);
            return Map.class.isAssignableFrom((Class<?>) generic.getRawType())
                    ? object("type", "object", "additionalProperties", element)
                    : object("type", "array", "items", element);
        }
        Class<?> plain = (Class<?>) type;
        Map<String, Object> simple = SIMPLE.get(plain);
        if (simple != null) {
            boolean orNumber = inRequest && (plain == Id.class || plain == CampaignId.class || plain == Instant.class);
            return orNumber ? object("oneOf", List.of(simple, EPOCH_MS_OR_ID)) : simple;
        }
        if (INTEGERS.contains(plain)) {
            return object("type", "integer", "format", "int64");
        }
        if (plain.getEnumConstants() instanceof Enum<?>[] constants) {
            return object(
                    "type",
                    "string",
                    "enum",
                    Arrays.stream(constants).map(Values::nameOf).toList());
        }
        if (!plain.isRecord()) {
            throw new IllegalArgumentException("an API record can't hold a " + plain.getName());
        }
        return object("$ref", DEFINITIONS + define(new Use(plain, inRequest)));
    }

    private String define(Use use) {
        String name = names.get(use);
        if (name == null) {
            name = use.view().getSimpleName();
            if (names.containsValue(name)) {
                name += use.inRequest() ? "Request" : "Answer";
            }
            while (names.containsValue(name)) {
                name += "_";
            }
            names.put(use, name);
            Map<String, Object> properties = new LinkedHashMap<>();
            List<String> required = new ArrayList<>();
            addComponents(use, properties, required);
            definitions.put(name, object("type", "object", "required", required, "properties", properties));
        }
        return name;
    }

    private void addComponents(Use use, Map<String, Object> properties, List<String> required) {
        for (RecordComponent component : componentsOf(use.view())) {
            String name = nameOf(component);
            Map<String, Object> schema = of(component.getGenericType(), use.inRequest());
            if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                properties.put(name, object("oneOf", List.of(schema, typed("null"))));
            } else {
                properties.put(name, schema);
                required.add(name);
            }
        }
    }

    /** The names in a record's JSON, in order, with their types. */
    static Map<String, Type> fieldsOf(Class<?> view) {
        Map<String, Type> fields = new LinkedHashMap<>();
        componentsOf(view).forEach(component -> fields.put(nameOf(component), component.getGenericType()));
        return fields;
    }

    private static List<RecordComponent> componentsOf(Class<?> view) {
        return Arrays.stream(view.getRecordComponents())
                .flatMap(component -> component.getAccessor().isAnnotationPresent(JsonUnwrapped.class)
                        ? componentsOf(component.getType()).stream()
                        : Stream.of(component))
                .toList();
    }

    private static String nameOf(RecordComponent component) {
        JsonProperty renamed = component.getAccessor().getAnnotation(JsonProperty.class);
        return renamed != null
                ? renamed.value()
                : PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName());
    }
}
