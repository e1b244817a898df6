package clickledger.cluster.raft;

import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Elapsed;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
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

    private static final int READ_AHEAD_BYTES = 1 << 20;

    final TransportRpc rpc;
    final RaftInbox inbox;
    final ElectionTimer electionTimer;
    final RaftServer.Division division;
    private final PeerId self;
    private final DiskLog entries;
    private final RatisLog log;
    private final DirectLead lead;
    private final RatisHooks hooks;
    private final RaftServer server;
    private final Leadership leadership;
    private final Backlog backlog = new Backlog();
    private final Fragments fragments = new Fragments();
    private final ByteString proposer = ClientId.randomId().toByteString();

    /** Committed entries that {@link #take} has read ahead. */
    private final ArrayDeque<LogEntryProto> untaken = new ArrayDeque<>();

    private volatile @Nullable ParsedVoters parsed;
    private long notCandidateMs = Elapsed.nowMs();

    /**
     * What a member starts from.
     *
     * @param founders the group's first voters if {@code self} is one of them; otherwise empty, and it waits to be added
     */
    public record Origin(
            PeerId self,
            List<PeerId> founders,
            LogFolder folder,
            LogFolder.Contents contents,
            @Nullable LogBase base,
            MarkFile.Slot mark) {}

    private record ParsedVoters(RaftConfiguration source, Voters voters) {}

    public RaftMember(RaftNetwork network, ShardId shard, Origin origin, RaftOwner owner) throws IOException {
        self = origin.self();
        entries = new DiskLog(origin.folder(), origin.contents(), origin.mark(), this::synced);
        hooks = new RatisHooks(owner, origin.base(), this::leadsAlone);
        rpc = new TransportRpc(network, shard, owner, entries, this::lead);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.toString()))
                .setGroup(RaftGroup.valueOf(groupOf(shard), raftPeers(origin.founders())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(
                        origin.folder().root(), origin.founders().indexOf(self) == 0))
                .setParameters(rpc.asParameters())
                .setStateMachine(hooks)
                .build();
        division = server.getDivision(groupOf(shard));
        log = new RatisLog(division, entries, origin, owner);
        RatisInternals.install(division, log);
        lead = new DirectLead(self, rpc, division, this::voters);
        inbox = new RaftInbox(division, log, owner, backlog);
        electionTimer = new ElectionTimer(self, division, inbox, this::voters);
        leadership = new Leadership(self, rpc, division, lead, this::voters);
    }

    public void start() throws IOException {
        entries.start("log-" + rpc.shard, rpc.owner::failed);
        server.start();
        RatisInternals.stopPauseMonitor(server);
        rpc.network.members.put(rpc.shard, this);
    }

    public ShardId shard() {
        return rpc.shard;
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
        return !stuck && division.getInfo().isAlive() && log.isOpened();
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

    /** It may be past what this member itself has synced. */
    public long commitIndex() {
        return log.getLastCommittedIndex();
    }

    public long syncedIndex() {
        return entries.syncedIndex();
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
            var data = StateMachineLogEntryProto.newBuilder()
                    .setClientId(proposer)
                    .setCallId(Fragments.callId(proposalId, number, count))
                    .setLogData(fragment);
            if (!lead.append(term, data.build())) {
                return false;
            }
        }
        return true;
    }

    /** Reads the next committed entry for the replica to apply. It may wait for the disk. */
    public LogEntry take(long index) {
        if (untaken.isEmpty()) {
            try {
                untaken.addAll(entries.read(index, commitIndex() + 1, READ_AHEAD_BYTES));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        LogEntryProto entry = untaken.poll();
        if (entry == null || entry.getIndex() != index) {
            throw new IllegalStateException("committed entry " + index + " is not next in the log");
        }
        entries.release(Math.min(index, leadership.sentToAllIndex()));
        backlog.take(entry.getSerializedSize(), index == commitIndex());
        if (entry.hasConfigurationEntry()) {
            return new LogEntry.Configuration(entry.getTerm(), entry.toByteArray());
        }
        StateMachineLogEntryProto data = entry.getStateMachineLogEntry();
        byte[] whole = fragments.add(data.getCallId(), data.getLogData());
        boolean own = data.getClientId().equals(proposer);
        return whole == null
                ? new LogEntry.Fragment(entry.getTerm())
                : new LogEntry.Data(entry.getTerm(), whole, own ? Fragments.proposalId(data.getCallId()) : -1);
    }

    public boolean canTrim(long checkpointIndex, long keepBytes) {
        return entries.canTrim(checkpointIndex, keepBytes);
    }

    /** Drops log segments that a durable checkpoint covers, but keeps about {@code keepBytes} for slow followers. */
    public void trim(LogBase base, long keepBytes) throws IOException {
        hooks.checkpointed(base);
        entries.trim(base.index(), keepBytes);
    }

    /** Whether an entry has waited for the disk for too long. */
    public boolean isDiskStalled() {
        return entries.unsyncedForMs() >= RaftTiming.STALL_MS;
    }

    @Override
    public void close() throws IOException {
        rpc.network.members.remove(rpc.shard, this);
        inbox.close();
        try (entries) {
            division.close();
            // If Ratis is already closing it, that returns at once, while it may still store a vote.
            while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
            server.close();
        }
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

    private boolean leadsAlone() {
        return rpc.links.isEmpty() && leadership.isElected();
    }

    private DirectLead lead() {
        return lead;
    }

    /** A leader's own copy counts towards a commit. */
    private void synced() {
        if (division.getInfo().isLeader() && !lead.commit()) {
            RatisInternals.updateCommit(division);
        }
    }
}
