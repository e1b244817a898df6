package clickledger.cluster.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * The usual append, taken straight to the log: a heartbeat from the known leader, or plain entries of its that continue
 * the log's end. It changes no term, role or voter, so Ratis has nothing to decide, and going round it saves waking two
 * threads.
 */
final class DirectAppend {
    private static final CompletableFuture<Long> NOTHING = CompletableFuture.completedFuture(-1L);

    private DirectAppend() {}

    /**
     * Null if the append is not of the usual kind. With entries, the future completes on the log's thread. The caller
     * holds Ratis's lock, and has seen that the member follows in the request's term.
     */
    static @Nullable CompletableFuture<AppendEntriesReplyProto> attempt(
            RaftServer.Division division, AppendEntriesRequestProto request) {
        RaftLog log = division.getRaftLog();
        if (!isFromLeader(division.getInfo(), request) || !fits(log, request)) {
            return null;
        }
        RatisInternals.leaderHeard(division);
        List<CompletableFuture<Long>> synced =
                request.getEntriesCount() == 0 ? List.of(NOTHING) : log.append(request.getEntriesList());
        log.updateCommitIndex(request.getLeaderCommit(), request.getLeaderTerm(), false);
        return synced.getLast()
                .thenApply(lastIndex -> AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                        .setTerm(request.getLeaderTerm())
                        .setMatchIndex(lastIndex)
                        .setFollowerCommit(log.getLastCommittedIndex())
                        .build());
    }

    private static boolean isFromLeader(DivisionInfo info, AppendEntriesRequestProto request) {
        RaftPeerId leader = info.getLeaderId();
        return info.getLifeCycleState() == LifeCycle.State.RUNNING
                && leader != null
                && leader.toByteString().equals(request.getServerRequest().getRequestorId());
    }

    private static boolean fits(RaftLog log, AppendEntriesRequestProto request) {
        for (LogEntryProto entry : request.getEntriesList()) {
            if (!entry.hasStateMachineLogEntry()) {
                return false;
            }
        }
        return request.hasPreviousLog()
                && log.contains(TermIndex.valueOf(request.getPreviousLog()))
                && (request.getEntriesCount() == 0 || request.getPreviousLog().getIndex() + 1 == log.getNextIndex());
    }
}
