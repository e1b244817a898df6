package clickledger.recount;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a process is not started by the launcher, as in tests, DuckDB's driver unpacks its 70 MB library into the
 * temporary folder, and deletes it only on a clean exit. Linux keeps a loaded library after its file is deleted, so this
 * deletes it at once, and a killed node leaves nothing behind.
 */
final class UnpackedLibrary {
    private static final Path MAPPINGS = Path.of("/proc/self/maps");
    private static final Pattern COPY = Pattern.compile(" (/.*/libduckdb_java\\d+\\.so)$", Pattern.MULTILINE);
    private static final AtomicBoolean TRIED = new AtomicBoolean();

    private UnpackedLibrary() {}

    /** Call it once the library is loaded. */
    static void delete() {
        if (TRIED.getAndSet(true) || !Files.isReadable(MAPPINGS)) {
            return;
        }
        try {
            Matcher copy = COPY.matcher(Files.readString(MAPPINGS, ISO_8859_1));
            if (copy.find()) {
                Files.deleteIfExists(Path.of(copy.group(1)));
            }
        } catch (IOException _) {
            // The driver still deletes it on a clean exit.
        }
    }
}
