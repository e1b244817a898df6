package clickledger.cli.files;

import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** One value of a row, and how far its spelling can be trusted. */
record Cell(String text, Form form) {
    enum Form {
        /** A CSV value or a JSON number, which may be what some program made of another value, or of none. */
        PLAIN,
        /** A string of JSON or Parquet. The file had {@code null} to say that there is no value, and didn't use it. */
        STRING,
        /** Marked as meant exactly so: by {@link CsvGuard}, or by being a click or credit as the API lists it. */
        EXACT,
        /** A Parquet timestamp, as epoch milliseconds. */
        INSTANT,
        /** The same of one with no zone, as if that were UTC. */
        LOCAL_TIME,
        /** A JSON object, array or boolean, which no field takes. */
        OTHER,
        /** Of a column that is not read, but may refuse its row. A row has it under the name that was written. */
        STRAY
    }

    private static final int MOST_IN_ARRAYS = 16;

    /** For up to so many of a row's cells, in their order. A few cost far less in two arrays. */
    static Map<String, Cell> mapOf(int most) {
        return most <= MOST_IN_ARRAYS ? new Object2ObjectArrayMap<>(most) : new LinkedHashMap<>();
    }

    boolean isTimestamp() {
        return form == Form.INSTANT || form == Form.LOCAL_TIME;
    }

    /** For two stray columns with one name. */
    Cell and(Cell other) {
        return equals(other) ? this : new Cell(text + ", " + other.text, form);
    }
}
