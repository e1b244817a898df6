package clickledger.cluster.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * What Ratis takes for the state machine. It applies nothing: the replica reads committed entries from the log at its
 * own pace, so the log takes entries while a replica opens, and no queue of entries builds up in memory.
 */
final class RatisHooks extends BaseStateMachine {
    private static final long DOZE_NANOS = 50_000_000;

    private static final long MAX_HOLD_MS = 30_000;

    private final CompletableFuture<Void> updaterStopped = new CompletableFuture<>();
    private final LongPredicate mayDoze;
    private final RaftOwner owner;
    private final Promises promises;
    private final LogFolder folder;
    private volatile @Nullable SnapshotInfo snapshot;
    private volatile long passedIndex;

    // Ratis calls preAppendTransaction on the proposer's thread, and only the replica's loop proposes.
    private long proposalTerm;
    private boolean proposalAppended;

    RatisHooks(RaftOwner owner, Promises promises, LogFolder folder, @Nullable LogBase base, LongPredicate mayDoze) {
        this.mayDoze = mayDoze;
        this.owner = owner;
        this.promises = promises;
        this.folder = folder;
        passedIndex = base == null ? -1 : base.index();
        if (base != null) {
            checkpointed(base);
        }
    }

    void checkpointed(LogBase base) {
        snapshot = new FileListSnapshotInfo(List.of(), base.term(), base.index());
    }

    /** The last entry that Ratis's own walk through the log has passed. The log must be kept from there. */
    long passedIndex() {
        return passedIndex;
    }

    void beginProposal(long term) {
        proposalTerm = term;
        proposalAppended = false;
    }

    boolean proposalAppended() {
        return proposalAppended;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        promises.attach(storage);
    }

    /** Runs under Ratis's lock. What was decided in one term must not be logged in another. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        if (getServer().join().getDivision(getGroupId()).getInfo().getCurrentTerm() != proposalTerm) {
            throw new StateMachineException("term " + proposalTerm + " is over", false);
        }
        proposalAppended = true;
        return transaction;
    }

    /** Runs on the log's thread, before each fsync of a segment. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            folder.syncIfRolled();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Ratis's thread has only bookkeeping to do, so it dozes and does that in batches, rather than wake for each entry. */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        passed(transaction.getLogEntry().getIndex());
        if (mayDoze.test(passedIndex)) {
            LockSupport.parkNanos(DOZE_NANOS);
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        passed(index);
    }

    /** Ratis uses this only to choose which segments to keep in memory. */
    @Override
    public TermIndex getLastAppliedTermIndex() {
        return TermIndex.valueOf(0, owner.appliedIndex());
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return snapshot;
    }

    @Override
    public void notifyLeaderReady() {
        owner.roleChanged();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        owner.roleChanged();
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
        owner.roleChanged();
    }

    /**
     * Holds the log's thread until the updater has stopped. When this returns a leader closes its log, and an updater
     * that meets a closed log while it is being stopped spins for ever, so that the member never finishes closing.
     */
    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        owner.failed(cause);
        updaterStopped
                .completeOnTimeout(null, MAX_HOLD_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** The updater calls this as it stops. */
    @Override
    public void close() {
        updaterStopped.complete(null);
    }

    private void passed(long index) {
        passedIndex = index;
        owner.committed();
    }
}
