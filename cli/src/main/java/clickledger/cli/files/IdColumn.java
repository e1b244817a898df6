package clickledger.cli.files;

import clickledger.server.http.ColumnNames;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The field that every header of a file names, such as {@code click_id}, and how that name may be spelt.
 *
 * @param nameEndsAValue may start anywhere, since a file with no last line end runs into the next one's header
 */
record IdColumn(
        String field, String key, String firstWord, Pattern mention, Pattern plainName, Pattern nameEndsAValue) {
    static IdColumn of(String field) {
        String plain = "(?i)" + field.replace("_", "[ _.-]?");
        return new IdColumn(
                field,
                ColumnNames.key(field),
                field.substring(0, field.indexOf('_')),
                Pattern.compile("(?i)" + field.replace("_", "[\\W_]*")),
                Pattern.compile(plain),
                Pattern.compile(plain + "[ \"]*(?:[,;\t|\r\n]|\\z)"));
    }

    /** Asked of every line, so plain searches come before the pattern. */
    boolean isMentionedIn(String text) {
        char last = firstWord.charAt(firstWord.length() - 1);
        return (text.indexOf(last) >= 0 || text.indexOf(Character.toUpperCase(last)) >= 0)
                && text.toLowerCase(Locale.ROOT).contains(firstWord)
                && mention.matcher(text).find();
    }

    boolean isNamed(String name) {
        return ColumnNames.key(name).equals(key);
    }
}
