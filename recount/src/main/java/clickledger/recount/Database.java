package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;

/**
 * A throwaway embedded DuckDB, held to its limits, which loads nothing from the network. Its SQL may name values as
 * <code>${name}</code>. An interrupt of the calling thread stops it before the next statement.
 */
public final class Database implements AutoCloseable {
    /** Takes one row of a result. */
    public interface RowReader {
        void read(ResultSet row) throws SQLException;
    }

    /** The values are in the table once this is closed. */
    record Column(Connection connection, DuckDBAppender appender) implements AutoCloseable {
        void append(long[] values) {
            try {
                appender.beginRow().append(values).endRow();
            } catch (SQLException e) {
                throw failure(e);
            }
        }

        @Override
        public void close() {
            try (connection;
                    appender) {
                // Closing alone would hide a failure to store the last values.
                appender.flush();
            } catch (SQLException e) {
                throw failure(e);
            }
        }
    }

    private static final Pattern NAME = Pattern.compile("\\$\\{(\\w+)}");

    private final DuckDBConnection connection;
    private final Map<String, String> values = new HashMap<>();

    public Database(Limits limits, Path spillFolder) {
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("threads", Integer.toString(limits.threads()));
        settings.setProperty("memory_limit", limits.memoryBytes() + "B");
        settings.setProperty("temp_directory", spillFolder.toString());
        settings.setProperty("preserve_insertion_order", "false");
        settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        try {
            connection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
        } catch (SQLException e) {
            throw failure(e);
        }
        UnpackedLibrary.delete();
        // As a connection property, this one is ignored.
        execute("SET max_temp_directory_size = '" + limits.spillBytes() + "B'");
        // Each file is read once or twice from start to end, and the page cache holds it anyway.
        execute("SET enable_external_file_cache = false");
        // With the default, the other threads stall while Java reads a result.
        execute("SET streaming_buffer_size = '16MB'");
    }

    /** The text of a SQL file of this package. */
    public static String script(String name) {
        try (InputStream in = Objects.requireNonNull(Database.class.getResourceAsStream(name + ".sql"), name)) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static String literal(Object text) {
        return "'" + text.toString().replace("'", "''") + "'";
    }

    /** A file pattern that matches this file alone. */
    public static String pattern(Path file) {
        return literal(file.toString().replaceAll("[*?\\[]", "[$0]"));
    }

    /** A table of the rows of at least one file, wherever they lie and whatever their folders are called. */
    public static String parquet(Collection<Path> files) {
        return files.stream()
                .map(Database::pattern)
                .collect(joining(", ", "read_parquet([", "], hive_partitioning = false)"));
    }

    /** Gives a name a number, or a piece of SQL. */
    public void set(String name, Object value) {
        values.put(name, value instanceof Long ? "(" + value + "::BIGINT)" : value.toString());
    }

    public void execute(String sql) {
        try (Statement statement = statement()) {
            statement.execute(expand(sql));
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    public void query(String sql, RowReader reader) {
        try (Statement statement = statement();
                ResultSet rows = statement.executeQuery(expand(sql))) {
            while (rows.next()) {
                reader.read(rows);
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Gives the values of a result that has one {@code BIGINT} column, in chunks, with far less work a row than {@link #query}. */
    void stream(String sql, Consumer<long[]> into) {
        requireRunning();
        try (DuckDBPreparedStatement statement = connection.prepare(expand(sql));
                DuckDBChunkedResult result = statement.query()) {
            while (result.nextChunk()) {
                DuckDBReadableVector column = result.chunk().vector(0);
                long[] values = new long[(int) column.rowCount()];
                Arrays.setAll(values, column::getLong);
                into.accept(values);
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** Opens a table of one {@code BIGINT[]} column for writing, also while a result is being read. */
    Column appendTo(String table) {
        try {
            DuckDBConnection own = connection.duplicate();
            return new Column(own, own.createAppender(table));
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    /** The one value of a query's result. */
    public long number(String sql) {
        long[] value = new long[1];
        query(sql, row -> value[0] = row.getLong(1));
        return value[0];
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    private Statement statement() throws SQLException {
        requireRunning();
        return connection.createStatement();
    }

    private static void requireRunning() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("the recount was stopped");
        }
    }

    private String expand(String sql) {
        return NAME.matcher(sql)
                .replaceAll(name ->
                        Matcher.quoteReplacement(Objects.requireNonNull(values.get(name.group(1)), name.group())));
    }

    private static IllegalStateException failure(SQLException cause) {
        String firstLine =
                String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
        return new IllegalStateException("DuckDB: " + firstLine, cause);
    }
}
