package clickledger.recount.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A folder of exports, each in a folder that is named after its period. Whatever else it holds is left alone. */
public record SharedFolder(Path folder) {
    /** A file is in the exports of a run of periods, so the nearest are the likeliest to have it. */
    private static final int NEIGHBOURS = 64;

    /** The exports that a path stands for, oldest first: those in it, or else itself. */
    public static List<Path> exportsAt(Path path) throws IOException {
        SortedMap<LocalDate, Path> exports = new SharedFolder(path).exports();
        return exports.isEmpty() || Files.exists(path.resolve(Export.SEAL))
                ? List.of(path)
                : List.copyOf(exports.values());
    }

    /** Where a period's export belongs. */
    public Path exportOf(LocalDate period) throws IOException {
        if (Files.exists(folder.resolve(Export.SEAL))) {
            throw new IOException(folder + " is an export itself, so it can't hold others");
        }
        return folder.resolve(period.toString());
    }

    /** The other exports that may hold some of a period's files, finished or not. */
    public List<Path> neighboursOf(LocalDate period) throws IOException {
        return exports().entrySet().stream()
                .filter(export -> !export.getKey().equals(period))
                .sorted(Comparator.comparingLong(
                        export -> Math.abs(export.getKey().toEpochDay() - period.toEpochDay())))
                .limit(NEIGHBOURS)
                .map(Map.Entry::getValue)
                .toList();
    }

    private SortedMap<LocalDate, Path> exports() throws IOException {
        SortedMap<LocalDate, Path> exports = new TreeMap<>();
        if (Files.isDirectory(folder)) {
            try (Stream<Path> entries = Files.list(folder)) {
                for (Path entry : entries.filter(Files::isDirectory).toList()) {
                    try {
                        exports.put(LocalDate.parse(entry.getFileName().toString()), entry);
                    } catch (DateTimeParseException _) {
                        // Somebody else's folder.
                    }
                }
            }
        }
        return exports;
    }
}
