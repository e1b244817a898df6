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
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Hands other members' requests to Ratis, and checks what Ratis doesn't. An append within the current term touches no
 * file on its way in, so it stays on the network thread. Anything else may wait for the disk, and gets another.
 */
final class RaftInbox implements AutoCloseable {
    private static final int MAX_WAITING = 64;

    private final RaftServer.Division division;
    private final RatisLog log;
    private final RaftOwner owner;
    private final Backlog backlog;
    private final ThreadPoolExecutor slowLane;
    private final AtomicBoolean appending = new AtomicBoolean();
    private volatile long leaderCommitIndex = -1;
    private volatile long leaderHeardMs = Elapsed.nowMs();

    RaftInbox(RaftServer.Division division, RatisLog log, RaftOwner owner, Backlog backlog) {
        this.division = division;
        this.log = log;
        this.owner = owner;
        this.backlog = backlog;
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

    CompletableFuture<RaftCall.Answer> receive(int fromNode, RaftCall call) {
        return attempt(() -> switch (call.kind()) {
                    case APPEND, HEARTBEAT -> append(fromNode, call);
                    case VOTE -> slowly(() -> vote(fromNode, call));
                    case STAND -> slowly(() -> stand(fromNode, call));
                })
                .thenApply(proto -> new RaftCall.Answer(proto, owner.fitToLead(), owner.diskLow()));
    }

    @Override
    public void close() {
        slowLane.shutdown();
    }

    private CompletableFuture<byte[]> vote(int fromNode, RaftCall call) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.proto());
        checkAddresses(fromNode, request.getServerRequest());
        return CompletableFuture.completedFuture(
                division.getRaftServer().requestVote(request).toByteArray());
    }

    private CompletableFuture<byte[]> stand(int fromNode, RaftCall call) throws IOException {
        StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.parseFrom(call.proto());
        checkAddresses(fromNode, request.getServerRequest());
        return CompletableFuture.completedFuture(
                division.getRaftServer().startLeaderElection(request).toByteArray());
    }

    private CompletableFuture<byte[]> append(int fromNode, RaftCall call) throws IOException {
        CodedInputStream bytes = UnsafeByteOperations.unsafeWrap(call.proto()).newCodedInput();
        bytes.enableAliasing(true);
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(bytes);
        checkAddresses(fromNode, request.getServerRequest());
        if (call.kind() == RaftCall.Kind.HEARTBEAT) {
            checkMemory(request);
            return deliver(call, request);
        }
        if (owner.appliedIndex() < log.getLastCommittedIndex() && backlog.bytes() > owner.maxBacklogBytes()) {
            throw unavailable("has too much to apply");
        }
        // Ratis fails on overlapping appends, which a retry or a new leader can cause.
        if (!appending.compareAndSet(false, true)) {
            throw unavailable("is still appending");
        }
        return attempt(() -> deliver(call, request)).whenComplete((_, _) -> appending.set(false));
    }

    private CompletableFuture<byte[]> deliver(RaftCall call, AppendEntriesRequestProto request) throws IOException {
        long term = request.getLeaderTerm();
        boolean routine = division.getInfo().getCurrentTerm() == term
                && division.getInfo().isFollower()
                && log.keptTerm() == term;
        // If heartbeats are late, the append goes through Ratis, and so counts as one.
        var direct = routine && leaderSilenceMs() < 3 * RaftTiming.HEARTBEAT_MS / 2
                ? DirectAppend.attempt(division, request)
                : null;
        if (direct != null) {
            return direct.thenApply(reply -> stored(call, request, reply));
        }
        return routine ? store(call, request) : slowly(() -> store(call, request));
    }

    private CompletableFuture<byte[]> store(RaftCall call, AppendEntriesRequestProto request) throws IOException {
        return handToRatis(request)
                .thenCompose(reply -> attempt(() -> {
                    if (reply.getResult() == AppendResult.NOT_LEADER) {
                        return CompletableFuture.completedFuture(reply.toByteArray());
                    }
                    if (request.getEntriesCount() > 0) {
                        requireTerm(request.getLeaderTerm());
                    }
                    leaderHeardMs = Elapsed.nowMs();
                    return CompletableFuture.completedFuture(stored(call, request, reply));
                }));
    }

    /**
     * On every append Ratis forgets the changes of voters from its first entry on, and takes back only those that it
     * carries. So a repeat of entries from the middle of the log goes in as a heartbeat that names the last of them.
     */
    private CompletableFuture<AppendEntriesReplyProto> handToRatis(AppendEntriesRequestProto request)
            throws IOException {
        RaftServerAsynchronousProtocol ratis = (RaftServerAsynchronousProtocol) division;
        TermIndex last = request.getEntriesCount() == 0
                ? null
                : TermIndex.valueOf(request.getEntriesList().getLast());
        if (last == null || last.getIndex() + 1 >= log.getNextIndex() || !log.contains(last)) {
            return ratis.appendEntriesAsync(request);
        }
        return ratis.appendEntriesAsync(request.toBuilder()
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

    /**
     * Ratis checks the term under its lock and writes the entries after leaving it. A vote in between goes to a candidate
     * that lacks them, so they must not count towards a commit. A vote is decided and its term taken under that lock.
     */
    private void requireTerm(long term) {
        synchronized (division) {
            if (division.getInfo().getCurrentTerm() != term) {
                throw unavailable("has left term " + term);
            }
        }
    }

    private byte[] stored(RaftCall call, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        // Ratis tries only once to store a new term, and then goes on in it.
        if (log.keptTerm() < request.getLeaderTerm()) {
            owner.failed(new IOException("term " + request.getLeaderTerm() + " could not be stored"));
            throw unavailable("cannot store its term");
        }
        leaderCommitIndex = call.commitIndex();
        if (reply.getResult() == AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            // A repeat that went in as a heartbeat has waited for nothing.
            if (log.getFlushIndex() < reply.getMatchIndex()) {
                throw unavailable("is still syncing");
            }
            backlog.add(call.proto().length);
        }
        if (log.getLastCommittedIndex() < call.resumeIndex() - 1) {
            owner.needsCheckpoint(call.resumeIndex() - 1);
        }
        owner.committed();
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

    private Refusal unavailable(String why) {
        return new Refusal(Refusal.Code.UNAVAILABLE, division.getId() + " " + why);
    }
}
