package clickledger.cli.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files that a command retracts whole.
 *
 * @param shortened the files of their folders that a stem names only in part, by that part
 */
record UndoneFiles(List<Path> files, Map<String, List<Path>> shortened) {
    static final UndoneFiles NONE = of(List.of());

    static UndoneFiles of(List<Path> files) {
        return new UndoneFiles(
                files,
                files.stream()
                        .map(file -> file.toAbsolutePath().normalize().resolveSibling("."))
                        .distinct()
                        .flatMap(folder -> shortenedIn(folder).stream())
                        .collect(Collectors.groupingBy(VerdictIds::nameInStem)));
    }

    /** Standard input, these files, and those of their folders that a stem would call so. */
    Stream<Path> near(String nameInStem) {
        return Stream.concat(
                files.stream().flatMap(file -> Stream.of(file, file.resolveSibling(nameInStem), Path.of("-"))),
                shortened.getOrDefault(nameInStem, List.of()).stream());
    }

    private static List<Path> shortenedIn(Path folder) {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(path -> !path.endsWith(VerdictIds.nameInStem(path)))
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            // A file may be readable where its folder is not. Its neighbours' voids then stay in doubt.
            return List.of();
        }
    }
}
