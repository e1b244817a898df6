package clickledger.cluster.host;

import clickledger.cluster.raft.LogBase;
import clickledger.cluster.raft.LogEntry;
import clickledger.cluster.raft.RaftMember;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a replica its committed entries and its role, and answers its proposals. It runs on the replica's loop. */
final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** How long a replay may keep the loop from other tasks. */
    private static final long SLICE_MS = 2;

    private static final long CONGESTED_PAUSE_MS = 5;

    private final RaftMember member;
    private final ThreadLoop loop;
    private final Runnable onRoleChange;
    private final AtomicBoolean awake = new AtomicBoolean();
    private final Map<Long, CompletableFuture<Object>> proposals = new LinkedHashMap<>();

    /** Those since the last checkpoint, and the one in force at it. */
    private final TreeMap<Long, LogEntry.Configuration> configurations = new TreeMap<>();

    private @Nullable Replica replica;
    private long appliedTerm = -1;
    private long nextProposalId;
    private volatile long appliedIndex = -1;

    /** Present exactly while the replica has been told that it leads. */
    private volatile @Nullable ReadBarriers barriers;

    Applier(RaftMember member, ThreadLoop loop, @Nullable LogBase base, Runnable onRoleChange) {
        this.member = member;
        this.loop = loop;
        this.onRoleChange = onRoleChange;
        if (base != null) {
            appliedIndex = base.index();
            appliedTerm = base.term();
            configurations.put(base.index(), new LogEntry.Configuration(base.term(), base.configuration()));
        }
    }

    void begin(Replica opened) {
        replica = opened;
        wake();
    }

    /** For any thread. */
    long appliedIndex() {
        return appliedIndex;
    }

    /** The term in which the replica leads, or -1. For any thread. */
    long leadingTerm() {
        ReadBarriers current = barriers;
        return current == null ? -1 : current.term();
    }

    /** For any thread. */
    void wake() {
        if (awake.compareAndSet(false, true)) {
            loop.execute(this::advance);
        }
    }

    CompletableFuture<Object> propose(byte[] entry) {
        if (entry.length > RaftMember.MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is too large");
        }
        long proposalId = nextProposalId++;
        if (barriers == null || !member.propose(leadingTerm(), proposalId, entry)) {
            return notLeader();
        }
        CompletableFuture<Object> applied = new CompletableFuture<>();
        proposals.put(proposalId, applied);
        return applied;
    }

    CompletableFuture<Done> readBarrier() {
        ReadBarriers current = barriers;
        return current == null ? notLeader() : current.add();
    }

    /** The place in the log of a checkpoint at {@code index}; nothing if no entry has been applied by then. */
    Optional<LogBase> baseAt(long index) {
        if (index > appliedIndex) {
            return Optional.empty();
        }
        return Optional.ofNullable(configurations.floorEntry(index)).map(latest -> {
            configurations.headMap(latest.getKey()).clear();
            return new LogBase(
                    latest.getValue().term(), index, latest.getValue().encoded());
        });
    }

    private void advance() {
        awake.set(false);
        if (replica == null) {
            return;
        }
        long sliceEndMs = loop.elapsedMs() + SLICE_MS;
        while (appliedIndex < member.commitIndex()) {
            if (loop.elapsedMs() > sliceEndMs || loop.isStopped()) {
                wake();
                break;
            }
            if (replica().isCongested()) {
                loop.schedule(CONGESTED_PAUSE_MS, this::wake);
                break;
            }
            apply(appliedIndex + 1);
        }
        if (barriers != null && !member.leadership().leadsIn(leadingTerm())) {
            resign();
        }
        // Every term begins with an entry, so a replica that has applied one of this term has all earlier ones.
        if (barriers == null && member.leadership().leadsIn(appliedTerm)) {
            barriers = new ReadBarriers(member, loop, appliedTerm, appliedIndex);
            LOG.info("{} leads in term {}", member.shard(), appliedTerm);
            replica().leadershipChanged(true);
            onRoleChange.run();
        }
    }

    private void apply(long index) {
        LogEntry entry = member.take(index);
        if (barriers != null && entry.term() != leadingTerm()) {
            resign();
        }
        appliedTerm = entry.term();
        switch (entry) {
            case LogEntry.Configuration configuration -> {
                configurations.put(index, configuration);
                appliedIndex = index;
            }
            case LogEntry.Fragment _ -> appliedIndex = index;
            case LogEntry.Data data -> {
                // Set first, because the replica may save a checkpoint of this entry from within apply.
                appliedIndex = index;
                Object result = replica().apply(index, data.bytes());
                CompletableFuture<Object> proposal = proposals.remove(data.proposalId());
                if (proposal != null) {
                    proposal.complete(result);
                }
            }
        }
        ReadBarriers current = barriers;
        if (current != null) {
            current.applied(index);
        }
    }

    private void resign() {
        ReadBarriers ended = Objects.requireNonNull(barriers);
        barriers = null;
        onRoleChange.run();
        replica().leadershipChanged(false);
        ended.end();
        List<CompletableFuture<Object>> open = new ArrayList<>(proposals.values());
        proposals.clear();
        Refusal unknown = new Refusal(Refusal.Code.UNKNOWN, "the leader changed before the write was confirmed");
        open.forEach(proposal -> proposal.completeExceptionally(unknown));
    }

    private <T> CompletableFuture<T> notLeader() {
        return loop.adopt(
                CompletableFuture.failedFuture(new Refusal(Refusal.Code.NOT_LEADER, "this replica does not lead")));
    }

    private Replica replica() {
        return Objects.requireNonNull(replica);
    }
}
