package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.server.http.Gzip;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a file of clicks, verdicts or credits, where the file itself can't say. */
public final class FileOptions {
    /** What is said of any bytes that can't be decoded, whatever they are. */
    static final String NOT_TEXT = "is not text in UTF-8, or in the encoding given. Save a workbook as CSV, and give"
            + " Parquet a name that ends in .parquet, and gzip one that ends in .gz. For another encoding, name the file's with"
            + " --encoding";

    /** Half of a surrogate pair, which no text has by itself. The usual replacement character may be a real one. */
    private static final char UNDECODED = '\uDFFF';

    private static final int LOOK_AHEAD_CHARS = 4096;

    /**
     * An array, an object that goes on in the next line, or objects joined in a line that may be too long to hold. Only CR and
     * LF end a line: Unicode's other line separators may stand within a string.
     */
    private static final Pattern SPREAD_JSON = Pattern.compile(
            "\\[|\\{(.*[,{\\[])?\\h*\n|\\{.*\n\\s*[^\\s{\\uFEFF]|(?=.{4000}).*}\\h*\\{", Pattern.UNIX_LINES);

    /** The end of an object, and the start of another in the next line. */
    private static final Pattern CUT_LINE = Pattern.compile("(?!\\{)[^\r\n]*}\\h*[\r\n]\\s*\\{");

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

    @Option(
            names = "--dialect",
            paramLabel = "NAME",
            description =
                    "How CSV is quoted or escaped: ${COMPLETION-CANDIDATES}. Without it, a row that they read differently is refused.")
    private @Nullable Dialect dialect;

    @Option(
            names = "--padded",
            description =
                    "Take the extra separators that end CSV lines for padding. Only if no unquoted value holds a separator.")
    boolean padded;

    @Option(names = "--dry-run", description = "Print the rows as they were understood, as NDJSON, and send nothing.")
    private boolean dryRun;

    public boolean isDryRun() {
        return dryRun;
    }

    Dialect dialect() {
        return dialect == null ? Dialect.CSV : dialect;
    }

    boolean namesADialect() {
        return dialect != null;
    }

    /** Bytes that are not text in the encoding become {@link #UNDECODED}, which makes their row a bad one. */
    BufferedReader open(Path file, InputStream stored) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(unpacked(file, stored))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        CharsetDecoder decoder = (bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding)
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(UNDECODED));
        return new BufferedReader(new InputStreamReader(bytes, decoder));
    }

    static boolean wasText(String decoded) {
        return decoded.indexOf(UNDECODED) < 0 || decoded.codePoints().noneMatch(c -> c == UNDECODED);
    }

    /** The first character tells JSON from CSV, unless a log begins within one of its lines. */
    RowSource rows(Path file, BufferedReader text, WantedFields fields) throws IOException {
        String start = peekAtFirstLine(text);
        if (CUT_LINE.matcher(start).matches()) {
            return new JsonRows(text, fields, true);
        }
        if (!start.startsWith("{") && !start.startsWith("[")) {
            return CsvRows.open(text, fields, this, !Files.isRegularFile(file));
        }
        if (start.startsWith("\0", 1)) {
            throw new IOException("it " + NOT_TEXT);
        }
        return new JsonRows(
                text, fields, !SPREAD_JSON.matcher(start.replace('\r', '\n')).lookingAt());
    }

    /**
     * From the first character that is not space, with the line's end. It waits for no more, as the rest may be live,
     * unless the line only opens an object, or only closes one: then it adds the next line's first character.
     */
    private static String peekAtFirstLine(BufferedReader text) throws IOException {
        text.mark(LOOK_AHEAD_CHARS);
        StringBuilder line = new StringBuilder();
        boolean isUnbalanced = false;
        for (int read = 0; read < LOOK_AHEAD_CHARS - 1; read++) {
            int next = text.read();
            if (next < 0) {
                if (line.isEmpty()) {
                    throw new IOException("it is empty");
                }
                break;
            }
            if (!line.isEmpty() || !Character.isWhitespace(next)) {
                line.append((char) next);
                if (isUnbalanced && !Character.isWhitespace(next)) {
                    break;
                }
                if (!isUnbalanced && (next == '\n' || next == '\r')) {
                    isUnbalanced =
                            (line.charAt(0) == '{') != line.toString().strip().endsWith("}");
                    if (!isUnbalanced) {
                        break;
                    }
                }
            }
        }
        text.reset();
        return line.toString();
    }

    /** Damage within gzip shows only in the checksum after it, so a file is checked whole before any row is read. */
    private static InputStream unpacked(Path file, InputStream stored) throws IOException {
        if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".gz")) {
            return stored;
        }
        if (Files.isRegularFile(file)) {
            if (Files.size(file) == 0) {
                throw new IOException("it is empty");
            }
            try (InputStream again = Files.newInputStream(file)) {
                try (InputStream check = Gzip.unpacking(again)) {
                    IOUtils.consume(check);
                } catch (IOException e) {
                    throw new IOException("it is not valid gzip: " + Gzip.describe(e) + "; none of it was sent", e);
                }
            }
        }
        return Gzip.unpacking(stored);
    }
}
