package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.Database;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Lets SQL read pages as they arrive. Each scan gives the rows of one file, and the next goes on from there. */
final class PageScan implements DuckDBTableFunction<Boolean, Boolean, Boolean> {
    /** Of its plain values. A dozen files are in memory while they are written, and a reader may hold one whole. */
    private static final long BYTES_A_FILE = 64 << 20;

    private static final int MONEY_DIGITS = 38;
    private static final VarHandle DATA = Database.memoryOf(DuckDBWritableVector.class, "data");
    private static final VarHandle NOT_NULL = Database.memoryOf(DuckDBWritableVector.class, "validity");

    private final List<Column> columns;
    private final Iterator<TablePage> pages;
    private @Nullable TablePage page;
    private int rowsLeft;
    private long bytes;
    private @Nullable RuntimeException failure;

    PageScan(List<Column> columns, Iterator<TablePage> pages) {
        this.columns = columns;
        this.pages = pages;
    }

    boolean hasRows() {
        while (rowsLeft == 0 && pages.hasNext()) {
            page = pages.next();
            rowsLeft = page.rows();
        }
        return rowsLeft > 0;
    }

    /** Throws what the pages threw, of which DuckDB would keep only a garbled text. */
    void run(Runnable statement) {
        bytes = 0;
        try {
            statement.run();
        } catch (RuntimeException e) {
            throw failure == null ? e : failure;
        }
    }

    @Override
    public Boolean bind(DuckDBTableFunctionBindInfo result) throws SQLException {
        for (Column column : columns) {
            try (DuckDBLogicalType type = switch (column.type()) {
                case NUMBER -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
                case DAY -> DuckDBLogicalType.of(DuckDBColumnType.DATE);
                case TIME -> DuckDBLogicalType.of(DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
                case MONEY -> DuckDBLogicalType.decimal(MONEY_DIGITS, 0);
                case TEXT -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
            }) {
                result.addResultColumn(column.name(), type);
            }
        }
        return true;
    }

    @Override
    public Boolean init(DuckDBTableFunctionInitInfo scan) {
        return true;
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
        try {
            if (bytes >= BYTES_A_FILE || !hasRows() || page == null) {
                return 0;
            }
            int rows = (int) Math.min(rowsLeft, chunk.capacity());
            for (int column = 0; column < columns.size(); column++) {
                fill(page, column, rows, chunk.vector(column));
            }
            rowsLeft -= rows;
            return rows;
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    /** Numbers go straight into the vector, as DuckDB's C API lays them out. The driver's setters take a lock for each. */
    private void fill(TablePage from, int column, int rows, DuckDBWritableVector vector) {
        ByteBuffer values = ((ByteBuffer) DATA.get(vector)).duplicate().clear().order(ByteOrder.nativeOrder());
        Column.Type type = columns.get(column).type();
        bytes += (long) rows * Long.BYTES;
        if (type == Column.Type.TEXT) {
            vector.setStringUtf8Batch(0, texts(from, column, rows));
            return;
        }
        MemorySegment.ofBuffer(((ByteBuffer) NOT_NULL.get(vector)).duplicate().clear())
                .fill((byte) -1);
        for (int row = 0; row < rows; row++) {
            if (type == Column.Type.MONEY) {
                putMoney(from.money(column), values);
            } else if (type == Column.Type.DAY) {
                values.putInt(Math.toIntExact(from.number(column)));
            } else {
                values.putLong(Math.multiplyExact(from.number(column), type == Column.Type.TIME ? 1000 : 1));
            }
        }
    }

    private static void putMoney(BigInteger micros, ByteBuffer values) {
        long low = micros.longValue();
        if (micros.bitLength() < Long.SIZE) {
            values.putLong(low).putLong(low >> 63);
        } else if (new BigDecimal(micros).precision() <= MONEY_DIGITS) {
            values.putLong(low).putLong(micros.shiftRight(Long.SIZE).longValue());
        } else {
            throw new IllegalArgumentException(micros + " micros have more than " + MONEY_DIGITS + " digits");
        }
    }

    private byte[][] texts(TablePage from, int column, int rows) {
        byte[][] texts = new byte[rows][];
        String last = null;
        for (int row = 0; row < rows; row++) {
            String text = from.text(column);
            texts[row] = text.equals(last) ? texts[row - 1] : text.getBytes(UTF_8);
            bytes += texts[row].length;
            last = text;
        }
        return texts;
    }
}
