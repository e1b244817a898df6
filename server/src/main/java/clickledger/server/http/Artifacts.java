package clickledger.server.http;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What databases, spreadsheets and scripts leave in place of a value. Taken for an id, such text counts different clicks
 * as one, or one click a second time.
 */
public final class Artifacts {
    private static final Set<String> NULLS = Set.of("NULL", "null", "\\N", "NaN", "nan", "NaT", "<NA>", "None", "#N/A");

    private static final int LONGEST_NULL =
            NULLS.stream().mapToInt(String::length).max().orElseThrow();

    /** Trackers number their macros, as in {@code aff_sub2}. An id in brackets has more digits. */
    private static final String MACRO_NAME = "[a-z_.-]+(\\d{1,2}[a-z_.-]*)?";

    private record Kind(Pattern pattern, String diagnosis) {
        Kind(String regex, String diagnosis) {
            this(Pattern.compile(regex), diagnosis);
        }
    }

    private static final List<Kind> KINDS = List.of(
            new Kind(
                    "(?i)[<(\\[]?(null|nil|none|nan|nat|n/?a|n\\.a\\.|undefined|unknown|missing|empty|blank|not set"
                            + "|no value|true|false|-?inf(inity)?|object object)[>)\\]]?|\\\\N|-+|[.?]",
                    "is a mark for no value"),
            new Kind("#[A-Z/0_ ]+[!?]|#N/?[A-Z]{1,2}|#GETTING_DATA|#Error|#{2,}|Err:\\d+", "is a spreadsheet's error"),
            new Kind(
                    "(?i)(grand |sub-?)?totals?(:.*| \\d+)?|\\(\\d+ rows?( affected)?\\)",
                    "is a report's footer; delete that line"),
            new Kind(
                    "(?i:\\$?\\{+ ?NAME ?}+|%+NAME%+|\\[NAME]|(%24|\\$)?(%[57]B)+NAME(%[57]D)+|[\\W_]*click[\\W_]*id[\\W_]*)"
                                    .replace("NAME", MACRO_NAME)
                            + "|__[A-Z_]+\\d{0,2}__",
                    "is a placeholder that was not filled in"),
            new Kind(
                    "-?\\d([.,]\\d+[eE]\\+?|[eE]\\+)\\d+",
                    "was rounded by a spreadsheet or another program; keep that column as text"),
            new Kind(
                    "-?\\d+[.,]0+|\\d{1,3}(,\\d{3})+",
                    "was written as a number by some program; keep that column as text"),
            new Kind(
                    "[bu=]?(['\"]).*\\1|'\\d+|[\\w.]*[(\\[{]b?['\"].*|(Some|Optional|ObjectId|UUID)[(\\[].*[)\\]]",
                    "is wrapped in a program's notation; write only the id"));

    private Artifacts() {}

    /** Why this text is probably not the id that was meant, or null. */
    public static @Nullable String inId(String text) {
        if (isOrdinary(text)) {
            return null;
        }
        return KINDS.stream()
                .filter(kind -> kind.pattern.matcher(text).matches())
                .map(Kind::diagnosis)
                .findFirst()
                .orElse(null);
    }

    /** Most ids have a digit, and otherwise only letters, hyphens and underscores. Of the artifacts, only macros that start with two underscores do. */
    private static boolean isOrdinary(String text) {
        boolean hasDigit = false;
        boolean hasOther = false;
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            hasDigit |= Character.isDigit(next);
            hasOther |= next > 'z' || !(Character.isLetterOrDigit(next) || next == '-' || next == '_');
        }
        return hasDigit && !hasOther && !text.startsWith("__");
    }

    /** Whether a CSV value is how some program writes a null. Words such as {@code unknown} may be a real source. */
    public static boolean isNull(String text) {
        return text.length() <= LONGEST_NULL && NULLS.contains(text);
    }
}
