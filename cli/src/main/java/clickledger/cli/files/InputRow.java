package clickledger.cli.files;

import clickledger.server.http.Artifacts;
import clickledger.server.http.Values;
import clickledger.server.ingest.CostCurrency;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One row's values, read as people write them. What could mean two things is a {@link BadRow}, never a guess. */
record InputRow(Map<String, Cell> cells, Times times, boolean commaGroupsDigits) {
    static final String HOW_TO_STATE_CURRENCY =
            "; if the costs are in the cluster's currency, state it with --currency";

    private static final Pattern WHOLE = Pattern.compile("\\d+(?:[.,]0+)?");
    private static final Pattern GROUPED =
            Pattern.compile("[1-9]\\d{0,2}([,.'’\\h])\\d{3}(?:\\1\\d{3})*(?:(?!\\1)[.,]0+)?");

    /** 250.000 is a quarter of a million in Berlin, and 250 in London. */
    private static final Pattern ONE_MARK = Pattern.compile("(?!0+[.,]0+$)\\d{1,3}[.,]\\d{3}");

    /** With a minus before or after it, or in an accountant's brackets. */
    private static final Pattern NEGATIVE = Pattern.compile("^(?:[-\u2212](.+)|(.+)-|\\((.+)\\))$");

    /** From here on, floating point has gaps between whole numbers. */
    private static final long FIRST_INEXACT = 1L << 53;

    @Nullable
    String optionalText(String field) {
        return cells.containsKey(field) ? text(field) : null;
    }

    /** Of a click with no {@code currency}: the one that its other columns name, which the cluster then judges. */
    @Nullable
    String strayCurrency() {
        String agreed = null;
        for (String name : currencyColumns()) {
            String code = CostCurrency.codeOf(text(name));
            if (code == null || (agreed != null && !agreed.equals(code))) {
                throw new BadRow(name + " is " + Values.quote(text(name)) + ", which "
                        + (code == null ? "is no currency's code" : "is not " + agreed + " as in another column")
                        + HOW_TO_STATE_CURRENCY);
            }
            agreed = code;
        }
        return agreed;
    }

    /** The strays that have a value, and may hold a currency. */
    List<String> currencyColumns() {
        List<String> names = new ArrayList<>();
        cells.forEach((name, cell) -> {
            if (cell.form() == Cell.Form.STRAY && !cell.text().isBlank() && CostCurrency.mayBeIn(name)) {
                names.add(name);
            }
        });
        return names;
    }

    String text(String field) {
        return cell(field).text();
    }

    /** The id to store a click under. A wrong one is billed, so even a JSON string must look like an id. */
    String newId(String field) {
        Cell cell = cell(field);
        if (cell.form() == Cell.Form.PLAIN && !cell.text().equals(cell.text().strip())) {
            throw doubt(field, cell, "has space around it, within its quotes");
        }
        return cell.form() == Cell.Form.EXACT ? cell.text() : withoutArtifact(field, cell);
    }

    /** The id of a stored click, which may be anything. */
    String storedId(String field) {
        Cell cell = cell(field);
        return cell.form() == Cell.Form.PLAIN ? withoutArtifact(field, cell) : cell.text();
    }

    /** Whether a field that takes a number or a time has a valid one. */
    boolean hasNumberOrTime(String field) {
        try {
            Object value = switch (field) {
                case "event_time" -> optionalTime(field);
                case "amount_micros" -> cells.containsKey(field) ? signedNumber(field) : null;
                default -> optionalWholeNumber(field);
            };
            return value != null;
        } catch (BadRow _) {
            return false;
        }
    }

    long wholeNumber(String field) {
        String text = text(field);
        return sizeOf(field, text, text.startsWith("+") ? text.substring(1) : text);
    }

    long signedNumber(String field) {
        Matcher negative = NEGATIVE.matcher(text(field));
        return negative.matches() ? -sizeOf(field, text(field), negative.replaceFirst("$1$2$3")) : wholeNumber(field);
    }

    private long sizeOf(String field, String text, String unsigned) {
        long plain = Values.digits(unsigned.toCharArray(), 0, unsigned.length());
        if (plain >= 0) {
            return plain;
        }
        Matcher grouped = GROUPED.matcher(unsigned);
        if (ONE_MARK.matcher(unsigned).matches() && !(commaGroupsDigits && text.contains(",") && grouped.matches())) {
            throw new BadRow(field + " " + Values.quote(text) + " may have decimals or thousands; write only digits");
        }
        String digits;
        if (grouped.matches()) {
            digits = unsigned.replace(grouped.group(1), "");
        } else if (WHOLE.matcher(unsigned).matches()) {
            digits = unsigned;
        } else {
            throw new BadRow(field + " " + Values.quote(text) + " is not a whole number written in full");
        }
        try {
            BigDecimal number = new BigDecimal(digits.replace(',', '.'));
            if (number.scale() > 0 && number.longValueExact() >= FIRST_INEXACT) {
                throw new BadRow(field + " " + Values.quote(text)
                        + " has been through floating point, which rounds such numbers; keep that column as text");
            }
            return number.longValueExact();
        } catch (ArithmeticException _) {
            throw new BadRow(field + " " + Values.quote(text) + " is too large");
        }
    }

    @Nullable
    Long optionalWholeNumber(String field) {
        return cells.containsKey(field) ? wholeNumber(field) : null;
    }

    Instant time(String field) {
        Cell cell = cell(field);
        return cell.isTimestamp() ? times.ofTimestamp(field, cell) : times.parse(field, cell.text());
    }

    @Nullable
    Instant optionalTime(String field) {
        return cells.containsKey(field) ? time(field) : null;
    }

    @Nullable
    LocalDate optionalDay(String field) {
        Cell cell = cells.containsKey(field) ? cell(field) : null;
        return cell == null ? null : cell.isTimestamp() ? Times.dayOf(field, cell) : times.parseDay(field, cell.text());
    }

    private Cell cell(String field) {
        Cell cell = cells.get(field);
        if (cell == null) {
            throw new BadRow(field + " is missing");
        }
        if (cell.form() == Cell.Form.OTHER) {
            throw new BadRow(field + " must be a string or a number, not " + cell.text());
        }
        if (!FileOptions.wasText(cell.text())) {
            throw new BadRow(field + " " + FileOptions.NOT_TEXT);
        }
        return cell;
    }

    private static String withoutArtifact(String field, Cell cell) {
        String diagnosis = Artifacts.inId(cell.text());
        if (diagnosis != null) {
            throw doubt(field, cell, diagnosis);
        }
        return cell.text();
    }

    private static BadRow doubt(String field, Cell cell, String diagnosis) {
        return new BadRow(field + " " + Values.quote(cell.text()) + " " + diagnosis
                + " (if it really is the id, write it in CSV with an apostrophe in front)");
    }
}
