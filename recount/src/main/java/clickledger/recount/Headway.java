package clickledger.recount;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.QueryProgress;
import org.jspecify.annotations.Nullable;

/**
 * Shows another thread whether a thread that recounts gets anywhere. That is told by the blocks of files that it has read or written, and
 * the rows that DuckDB has processed. CPU time would not do, since DuckDB spins while it waits.
 */
public final class Headway {
    private static final ThreadLocal<@Nullable Headway> WATCHED = new ThreadLocal<>();

    private final AtomicLong steps = new AtomicLong();
    private volatile @Nullable Statement running;

    /** What is done with a statement, from its start to its last row. */
    interface Work {
        void run() throws SQLException;
    }

    private Headway() {}

    /** For the rest of the thread's life. */
    public static Headway watchThisThread() {
        Headway headway = new Headway();
        WATCHED.set(headway);
        return headway;
    }

    /** Equals an earlier mark only if the thread has stood still since. It may block for as long as the thread does. */
    public Object mark() {
        Statement statement = running;
        try {
            return List.of(steps.get(), Objects.toString(statement == null ? null : progressOf(statement)));
        } catch (SQLException _) {
            // The statement has just ended.
            return steps.get();
        }
    }

    private static @Nullable QueryProgress progressOf(Statement statement) throws SQLException {
        return ((DuckDBPreparedStatement) statement).getQueryProgress();
    }

    static void during(Statement statement, Work work) throws SQLException {
        Headway headway = WATCHED.get();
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
            headway.steps.incrementAndGet();
        }
    }

    /** A block of a file is read or written, or a row of a result has come. */
    static void step() {
        Headway headway = WATCHED.get();
        if (headway != null) {
            headway.steps.incrementAndGet();
        }
    }
}
