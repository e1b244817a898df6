package clickledger.core.replica;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatGate;
import clickledger.core.io.Header;
import clickledger.core.io.Wire;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.KeyRange;
import clickledger.core.model.ShardMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** All that a replica may know of the world. Its futures, and those of {@link #shards}, complete on the loop. */
public interface ReplicaContext extends Mends {
    int MAX_ENTRY_BYTES = 16 << 20;

    ShardId shard();

    int node();

    ClusterSpec spec();

    /** The map as this node knows it. It may guide a leader, but what a log entry does must follow from the log alone. */
    default ShardMap shardMap() {
        return spec().initialMap();
    }

    /** The keys that this click or ledger shard was founded with. */
    default KeyRange initialRange() {
        return spec().initialMap().rangeOf(shard());
    }

    Loop loop();

    FileStore files();

    Shards shards();

    default int maxEntryBytes() {
        return MAX_ENTRY_BYTES;
    }

    /**
     * Appends an entry of at most {@link #maxEntryBytes}, in the order of the calls, and gives the result of {@link Replica#apply}.
     * Fails with {@code NOT_LEADER} if it was certainly not stored, and otherwise with {@code UNKNOWN}. Either ends the
     * lead, so no entry is stored without those that this leader proposed before it.
     */
    CompletableFuture<Object> propose(byte[] entry);

    /** Proposes a record as {@link Wire} encodes it, unless it holds something that some node may not be able to read. */
    default CompletableFuture<Object> log(Object entry) {
        byte[] bytes = Wire.encode(entry);
        Header header = Header.read(bytes, 0);
        return header.version() <= formatVersion()
                ? propose(bytes)
                : CompletableFuture.failedFuture(new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        header.id() + " needs format version " + header.version()
                                + "; an operator must finish the upgrade first"));
    }

    /**
     * The newest {@link clickledger.core.io.FormatVersion} that may be logged or sent. It only rises, and replicas learn of
     * that at different times, so it may steer what a leader proposes but never how an entry is applied.
     */
    int formatVersion();

    default boolean allows(FormatGate gate) {
        return gate.isOpenAt(formatVersion());
    }

    /** Completes once this replica, as leader, has applied all that was committed before the call (ReadIndex). */
    CompletableFuture<Done> readBarrier();

    /**
     * Hands the checkpoint over. The host stores it and trims the log once other replicas have made the same, so a restart
     * may still begin at an earlier one. Its files must be finished. One save at a time; a file that only earlier
     * checkpoints name may be deleted once the future completes. The host puts off the deletion of one that it still needs.
     */
    CompletableFuture<Done> save(Checkpoint checkpoint);

    /** Has the digest compared with the other replicas' within seconds. If they contradict it, this replica's state is made again. */
    default void report(StateDigest digest) {}

    /**
     * Completes once the {@link StateDigest.Output outputs} that were reported up to this log index may be shown or sent. That takes
     * a {@link Quorum}, or else the word of every replica that serves and can still make them.
     */
    default CompletableFuture<Done> verified(long index) {
        return CompletableFuture.completedFuture(Done.DONE);
    }

    /** Whether this replica starts again because others contradicted it, so that it may have answered wrongly before. */
    default boolean replaysAfterDispute() {
        return false;
    }

    /**
     * Copies a finished file from a node's replica of this shard into {@link #files}, verified and durable.
     *
     * @param mayStore asked once, on any thread, when all bytes are here. If it says no, the fetch fails and replaces nothing
     */
    CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore);

    /**
     * Copies those of a checkpoint's files into {@link #files} that are not there yet, from any replica of the parent or of this shard.
     * It answers with those that none of them gave, but for files of closed days that the parent has lost too.
     *
     * @param urgent whether the parent has fenced. It then keeps the files whatever it is asked later. If it began to copy before, it
     *     may also use the disk's reserve
     */
    default CompletableFuture<List<FileRef>> inherit(ShardId parent, List<FileRef> files, boolean urgent) {
        throw new UnsupportedOperationException();
    }

    /** Deletes what {@link #inherit} has copied, unless any of that was urgent. */
    default CompletableFuture<Done> disinherit() {
        throw new UnsupportedOperationException();
    }

    /** If another replica has a checkpoint at this index or a later one, this one stops, and starts again from a copy of that. */
    default CompletableFuture<Done> skipToCheckpoint(long index) {
        throw new UnsupportedOperationException();
    }

    /** The nodes whose replicas vote now. */
    List<Integer> voters();

    /** The round trip to the nearest majority of the voters that answer, or 0 if it is not known. It only guides speed. */
    default long majorityRoundTripMs() {
        return 0;
    }

    /**
     * The cluster time, if this node's wall clock is within 2 s of a majority of this shard's replicas'. A leader without one stamps
     * nothing, and is made to step down. Unused on the manual clock.
     */
    OptionalLong trustedNowMs();

    /** How far the cluster time is behind this node's wall clock, after a leap or a long stop; otherwise 0. */
    long clockLagMs();

    /** The time of the snapshot that the cluster was restored from, until this node has heard that the gap is accepted. */
    default OptionalLong openGapFromMs() {
        return OptionalLong.empty();
    }

    /** Whether this replica has started without a sound copy of the file, so that stopping for it again would not help. */
    default boolean hasGivenUpOn(String file) {
        return false;
    }

    /** Whether free disk has fallen to the reserve that is kept for sealing. */
    boolean diskLow();
}
