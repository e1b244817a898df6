package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.Verdict;
import clickledger.core.io.Sha256;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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

    static VerdictIds named(String verdictId) {
        return new VerdictIds(verdictId, null);
    }

    /**
     * The stem follows from the path alone, so a file can be mended, cut down, or sent with another token. It is a hash,
     * because advertisers see verdict ids.
     */
    static VerdictIds ofFile(Path file) {
        return new VerdictIds("file-" + hash(place(file)), file);
    }

    String of(@Nullable Long advertiserId, @Nullable Instant eventTime) {
        String ending = (advertiserId == null ? "" : "-a" + advertiserId)
                + (eventTime == null ? "" : "-" + eventTime.toEpochMilli());
        boolean fits = stem.length() + ending.length() <= MAX_ID_CHARACTERS || ending.isEmpty();
        return (fits ? stem : start(stem) + "-" + hash(stem)) + ending;
    }

    /** Whether some row under this stem gave the void. Release 0.2.0 put nothing after a stem, whatever the row had. */
    boolean gave(ListedVoids.Listed given) {
        return given.verdictId().equals(stem)
                || spells(given)
                || (file != null && storedBy030(file, given.author()).spells(given));
    }

    /** Whether release 0.3.0 gave this very row that void. */
    boolean gaveUnder030(Verdict row, ListedVoids.Listed given) {
        return file != null
                && given.verdictId().equals(storedBy030(file, given.author()).of(row.advertiserId(), row.eventTime()));
    }

    private boolean spells(ListedVoids.Listed given) {
        return given.verdictId().equals(of(given.advertiserId(), given.eventTime()));
    }

    /** That release made a stem from the file's name, its path and the token's name. */
    private static VerdictIds storedBy030(Path file, String author) {
        String name = String.valueOf(file.getFileName()).replaceAll("[^ -~]", "_");
        return named(start(name) + "-" + hash(author + "\n" + place(file)));
    }

    private static String place(Path file) {
        return file.toString().equals("-")
                ? "-"
                : file.toAbsolutePath().normalize().toString();
    }

    private static String start(String text) {
        int characters = Math.min(MAX_NAME_CHARACTERS, text.codePointCount(0, text.length()));
        return text.substring(0, text.offsetByCodePoints(0, characters));
    }

    private static String hash(String text) {
        return Sha256.hex(List.of(text.getBytes(UTF_8))).substring(0, HASH_DIGITS);
    }
}
