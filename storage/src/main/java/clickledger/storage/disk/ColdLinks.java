package clickledger.storage.disk;

import clickledger.core.io.FileRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The symbolic links that stand for cold files in a replica's folder. A cold file's name holds its checksum. So even a copy of the
 * node that shares the cold folder can't put other bytes behind a link.
 */
public final class ColdLinks {
    private static final Pattern COLD_NAME = Pattern.compile(".*\\.crc-\\p{XDigit}{8}(\\.[\\w-]*)?");

    private ColdLinks() {}

    /** The checksum goes before the extension, so that patterns such as {@code attempts-*.parquet} still match. */
    public static String coldName(FileRef file) {
        int dot = file.name().lastIndexOf('.');
        return new StringBuilder(file.name())
                .insert(
                        dot < 0 ? file.name().length() : dot,
                        ".crc-" + HexFormat.of().toHexDigits(file.crc32c()))
                .toString();
    }

    public static boolean hasChecksum(Path coldFile) {
        return COLD_NAME.matcher(coldFile.toString()).matches();
    }

    /**
     * Whether it is a link to a name without a checksum. Anyone who shares the folder may have written that file, or
     * need it. So it must be read through before it is believed, and is never deleted.
     */
    public static boolean isUnvouched(Path file) {
        try {
            return Files.isSymbolicLink(file) && !hasChecksum(Files.readSymbolicLink(file));
        } catch (IOException _) {
            return true;
        }
    }
}
