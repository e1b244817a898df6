package clickledger.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One follower, with the test in the parts of its leader and of a candidate. */
class RaftInboxTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final PeerId FOLLOWER = new PeerId(1, 1);
    private static final PeerId LEADER = new PeerId(2, 2);
    private static final PeerId CANDIDATE = new PeerId(3, 3);
    private static final PeerId ADDED = new PeerId(4, 4);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final RaftNetwork network = new RaftNetwork(new Unplugged(), Runnable::run);
    private MarkFile marks;
    private RaftMember member;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        marks = new MarkFile(directory, List.of(SHARD));
        join(directory.resolve("log"), List.of(FOLLOWER, LEADER, CANDIDATE));
    }

    private void join(Path log, List<PeerId> founders) throws IOException {
        MarkFile.Slot mark = marks.slot(SHARD);
        mark.reset(new Mark(FOLLOWER.incarnation(), 0, -1));
        LogFolder folder = new LogFolder(log, SHARD);
        var origin = new RaftMember.Origin(FOLLOWER, founders, folder, folder.recover(null, mark), null, mark);
        member = new RaftMember(network, SHARD, origin, new IdleOwner());
        member.start();
    }

    @AfterEach
    void stop() throws IOException {
        member.close();
        network.close();
        marks.close();
    }

    @Test
    void anEntryIsAcknowledgedWhileItsTermLasts() throws IOException {
        assertThat(appendFirstEntry().join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(votesForEmptyLog()).isFalse();
    }

    /** Otherwise the leader commits the entry with this member, and the candidate wins with it and drops the entry. */
    @Test
    void aVoteCannotOvertakeAnAppend() throws Exception {
        CompletableFuture<AppendEntriesReplyProto> answer;
        FutureTask<Boolean> vote = new FutureTask<>(this::votesForEmptyLog);
        Thread voter = new Thread(vote);
        // This holds the append between Ratis's check of the term and its write.
        try (var _ = ((RaftLogBase) member.division.getRaftLog()).readLock()) {
            answer = appendFirstEntry();
            await().atMost(PATIENCE).until(RaftInboxTest::anAppendWaitsForTheLog);
            voter.start();
            await().atMost(PATIENCE).until(() -> vote.isDone() || voter.getState() == Thread.State.BLOCKED);
        }

        assertThat(vote.get()).isFalse();
        assertThat(answer.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }

    @Test
    void anAppendOfATermThatAVoteHasEndedIsRefused() throws IOException {
        assertThat(votesForEmptyLog()).isTrue();

        assertThat(appendFirstEntry().join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
        assertThat(member.division.getRaftLog().getNextIndex()).isZero();
    }

    @Test
    void itLogsNothingOfItsOwnInATermInWhichItDidNotStand() throws IOException {
        assertThat(votesForEmptyLog()).isTrue();

        assertThatThrownBy(() -> member.division.getRaftLog().append(2, member.division.getRaftConf()))
                .hasMessageContaining("not elected in term 2");
    }

    /** Otherwise the old voters could elect a leader beside the new ones. */
    @Test
    void aRepeatedAppendDoesNotUndoALaterChangeOfVoters() {
        appendFirstEntry().join();
        append(LogEntryProto.newBuilder().setIndex(1).setConfigurationEntry(voters(FOLLOWER, LEADER, ADDED)))
                .join();
        assertThat(member.voters().contains(ADDED)).isTrue();

        AppendEntriesReplyProto again = appendFirstEntry().join();

        assertThat(member.voters().contains(ADDED)).isTrue();
        assertThat(again.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(again.getMatchIndex()).isZero();
    }

    /** Ratis's own log forgets the new voters together with the entries that they replace. */
    @Test
    void aChangeOfVotersThatReplacesAnUncommittedEntryTakesEffect() {
        appendFirstEntry().join();
        append(LogEntryProto.newBuilder()
                        .setIndex(1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())))
                .join();

        AppendEntriesReplyProto reply = append(
                        2,
                        LogEntryProto.newBuilder().setIndex(1).setConfigurationEntry(voters(FOLLOWER, LEADER, ADDED)))
                .join();

        assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(member.voters().contains(ADDED)).isTrue();
    }

    /** The leader has logged the change that adds it, and died. Without this vote, nobody could ever win. */
    @Test
    void aNewcomerThatHasNotHeardOfItsAdmissionStillVotes(@TempDir Path log) throws IOException {
        member.close();
        join(log, List.of());
        AppendEntriesRequestProto.Builder catchUp = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(1)
                .setInitializing(true)
                .addEntries(
                        LogEntryProto.newBuilder().setTerm(1).setConfigurationEntry(voters(LEADER, CANDIDATE, ADDED)));
        member.inbox
                .receive(LEADER.node(), RaftCall.ofAppend(SHARD, catchUp, -1, 0))
                .join();

        assertThat(votes(CANDIDATE, 2, 1)).isTrue();
    }

    /** It was down while the voters changed, and it and the newcomer are now the only majority. */
    @Test
    void itVotesOnceATermForACandidateThatItDoesNotKnowIfThatHasALaterLog() {
        appendFirstEntry().join();
        await().atMost(PATIENCE).until(() -> member.leaderSilenceMs() >= RaftTiming.MIN_ELECTION_MS);

        assertThat(votes(ADDED, 2, 0)).isFalse();
        assertThat(votes(ADDED, 2, 5)).isTrue();
        assertThat(marks.slot(SHARD).get().orElseThrow().ballot()).isEqualTo(Mark.ballot(2, true));
        assertThat(votes(CANDIDATE, 2, 9)).isFalse();
        assertThat(votes(new PeerId(5, 5), 2, 9)).isFalse();
    }

    private boolean votes(PeerId candidate, long term, long lastIndexOfTermOne) {
        byte[] request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(candidate))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(1).setIndex(lastIndexOfTermOne))
                .build()
                .toByteArray();
        RaftCall.Answer answer = member.inbox
                .receive(candidate.node(), new RaftCall(SHARD, RaftCall.Kind.VOTE, request, List.of(), -1, 0))
                .join();
        return JavaUtils.callAsUnchecked(() -> RequestVoteReplyProto.parseFrom(answer.proto()))
                .getServerReply()
                .getSuccess();
    }

    private static RaftConfigurationProto.Builder voters(PeerId... peers) {
        RaftConfigurationProto.Builder voters = RaftConfigurationProto.newBuilder();
        RaftMember.raftPeers(List.of(peers)).forEach(peer -> voters.addPeers(peer.getRaftPeerProto()));
        return voters;
    }

    private CompletableFuture<AppendEntriesReplyProto> appendFirstEntry() {
        return append(LogEntryProto.newBuilder()
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("a click"))));
    }

    private CompletableFuture<AppendEntriesReplyProto> append(LogEntryProto.Builder entry) {
        return append(1, entry);
    }

    private CompletableFuture<AppendEntriesReplyProto> append(long term, LogEntryProto.Builder entry) {
        AppendEntriesRequestProto.Builder append = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(entry.setTerm(term));
        if (entry.getIndex() > 0) {
            append.setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(entry.getIndex() - 1));
        }
        return member.inbox
                .receive(LEADER.node(), RaftCall.ofAppend(SHARD, append, -1, 0))
                .thenApply(
                        answer -> JavaUtils.callAsUnchecked(() -> AppendEntriesReplyProto.parseFrom(answer.proto())));
    }

    private boolean votesForEmptyLog() throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(from(CANDIDATE))
                .setCandidateTerm(2)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(0).setIndex(-1))
                .build();
        return member.division
                .getRaftServer()
                .requestVote(request)
                .getServerReply()
                .getSuccess();
    }

    private static boolean anAppendWaitsForTheLog() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals("appendImpl"));
    }

    private static RaftRpcRequestProto from(PeerId sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(sender.toString()))
                .setReplyId(ByteString.copyFromUtf8(FOLLOWER.toString()))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMember.groupOf(SHARD)))
                .build();
    }

    private static final class Unplugged implements Transport {
        @Override
        public int self() {
            return FOLLOWER.node();
        }

        @Override
        public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "unplugged"));
        }

        @Override
        public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {}
    }
}
