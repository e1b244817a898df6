package clickledger.core.replica;

import clickledger.core.io.FileStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows in what a replica has dropped. If its shard has lost history, they may be the only copy of what was
 * confirmed. It is for any thread.
 */
public interface OrphanScanner {
    /** How requests reach the shard's leader. */
    interface Leader {
        <R> CompletableFuture<R> ask(Request<R> request);
    }

    /** What the shard's history has in a span's place. */
    enum Presence {
        /** All its rows, and so all that came before them. */
        SAME_ROWS,
        /** A last row with the same stamp and ids, which two histories may have by chance. */
        SAME_END,
        /** It is too long ago to tell. */
        FORGOTTEN,
        OTHER
    }

    /** Rows at consecutive positions of one history: an entry of its log, or a segment of its archive. */
    interface Span {
        long rows();

        /** Whether it shows by itself that it was committed. Any span that another one follows was committed too. */
        boolean isCommitted();

        CompletableFuture<Presence> findIn(Leader leader);

        /** The names of the files that {@link #requests} reads. */
        List<String> files();

        /**
         * The requests that store its rows again, in order. They are safe to repeat. It waits for the disk.
         *
         * @param committed whether the span is known to have been committed
         */
        List<Request<?>> requests(FileStore files, boolean committed);
    }

    /** One request, whose rows the shard is taken to lack. */
    record ReadyMade(Request<?> request, long rows, boolean isCommitted) implements Span {
        @Override
        public CompletableFuture<Presence> findIn(Leader leader) {
            return CompletableFuture.completedFuture(Presence.OTHER);
        }

        @Override
        public List<String> files() {
            return List.of();
        }

        @Override
        public List<Request<?>> requests(FileStore files, boolean committed) {
            return List.of(request);
        }
    }

    /** Nothing for a record that is no write. A record is a log's command, or one that {@link #archive} gave. */
    Optional<Span> decode(byte[] record);

    /**
     * A record for each segment of a checkpoint's archive, in order, in groups that are read on demand.
     *
     * @param next a checkpoint of the shard's history. Segments that it is sure to have may be left out
     */
    List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next);
}
