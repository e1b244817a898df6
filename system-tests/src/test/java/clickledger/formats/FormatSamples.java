package clickledger.formats;

import static java.util.stream.Collectors.joining;

import clickledger.core.io.Since;
import clickledger.core.io.Tagged;
import clickledger.core.model.ByShard;
import clickledger.core.replica.SaveCheckpoint;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Describes records as one format version has them, and makes values that fill all their components. */
final class FormatSamples {
    private final int version;
    private int counter;

    FormatSamples(int version) {
        this.version = version;
    }

    /** Names and types, with no name of a Java class. A {@code ?} marks what may be null. */
    String shapeOf(Type type) {
        Class<?> raw = rawOf(type);
        if (type instanceof ParameterizedType generic) {
            return Arrays.stream(generic.getActualTypeArguments())
                    .map(this::shapeOf)
                    .collect(joining(": ", "[", "]"));
        } else if (raw.isRecord()) {
            return Arrays.stream(raw.getRecordComponents())
                    .filter(this::has)
                    .map(this::shapeOf)
                    .collect(joining(", ", "{", "}"));
        } else if (raw.isEnum()) {
            return Arrays.stream(raw.getFields())
                    .filter(field -> field.isEnumConstant() && has(field))
                    .map(Field::getName)
                    .collect(joining("|"));
        }
        return raw == Integer.class ? "int" : raw.getSimpleName().toLowerCase(Locale.ROOT);
    }

    private String shapeOf(RecordComponent component) {
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        String shape = component.isAnnotationPresent(Tagged.class) ? "any" : shapeOf(component.getGenericType());
        return component.getName() + (nullable ? "?: " : ": ") + shape;
    }

    Object valueOf(Type type) throws ReflectiveOperationException {
        Class<?> raw = rawOf(type);
        if (type instanceof ParameterizedType generic) {
            Type[] parts = generic.getActualTypeArguments();
            if (Map.class.isAssignableFrom(raw)) {
                return new TreeMap<>(Map.of(valueOf(parts[0]), valueOf(parts[1])));
            }
            List<Object> one = List.of(valueOf(parts[0]));
            if (raw == ByShard.class) {
                return ByShard.inIdOrder(one);
            }
            return Set.class.isAssignableFrom(raw) ? new TreeSet<>(one) : one;
        } else if (raw.isRecord()) {
            return recordOf(raw);
        } else if (raw.isEnum()) {
            return raw.getEnumConstants()[0];
        }
        int n = ++counter;
        return switch (shapeOf(raw)) {
            case "boolean" -> true;
            case "int" -> n;
            case "long" -> (long) n;
            case "double" -> n + 0.5;
            case "biginteger" -> BigInteger.valueOf(n);
            case "string" -> "%02d".formatted(n);
            case "byte[]" -> new byte[] {(byte) n};
            case "int[]" -> new int[] {n};
            case "long[]" -> new long[] {n};
            default -> throw new IllegalArgumentException("no sample of " + type);
        };
    }

    private Object recordOf(Class<?> type) throws ReflectiveOperationException {
        List<Object> values = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            if (component.isAnnotationPresent(Tagged.class)) {
                values.add(new SaveCheckpoint());
            } else {
                values.add(
                        has(component)
                                ? valueOf(component.getGenericType())
                                : Array.get(Array.newInstance(component.getType(), 1), 0));
            }
        }
        Constructor<?> canonical = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical.newInstance(values.toArray());
    }

    private boolean has(AnnotatedElement part) {
        if (part instanceof RecordComponent component
                && component.getAccessor().isAnnotationPresent(JsonIgnore.class)) {
            return false;
        }
        Since since = part.getAnnotation(Since.class);
        return since == null || since.value() <= version;
    }

    private static Class<?> rawOf(Type type) {
        return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }
}
