package clickledger.cli.files;

import clickledger.server.http.Values;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One row's values, read as people write them. What could mean two things is a {@link BadRow}, never a guess. */
record InputRow(Map<String, String> values, Times times, boolean commaGroupsDigits) {
    private static final Pattern WHOLE = Pattern.compile("\\+?\\d+(?:[.,]0+)?");
    private static final Pattern GROUPED =
            Pattern.compile("[1-9]\\d{0,2}([,.'’\\h])\\d{3}(?:\\1\\d{3})*(?:(?!\\1)[.,]0+)?");

    /** 250.000 is a quarter of a million in Berlin, and 250 in London. */
    private static final Pattern ONE_MARK = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

    private static final char UNDECODABLE = '\uFFFD';

    @Nullable
    String optionalText(String field) {
        String text = values.get(RowSource.key(field));
        if (text != null && text.indexOf(UNDECODABLE) >= 0) {
            throw new BadRow(field + " has bytes that are no text in this encoding; name the file's with --encoding");
        }
        return text;
    }

    String text(String field) {
        String text = optionalText(field);
        if (text == null) {
            throw new BadRow(field + " is missing");
        }
        return text;
    }

    long wholeNumber(String field) {
        String text = text(field);
        if (ONE_MARK.matcher(text).matches() && !(commaGroupsDigits && text.contains(","))) {
            throw new BadRow(field + " " + Values.quote(text) + " may have decimals or thousands; write only digits");
        }
        String digits;
        if (GROUPED.matcher(text).matches()) {
            char mark =
                    text.charAt(text.length() - text.replaceFirst("^\\d+", "").length());
            digits = text.replace(String.valueOf(mark), "");
        } else if (WHOLE.matcher(text).matches()) {
            digits = text;
        } else {
            throw new BadRow(field + " " + Values.quote(text) + " is not a whole number written in full");
        }
        try {
            return new BigDecimal(digits.replace(',', '.')).longValueExact();
        } catch (ArithmeticException _) {
            throw new BadRow(field + " " + Values.quote(text) + " is too large");
        }
    }

    Instant time(String field) {
        return times.parse(field, text(field));
    }

    @Nullable
    Instant optionalTime(String field) {
        return optionalText(field) == null ? null : time(field);
    }
}
