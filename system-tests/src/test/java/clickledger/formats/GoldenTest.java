package clickledger.formats;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.Format;
import clickledger.core.io.FormatCatalog;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import clickledger.core.replica.Request;
import io.github.classgraph.ClassGraph;
import io.github.classgraph.ScanResult;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds each format version to its golden file: every record's id, its shape, and the bytes of a sample. With {@code
 * -Dgolden.write}, it writes the files of the versions that are not released.
 */
class GoldenTest {
    /** The newest version that a release has shipped. Its file, and those before it, never change. */
    private static final int RELEASED = 5;

    /** Messages that were stored nowhere, and that no release which serves beside this one sends. */
    private static final Set<String> RETIRED = Set.of("click.store-attempts");

    private static final Path GOLDEN = Path.of("src/test/resources/formats");

    static IntStream versions() {
        return IntStream.rangeClosed(1, FormatVersion.newest());
    }

    @ParameterizedTest
    @MethodSource("versions")
    void everyRecordHasItsShapeAndBytes(int version) throws ReflectiveOperationException, IOException {
        List<String> lines = new ArrayList<>();
        for (Map.Entry<String, Class<?>> format : new TreeMap<>(FormatCatalog.all()).entrySet()) {
            Class<?> type = format.getValue();
            if (!format.getKey().startsWith("test.")
                    && type.getAnnotation(Format.class).since() <= version) {
                FormatSamples samples = new FormatSamples(version);
                byte[] bytes = Wire.encode(samples.valueOf(type));
                assertThat(Wire.encode(Wire.decode(bytes, Object.class)))
                        .as(format.getKey())
                        .isEqualTo(bytes);
                lines.add(format.getKey() + " " + samples.shapeOf(type));
                lines.add("  " + Base64.getEncoder().encodeToString(bytes));
            }
        }
        Path file = GOLDEN.resolve(version + ".txt");
        if (Boolean.getBoolean("golden.write") && version > RELEASED) {
            Files.write(file, lines);
        }
        assertThat(lines)
                .as("%s; see docs/internals/formats.md for how to change a format", file)
                .containsExactlyElementsOf(withoutRetired(file));
    }

    private static List<String> withoutRetired(Path golden) throws IOException {
        return Files.readAllLines(golden).stream()
                .gather(Gatherers.windowFixed(2))
                .filter(record -> !RETIRED.contains(record.getFirst().split(" ", 2)[0]))
                .flatMap(List::stream)
                .toList();
    }

    @Test
    void everyRequestAndItsAnswerHasAnId() {
        List<Class<?>> messages = new ArrayList<>();
        try (ScanResult found = new ClassGraph()
                .acceptPackages("clickledger")
                .ignoreClassVisibility()
                .scan(1)) {
            for (Class<?> request : found.getClassesImplementing(Request.class).loadClasses()) {
                messages.add(request);
                for (Type face : request.getGenericInterfaces()) {
                    if (face instanceof ParameterizedType generic
                            && generic.getRawType() == Request.class
                            && generic.getActualTypeArguments()[0] instanceof Class<?> answer) {
                        messages.add(answer);
                    }
                }
            }
        }
        messages.removeIf(type -> type.isInterface() || type == Object.class);
        assertThat(messages).hasSizeGreaterThan(100);
        assertThat(messages)
                .filteredOn(type -> !type.isAnnotationPresent(Format.class))
                .isEmpty();
    }

    @Test
    void theEntriesOfOneLogAllHaveIds() {
        List<Class<?>> siblings = FormatCatalog.all().values().stream()
                .flatMap(type -> List.of(type.getInterfaces()).stream())
                .filter(Class::isSealed)
                .flatMap(face -> List.of(face.getPermittedSubclasses()).stream())
                .filter(Class::isRecord)
                .toList();
        assertThat(siblings).isNotEmpty().allMatch(type -> type.isAnnotationPresent(Format.class));
    }
}
