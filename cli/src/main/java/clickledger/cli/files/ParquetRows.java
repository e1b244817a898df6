package clickledger.cli.files;

import clickledger.recount.Database;
import clickledger.recount.EngineException;
import clickledger.recount.Limits;
import clickledger.server.http.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** A Parquet file's rows, in their order and counted from 1. Each value becomes text, so the rules are those of the other formats. */
final class ParquetRows implements RowSource, AutoCloseable {
    private static final Limits LIMITS = new Limits(2, 2L << 30, 0);
    private static final Pattern EXACT_AS_TEXT =
            Pattern.compile("U(TINY|SMALL|BIG)INT|UINTEGER|U?HUGEINT|DOUBLE|\"NULL\"");
    private static final List<String> TIMES = List.of("event_time", "received_at", "service_period");

    /** Only {@code export --clicks} has all of these. Its ids are stored ones, whatever they look like. */
    private static final List<String> EXPORTED = List.of("received_at", "change", "clicks_delta", "cost_delta_micros");

    /** @param name the field's, or a stray's own */
    private record Column(String name, String sql, Cell.Form form) {}

    private final WantedFields fields;
    private final LongConsumer onRowsRead;
    private final Database database;
    private final String table;
    private final long count;
    private final List<Column> columns = new ArrayList<>();
    private final List<String> unread = new ArrayList<>();
    private long row;

