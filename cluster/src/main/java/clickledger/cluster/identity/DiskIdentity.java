package clickledger.cluster.identity;

import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Placement;
import clickledger.cluster.log.LogLayout;
import clickledger.cluster.log.MemberMark;
import clickledger.cluster.log.RaftLog;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives out this node's logs, and decides which of them may be believed. Raft is safe only if a voter never forgets, so each
 * log's progress is also marked in two other places: beside the configuration, and at the other nodes. Those may be old or
 * away too, so a log is proven only by its {@link BootMarks boot mark}. Its methods are for the
 * node's loop, unless they are static.
 */
public final class DiskIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);
    private static final long UPKEEP_MS = 1000;

    private final NodeConfig config;
    private final Machine machine;
    private final NodeLoop loop;
    private final DiskLabel label;
    private final MarkFile marks;
    private final MarkFile peerMarks;
    private final PeerMarks peers;
    private final BootLease lease;
    private final BootMarks bootMarks;
    private final Founding founding;
    private final Vouching vouching;
    private final LogLayout layout;
    private final Map<ShardId, ReplicaLogs> replicas = new LinkedHashMap<>();
    private final CompletableFuture<List<ShardId>> shards = new CompletableFuture<>();
    private final Map<ShardId, String> damagedLogs = new ConcurrentHashMap<>();
    private CompletableFuture<?> settling = CompletableFuture.completedFuture(Done.DONE);
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(Done.DONE);
    private boolean syncDue;
    private volatile long earlierLeaseEndsMs;
    private @Nullable CompletableFuture<Done> closed;

    private DiskIdentity(NodeConfig config, Machine machine, Transport transport, Directory directory)
            throws IOException {
        this.config = config;
        this.machine = machine;
        layout = new LogLayout(machine.logSegmentBytes(), true);
        loop = machine.loop();
        long newDiskId = randomId(machine);
        label = DiskLabel.readOrCreate(config, machine.data(), newDiskId);
        marks = new MarkFile(machine.config(), MarkFile.OWN);
        peerMarks = new MarkFile(machine.config(), MarkFile.PEERS);
        lease = new BootLease(machine);
        bootMarks = new BootMarks(machine.boot());
        if (label.diskId() == newDiskId) {
            // Now and not when it founds, since an image of the blank disk would found with the same id again.
            for (ShardId shard : config.spec().initialMap().allShards()) {
                bootMarks.begin(shard, new MemberId(label.node(), newDiskId));
            }
        }
        founding = new Founding(
                machine,
                transport,
                directory,
                config.definition().founders().stream().map(Member::id).toList(),
                new MemberId(label.node(), label.diskId()),
                new RestoredShards(config.definition(), machine.data(), transport),
                label.blank() && marks.isEmpty() && config.generation() == 0);
        peers = new PeerMarks(peerMarks, this::syncMarks);
        vouching = new Vouching(loop, transport, directory, peers, this::saveMarks);
    }

    /**
     * It waits for the disks.
     *
     * @throws clickledger.cluster.config.ConfigException if the data folder is another node's
     */
    public static DiskIdentity open(NodeConfig config, Machine machine, Transport transport, Directory directory)
            throws IOException {
        DiskIdentity identity = new DiskIdentity(config, machine, transport, directory);
        identity.founding.serve();
        identity.vouching.serve();
        machine.loop().execute(identity::start);
        return identity;
    }

    /**
     * Completes once it is settled whether this disk founds, and what it founds is durable. Gives the shards that have a log
     * here, or that this node had a log for and has not deleted.
     */
    public CompletableFuture<List<ShardId>> shards() {
        return shards;
    }

    /**
     * Gives the stored log if it is sound and believed. Otherwise that is set aside, and a new incarnation starts empty. It
     * waits for {@link #shards}, and closes the shard's last log. If it fails, the trouble may pass.
     *
     * @param checkpoint the replica's durable one, or {@link Base#EMPTY}. Damage to entries that it covers does no harm.
     */
    public CompletableFuture<RaftLog> openLog(ShardId shard, Base checkpoint) {
        return withLogsOf(shard, logs -> logs.open(checkpoint));
    }

    /** Has a founder's log come back, if a passing error set it aside while it was empty. The present log then fails. */
    public void recall(ShardId shard, MemberId founder) {
        ReplicaLogs logs = replicas.get(shard);
        if (logs != null) {
            logs.recall(founder.incarnation());
        }
    }

    /** What this node has synced of the other nodes' marks in that shard.  */
    public List<MemberMark> syncedMarks(ShardId shard) {
        return peers.synced(shard);
    }

    /**
     * Whether a node with these {@link #syncedMarks} knows each run of the shard's voters that this one does. Otherwise it could
     * make a quorum with the disk that one of them has left on an earlier host.
     */
    public boolean knowsTheVoters(ShardId shard, int node, @Nullable List<MemberMark> itsMarks) {
        return itsMarks != null && vouching.isAllPassedOn(shard, node, itsMarks);
    }

    /** For how long a host that this node has left may still believe the folders that it has. Known once a log is open. */
    public long earlierLeaseLeftMs() {
        return Math.max(0, earlierLeaseEndsMs - loop.elapsedMs());
    }

    public FirstDisks firstDisks() {
        return founding.known();
    }

    /** Whether that node and this one have each agreed on a list of first disks, and the two differ. */
    public CompletableFuture<Boolean> knowsOtherFounders(int node, long timeoutMs) {
        return founding.differsAt(node, timeoutMs);
    }

    /** The damage for which {@link #openLog} has set a log aside since the last call. */
    public Optional<String> takeDamage(ShardId shard) {
        return Optional.ofNullable(damagedLogs.remove(shard));
    }

    /** Deletes the logs that were set aside, once the replica serves as a voter. */
    public CompletableFuture<Done> dropRetiredLog(ShardId shard, RetiredLogs.Taker taker) {
        return withLogsOf(shard, logs -> logs.dropRetired(taker));
    }

    /** Deletes all logs of a replica that was removed. */
    public CompletableFuture<Done> deleteLog(ShardId shard, RetiredLogs.Taker taker) {
        return withLogsOf(shard, logs -> logs.delete(taker));
    }

    /** Closes the logs too. Completes once nothing touches the disks any more. */
    public CompletableFuture<Done> close() {
        if (closed == null) {
            List<CompletableFuture<?>> pending = new ArrayList<>(List.of(settling, saving, founding.close()));
            replicas.values().forEach(logs -> pending.add(logs.close()));
            closed = CompletableFuture.allOf(pending.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> ReplicaLogs.blocking(loop, () -> {
                        try (marks;
                                bootMarks) {
                            peerMarks.close();
                        }
                    }))
                    .exceptionally(failure -> warn("save the marks", failure));
        }
        return closed;
    }

    /** Never zero. */
    static long randomId(Machine machine) {
        return machine.random().nextLong(1, Long.MAX_VALUE);
    }

    private void start() {
        founding.start();
        if (label.blank()) {
            Futures.orLog(founding.outcome().thenAccept(this::settle));
        } else {
            settle(Optional.empty());
        }
        loop.schedule(UPKEEP_MS, this::keepUp);
    }

    private void settle(Optional<FirstDisks> founders) {
        if (closed != null) {
            return;
        }
        settling = loop.blocking(() -> prepareDisk(founders))
                .thenAccept(shards::complete)
                .exceptionally(failure -> {
                    warn("prepare the data folder", failure);
                    loop.schedule(UPKEEP_MS, () -> settle(founders));
                    return null;
                });
    }

    private List<ShardId> prepareDisk(Optional<FirstDisks> founders) throws IOException {
        long leftMs = Arrival.note(machine);
        earlierLeaseEndsMs = loop.elapsedMs() + leftMs;
        if (founders.isPresent()) {
            found(founders.get());
        }
        if (label.blank()) {
            // A restore may have been stopped, and it is too late for another.
            for (ShardId shard : config.spec().initialMap().allShards()) {
                EarlierFolders.delete(machine.data(), shard);
            }
            label.settled().write(machine.data());
        }
        List<ShardId> expected = new ArrayList<>();
        // A lost log of a shard that was born later shows only in the marks, and the others may need this node's word
        // for it.
        for (ShardId shard : Stream.concat(config.shardsOn(machine.data()).stream(), marks.clickShards().stream())
                .distinct()
                .toList()) {
            if (stored(shard).isExpected()) {
                expected.add(shard);
            }
        }
        return expected;
    }

    private void found(FirstDisks founders) throws IOException {
        MemberId self = new MemberId(label.node(), label.diskId());
        Placement placement = config.definition().placement();
        for (ShardId shard : config.spec().initialMap().allShards()) {
            List<MemberId> voters = placement.nodes(shard).stream()
                    .map(node -> founders.of(node).orElseThrow())
                    .toList();
            if (voters.contains(self)) {
                // A restored cluster's logs begin behind its first checkpoints.
                Base base = config.definition().origin() == null
                        ? Base.founding(voters)
                        : new Base(1, 1, Voters.of(voters));
                stored(shard).found(self, base);
            }
        }
    }

    private <T> CompletableFuture<T> withLogsOf(ShardId shard, Function<ReplicaLogs, CompletableFuture<T>> step) {
        return shards.thenCompose(_ -> {
            if (closed != null) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + label.node() + " is stopping");
            }
            return step.apply(
                    replicas.computeIfAbsent(shard, _ -> new ReplicaLogs(stored(shard), machine, vouching, layout)));
        });
    }

    private ShardLogs stored(ShardId shard) {
        return new ShardLogs(
                machine.data(), marks, bootMarks, label.node(), shard, damage -> damagedLogs.put(shard, damage));
    }

    private void keepUp() {
        if (closed == null) {
            vouching.attest();
            syncMarks();
            loop.schedule(UPKEEP_MS, this::keepUp);
        }
    }

    private void syncMarks() {
        syncDue = true;
        saveMarks();
    }

    /** What is heard is written at once, so that it outlives the process, and all is synced once a second, or for a new run. */
    private void saveMarks() {
        if (closed == null && saving.isDone()) {
            boolean sync = syncDue;
            syncDue = false;
            saving = ReplicaLogs.blocking(loop, () -> {
                        if (!sync) {
                            peerMarks.flush();
                            return;
                        }
                        // Each of the three is saved though another can't be.
                        try (Closeable _ = lease::renewIfDue;
                                Closeable _ = marks::sync) {
                            peerMarks.sync();
                        }
                    })
                    .exceptionally(failure -> warn("save the marks", failure));
        }
    }

    private static Done warn(String action, Throwable failure) {
        LOG.warn("cannot {}: {}", action, Refusal.unwrap(failure).toString());
        return Done.DONE;
    }
}
