package clickledger.cluster.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * The usual append, written straight to the log: plain entries from the known leader that continue the log's end. It
 * changes no term, role or voter, so Ratis has nothing to decide, and going round it saves waking two threads. It does
 * not reset the election timer; heartbeats do.
 */
final class DirectAppend {
    private DirectAppend() {}

    /** Null if the append is not of the usual kind. The future completes on the log's thread, after the fsync. */
    static @Nullable CompletableFuture<AppendEntriesReplyProto> attempt(
            RaftServer.Division division, AppendEntriesRequestProto request) {
        RaftLog log = division.getRaftLog();
        List<CompletableFuture<Long>> synced;
        // Ratis's lock for votes and roles: a vote either comes first and fails the check, or sees these entries.
        synchronized (division) {
            if (!isUsual(division.getInfo(), log, request)) {
                return null;
            }
            synced = log.append(request.getEntriesList());
        }
        return synced.getLast().thenApply(lastIndex -> {
            log.updateCommitIndex(request.getLeaderCommit(), request.getLeaderTerm(), false);
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                    .setTerm(request.getLeaderTerm())
                    .setMatchIndex(lastIndex)
                    .setNextIndex(lastIndex + 1)
                    .setFollowerCommit(log.getLastCommittedIndex())
                    .build();
        });
    }

    private static boolean isUsual(DivisionInfo info, RaftLog log, AppendEntriesRequestProto request) {
        for (LogEntryProto entry : request.getEntriesList()) {
            if (!entry.hasStateMachineLogEntry()) {
                return false;
            }
        }
        return request.getEntriesCount() > 0
                && info.getLifeCycleState() == LifeCycle.State.RUNNING
                && info.isFollower()
                && info.getCurrentTerm() == request.getLeaderTerm()
                && request.hasPreviousLog()
                && TermIndex.valueOf(request.getPreviousLog()).equals(log.getLastEntryTermIndex());
    }
}
