package clickledger.recount;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.QueryProgress;
import org.jspecify.annotations.Nullable;

/**
 * Shows another thread how far a thread that recounts has got. That is told by the blocks of files that it has read or written, and
 * the rows that DuckDB has processed. CPU time would not do, since DuckDB spins while it waits.
 */
public final class RecountProgress {
    /** Its unit is 64 KiB that are read in a row, or one row of a result. */
    static final int BLOCK = 1;

    /** A small read or write, which may take a seek. */
    static final int PAGE = 10;

    private static final int STATEMENT = 100;
    private static final int ROWS_A_UNIT = 100;

    private static final ThreadLocal<@Nullable RecountProgress> WATCHED = new ThreadLocal<>();

    private final AtomicLong steps = new AtomicLong();
    private volatile @Nullable Statement running;

    /** What the watching thread saw last. */
    private @Nullable Statement seen;

    private long seenRows;
    private long rows;

    /** What is done with a statement, from its start to its last row. */
    interface Work {
        void run() throws SQLException;
    }

    private RecountProgress() {}

    /** For the rest of the thread's life. */
    public static RecountProgress watchThisThread() {
        RecountProgress headway = new RecountProgress();
        WATCHED.set(headway);
        return headway;
    }

    /** Work for other threads, whose steps count as this one's. */
    static Runnable shared(Runnable work) {
        RecountProgress headway = WATCHED.get();
        return () -> {
            WATCHED.set(headway);
            work.run();
        };
    }

    /** The work done so far. For one watching thread, which it may block for as long as the watched one is blocked. */
    public long work() {
        Statement statement = running;
        if (statement != null) {
            long processed = rowsOf(statement);
            long before = statement.equals(seen) ? seenRows : 0;
            seen = statement;
            seenRows = Math.max(processed, 0);
            rows += Math.max(0, seenRows - before);
        }
        return steps.get() + rows / ROWS_A_UNIT;
    }

    private static long rowsOf(Statement statement) {
        try {
            QueryProgress progress = ((DuckDBPreparedStatement) statement).getQueryProgress();
            return progress == null ? 0 : progress.getRowsProcessed();
        } catch (SQLException _) {
            // The statement has just ended.
            return 0;
        }
    }

    static void during(Statement statement, Work work) throws SQLException {
        RecountProgress headway = WATCHED.get();
        if (headway == null) {
            work.run();
            return;
        }
        Statement outer = headway.running;
        headway.running = statement;
        try {
            work.run();
        } finally {
            headway.running = outer;
            headway.steps.addAndGet(STATEMENT);
        }
    }

    static void step(int units) {
        RecountProgress headway = WATCHED.get();
        if (headway != null) {
            headway.steps.addAndGet(units);
        }
    }
}
