package clickledger.cli.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a file's rows read on all cores, a chunk at a time. The chunks are then taken on one thread, in the order of the file. So the
 * result is that of reading the rows one by one.
 *
 * @param <C> hears one chunk
 */
final class ParallelRows<C extends RowSource.Listener> implements RowSource.Listener, AutoCloseable {
    private static final int CHUNK_CHARS = 256 << 10;
    private static final int MAX_CHARS_UNDER_WAY = 4 << 20;

    /** What a row costs, however short it is. */
    private static final int LEAST_CHARS = 64;

    private final Supplier<C> newChunk;
    private final Consumer<C> take;
    private final BooleanSupplier isUnfinished;
    private final ThreadFactory threads =
            Thread.ofPlatform().name("rows-", 0).daemon().factory();
    private final ExecutorService readers =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors(), threads);
    private final ExecutorService inOrder = Executors.newSingleThreadExecutor(threads);
    private final Semaphore room = new Semaphore(MAX_CHARS_UNDER_WAY);
    private List<Consumer<RowSource.Listener>> chunk = new ArrayList<>();
    private int chunkChars;
    private boolean hasThrown;
    private CompletableFuture<?> allDone = CompletableFuture.completedFuture(null);

    ParallelRows(Supplier<C> newChunk, Consumer<C> take, BooleanSupplier isUnfinished) {
        this.newChunk = newChunk;
        this.take = take;
        this.isUnfinished = isUnfinished;
    }

    @Override
    public void apart(int rows, int chars, Consumer<RowSource.Listener> reading) {
        chunk.add(reading);
        chunkChars += Math.max(rows * LEAST_CHARS, chars);
        if (chunkChars >= CHUNK_CHARS) {
            passOn();
        }
    }

    @Override
    public void row(long line, Map<String, Cell> cells, @Nullable String flaw) {
        apart(1, 0, listener -> listener.row(line, cells, flaw));
    }

    @Override
    public void badRow(long line, String problem) {
        apart(1, 0, listener -> listener.badRow(line, problem));
    }

    @Override
    public void note(long line, String remark) {
        apart(1, 0, listener -> listener.note(line, remark));
    }

    @Override
    public void ignored(String column) {
        apart(1, 0, listener -> listener.ignored(column));
    }

    /** It asks once the rows above are done, since a later look sees more of a change. */
    @Override
    public boolean isUnfinished() {
        startChunk();
        await();
        return isUnfinished.getAsBoolean();
    }

    @Override
    public void flush() {
        passOn();
    }

    /** Waits until all is done. */
    @Override
    public void close() {
        try (readers;
                inOrder) {
            if (!hasThrown) {
                startChunk();
                await();
            }
        }
    }

    private void passOn() {
        if (allDone.isCompletedExceptionally()) {
            await();
        }
        startChunk();
    }

    private void await() {
        try {
            allDone.join();
        } finally {
            hasThrown = allDone.isCompletedExceptionally();
        }
    }

    private void startChunk() {
        if (chunk.isEmpty()) {
            return;
        }
        List<Consumer<RowSource.Listener>> readings = chunk;
        int chars = Math.min(chunkChars, MAX_CHARS_UNDER_WAY);
        chunk = new ArrayList<>(readings.size());
        chunkChars = 0;
        room.acquireUninterruptibly(chars);
        allDone = CompletableFuture.supplyAsync(() -> read(readings), readers)
                .thenAcceptBothAsync(allDone, (read, _) -> take.accept(read), inOrder)
                .whenComplete((_, _) -> room.release(chars));
    }

    private C read(List<Consumer<RowSource.Listener>> readings) {
        C listener = newChunk.get();
        readings.forEach(reading -> reading.accept(listener));
        return listener;
    }
}
