package clickledger.core.clicks.ids;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.StateDigest;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A click shard's attempts and verdicts, in segments, and the exact index of their ids. Call it on the loop, with
 * stamps that never go back. Its answers depend on the calls alone, never on memory or on which files are written yet.
 * It owns the files whose names start with {@code ids-}, and deletes them itself.
 */
public interface IdIndex extends AutoCloseable {
    /** How the names of its files begin. */
    String FILE_PREFIX = "ids-";

    int MAX_JOINED_BYTES = 6 << 20;

    /** How long after its stamp {@link #history} still finds an attempt. */
    long HISTORY_MS = 62 * BillingCalendar.DAY_MS;

    /** Opens indexes. */
    interface Factory {
        /** Starts from an {@link IdCheckpoint#state}, or empty. */
        IdIndex open(ClusterSpec spec, FileStore files, ArchivedRows archive, byte @Nullable [] state);

        /** For an index that is to open at once from a state that is not known yet. */
        default Warming warm(ClusterSpec spec, FileStore files) {
            return (archive, state) -> open(spec, files, archive, state);
        }

        /** What sound replicas have alike in an {@link IdCheckpoint#state}. */
        List<StateDigest> digests(byte[] state);

        /** The files that such a state needs. */
        List<FileRef> files(byte[] state);

        /** Those of them that are of segments which end before the stamp, and have left the horizon. */
        default List<FileRef> filesBefore(byte[] state, long stampMs) {
            return List.of();
        }

        /** The position that the next row gets after such a state. */
        long nextPosition(byte[] state);

        /** The state of an index that knows nothing before this segment, which starts at this position. */
        byte[] stateBefore(long segment, long position);

        /**
         * Writes lost files of a checkpoint again from the archive. No index may be open on the store.
         * It blocks, and skips the files that are not the index's and those that it has no source for.
         *
         * @param uncheckedFromMs the decisions of segments that reach this stamp have yet to be compared with a recount
         */
        Restored restore(
                ClusterSpec spec,
                FileStore files,
                ArchivedRows archive,
                byte[] state,
                List<FileRef> lost,
                long uncheckedFromMs);
    }

    /** Does most of the work of opening an index beforehand, from earlier states of it. One call at a time. */
    interface Warming extends AutoCloseable {
        /** It reads the state's locators, so call it off the loop. */
        default void advanceTo(byte[] state) {}

        /** As {@link Factory#open}, whatever states it has seen. */
        IdIndex open(ArchivedRows archive, byte @Nullable [] state);

        /** Frees what no index has taken over. */
        @Override
        default void close() {}
    }

    /** The state to go on from. It names these other files in place of those that can't be made byte for byte. */
    record Restored(byte[] state, Map<FileRef, FileRef> replacements) {}

    /** What the rolled segments say of some attempts. It stays valid, whatever the index does meanwhile. */
    interface Probe {
        /**
         * The reads of files that it still needs, a few to a task. The tasks may run side by side on any threads, and must
         * have ended when the probe is looked up. That makes the reads which they have not made.
         */
        List<Runnable> reads();

        /** Whether they are a moment's work if the files are cached. */
        boolean needsFewReads();

        /** Whether its reads have included work that a repeat of its attempts is spared. */
        boolean hasPrepared();

        /** Spares its backfilled attempts their search, given what a lookup found at this position and stamp before a roll. */
        void believe(Repeats found);
    }

    /** What {@link #lookUp} found. It holds until the next call of the index. */
    interface Lookup {
        Repeats repeats();

        /** What {@link #find} would say of the id once the attempts are stored. {@code filed} only saves reads. */
        @Nullable
        KnownClick clickOf(String clickId, @Nullable FiledClick filed);
    }

    /** What can be found out about some ids' clicks before they are looked up. */
    interface ClickReads {
        /** If so, they are to be made off the loop. */
        boolean needFiles();

        /** For {@link Lookup#clickOf}. */
        Map<String, FiledClick> make();
    }

    /** The attempts of a log entry that was looked up, and is yet to be stored. */
    interface Unstored {
        /** Whether a valid one has this id. */
        boolean has(String clickId);
    }

