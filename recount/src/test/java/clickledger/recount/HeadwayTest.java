package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.duckdb.DuckDBColumnType.BIGINT;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadwayTest {
    private static final int CHUNKS = 1000;
    private static final int ROWS_A_CHUNK = 2048;

    private final Semaphore chunks = new Semaphore(0);
    private final CompletableFuture<RecountProgress> watched = new CompletableFuture<>();

    /** Only DuckDB's own thread is held up. The caller's spins meanwhile, so its CPU time would pass for headway. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongStatementShowsHeadwayOnlyWhileItGetsRows(boolean beginsAScript, @TempDir Path folder)
            throws InterruptedException {
        CompletableFuture<Boolean> isHeld = new CompletableFuture<>();
        Thread caller = Thread.ofPlatform().start(() -> scan(folder, beginsAScript, isHeld));
        try {
            RecountProgress headway = watched.join();
            isHeld.join();
            Set<Long> marks = new HashSet<>();
            for (int round = 0; round < 2; round++) {
                AtomicReference<Long> last = new AtomicReference<>();
                await().atMost(Duration.ofMinutes(1))
                        .during(Duration.ofMillis(500))
                        .until(() -> Objects.equals(last.getAndSet(headway.work()), headway.work()));
                marks.add(last.get());
                chunks.release(20);
                await().atMost(Duration.ofMinutes(1)).until(() -> !marks.contains(headway.work()));
            }
            assertThat(caller.isAlive()).isTrue();
        } finally {
            chunks.release(CHUNKS);
            caller.join();
        }
    }

    private void scan(Path folder, boolean beginsAScript, CompletableFuture<Boolean> isHeld) {
        Thread caller = Thread.currentThread();
        watched.complete(RecountProgress.watchThisThread());
        try (Database database = new Database(new Limits(2, 256 << 20, 0), folder)) {
            Path file = folder.resolve("rows.parquet");
            database.execute("COPY (FROM range(%d)) TO %s (ROW_GROUP_SIZE %d)"
                    .formatted(CHUNKS * ROWS_A_CHUNK, Database.literal(file), 100 * ROWS_A_CHUNK));
            database.define(
                    "slow",
                    BIGINT,
                    (_, _) -> {
                        if (Thread.currentThread().equals(caller)) {
                            isHeld.join();
                        } else {
                            isHeld.complete(true);
                            chunks.acquireUninterruptibly();
                        }
                    },
                    BIGINT);
            String count = "SELECT count(slow(range)) FROM " + Database.pattern(file);
            if (beginsAScript) {
                database.execute("-- It's slow; wait.\nCREATE TABLE \"a;b\" AS " + count + "; SELECT 'it''s; over';\n");
            } else {
                database.number(count);
            }
        }
    }
}
