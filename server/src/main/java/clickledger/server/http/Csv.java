package clickledger.server.http;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Writes RFC 4180 CSV in UTF-8 that is safe to open in a spreadsheet. */
public final class Csv {
    public static final String CONTENT_TYPE = "text/csv; charset=utf-8";

    private static final String FORMULA_STARTS = "=+-@";
    private static final CsvMapper MAPPER = CsvMapper.builder()
            .enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
            .enable(CsvWriteFeature.QUOTE_STRINGS_WITH_LEADING_TRAILING_WHITESPACE)
            .build();
    private static final CsvSchema SCHEMA = CsvSchema.emptySchema().withLineSeparator("\r\n");

    private Csv() {}

    /**
     * A {@code String} that a spreadsheet would run gets an apostrophe in front, and so does one that looks as if it had
     * got one. A negative number stays a number.
     */
    public static byte[] rows(List<? extends List<? extends @Nullable Object>> rows) {
        return rows(rows, Csv::guarded);
    }

    /** For text that has its apostrophes already. */
    public static byte[] guardedRows(List<? extends List<? extends @Nullable Object>> rows) {
        return rows(rows, UnaryOperator.identity());
    }

    private static byte[] rows(List<? extends List<? extends @Nullable Object>> rows, UnaryOperator<String> guard) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator csv = MAPPER.writer(SCHEMA).createGenerator(bytes)) {
            for (List<? extends @Nullable Object> row : rows) {
                csv.writeStartArray();
                row.forEach(value -> write(csv, value, guard));
                csv.writeEndArray();
            }
        }
        return bytes.toByteArray();
    }

    private static void write(JsonGenerator csv, @Nullable Object value, UnaryOperator<String> guard) {
        switch (value) {
            case null -> csv.writeString("");
            case BigDecimal amount -> csv.writeNumber(amount.toPlainString());
            case Number number -> csv.writeNumber(number.toString());
            case Enum<?> constant -> csv.writeString(Values.nameOf(constant));
            case String text -> csv.writeString(guard.apply(text));
            default -> csv.writeString(value.toString());
        }
    }

    private static String guarded(String text) {
        int start = 0;
        while (text.startsWith("'", start)) {
            start++;
        }
        return isFormula(text.substring(start)) ? "'" + text : text;
    }

    /** Spreadsheets skip white space and control characters before they look for a formula. */
    public static boolean isFormula(String text) {
        String start = text.trim().strip();
        return !start.isEmpty() && FORMULA_STARTS.indexOf(start.charAt(0)) >= 0;
    }
}
