package clickledger.cluster.host;

import clickledger.cluster.compare.DivergenceDetector;
import clickledger.cluster.files.CheckpointMirror;
import clickledger.cluster.files.ChecksummedFiles;
import clickledger.cluster.files.FileSet;
import clickledger.cluster.files.FileUpkeep;
import clickledger.cluster.files.HeldFiles;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.group.StateMachine;
import clickledger.cluster.life.Ending;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.ReplicaLoop;
import clickledger.cluster.net.ClaimedRead;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.StateDigest;
import clickledger.core.replica.StoringReplica;
import clickledger.raft.Entry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A replica's logic at work: from a checkpoint, on a loop of its own, until anything goes wrong. */
final class ReplicaInstance implements StateMachine, FileUpkeep.Owner {
    private static final int MAX_OPEN_REQUESTS = 50_000;

    final ShardId shard;
    final ShardFolder folder;
    final Disk.Store files;
    final FileStore checksummedFiles;
    final ReplicaLoop loop;
    final RaftMember member;
    final Applier applier;
    final DivergenceDetector detector;
    final HeldCheckpoints checkpoints;
    final boolean replaysAfterDispute;
    final boolean onlyStores;
    final FileSet fileSet;
    final FileUpkeep upkeep;
    final CompletableFuture<Ending> ending = new CompletableFuture<>();

    private final HostServices services;
    private final Runnable onElected;
    private final Map<Long, CompletableFuture<Object>> openRequests = new ConcurrentHashMap<>();
    private final AtomicLong requestIds = new AtomicLong();

    private volatile @Nullable Replica replica;
    private volatile boolean caughtUp;
    private volatile boolean lacksRoom;
    private @Nullable CheckpointMirror mirror;

    /** {@code onElected} runs on the node's loop whenever the member is seen to lead while the replica can't. */
    ReplicaInstance(
            HostServices services,
            RaftMember member,
            FileSet fileSet,
            Disk.Store files,
            boolean onlyStores,
            Runnable onElected) {
        this.onlyStores = onlyStores;
        this.onElected = onElected;
        this.fileSet = fileSet;
        this.services = services;
        this.member = member;

        this.files = files;
        folder = fileSet.folder();
        upkeep = new FileUpkeep(services.files(), fileSet, files, this);
        shard = member.shard();
        loop = services.machine()
                .newReplicaLoop(shard.toString(), this::failed, damage -> fileSet.suspect(damage.file()));
        StoredCheckpoint start = folder.checkpoint();
        applier = new Applier(
                member, services.loop(), loop, start == null ? -1 : start.index(), services.peers()::announce);
        lacksRoom = services.space().isLow();
        replaysAfterDispute = services.replaysOf(shard).hasReplayedLately(services.nowMs());
        detector = ComparedInstance.detectorOf(this, services);
        HeldFiles held = new HeldFiles(files, fileSet);
        checkpoints = new HeldCheckpoints(this, services, held);
        checksummedFiles = new ChecksummedFiles(
                files, held, (name, checksum) -> services.loop().execute(() -> detector.wrote(name, checksum)));
    }

    static Refusal catchingUp(ShardId shard, int node) {
        return new Refusal(Refusal.Code.UNAVAILABLE, shard + " is not serving on node " + node);
    }

    /** On the node's loop. */
    void start(Replica.Factory factory) {
        StoredCheckpoint start = folder.checkpoint();
        member.attach(this);
        detector.start();
        upkeep.start();
        InstanceContext context = new InstanceContext(this, services, factory);
        loop.execute(() -> {
            try {
                if (start != null) {
                    List<StateDigest> digests = factory.digests(shard, start.checkpoint());
                    services.loop().execute(() -> detector.startsFrom(digests));
                }
                replica = onlyStores
                        ? openStoring(factory, context, Objects.requireNonNull(start))
                        : factory.open(context, start == null ? null : start.checkpoint());
            } catch (FormatException e) {
                end(new Ending.Disowned(Derived.CHECKPOINT, "it cannot decode its state: " + e.getMessage()));
                return;
            }
            applier.begin(replica);
        });
    }

    private Replica openStoring(Replica.Factory factory, InstanceContext context, StoredCheckpoint start) {
        StoringReplica storing = factory.storing(shard).orElseThrow().open(context, start.checkpoint());
        services.loop().execute(() -> mirror = upkeep.mirror(new MirroringInstance(this, storing, factory, services)));
        return storing;
    }

    /** See {@link CheckpointMirror#whyStuck}. On the node's loop. */
    Optional<String> whyStuck() {
        return mirror == null ? Optional.empty() : mirror.whyStuck();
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
        loop.execute(() -> {
            Futures.whenDone(dispatch(request), (value, failure) -> {
                openRequests.remove(id);
                settle(request, answer, value, failure);
            });
        });
        return answer;
    }

    boolean isServing() {
        return !loop.isStopped() && (caughtUp || isLeading());
    }

