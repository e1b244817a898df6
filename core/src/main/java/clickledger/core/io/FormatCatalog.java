package clickledger.core.io;

import io.github.classgraph.ClassGraph;
import io.github.classgraph.ScanResult;
import java.util.Map;
import java.util.stream.Collectors;

/** Every record with a {@link Format}, by its id. Nothing else can be named from the network or a file. */
public final class FormatCatalog {
    private static final Map<String, Class<?>> TYPES = scan();

    private FormatCatalog() {}

    public static Map<String, Class<?>> all() {
        return TYPES;
    }

    static Class<?> typeOf(String id, Class<?> expected) {
        Class<?> type = TYPES.get(id);
        if (type == null) {
            throw new FormatException("this release doesn't know the format " + id);
        }
        if (!expected.isAssignableFrom(type)) {
            throw new FormatException("found " + id + " in the place of a " + expected.getSimpleName());
        }
        return type;
    }

    private static Map<String, Class<?>> scan() {
        try (ScanResult found = new ClassGraph()
                .acceptPackages("clickledger")
                .acceptJars("clickledger-*.jar")
                .enableAnnotationInfo()
                .ignoreClassVisibility()
                .scan(1)) {
            return found.getClassesWithAnnotation(Format.class).loadClasses().stream()
                    .collect(Collectors.toUnmodifiableMap(
                            type -> type.getAnnotation(Format.class).value(), type -> type));
        }
    }
}