    IdTable table();

    /** The position that the next attempt or verdict gets. */
    long nextPosition();

    /** The number of the open segment. */
    long openSegment();

    /**
     * Tells which attempts would be duplicates if they were stored next, with this stamp: the valid ones whose id had a
     * valid attempt stamped at most the horizon earlier, inclusive. Earlier rows among them count. It stores nothing.
     */
    Lookup lookUp(AttemptRows attempts, long stampMs);

    /** The same for attempts that are those of the probes, joined in order. */
    default Lookup lookUp(AttemptRows attempts, List<Probe> probes, long stampMs) {
        return lookUp(attempts, probes, stampMs, List.of());
    }

    /**
     * The same as if those entries were stored first, in the open segment. Their stamps must be within the horizon. If there
     * are any, neither they nor these attempts may be backfilled.
     */
    Lookup lookUp(AttemptRows attempts, List<Probe> probes, long stampMs, List<Unstored> ahead);

    /** For the lookups of later entries. So many verdicts follow the attempts. The array must not change. */
    Unstored unstored(AttemptRows attempts, int verdicts, long stampMs, Repeats repeats);

    /** Does the part of a lookup that no later attempt can change. Once the {@link #table} is built, it reads no locator and no row. The array must not change. */
    Probe probe(AttemptRows attempts);

    /** Makes the reads that a probe's tasks could not, and so throws the damage that its lookup would meet. */
    void finish(Probe probe);

    /**
     * Stores the attempts in the open segment. It looks up nothing and reads no file.
     *
     * @param repeats what {@link #lookUp} gives for them now, on this replica or another. A claim that the open
     *     segment disproves is ignored, alike on every replica
     * @param parsed is given all the attempts, a run at a time, with the places of the run's duplicates
     */
    void appendAttempts(AttemptRows attempts, long stampMs, Repeats repeats, BiConsumer<AttemptColumns, int[]> parsed);

    ClickReads readAhead(List<String> clickIds);

    void appendVerdict(FraudVerdict verdict, long stampMs);

    /** The id's click, if the id had a valid attempt stamped at most the horizon before {@code stampMs}. */
    @Nullable
    KnownClick find(String clickId, long stampMs);

    /** How many attempts and verdicts the open segment holds. */
    int openRows();

    /**
     * Whether so many more rows and bytes bring the open segment to a bound, so that it must be rolled after them.
     *
     * @param byteShare how much of the bounds on its bytes it may use, up to 1
     */
    boolean openIsFullWith(int rows, int bytes, double byteShare);

    /** How many bytes of rows a leader may join in one entry. Every replica keeps several buffers that grow with it. */
    default int maxJoinedBytes() {
        return MAX_JOINED_BYTES;
    }

    /**
     * Closes the open segment, which must not be empty. The next {@link #checkpoint} writes its files. If several
     * segments are still unwritten, this call writes the oldest, which bounds their memory.
     */
    RawSegment roll();

    /** Once in a large segment's last quarter, gives work for another thread that makes its {@link #roll} quick. It need not be run. */
    @Nullable
    Runnable prepareRoll();

    /** A rolled segment that the archive doesn't hold yet: the way to get it back after a restart. */
    RawSegment segment(long number);

    /** Lets go of what is too old at this stamp. It is cheap: call it for every entry, ticks too. */
    void expire(long stampMs);

    /**
     * Captures the index as it is now; the open segment must be empty. Run the result off the loop, while the index goes
     * on: it writes the locators that are still unwritten, and takes their ids into the table. It may also be dropped without being run.
     */
    Supplier<IdCheckpoint> checkpoint();

    /** Deletes the files that only checkpoints before this one, which is now durable, had named. */
    void checkpointSaved(IdCheckpoint checkpoint);

    /** A view of everything stored so far, the open segment included. It is cheap to take. */
    IdHistory history();

    /** The rolled segments that have a row stamped from {@code fromMs} to before {@code toMs}, in order. */
    List<DecidedSegment> segments(long fromMs, long toMs);

    /** The memory that the table and the segments take now. */
    long memoryBytes();

    @Override
    void close();
}
