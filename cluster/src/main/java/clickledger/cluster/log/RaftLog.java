package clickledger.cluster.log;

import clickledger.core.replica.Done;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** The durable writes of one Raft member. Its methods and callbacks run on the node's loop, and none waits. */
public interface RaftLog {
    MemberId self();

    /** What the log held when it was opened, all of it durable and marked. Its payloads are {@link LogPayload}s. Asked once. */
    DurableState takeStored();

    /**
     * Lets writes begin.
     *
     * @param onSynced hears how many of this object's writes are durable and marked
     * @param onFailure hears once that the log must be closed and opened again: a write failed, or a peer has shown that the
     *     log is not to be believed
     */
    void start(LongConsumer onSynced, Consumer<Throwable> onFailure);

    /** Starts a write, whose payloads are {@link LogPayload}s. Those that come during one sync share the next. */
    void write(Write write);

    /** The least room that a sync takes. */
    int syncBytes();

    /** For how long the oldest write that is not durable has waited, or zero. */
    long unsyncedForMs();

    /** Whether it has a boot mark, from its start or since a {@link Write.Proven}. For any thread. */
    boolean isProven();

    /** Whether it began proven by the boot mark of an earlier process, which knows nothing of other hosts. */
    default boolean mayHaveRunElsewhere() {
        return false;
    }

    /** Those of this shard that this machine has run, but for the logs that it has deleted on purpose. */
    List<Long> undeletedIncarnations();

    /** Whether Raft messages may go to that node and come from it: it has returned its mark for this log, and that is covered. */
    boolean isVouchedForBy(int node);

    /** Whether that node holds a mark of this run. If not, it is told as soon as the run has synced a record. */
    boolean isRunKnownTo(int node);

    /** How far it has come. It goes with each message, so whoever relies on a promise also knows the mark that covers it. */
    Mark mark();

    /** Takes note of the mark that came with another member's message. */
    void heard(MemberId member, Mark mark);

    /** Takes note that the shard lacks a leader, and that a candidate has asked for the vote of another of this node's logs. */
    default void missed(long incarnation) {}

    /** The highest index up to {@code index} at which a trim would free a file, if there is one. */
    OptionalLong trimPoint(long index);

    /** Lets go of the entries up to one that a durable checkpoint covers. Files are freed only up to a {@link #trimPoint}. */
    void trim(Base base);

    /** While its disk lacks room, it keeps no trimmed files to write over. */
    void setLacksRoom(boolean lacks);

    /**
     * Reads the log through. If it is damaged, the log fails.
     *
     * @param pace is told the bytes of each piece, and says when to go on
     */
    CompletableFuture<Done> scrub(IntFunction<CompletableFuture<Done>> pace);

    /** Gives up this incarnation for good, because another member has shown that it forgot something, or has replaced it. */
    void disown(String why);

    /** Completes once nothing touches its files any more. Writes that are not durable by then may be lost. */
    CompletableFuture<Done> close();
}
