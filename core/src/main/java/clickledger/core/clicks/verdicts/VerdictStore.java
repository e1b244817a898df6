package clickledger.core.clicks.verdicts;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.StateDigest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map from click id to that id's encoded verdicts, larger than memory. It keeps a value for at least {@link
 * #RETENTION_MS} after it was put. Every method is called on the replica's loop.
 */
public interface VerdictStore {
    /** How the names of its files begin. */
    String FILE_PREFIX = "histories-";

    /** No rule looks back further, so it doesn't matter when a replica drops an older value. */
    long RETENTION_MS = ClickRules.KEY_MEMORY_MS;

    /** The {@code waitingSinceMs} of an id that has no waiting void. */
    long NOT_WAITING = -1;

    /** Opens stores. */
    interface Factory {
        /** Starts from the state that {@link #flush} gave, or empty. */
        VerdictStore open(ReplicaContext context, byte @Nullable [] state, long stampMs);

        /** What sound replicas have alike in such a state. */
        List<StateDigest> digests(byte[] state);

        /** The files that such a state needs. */
        List<FileRef> files(byte[] state);

        /** Begins to make the lost files of a state again. No store may be open on the files. Null if none is its own. */
        @Nullable
        Rebuild rebuild(ClusterSpec spec, FileStore files, byte[] state, List<FileRef> lost);
    }

    /** Takes what was in lost files from a replay of the log. It blocks. */
    interface Rebuild extends AutoCloseable {
        /** The stamp of the first put that is lost. */
        long oldestMs();

        /** An empty store, for the replay to fill. */
        VerdictStore scratch();

        /** Tells it that all rows before this stamp are replayed, and whether it needs later ones. */
        boolean reached(long stampMs);

        Rebuilt finish();

        @Override
        void close();
    }

    /** A state with other files in place of the lost ones. Their bytes differ, and what is read from them doesn't. */
    record Rebuilt(byte[] state, Map<FileRef, FileRef> replacements) {}

    /** What a checkpoint holds of the store. */
    record Flushed(byte[] state, List<FileRef> files) {}

    /** Reads on any thread. It gives each id's value as it was when the reader was made, or a later one. */
    interface Reader {
        byte @Nullable [] get(String clickId);
    }

    default byte @Nullable [] get(String clickId) {
        return get(clickId, Lull.NONE);
    }

    byte @Nullable [] get(String clickId, Lull lull);

    Reader reader();

    /**
     * Finds on any thread the lull that spares an id the old files. All have one end. Null while the store is so small that an absent id
     * costs no read.
     *
     * @param stampMs nothing will be put with an earlier one
     */
    @Nullable
    Function<String, Lull> lulls(long stampMs);

    /**
     * Replaces the id's value.
     *
     * @param waitedSinceMs the {@code waitingSinceMs} of the value that this one replaces
     * @param waitingSinceMs the stamp of the id's latest waiting void
     */
    void put(String clickId, byte[] value, long stampMs, long waitedSinceMs, long waitingSinceMs);

    /** Keeps what is put up to the next freeze out of the {@link Factory#digests digests}, and all that it is merged into. */
    void leaveUncompared();

    /** Whether any void may be waiting at this stamp. If not, no click need ask {@link #mayBeWaiting}. */
    boolean anyWaiting(long stampMs);

    /** False only if no void waits for the packed id at {@code offset}. It reads no file. */
    boolean mayBeWaiting(byte[] packed, int offset);

    /** The same for each of these rows. Their reads of memory overlap, so many waiting voids cost a click little more than few. */
    BitSet mayBeWaiting(AttemptColumns rows);

    /** Whether the id's value may have been put at or after this stamp. It reads no older file. */
    boolean mayBePutSince(String clickId, long stampMs);

    /** The size of what was put since the last freeze. */
    long openBytes();

    /** Marks the present content, at no cost, and names it for {@link #flush}. */
    long freeze();

    /** Writes the content that was frozen as {@code generation}. One flush at a time, in the order of the freezes. */
    CompletableFuture<Flushed> flush(long generation, long stampMs);

    /** Deletes the files that are neither in use nor named by the checkpoint that was just saved. */
    void deleteObsolete(List<FileRef> checkpointFiles);
}
