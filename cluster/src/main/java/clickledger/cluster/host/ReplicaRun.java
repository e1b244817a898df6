package clickledger.cluster.host;

import clickledger.cluster.identity.Mark;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.raft.RaftMember;
import clickledger.cluster.raft.RaftOwner;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One life of a replica: from a checkpoint, with its Raft member and its loop, until anything goes wrong. */
final class ReplicaRun implements RaftOwner {
    private static final int MAX_OPEN_REQUESTS = 50_000;
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    /** While a replica opens and replays, its log must keep up with the leader's, or it would have to start over. */
    private static final long MAX_OPENING_BACKLOG_BYTES = 2L << 30;

    final ShardId shard;
    final FetchPace fetchPace = new FetchPace();
    final ShardFolder folder;
    final DiskFileStore files;
    final ThreadLoop loop;
    final RaftMember member;
    final Applier applier;
    final CompletableFuture<Ending> ending = new CompletableFuture<>();

    /** Names of files that a reader has found damaged. */
    final Set<String> suspects;

    private final HostServices services;
    private final Membership membership;
    private final Map<Long, CompletableFuture<Object>> openRequests = new ConcurrentHashMap<>();
    private final AtomicLong requestIds = new AtomicLong();
    private volatile @Nullable Replica replica;
    private volatile boolean caughtUp;
    private volatile boolean fit;
    private volatile boolean lacksRoom;

    ReplicaRun(HostServices services, ShardId shard, ShardFolder folder, RaftMember.Origin origin, Set<String> suspects)
            throws IOException {
        this.services = services;
        this.shard = shard;
        this.folder = folder;
        this.suspects = suspects;
        files = new DiskFileStore(folder.files());
        loop = new ThreadLoop(
                shard.toString(), services.workers(), this::failed, damage -> suspects.add(damage.file()));
        member = new RaftMember(services.raft(), shard, origin, this);
        applier = new Applier(member, loop, origin.base(), services.peers()::announce);
        membership = new Membership(services, shard, member);
    }

    void start(Replica.Factory factory) throws IOException {
        Manifest manifest = folder.manifest();
        member.start();
        loop.execute(() -> {
            Replica opened =
                    factory.open(new RunContext(this, services), manifest == null ? null : manifest.checkpoint());
            replica = opened;
            applier.begin(opened);
        });
    }

    CompletableFuture<?> handle(Request<?> request) {
        if (openRequests.size() >= MAX_OPEN_REQUESTS) {
            return CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.OVERLOADED, shard + " has too many requests"));
        }
        CompletableFuture<Object> answer = new CompletableFuture<>();
        long id = requestIds.incrementAndGet();
        // Listed first, so that a stop either finds it or is seen below.
        openRequests.put(id, answer);
        if (!isServing()) {
            openRequests.remove(id);
            return CompletableFuture.failedFuture(catchingUp(shard, services.self()));
        }
        loop.execute(() -> dispatch(request).whenComplete((value, failure) -> {
            openRequests.remove(id);
            settle(answer, value, failure);
        }));
        return answer;
    }

    static Refusal catchingUp(ShardId shard, int node) {
        return new Refusal(Refusal.Code.UNAVAILABLE, shard + " is not serving on node " + node);
    }

    boolean isServing() {
        return !loop.isStopped() && (caughtUp || isLeading());
    }

    boolean isLeading() {
        return !loop.isStopped() && applier.leadingTerm() >= 0;
    }

    /** Whether it leads, and another replica could take over. */
    boolean hasSuccessor() {
        return isLeading() && !member.leadership().successors(0).isEmpty();
    }

    boolean isOpen() {
        return replica != null;
    }

    void setCaughtUp() {
        caughtUp = true;
        services.peers().announce();
    }

    void setHealth(boolean fitToLead, boolean quorumLacksRoom) {
        fit = fitToLead;
        lacksRoom = quorumLacksRoom;
    }

    boolean lacksRoom() {
        return lacksRoom;
    }

    ReplicaReport report() {
        long leadingTerm = applier.leadingTerm();
        boolean leading = leadingTerm >= 0 && !loop.isStopped();
        return new ReplicaReport(
                shard,
                isServing(),
                leading,
                leading ? leadingTerm : member.term(),
                applier.appliedIndex(),
                member.voters().nodes());
    }

    /** What other nodes may hold this replica to. */
    Mark committedMark(Mark own) {
        return new Mark(own.incarnation(), own.ballot(), Math.min(own.index(), applier.appliedIndex()));
    }

    void end(Ending why) {
        loop.stop();
        ending.complete(why);
    }

    /** Returns once nothing of this run touches the folder any more. */
    void close() throws IOException {
        end(new Ending.Closed());
        services.peers().announce();
        Refusal stopped = new Refusal(Refusal.Code.UNKNOWN, shard + " stopped on node " + services.self());
        openRequests.values().forEach(answer -> answer.completeExceptionally(stopped));
        try (files) {
            try {
                member.close();
            } finally {
                loop.finish(this::closeReplica).join();
            }
        }
    }

    @Override
    public void committed() {
        if (applier.appliedIndex() < member.commitIndex()) {
            applier.wake();
        }
    }

    @Override
    public void roleChanged() {
        applier.wake();
    }

    @Override
    public void failed(Throwable cause) {
        end(new Ending.Failed(cause));
    }

    @Override
    public void needsCheckpoint(long index) {
        end(new Ending.Behind(index));
    }

    @Override
    public void forgot(String what) {
        end(new Ending.Retired(what));
    }

    @Override
    public long appliedIndex() {
        return applier.appliedIndex();
    }

    @Override
    public long maxBacklogBytes() {
        return caughtUp ? MAX_BACKLOG_BYTES : MAX_OPENING_BACKLOG_BYTES;
    }

    @Override
    public boolean fitToLead() {
        return fit;
    }

    @Override
    public boolean diskLow() {
        return services.space().isLow();
    }

    private CompletableFuture<?> dispatch(Request<?> request) {
        try {
            return switch (request) {
                case Membership.Apply apply -> applier.readBarrier().thenApply(_ -> membership.judge(apply));
                case PlaceReplicas place -> applier.readBarrier().thenApply(_ -> membership.step(place));
                default -> Objects.requireNonNull(replica).handle(request);
            };
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void settle(CompletableFuture<Object> answer, Object value, @Nullable Throwable failure) {
        if (failure == null) {
            answer.complete(value);
        } else if (Refusal.unwrap(failure) instanceof DamagedFileException damage) {
            suspects.add(damage.file());
            answer.completeExceptionally(
                    new Refusal(Refusal.Code.UNKNOWN, damage.getMessage() + "; it is being repaired"));
        } else {
            answer.completeExceptionally(failure);
        }
    }

    private void closeReplica() {
        Replica opened = replica;
        if (opened != null) {
            opened.close();
        }
    }
}
