package clickledger.sealing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * PIT sets a class up anew for each test and mutant, and can't wait for a cluster each time. So it names a folder that
 * keeps the first exports, and leaves out the tests that are tagged as needing the cluster itself.
 */
final class KeptExports {
    static final String NEEDS_CLUSTER = "needs-cluster";

    private static final String KEPT = System.getProperty("kept.exports");

    private KeptExports() {}

    /** Copies what was kept for a test into the folder, and says whether there was anything. */
    static boolean restore(Class<?> test, Path folder) throws IOException {
        boolean kept = KEPT != null && Files.exists(Path.of(KEPT, test.getName()));
        if (kept) {
            ForgedExport.copy(Path.of(KEPT, test.getName()), folder);
        }
        return kept;
    }

    static void keep(Class<?> test, Path export) throws IOException {
        if (KEPT != null) {
            ForgedExport.copy(
                    export, Path.of(KEPT, test.getName(), export.getFileName().toString()));
        }
    }
}