    ParquetRows(Path file, WantedFields fields, LongConsumer onRowsRead) throws IOException {
        if (Files.size(file) == 0) {
            throw new IOException(Files.isRegularFile(file) ? "it is empty" : "Parquet can't be read from a pipe");
        }
        this.fields = fields;
        this.onRowsRead = onRowsRead;
        table = Database.parquet(List.of(file));
        database = new Database(LIMITS, Path.of(""));
        try {
            database.execute("SET preserve_insertion_order = true");
            chooseColumns(namesIn(file));
            count = database.number("SELECT count(*) FROM " + table);
            ParquetDamage.refuse(file);
        } catch (EngineException e) {
            database.close();
            throw new IOException("it is not valid Parquet: " + e.getMessage(), e);
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    long count() {
        return count;
    }

    @Override
    public void read(Listener listener) throws IOException {
        unread.forEach(listener::ignored);
        String values = columns.stream().map(Column::sql).collect(Collectors.joining(", "));
        try {
            database.streamChunks("SELECT " + values + " FROM " + table, count, chunk -> take(chunk, listener));
        } catch (EngineException e) {
            throw new IOException("it can't be read past row " + row + ": " + e.getMessage(), e);
        }
    }

    @Override
    public boolean commaGroupsDigits() {
        return false;
    }

    @Override
    public void close() {
        database.close();
    }

    /** As they are written. A query would rename those that are there twice. */
    private List<String> namesIn(Path file) {
        List<String> names = new ArrayList<>();
        long[] nested = {0};
        database.query(
                "SELECT name, num_children FROM parquet_schema(" + Database.pattern(file) + ") OFFSET 1", node -> {
                    if (nested[0] == 0) {
                        names.add(node.getString(1));
                    } else {
                        nested[0]--;
                    }
                    nested[0] += node.getLong(2);
                });
        return names;
    }

    private void chooseColumns(List<String> names) throws IOException {
        List<String> types = new ArrayList<>();
        database.query("DESCRIBE FROM " + table, column -> types.add(column.getString("column_type")));
        Cell.Form ofTexts = names.containsAll(EXPORTED) ? Cell.Form.EXACT : Cell.Form.STRING;
        Map<String, String> written = new HashMap<>();
        for (int place = 0; place < names.size(); place++) {
            String name = names.get(place);
            String field = fields.named(name);
            String value = "#" + (place + 1);
            String earlier = field == null ? null : written.put(field, name);
            if (earlier != null) {
                throw new IOException("it has the column " + field + " twice, as " + Values.quote(earlier) + " and "
                        + Values.quote(name) + "; rename one");
            } else if (field != null) {
                columns.add(column(field, value, types.get(place), ofTexts));
            } else {
                unread.add(name);
                if (fields.isStray(name)) {
                    columns.add(new Column(name, value + "::VARCHAR", Cell.Form.STRAY));
                }
            }
        }
        for (String field : fields.required) {
            if (!written.containsKey(field)) {
                throw new IOException("it has no column " + field);
            }
        }
    }

    private static Column column(String field, String value, String type, Cell.Form ofTexts) throws IOException {
        String text = value + "::VARCHAR";
        if (type.equals("VARCHAR") || type.equals("UUID")) {
            return new Column(field, text, ofTexts);
        }
        if (type.matches("(TINY|SMALL|BIG)INT|INTEGER")) {
            return new Column(field, value + "::BIGINT", Cell.Form.PLAIN);
        }
        if (EXACT_AS_TEXT.matcher(type).matches() || (type.equals("DATE") && TIMES.contains(field))) {
            return new Column(field, text, Cell.Form.PLAIN);
        }
        if (type.matches("DECIMAL\\(\\d+,\\d+\\)")) {
            // As text, 250.000 would have two readings.
            return new Column(field, "regexp_replace(" + text + ", '\\.0+$', '')", Cell.Form.PLAIN);
        }
        if (type.matches("TIMESTAMP[\\w ]*") && TIMES.contains(field)) {
            // A cast would round, where the other formats cut off.
            String ms = type.endsWith("_NS") ? "epoch_ns(" + value + ") // 1000000" : "epoch_us(" + value + ") // 1000";
            boolean hasZone = type.contains("TZ") || type.endsWith("TIME ZONE");
            return new Column(
                    field,
                    "if(" + value + " IS NULL, NULL, coalesce(" + ms + ", " + Times.INFINITY + "))::BIGINT",
                    hasZone ? Cell.Form.INSTANT : Cell.Form.LOCAL_TIME);
        }
        throw new IOException("its column " + field + " has the type " + type + "; write it as "
                + (TIMES.contains(field) ? "a timestamp" : "text or as a 64-bit integer"));
    }

    /** DuckDB's memory is valid only until its next chunk. */
    private void take(DuckDBDataChunkReader chunk, Listener listener) {
        int rows = (int) chunk.rowCount();
        List<IntFunction<@Nullable String>> texts = new ArrayList<>();
        long chars = 0;
        for (int place = 0; place < columns.size(); place++) {
            DuckDBReadableVector vector = chunk.vector(place);
            if (vector.getType() == DuckDBColumnType.BIGINT) {
                long[] numbers = new long[rows];
                BitSet nulls = new BitSet();
                Arrays.setAll(numbers, i -> vector.getLong(i, 0));
                IntStream.range(0, rows).filter(vector::isNull).forEach(nulls::set);
                texts.add(i -> nulls.get(i) ? null : Long.toString(numbers[i]));
                chars += (long) Long.BYTES * rows;
            } else {
                @Nullable String[] values = new String[rows];
                for (int i = 0; i < rows; i++) {
                    String value = vector.isNull(i) ? null : vector.getString(i);
                    values[i] = value;
                    chars += value == null ? 1 : value.length();
                }
                texts.add(i -> values[i]);
            }
        }
        long first = row + 1;
        row += rows;
        onRowsRead.accept(row);
        listener.apart(rows, (int) Math.min(chars, Integer.MAX_VALUE / 2), each -> {
            for (int i = 0; i < rows; i++) {
                each.row(first + i, cells(texts, i), null);
            }
        });
    }

    private Map<String, Cell> cells(List<IntFunction<@Nullable String>> texts, int i) {
        Map<String, Cell> cells = Cell.mapOf(columns.size());
        for (int place = 0; place < columns.size(); place++) {
            Column column = columns.get(place);
            String value = texts.get(place).apply(i);
            if (column.form == Cell.Form.STRAY) {
                cells.merge(column.name, new Cell(value == null ? "" : value, column.form), Cell::and);
            } else {
                WantedFields.putTyped(cells, column.name, value == null ? null : new Cell(value, column.form));
            }
        }
        return cells;
    }
}
