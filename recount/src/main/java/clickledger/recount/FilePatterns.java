package clickledger.recount;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Names files to DuckDB, which takes every path for a pattern. In one that has a wildcard, even an escaped one, a
 * backslash separates folders. So such a path is given as it is, which DuckDB opens once it has matched nothing.
 */
final class FilePatterns {
    private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

    private FilePatterns() {}

    /** A text of SQL for each file, joined by commas. */
    static String of(Collection<Path> files) {
        List<String> paths =
                files.stream().map(file -> file.toAbsolutePath().toString()).toList();
        requireNoLookAlike(paths.stream().filter(path -> !canEscape(path)).toList());
        return texts(paths);
    }

    private static boolean canEscape(String path) {
        return !path.contains("\\") || !WILDCARD.matcher(path).find();
    }

    private static String texts(List<String> paths) {
        return paths.stream()
                .map(path -> canEscape(path) ? WILDCARD.matcher(path).replaceAll("[$0]") : path)
                .map(Database::literal)
                .collect(joining(", "));
    }

    private static void requireNoLookAlike(List<String> paths) {
        if (paths.isEmpty()) {
            return;
        }
        Set<String> wanted = Set.copyOf(paths);
        try (Database database = new Database(new Limits(1, 0, 0), Path.of(""))) {
            database.query("FROM glob([" + texts(paths) + "])", row -> {
                if (!wanted.contains(row.getString(1))) {
                    throw new IllegalStateException("DuckDB takes " + row.getString(1)
                            + " for a file whose path has a backslash and one of *?[ ; rename either folder");
                }
            });
        }
    }
}
