package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * A leader's stream of entries and heartbeats to one follower, for one term. Unlike Ratis's appenders it has no thread:
 * whoever adds an entry or receives a reply sends the next append. One append is in flight at a time, and heartbeats
 * pass it on their own lane.
 */
final class FollowerLink extends LogAppenderBase {
    private static final int MAX_APPEND_BYTES = 4 << 20;

    /** For a follower this close to the end, whoever has news builds the append. A longer one gets another thread. */
    private static final int NEAR_ENTRIES = 2;

    final TransportRpc rpc;
    final PeerId peer;
    final long term;
    private final DirectLead lead;
    private final RaftRpcRequestProto header;
    private final AtomicBoolean appending = new AtomicBoolean();
    private final AtomicInteger unansweredReads = new AtomicInteger();
    private volatile boolean running;
    private volatile boolean resting;
    private volatile long resumeIndex;
    private volatile long answeredMs = Elapsed.nowMs();
    private volatile long unfitMs = answeredMs;
    private volatile boolean fit;
    private volatile boolean diskLow;

    FollowerLink(
            TransportRpc rpc, DirectLead lead, RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        super(server, state, follower);
        this.rpc = rpc;
        this.lead = lead;
        peer = PeerId.parse(follower.getId().toString());
        term = server.getInfo().getCurrentTerm();
        header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(server.getId().toByteString())
                .setReplyId(follower.getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftMember.groupOf(rpc.shard)))
                .build();
    }

    @Override
    public void start() {
        // Offering the last entry makes the follower say where its log ends, even a newcomer of an idle group.
        getFollower().setNextIndex(getRaftLog().getNextIndex() - 1);
        getFollower().setAttemptedToInstallSnapshot();
        running = true;
        rpc.links.add(this);
        pump();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        running = false;
        rpc.links.remove(this);
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public boolean isRunning() {
        return running && getServer().getInfo().getCurrentTerm() == term;
    }

    /** Ratis calls this when it has added an entry, and when it has raised the commit index. */
    @Override
    public void notifyLogAppender() {
        rpc.owner.committed();
        pump();
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("this appender has no thread");
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    long silenceMs() {
        return Elapsed.nowMs() - answeredMs;
    }

    /** For how long the follower has been ready to take over, or -1 if it isn't. */
    long fitForMs() {
        boolean ready = fit && !resting && resumeIndex == 0 && silenceMs() < RaftTiming.MIN_ELECTION_MS;
        return ready ? Elapsed.nowMs() - unfitMs : -1;
    }

    boolean diskLow() {
        return diskLow;
    }

    long matchIndex() {
        return getFollower().getMatchIndex();
    }

    /** Null if the term is over. */
    @Nullable
    RaftCall heartbeat() {
        try {
            return call(getPrevious(matchIndex() + 1), List.of());
        } catch (RuntimeException _) {
            // The term is over, or Ratis has closed the log.
            return null;
        }
    }

    void heartbeatAnswered(RaftCall.Answer answer) {
        AppendEntriesReplyProto reply = answered(answer);
        if (reply.getResult() == AppendResult.NOT_LEADER
                || !isRunning()
                || !getRaftLog().isOpened()) {
            return;
        }
        if (resumeIndex > 0 && getPrevious(reply.getFollowerCommit() + 1) != null) {
            getFollower().setNextIndex(reply.getFollowerCommit() + 1);
            matched(Math.min(reply.getFollowerCommit(), answer.syncedIndex()));
            resumeIndex = 0;
        } else if (resumeIndex > 0) {
            resumeIndex = firstSendableIndex();
        }
        resting = false;
        pump();
    }

    /** Gives true if the follower had not moved on to a later term when it answered. */
    CompletableFuture<Boolean> confirmTerm() {
        unansweredReads.incrementAndGet();
        return rpc.network
                .transport
                .call(
                        peer.node(),
                        new RaftNetwork.ReadTerm(rpc.shard, peer.incarnation()),
                        RaftTiming.URGENT_TIMEOUT_MS)
                .handle((answer, failure) -> {
                    unansweredReads.decrementAndGet();
                    return failure == null && answer.term() <= term;
                });
    }

    /** Whether it is likely to answer {@link #confirmTerm} at once. */
    boolean isPrompt() {
        return unansweredReads.get() == 0 && silenceMs() < 2 * RaftTiming.HEARTBEAT_MS;
    }

    /** Sends what the follower lacks, unless an append is under way. */
    void pump() {
        try {
            while (hasWork() && appending.compareAndSet(false, true)) {
                if (!hasWork()) {
                    appending.set(false);
                } else if (isNear(getFollower().getNextIndex())) {
                    append();
                } else {
                    rpc.network.blocking.execute(this::append);
                }
            }
        } catch (RuntimeException e) {
            rpc.owner.failed(e);
        }
    }

    private boolean isNear(long index) {
        return rpc.log.nextIndex() - index <= NEAR_ENTRIES && rpc.log.isCached(index);
    }

    private boolean hasWork() {
        return isRunning() && !resting && resumeIndex == 0 && getRaftLog().isOpened() && hasAppendEntries();
    }

    private void append() {
        CompletableFuture.completedFuture(getFollower().getNextIndex())
                .thenCompose(this::appendFrom)
                .whenComplete((_, failure) -> {
                    // After a failure, the next answered heartbeat tries again.
                    resting = failure != null;
                    appending.set(false);
                    pump();
                });
    }

    private CompletableFuture<Void> appendFrom(long firstIndex) {
        TermIndex previous = getPrevious(firstIndex);
        List<LogEntryProto> entries = previous == null && firstIndex > 0 ? List.of() : read(firstIndex);
        if (entries.isEmpty()) {
            resumeIndex = firstSendableIndex();
            return CompletableFuture.completedFuture(null);
        }
        return rpc.send(peer.node(), call(previous, entries))
                .thenAccept(answer -> appendAnswered(firstIndex, answered(answer), answer.syncedIndex()));
    }

    private void appendAnswered(long firstIndex, AppendEntriesReplyProto reply, long syncedIndex) {
        if (reply.getResult() == AppendResult.SUCCESS) {
            getFollower().setNextIndex(reply.getMatchIndex() + 1);
            matched(reply.getMatchIndex());
        } else if (reply.getResult() == AppendResult.INCONSISTENCY && reply.getNextIndex() != firstIndex) {
            getFollower().setNextIndex(reply.getNextIndex());
            // What the follower knows to be committed is the same in every log.
            matched(Math.min(Math.min(reply.getFollowerCommit(), syncedIndex), reply.getNextIndex() - 1));
        } else {
            throw new IllegalStateException(peer + " refused entry " + firstIndex + ": " + reply.getResult());
        }
    }

    private void matched(long index) {
        if (!isRunning() || !getFollower().updateMatchIndex(index)) {
            return;
        }
        if (!lead.commit() || getLeaderState().isFollowerBootstrapping(getFollower())) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private long firstSendableIndex() {
        long startIndex = getRaftLog().getStartIndex();
        return startIndex == 0 || getPrevious(startIndex) != null ? startIndex : startIndex + 1;
    }

    /** Empty if the first entry has been trimmed. */
    private List<LogEntryProto> read(long firstIndex) {
        try {
            return rpc.log.read(firstIndex, Long.MAX_VALUE, MAX_APPEND_BYTES);
        } catch (IOException e) {
            if (isRunning() && firstIndex >= rpc.log.firstIndex()) {
                rpc.owner.failed(e);
            }
            throw new UncheckedIOException(e);
        }
    }

    private RaftCall call(@Nullable TermIndex previous, List<LogEntryProto> entries) {
        long commitIndex = getRaftLog().getLastCommittedIndex();
        long verifiedIndex = (previous == null ? -1 : previous.getIndex()) + entries.size();
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setLeaderCommit(Math.min(commitIndex, verifiedIndex))
                .setInitializing(getLeaderState().isFollowerBootstrapping(getFollower()))
                .addAllEntries(entries);
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
        }
        // Checked after the log was read: a deposed leader's log may already hold another leader's entries.
        if (!isRunning()) {
            throw new IllegalStateException("term " + term + " is over");
        }
        return RaftCall.ofAppend(rpc.shard, request, commitIndex, resumeIndex);
    }

    private AppendEntriesReplyProto answered(RaftCall.Answer answer) {
        AppendEntriesReplyProto reply;
        try {
            reply = AppendEntriesReplyProto.parseFrom(answer.proto());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long nowMs = Elapsed.nowMs();
        if (!fit || !answer.fit() || nowMs - answeredMs > RaftTiming.MAX_ELECTION_MS) {
            unfitMs = nowMs;
        }
        answeredMs = nowMs;
        fit = answer.fit();
        diskLow = answer.diskLow();
        getFollower().updateLastRpcResponseTime();
        if (reply.getResult() == AppendResult.NOT_LEADER && isRunning()) {
            getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
        }
        return reply;
    }
}
