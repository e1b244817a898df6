package clickledger.cluster.raft;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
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
    private final RaftOwner owner;
    private final BooleanSupplier lone;

    private volatile @Nullable SnapshotInfo snapshot;

    RatisHooks(RaftOwner owner, @Nullable LogBase base, BooleanSupplier lone) {
        this.owner = owner;
        this.lone = lone;
        if (base != null) {
            checkpointed(base);
        }
    }

    void checkpointed(LogBase base) {
        snapshot = new FileListSnapshotInfo(List.of(), base.term(), base.index());
    }

    /** All that a member without followers hears of the commits that Ratis makes. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        if (lone.getAsBoolean()) {
            owner.committed();
        }
    }

    /** Ratis needs an answer, but only for its own reads and snapshots, which are not used. */
    @Override
    public TermIndex getLastAppliedTermIndex() {
        return TermIndex.valueOf(0, -1);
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
}
