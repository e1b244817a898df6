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
        /** All its rows, which says nothing of those before them. */
        SAME_HERE,
        /** Neither it, nor the earlier span that it undoes. */
        NOTHING_TO_UNDO,
        /** It is too long ago to tell. */
        FORGOTTEN,
        OTHER
    }

    /** Rows at consecutive positions of one history: an entry of its log, or a segment of its archive. */
    interface Span {
        long rows();

        /** That of its first row, by which spans of several folders are put in order; or 0 if rows have none. */
        default long firstPosition() {
            return 0;
        }

        /** Whether it shows by itself that it was committed, and took effect. */
        boolean isCommitted();

        /** How many of the spans before it may still have been in flight when it was logged. */
        default int unprovenBefore() {
            return 0;
        }

        /** Whether a later span of its history shows that too, if that was logged once it was no longer in flight. */
        default boolean isProvenByLaterSpans() {
            return true;
        }

        /**
         * What an operator is to do if the shard lacks it, because no request can store it again.
         *
         * @param undoing the later spans of its history for which the shard has {@link Presence#NOTHING_TO_UNDO}
         */
        default @Nullable String byHand(List<Span> undoing) {
            return null;
        }

        CompletableFuture<Presence> findIn(Leader leader);

        /** The names of the files that {@link #requests} reads. */
        default List<String> files() {
            return List.of();
        }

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
        public List<Request<?>> requests(FileStore files, boolean committed) {
            return List.of(request);
        }
    }

    /** Nothing for a record that is no write. A record is a log's command, or one that {@link #archive} gave. */
    Optional<Span> decode(byte[] record);

    /** The rows in one file of a segment of the archive, when what listed it is lost. */
    default Optional<Span> unlisted(String name, byte[] content) {
        return Optional.empty();
    }

    /**
     * A record for each segment of a checkpoint's archive, in order, in groups that are read on demand.
     *
     * @param next a checkpoint of the shard's history. Segments that it is sure to have may be left out
     */
    List<Function<FileStore, List<byte[]>>> archive(Checkpoint dropped, @Nullable Checkpoint next);
}
