package clickledger.server.http;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.List;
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

    /** A {@code String} that a spreadsheet would run gets an apostrophe in front. A negative number stays a number. */
    public static byte[] rows(List<? extends List<? extends @Nullable Object>> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator csv = MAPPER.writer(SCHEMA).createGenerator(bytes)) {
            for (List<? extends @Nullable Object> row : rows) {
                csv.writeStartArray();
                row.forEach(value -> write(csv, value));
                csv.writeEndArray();
            }
        }
        return bytes.toByteArray();
    }

    private static void write(JsonGenerator csv, @Nullable Object value) {
        switch (value) {
            case null -> csv.writeString("");
            case BigDecimal amount -> csv.writeNumber(amount.toPlainString());
            case Number number -> csv.writeNumber(number.toString());
            case Enum<?> constant -> csv.writeString(Values.nameOf(constant));
            case String text -> csv.writeString(isFormula(text) ? "'" + text : text);
            default -> csv.writeString(value.toString());
        }
    }

    /** Spreadsheets skip white space and control characters before they look for a formula. */
    public static boolean isFormula(String text) {
        String start = text.trim().strip();
        return !start.isEmpty() && FORMULA_STARTS.indexOf(start.charAt(0)) >= 0;
    }
}
