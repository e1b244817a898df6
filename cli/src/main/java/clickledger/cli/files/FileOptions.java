package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a file of clicks or verdicts, where the file itself can't say. */
public final class FileOptions {
    private static final int LOOK_AHEAD_CHARS = 4096;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The time zone of times that have no offset, such as UTC or Europe/Berlin.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "For times not written year first, such as 'd/M/uuuu H:mm:ss' (Java's DateTimeFormatter).")
    @Nullable
    String timeFormat;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "For a file with no byte order mark, such as windows-1252 (default: UTF-8).")
    Charset encoding = UTF_8;

    @Option(names = "--dry-run", description = "Print the rows as they were understood, as NDJSON, and send nothing.")
    private boolean dryRun;

    public boolean isDryRun() {
        return dryRun;
    }

    /** Bytes that are not text in the encoding become U+FFFD, which makes their row a bad one. */
    BufferedReader open(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new IOException("it is a folder");
        }
        InputStream stored = file.toString().equals("-") ? System.in : Files.newInputStream(file);
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new BufferedReader(
                new InputStreamReader(bytes, bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding));
    }

    /** The first character tells JSON from CSV. */
    static RowSource rows(BufferedReader text, List<String> required, List<String> optional) throws IOException {
        text.mark(LOOK_AHEAD_CHARS);
        int first = text.read();
        for (int read = 1; read < LOOK_AHEAD_CHARS && Character.isWhitespace(first); read++) {
            first = text.read();
        }
        if (first < 0) {
            throw new IOException("it is empty");
        }
        text.reset();
        return first == '{' || first == '[' ? new JsonRows(text, first == '[') : CsvRows.open(text, required, optional);
    }
}
