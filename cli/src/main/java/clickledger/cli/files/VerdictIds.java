package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The verdict ids of a file's rows that give none: a stem, then the row's advertiser and time if it has them. So a mended
 * row, and a second click with the same id, is a verdict of its own.
 *
 * @param file null if the user has named the stem
 */
record VerdictIds(String stem, @Nullable Path file) {
    private static final int MAX_ID_CHARACTERS = 128;
    private static final int MAX_NAME_CHARACTERS = 72;
    private static final int HASH_DIGITS = 12;
    private static final Pattern NAME_AND_HASH = Pattern.compile("([ -~]+)-[0-9a-f]{" + HASH_DIGITS + "}");

    static VerdictIds named(String verdictId) {
        return new VerdictIds(verdictId, null);
    }

    /**
     * The stem follows from the path and the token's name, so that two people's files never share one. It doesn't
     * follow from the content, so that a file can be mended, or cut down to the rows to retract.
     */
    static VerdictIds ofFile(Path file, @Nullable String author) {
        String place = file.toString().equals("-")
                ? "-"
                : file.toAbsolutePath().normalize().toString();
        String hash = author == null ? "?".repeat(HASH_DIGITS) : hash(author + "\n" + place);
        return new VerdictIds(nameInStem(file) + "-" + hash, file);
    }

    static String nameInStem(Path file) {
        return start(String.valueOf(file.getFileName()).replaceAll("[^ -~]", "_"), MAX_NAME_CHARACTERS);
    }

    /** Those that give a row with this advertiser and time this id, if any do. */
    static @Nullable VerdictIds behind(String id, @Nullable Long advertiserId, @Nullable Instant eventTime) {
        String ending = ending(advertiserId, eventTime);
        return id.endsWith(ending) ? named(id.substring(0, id.length() - ending.length())) : null;
    }

    /**
     * Whether the author gets this stem for standard input, for one of these files, or for another in their folders. Only
     * the hash can show that, since a user may name a stem of any shape.
     */
    boolean isOfAFileNear(UndoneFiles files, String author) {
        Matcher named = NAME_AND_HASH.matcher(stem);
        return named.matches()
                && files.near(named.group(1))
                        .anyMatch(path -> ofFile(path, author).stem.equals(stem));
    }

    /** The ids that these rows would have if another token sent them. */
    VerdictIds under(String author) {
        return file == null ? this : ofFile(file, author);
    }

    /** The option that names the stem, as a shell takes it. */
    String option() {
        return "--verdict-id=" + (stem.matches("[\\w.-]+") ? stem : "'" + stem.replace("'", "'\\''") + "'");
    }

    String of(@Nullable Long advertiserId, @Nullable Instant eventTime) {
        String ending = ending(advertiserId, eventTime);
        boolean fits = stem.length() + ending.length() <= MAX_ID_CHARACTERS || ending.isEmpty();
        return (fits ? stem : start(stem, MAX_NAME_CHARACTERS) + "-" + hash(stem)) + ending;
    }

    private static String ending(@Nullable Long advertiserId, @Nullable Instant eventTime) {
        return (advertiserId == null ? "" : "-a" + advertiserId)
                + (eventTime == null ? "" : "-" + eventTime.toEpochMilli());
    }

    private static String start(String text, int characters) {
        return text.substring(
                0, text.offsetByCodePoints(0, Math.min(characters, text.codePointCount(0, text.length()))));
    }

    private static String hash(String text) {
        return Sha256.hex(List.of(text.getBytes(UTF_8))).substring(0, HASH_DIGITS);
    }
}
