package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands other members' requests to Ratis, and checks what Ratis doesn't. An append within the current term touches no
 * file on its way in, so it stays on the network thread. Anything else may wait for the disk, and gets another.
 */
final class RaftInbox implements AutoCloseable {
    private static final int MAX_WAITING = 64;

    /** Nobody waits for a follower's replica, so it is left asleep until the next heartbeat, or until this much has come. */
    private static final int WORTH_WAKING_BYTES = 1 << 20;

    private final RaftServer.Division division;
    private final RatisLog log;
    private final RaftOwner owner;
    private final Backlog backlog;
    private final Ballots ballots;
    private final ThreadPoolExecutor slowLane;
    private final AtomicBoolean appending = new AtomicBoolean();
    private volatile long leaderCommitIndex = -1;
    private volatile long leaderHeardMs = Elapsed.nowMs();

    RaftInbox(RaftServer.Division division, RatisLog log, RaftOwner owner, Backlog backlog) {
        this.division = division;
        this.log = log;
        this.owner = owner;
        this.backlog = backlog;
        ballots = new Ballots(division, this::leaderSilenceMs);
        slowLane = new ThreadPoolExecutor(
                0,
                1,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING),
                Thread.ofPlatform().name("raft-inbox").daemon().factory(),
                (_, _) -> {
                    throw unavailable("is waiting for its disk");
                });
    }

    long leaderCommitIndex() {
        return leaderCommitIndex;
    }

    long leaderSilenceMs() {
        return Elapsed.nowMs() - leaderHeardMs;
    }

    /** Whether it has yet to answer an append, a vote or a leader of a new term. */
    boolean isBusy() {
        return appending.get() || slowLane.getActiveCount() > 0;
    }

    CompletableFuture<RaftCall.Answer> receive(int fromNode, RaftCall call) {
        return attempt(() -> switch (call.kind()) {
                    case APPEND, HEARTBEAT -> append(fromNode, call);
                    case VOTE -> slowly(() -> vote(fromNode, call));
                    case STAND -> slowly(() -> stand(fromNode, call));
                })
                .thenApply(
                        proto -> new RaftCall.Answer(proto, log.getFlushIndex(), owner.fitToLead(), owner.diskLow()));
    }

    @Override
    public void close() {
        slowLane.shutdown();
    }

    private CompletableFuture<byte[]> vote(int fromNode, RaftCall call) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.proto());
        checkAddresses(fromNode, request.getServerRequest());
        return CompletableFuture.completedFuture(ballots.answer(request).toByteArray());
    }

    private CompletableFuture<byte[]> stand(int fromNode, RaftCall call) throws IOException {
        StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.parseFrom(call.proto());
        checkAddresses(fromNode, request.getServerRequest());
        return CompletableFuture.completedFuture(
                division.getRaftServer().startLeaderElection(request).toByteArray());
    }

    private CompletableFuture<byte[]> append(int fromNode, RaftCall call) throws IOException {
        AppendEntriesRequestProto request = call.append();
        checkAddresses(fromNode, request.getServerRequest());
        if (call.kind() == RaftCall.Kind.HEARTBEAT) {
            checkMemory(request);
            return deliver(call, request);
        }
        if (owner.appliedIndex() < log.getLastCommittedIndex() && backlog.bytes() > owner.maxBacklogBytes()) {
            throw unavailable("has too much to apply");
        }
        // Retries must not pile up behind a slow disk.
        if (!appending.compareAndSet(false, true)) {
            throw unavailable("is still appending");
        }
        return attempt(() -> deliver(call, request)).whenComplete((_, _) -> appending.set(false));
    }

    private CompletableFuture<byte[]> deliver(RaftCall call, AppendEntriesRequestProto request) throws IOException {
        // Asked first without the lock, which Ratis holds while it stores a new term.
        CompletableFuture<byte[]> answer = follows(request.getLeaderTerm()) ? store(call, request) : null;
        return answer != null ? answer : slowly(() -> followAndStore(call, request));
    }

    /** A bare heartbeat has Ratis take the sender's term and become its follower, unless that term is over. */
    private CompletableFuture<byte[]> followAndStore(RaftCall call, AppendEntriesRequestProto request)
            throws IOException {
        if (!division.getInfo().isAlive()) {
            throw unavailable("is closed");
        }
        CompletableFuture<AppendEntriesReplyProto> greeted = ratis().appendEntriesAsync(request.toBuilder()
                .clearEntries()
                .clearPreviousLog()
                .setLeaderCommit(-1)
                .build());
        CompletableFuture<byte[]> answer = store(call, request);
        return answer != null ? answer : greeted.thenApply(this::rejected);
    }

    /**
     * Null unless it follows in the request's term. Ratis would check that under its lock, but change the log after
     * leaving it, and a vote in between would go to a candidate that lacks the entries. So the lock is held throughout.
     */
    private @Nullable CompletableFuture<byte[]> store(RaftCall call, AppendEntriesRequestProto request)
            throws IOException {
        CompletableFuture<AppendEntriesReplyProto> reply;
        synchronized (division) {
            if (!follows(request.getLeaderTerm())) {
                return null;
            }
            CompletableFuture<AppendEntriesReplyProto> direct = DirectAppend.attempt(division, request);
            reply = direct != null ? direct : handToRatis(request);
        }
        return reply.thenApply(
                done -> done.getResult() == AppendResult.NOT_LEADER ? rejected(done) : stored(call, request, done));
    }

    private boolean follows(long term) {
        return division.getInfo().isAlive()
                && division.getInfo().getCurrentTerm() == term
                && division.getInfo().isFollower()
                && log.keptTerm() == term;
    }

    private byte[] rejected(AppendEntriesReplyProto reply) {
        if (reply.getResult() != AppendResult.NOT_LEADER) {
            throw unavailable("has left the sender's term");
        }
        return reply.toByteArray();
    }

    /**
     * On every append Ratis forgets the changes of voters from its first entry on, and takes back only those that it
     * carries. So a repeat of entries from the middle of the log goes in as a heartbeat that names the last of them.
     */
    private CompletableFuture<AppendEntriesReplyProto> handToRatis(AppendEntriesRequestProto request)
            throws IOException {
        TermIndex last = request.getEntriesCount() == 0
                ? null
                : TermIndex.valueOf(request.getEntriesList().getLast());
        if (last == null || last.getIndex() + 1 >= log.getNextIndex() || !log.contains(last)) {
            return ratis().appendEntriesAsync(request);
        }
        return ratis().appendEntriesAsync(request.toBuilder()
                        .clearEntries()
                        .setPreviousLog(last.toProto())
                        .build())
                .thenApply(reply -> reply.getResult() == AppendResult.SUCCESS
                        ? reply.toBuilder()
                                .setIsHearbeat(false)
                                .setMatchIndex(last.getIndex())
                                .setNextIndex(last.getIndex() + 1)
                                .build()
                        : reply);
    }

    private byte[] stored(RaftCall call, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        leaderHeardMs = Elapsed.nowMs();
        leaderCommitIndex = call.commitIndex();
        if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            // A repeat that went in as a heartbeat has waited for nothing.
            if (log.getFlushIndex() < reply.getMatchIndex()) {
                throw unavailable("is still syncing");
            }
            request.getEntriesList().forEach(entry -> backlog.add(entry.getSerializedSize()));
        }
        if (log.getLastCommittedIndex() < call.resumeIndex() - 1) {
            owner.needsCheckpoint(call.resumeIndex() - 1);
        }
        if (request.getEntriesCount() == 0 || backlog.bytes() >= WORTH_WAKING_BYTES) {
            owner.committed();
        }
        return reply.toByteArray();
    }

    /** Without this, a new incarnation would answer for the old one at the same node. */
    private void checkAddresses(int fromNode, RaftRpcRequestProto header) {
        if (!header.getReplyId().equals(division.getId().toByteString())
                || PeerId.parse(header.getRequestorId().toStringUtf8()).node() != fromNode) {
            throw unavailable("is not " + header.getReplyId().toStringUtf8());
        }
    }

    /** A heartbeat names the last entry that this member acknowledged, which only a later leader could remove. */
    private void checkMemory(AppendEntriesRequestProto heartbeat) {
        long acknowledged =
                heartbeat.hasPreviousLog() ? heartbeat.getPreviousLog().getIndex() : -1;
        if (acknowledged >= log.getNextIndex()
                && heartbeat.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
            owner.forgot("the leader knows that it once held entry " + acknowledged);
            throw unavailable("has lost entries");
        }
    }

    private CompletableFuture<byte[]> slowly(CheckedSupplier<CompletableFuture<byte[]>, IOException> step) {
        return CompletableFuture.completedFuture(step).thenComposeAsync(this::attempt, slowLane);
    }

    /** To the sender every failure means the same: try again. The member's own health is watched elsewhere. */
    private CompletableFuture<byte[]> attempt(CheckedSupplier<CompletableFuture<byte[]>, IOException> step) {
        CompletableFuture<byte[]> result;
        try {
            result = step.get();
        } catch (IOException | RuntimeException e) {
            result = CompletableFuture.failedFuture(e);
        }
        return result.exceptionallyCompose(failure -> CompletableFuture.failedFuture(Refusal.of(failure)));
    }

    private RaftServerAsynchronousProtocol ratis() {
        return (RaftServerAsynchronousProtocol) division;
    }

    private Refusal unavailable(String why) {
        return new Refusal(Refusal.Code.UNAVAILABLE, division.getId() + " " + why);
    }
}
