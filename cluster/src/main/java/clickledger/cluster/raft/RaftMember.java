package clickledger.cluster.raft;

import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in its shard's Raft group, and all that the rest of the code sees of Ratis. Each has a Ratis
 * server to itself, so that it can stop, be repaired and take a new identity while the node's other shards serve.
 */
public final class RaftMember implements AutoCloseable {
    public static final int MAX_ENTRY_BYTES = 16 << 20;

    final TransportRpc rpc;
    final RaftInbox inbox;
    final RaftServer.Division division;
    private final PeerId self;
    private final LogFolder folder;
    private final Promises promises;
    private final RatisHooks hooks;
    private final RaftServer server;
    private final Leadership leadership;
    private final Backlog backlog = new Backlog();
    private final Fragments fragments = new Fragments();
    private final ClientId proposer = ClientId.randomId();
    private volatile @Nullable ParsedVoters parsed;
    private long notCandidateMs = Elapsed.nowMs();
    private long lastFlushIndex;
    private long lastFlushedMs = Elapsed.nowMs();

    /**
     * What a member starts from.
     *
     * @param founders the group's first voters if {@code self} is one of them; otherwise empty, and it waits to be added
     */
    public record Origin(
            PeerId self,
            List<PeerId> founders,
            LogFolder folder,
            @Nullable LogBase base,
            MarkFile.Slot mark) {}

    private record ParsedVoters(RaftConfiguration source, Voters voters) {}