    boolean isLeading() {
        return !loop.isStopped() && member.status().leadsIn(applier.leadingTerm());
    }

    boolean isOpen() {
        return replica != null && !loop.isStopped();
    }

    boolean canLead() {
        Replica open = replica;
        return open != null && open.canLead();
    }

    boolean isSlowToOpen() {
        Replica open = replica;
        return open != null && open.isSlowToOpen();
    }

    @Override
    public boolean isLogWhole() {
        return member.log().baseIndex() < 0;
    }

    boolean awaitsFiles() {
        Replica open = replica;
        return open != null && open.awaitsFiles();
    }

    @Override
    public boolean hasEnded() {
        return loop.isStopped();
    }

    @Override
    public CompletableFuture<Done> scrubLog(Pacer.Pace pace) {
        return member.disk().scrub(pace);
    }

    @Override
    public void repairedFile(String name) {
        services.incidents().repaired();
        services.mends()
                .add(
                        shard,
                        Derived.DAMAGED_FILE,
                        name + " was damaged, and has been copied again from another replica");
    }

    @Override
    public void repairedCheckpoint() {
        services.mends()
                .add(shard, Derived.DAMAGED_FILE, "its checkpoint was damaged on disk, and has been written again");
    }

    @Override
    public List<String> overdueFiles() {
        Replica open = replica;
        return open == null ? List.of() : open.overdueFiles();
    }

    boolean hasCaughtUp() {
        return caughtUp;
    }

    void setCaughtUp() {
        // First, so that no status calls it healthy without them.
        fileSet.setOverdue(overdueFiles());
        caughtUp = true;
        services.peers().announce();
    }

    void setLacksRoom(boolean lacks) {
        lacksRoom = lacks;
    }

    boolean lacksRoom() {
        return lacksRoom;
    }

    ReplicaReport report() {
        RaftMember.Status status = member.status();
        boolean leading = !loop.isStopped() && status.leadsIn(applier.leadingTerm());
        boolean serving = isServing() && (leading || !isSlowToOpen());
        return new ReplicaReport(shard, serving, leading, status.term(), applier.appliedIndex(), status.voterNodes());
    }

    @Override
    public void failed(Throwable cause) {
        end(new Ending.Failed(cause));
    }

    void end(Ending why) {
        loop.stop();
        ending.complete(why);
    }

    /** On the node's loop, after its end. Completes there once nothing of it touches the folder any more. */
    CompletableFuture<?> close() {
        member.detach(onlyStores);
        detector.end();
        services.peers().announce();
        Refusal stopped = new Refusal(Refusal.Code.UNKNOWN, shard + " stopped on node " + services.self());
        openRequests.values().forEach(answer -> answer.completeExceptionally(stopped));
        return services.loop().adopt(CompletableFuture.allOf(upkeep.close(), loop.finish(this::closeReplica)));
    }

    @Override
    public void committed(long index, Entry entry) {
        applier.add(index, entry);
    }

    @Override
    public void wake() {
        applier.wake();
        if ((!caughtUp || !canLead()) && member.leadership().isElected()) {
            services.loop().execute(onElected);
        }
    }

    @Override
    public long appliedIndex() {
        return applier.appliedIndex();
    }

    @Override
    public void needsCheckpoint() {
        end(new Ending.Behind());
    }

    private CompletableFuture<?> dispatch(Request<?> request) {
        try {
            return request instanceof ClaimedRead read
                    ? claim(read)
                    : Objects.requireNonNull(replica).handle(request);
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private CompletableFuture<?> claim(ClaimedRead read) {
        RaftMember.Status status = member.status();
        if (!status.leadsIn(applier.leadingTerm())) {
            throw Leadership.notLeader();
        }
        return Objects.requireNonNull(replica)
                .handleUnconfirmed(new Query<>(read.caller(), read.request()))
                .thenApply(value -> new ClaimedRead.Answer(member.self(), status.term(), status.voters(), value));
    }

    private void settle(
            Request<?> request, CompletableFuture<Object> answer, Object value, @Nullable Throwable failure) {
        if (failure == null) {
            if (request instanceof SaveCheckpoint save && value instanceof SaveCheckpoint.Logged(long index)) {
                services.loop().execute(() -> checkpoints.want(index, save.isForStart()));
            }
            answer.complete(value);
        } else if (Refusal.unwrap(failure) instanceof DamagedFileException damage) {
            fileSet.suspect(damage.file());
            answer.completeExceptionally(
                    new Refusal(Refusal.Code.UNKNOWN, damage.getMessage() + "; it is being repaired"));
        } else {
            answer.completeExceptionally(failure);
        }
    }

    /** Timers hold this run for up to a minute more, while the next one already has the replica's share of the heap. */
    private void closeReplica() {
        Replica opened = replica;
        replica = null;
        applier.end();
        if (opened != null) {
            opened.close();
        }
    }
}
