package clickledger.cluster.raft;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;

/**
 * Answers candidates. Ratis gives a vote only if both sides are settled voters in this member's own log, but that log may
 * lack a change of voters. A majority could then elect nobody, so here a member votes whatever it believes, as Raft intends.
 */
record Ballots(RaftServer.Division division, LongSupplier leaderSilenceMs) {
    /** It may wait for the disk. */
    RequestVoteReplyProto answer(RequestVoteRequestProto request) throws IOException {
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        synchronized (division) {
            if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
                RatisInternals.follow(division);
            }
            if (division.getRaftConf().getCurrentPeers().stream()
                    .noneMatch(voter -> voter.getId().equals(candidate))) {
                return answerStranger(candidate, request);
            }
        }
        return division.getRaftServer().requestVote(request);
    }

    /** Only a stranger with a later log can know of a change that this member lacks. One that was removed has none. */
    private RequestVoteReplyProto answerStranger(RaftPeerId candidate, RequestVoteRequestProto request) {
        DivisionInfo info = division.getInfo();
        TermIndex last = RatisInternals.lastEntry(division);
        boolean granted = info.isAlive()
                && !info.isLeader()
                && leaderSilenceMs.getAsLong() >= RaftTiming.MIN_ELECTION_MS
                && last != null
                && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last) > 0
                && (request.getPreVote() || request.getCandidateTerm() > info.getCurrentTerm());
        if (granted && !request.getPreVote()) {
            RatisInternals.voteInNewTerm(division, request.getCandidateTerm(), candidate);
        }
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(candidate.toByteString())
                        .setReplyId(division.getId().toByteString())
                        .setSuccess(granted))
                .setTerm(info.getCurrentTerm())
                .build();
    }
}
