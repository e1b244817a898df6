package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.ReplicaLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.raft.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private final NodeLoop nodeLoop;
    private final ReplicaLoop loop;
    private final Runnable onRoleChange;
    private final AtomicBoolean awake = new AtomicBoolean();
    private final Queue<Committed> unapplied = new ConcurrentLinkedQueue<>();

    /** A proposal is known by its payload's identity, which the log keeps. */
    private final Map<LogPayload, CompletableFuture<Object>> proposals = new LinkedHashMap<>();

    private @Nullable Replica replica;
    private long appliedTerm = -1;
    private volatile long appliedIndex;

    /** Present exactly while the replica has been told that it leads. */
    private volatile @Nullable ReadBarriers barriers;

    private record Committed(long index, Entry entry) {}

    Applier(RaftMember member, NodeLoop nodeLoop, ReplicaLoop loop, long checkpointIndex, Runnable onRoleChange) {
        this.member = member;
        this.nodeLoop = nodeLoop;
        this.loop = loop;
        this.onRoleChange = onRoleChange;
        appliedIndex = checkpointIndex;
    }

    void begin(Replica opened) {
        replica = opened;
        wake();
    }

    /** Lets go of the replica, and of all that waits for it. Call it once the loop has stopped for good. */
    void end() {
        replica = null;
        barriers = null;
        proposals.clear();
        unapplied.clear();
    }

    /** For any thread. */
    long appliedIndex() {
        return appliedIndex;
    }

    /** The term in which the replica has been told that it leads, or -1. For any thread. */
    long leadingTerm() {
        ReadBarriers current = barriers;
        return current == null ? -1 : current.term();
    }

    /** For the node's loop. */
    void add(long index, Entry entry) {
        unapplied.add(new Committed(index, entry));
    }

    /** For any thread. */
    void wake() {
        if (awake.compareAndSet(false, true)) {
            loop.execute(this::advance);
        }
    }

    CompletableFuture<Object> propose(byte[] entry) {
        if (entry.length == 0 || entry.length > RaftMember.MAX_ENTRY_BYTES) {
            // The request that led here would stop each leader in turn.
            return loop.adopt(CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.INVALID, "a log entry can't have " + entry.length + " bytes")));
        }
        long term = leadingTerm();
        if (term < 0) {
            return notLeader();
        }
        LogPayload payload = new LogPayload(entry);
        CompletableFuture<Object> applied = new CompletableFuture<>();
        proposals.put(payload, applied);
        Runnable refuse = () -> {
            proposals.remove(payload);
            applied.completeExceptionally(Leadership.notLeader());
        };
        nodeLoop.execute(() -> member.leadership().propose(term, payload, () -> loop.execute(refuse)));
        return applied;
    }

    CompletableFuture<Done> readBarrier() {
        ReadBarriers current = barriers;
        return current == null ? notLeader() : current.add();
    }

    private void advance() {
        awake.set(false);
        if (replica == null) {
            return;
        }
        // Read first: the entries that were committed before a change of role are in the queue by then.
        RaftMember.Status status = member.status();
        long sliceEndMs = loop.elapsedMs() + SLICE_MS;
        while (!unapplied.isEmpty()) {
            if (loop.elapsedMs() > sliceEndMs || loop.isStopped()) {
                wake();
                break;
            }
            if (replica().isCongested()) {
                loop.schedule(CONGESTED_PAUSE_MS, this::wake);
                break;
            }
            apply(unapplied.remove());
        }
        if (barriers != null && !status.leadsIn(leadingTerm())) {
            resign();
        }
        // Every term begins with an entry, so a replica that has applied one of this term has all earlier ones.
        if (barriers == null && status.leadsIn(appliedTerm) && replica().canLead()) {
            barriers = new ReadBarriers(this::readIndex, loop, appliedTerm, appliedIndex);
            LOG.info("{} leads in term {}", member.shard(), appliedTerm);
            replica().leadershipChanged(true);
            onRoleChange.run();
        }
    }

    private void apply(Committed next) {
        Entry entry = next.entry();
        if (barriers != null && entry.term() != leadingTerm()) {
            resign();
        }
        appliedTerm = entry.term();
        // An empty command only holds a place in a migrated log.
        if (entry instanceof Entry.Command(long _, LogPayload payload) && payload.sizeBytes() > 0) {
            byte[] bytes = load(payload);
            // Set first, because the replica may save a checkpoint of this entry from within apply.
            appliedIndex = next.index();
            Object result = replica().apply(next.index(), bytes);
            CompletableFuture<Object> proposal = proposals.remove(payload);
            if (proposal != null) {
                proposal.complete(result);
            }
        }
        appliedIndex = next.index();
        ReadBarriers current = barriers;
        if (current != null) {
            current.applied(next.index());
        }
    }

    private byte[] load(LogPayload payload) {
        try {
            return payload.load();
        } catch (IOException | DamagedFileException e) {
            nodeLoop.execute(() -> member.fail(e));
            throw new UncheckedIOException(new IOException("the log is unreadable", e));
        }
    }

    private CompletableFuture<Long> readIndex(long term) {
        return loop.adopt(Steps.done().thenComposeAsync(_ -> member.leadership().readIndex(term), nodeLoop));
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
        return loop.adopt(CompletableFuture.failedFuture(Leadership.notLeader()));
    }

    private Replica replica() {
        return Objects.requireNonNull(replica);
    }
}
