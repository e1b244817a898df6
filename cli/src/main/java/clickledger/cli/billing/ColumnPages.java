package clickledger.cli.billing;

import clickledger.blocks.ColumnPage;
import clickledger.client.ClickLedgerClient;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A long list's pages of columns. Each is fetched while the one before is in use, so it holds two at most. */
public final class ColumnPages implements Iterator<ColumnPage>, AutoCloseable {
    /** Gives the page at a cursor, or without one the first. */
    public interface Source {
        ColumnPage at(@Nullable String cursor) throws InterruptedException;
    }

    private final Source source;
    private final Predicate<ColumnPage> isLast;
    private @Nullable FutureTask<ColumnPage> next;

    /** {@code isLast} sees each page once, in order. */
    public ColumnPages(Source source, @Nullable String cursor, Predicate<ColumnPage> isLast) {
        this.source = source;
        this.isLast = isLast;
        next = fetch(cursor);
    }

    /** A list that ends where it has no further cursor. */
    public static ColumnPages of(ClickLedgerClient client, QueryString list) {
        return new ColumnPages(
                cursor -> new ColumnPage(download(client, list, cursor)), null, page -> page.nextCursor() == null);
    }

    public static byte[] download(ClickLedgerClient client, QueryString list, @Nullable String cursor) {
        return client.download(list.with("cursor", cursor).text(), ColumnPage.CONTENT_TYPE);
    }

    @Override
    public boolean hasNext() {
        return next != null;
    }

    @Override
    public ColumnPage next() {
        if (next == null) {
            throw new NoSuchElementException();
        }
        try {
            ColumnPage page = next.get();
            next = isLast.test(page) ? null : fetch(page.nextCursor());
            return page;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the command was stopped");
        }
    }

    @Override
    public void close() {
        if (next != null) {
            next.cancel(true);
        }
    }

    private FutureTask<ColumnPage> fetch(@Nullable String cursor) {
        FutureTask<ColumnPage> task = new FutureTask<>(() -> source.at(cursor));
        Thread.ofVirtual().name("fetch-page").start(task);
        return task;
    }
}
