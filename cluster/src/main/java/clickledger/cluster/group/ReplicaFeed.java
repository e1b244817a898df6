package clickledger.cluster.group;

import clickledger.cluster.log.LogPayload;
import clickledger.raft.Entry;
import clickledger.raft.Log;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a member's committed entries to its replica, and takes them out of memory afterwards. It runs on the node's loop. */
final class ReplicaFeed {
    private final Log log;
    private @Nullable StateMachine replica;
    private long fedIndex = -1;
    private long releasedIndex;

    ReplicaFeed(Log log) {
        this.log = log;
        releasedIndex = log.lastIndex();
    }

    void attach(StateMachine started) {
        replica = started;
        fedIndex = started.appliedIndex();
    }

    void detach() {
        replica = null;
    }

    /** For a log that is abandoned while no replica is attached. */
    void skipTo(long index) {
        fedIndex = index;
    }

    /** It does nothing while no replica is attached. */
    void tell(Consumer<StateMachine> news) {
        if (replica != null) {
            news.accept(replica);
        }
    }

    long backlogBytes() {
        return log.bytesBetween(appliedIndex(), log.commitIndex());
    }

    /** Says whether it gave any. */
    boolean giveCommitted() {
        long before = fedIndex;
        while (replica != null && fedIndex < log.commitIndex()) {
            fedIndex++;
            replica.committed(fedIndex, log.entry(fedIndex));
        }
        return fedIndex > before;
    }

    void wroteFrom(long firstIndex) {
        releasedIndex = Math.min(releasedIndex, firstIndex - 1);
    }

    void wasReset(long baseIndex) {
        releasedIndex = baseIndex;
    }

    /** An entry stays in memory until the replica and the followers that answer have it, so a healthy group never reads its log. */
    void release(long sentToAllIndex, long maxBytes) {
        if (releasedIndex == log.lastIndex()) {
            return;
        }
        long neededAfter = Math.min(appliedIndex(), sentToAllIndex);
        releasedIndex = Math.max(releasedIndex, log.baseIndex());
        while (releasedIndex < log.lastIndex()
                && (releasedIndex < neededAfter || log.bytesBetween(releasedIndex, log.lastIndex()) > maxBytes)) {
            if (log.entry(++releasedIndex) instanceof Entry.Command(long _, LogPayload payload)) {
                payload.release();
            }
        }
    }

    private long appliedIndex() {
        return replica == null ? fedIndex : replica.appliedIndex();
    }
}