    /** The folder must have been {@linkplain LogFolder#recover recovered}. */
    public RaftMember(RaftNetwork network, ShardId shard, Origin origin, RaftOwner owner) throws IOException {
        self = origin.self();
        folder = origin.folder();
        promises = new Promises(folder, origin.mark());
        hooks = new RatisHooks(owner, promises, folder, origin.base(), this::isLatestCommitOfGroupLeader);
        rpc = new TransportRpc(network, shard, owner, promises);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.toString()))
                .setGroup(RaftGroup.valueOf(groupOf(shard), raftPeers(origin.founders())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(folder.root(), origin.founders().indexOf(self) == 0))
                .setParameters(rpc.asParameters())
                .setStateMachine(hooks)
                .build();
        division = server.getDivision(groupOf(shard));
        inbox = new RaftInbox(division, promises, owner, backlog);
        leadership = new Leadership(self, rpc, division, this::voters);
    }

    public void start() throws IOException {
        server.start();
        promises.keepBallot();
        rpc.network.members.put(rpc.shard, this);
    }

    public PeerId self() {
        return self;
    }

    public Leadership leadership() {
        return leadership;
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    /**
     * False once Ratis has closed itself, or has been left a candidate that asks for no votes, as it is after an error
     * in an election. For one thread, which asks regularly.
     */
    public boolean isAlive() {
        long nowMs = Elapsed.nowMs();
        if (!division.getInfo().isCandidate()) {
            notCandidateMs = nowMs;
        }
        boolean stuck = nowMs - Math.max(notCandidateMs, rpc.canvassedMs()) > RaftTiming.STUCK_CANDIDATE_MS;
        return !stuck && division.getInfo().isAlive() && log().isOpened();
    }

    /** The latest in the log, committed or not. */
    public Voters voters() {
        RaftConfiguration latest = division.getRaftConf();
        ParsedVoters known = parsed;
        if (known == null || !known.source().equals(latest)) {
            List<PeerId> current = peerIds(latest.getCurrentPeers());
            known = new ParsedVoters(
                    latest, new Voters(latest.getLogEntryIndex(), current, peerIds(latest.getPreviousPeers())));
            parsed = known;
        }
        return known.voters();
    }

    /** Never past what this member has synced. */
    public long commitIndex() {
        return log().getLastCommittedIndex();
    }

    /** The commit index that a leader last sent, or -1. */
    public long leaderCommitIndex() {
        return inbox.leaderCommitIndex();
    }

    public long leaderSilenceMs() {
        return inbox.leaderSilenceMs();
    }

    public long backlogBytes() {
        return backlog.bytes();
    }

    /** Appends an entry if this member still leads in {@code term}, and says whether it did. One caller at a time. */
    public boolean propose(long term, long proposalId, byte[] entry) {
        int count = Fragments.count(entry.length);
        for (int number = 0; number < count; number++) {
            int offset = number * Fragments.MAX_BYTES;
            int length = Math.min(Fragments.MAX_BYTES, entry.length - offset);
            ByteString fragment = UnsafeByteOperations.unsafeWrap(entry, offset, length);
            if (!append(term, Fragments.callId(proposalId, number, count), fragment)) {
                return false;
            }
        }
        return true;
    }

    private boolean append(long term, long callId, ByteString data) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(proposer)
                .setServerId(server.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(callId)
                .setMessage(Message.valueOf(data))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        hooks.beginProposal(term);
        try {
            // The server's own submit method goes through a thread pool, which may reorder.
            ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
        } catch (IOException e) {
            rpc.owner.failed(e);
        }
        return hooks.proposalAppended();
    }

    /** Reads the next committed entry for the replica to apply. It may wait for the disk. */
    public LogEntry take(long index) {
        LogEntryProto entry;
        try {
            entry = log().get(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (entry == null) {
            throw new IllegalStateException("committed entry " + index + " is not in the log");
        }
        // A leader acknowledges nothing, but its own copy counted towards the commit.
        promises.holds(index);
        backlog.take(entry.getSerializedSize(), index == commitIndex());
        if (entry.hasConfigurationEntry()) {
            return new LogEntry.Configuration(entry.getTerm(), entry.toByteArray());
        }
        StateMachineLogEntryProto data = entry.getStateMachineLogEntry();
        byte[] whole = fragments.add(data.getCallId(), data.getLogData());
        boolean own = data.getClientId().equals(proposer.toByteString());
        return whole == null
                ? new LogEntry.Fragment(entry.getTerm())
                : new LogEntry.Data(entry.getTerm(), whole, own ? Fragments.proposalId(data.getCallId()) : -1);
    }

    /** Drops log segments that a durable checkpoint covers, but keeps about {@code keepBytes} for slow followers. */
    public void trim(LogBase base, long keepBytes) throws IOException {
        hooks.checkpointed(base);
        long covered = Math.min(base.index(), hooks.passedIndex());
        long index = Math.min(covered, folder.lastIndexBeyond(keepBytes));
        if (index >= 0) {
            log().purge(index);
        }
    }

    /** Whether entries have waited for the disk for too long. For one thread, which asks regularly. */
    public boolean isDiskStalled() {
        long flushIndex = log().getFlushIndex();
        if (flushIndex != lastFlushIndex || flushIndex + 1 >= log().getNextIndex()) {
            lastFlushIndex = flushIndex;
            lastFlushedMs = Elapsed.nowMs();
        }
        return Elapsed.nowMs() - lastFlushedMs >= RaftTiming.STALL_MS;
    }

    @Override
    public void close() throws IOException {
        boolean started = rpc.network.members.remove(rpc.shard, this);
        inbox.close();
        // Ratis's updater must not meet an unreadable entry while it is being stopped; before that, it closes cleanly.
        long committed = started ? commitIndex() : -1;
        while (hooks.passedIndex() < committed && division.getInfo().isAlive()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        stopCacheEviction();
        division.close();
        // If Ratis is already closing it, that returns at once, while the log is still open.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        server.close();
    }

    static RaftGroupId groupOf(ShardId shard) {
        return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(shard.toString().getBytes(StandardCharsets.US_ASCII)));
    }

    /** The place in a new group's log of a checkpoint that all its founders start from. */
    public static LogBase seedBase(List<PeerId> founders) {
        RaftConfigurationProto.Builder voters = RaftConfigurationProto.newBuilder();
        raftPeers(founders).forEach(peer -> voters.addPeers(peer.getRaftPeerProto()));
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(0)
                .setConfigurationEntry(voters)
                .build();
        return new LogBase(entry.getTerm(), 1, entry.toByteArray());
    }

    static List<RaftPeer> raftPeers(List<PeerId> peers) {
        return peers.stream()
                .map(peer -> RaftPeer.newBuilder().setId(peer.toString()).build())
                .toList();
    }

    private static List<PeerId> peerIds(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> PeerId.parse(peer.getId().toString())).toList();
    }

    /** A leader's links tell its replica of each commit. A lone member has only Ratis's thread for that. */
    private boolean isLatestCommitOfGroupLeader(long index) {
        return !rpc.links.isEmpty() && index == commitIndex();
    }

    /** Closing the log waits for this thread while holding the lock that the thread may be waiting for. */
    private void stopCacheEviction() {
        String name = division.getMemberId() + "-cacheEviction";
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith(name)) {
                while (thread.isAlive()) {
                    thread.interrupt();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
                }
            }
        }
    }

    private RaftLog log() {
        return division.getRaftLog();
    }
}
