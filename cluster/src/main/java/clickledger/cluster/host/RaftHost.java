package clickledger.cluster.host;

import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.identity.Mark;
import clickledger.cluster.identity.PeerId;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaHost;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Transport;
import clickledger.cluster.raft.RaftNetwork;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's replicas under Raft, and finds out which ones it should have. */
public final class RaftHost implements ReplicaHost {
    private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);
    private static final long HAND_OVER_MS = 2000;
    private static final long CLOSE_MS = 10_000;

    private final HostServices services;
    private final Function<ShardId, Replica.Factory> factories;
    private final LeaderSpread spread;
    private final Map<ShardId, ReplicaKeeper> keepers = new ConcurrentHashMap<>();
    private final CompletableFuture<Done> diskJudged = new CompletableFuture<>();
    private final ScheduledExecutorService chores = Executors.newScheduledThreadPool(3, Workers.named("chores"));

    private interface Chore {
        void run() throws IOException;
    }

    private RaftHost(HostServices services, Function<ShardId, Replica.Factory> factories) {
        this.services = services;
        this.factories = factories;
        spread = new LeaderSpread(services);
    }

    /**
     * Returns at once; the replicas serve when they have caught up.
     *
     * @param factories asked at each start of a replica
     */
    public static RaftHost start(
            NodeConfig config,
            Transport transport,
            Peers peers,
            Shards shards,
            Function<ShardId, Replica.Factory> factories)
            throws IOException {
        Workers workers = Workers.create();
        DiskIdentity identity = new DiskIdentity(config, transport, workers.blocking());
        HostServices services = new HostServices(
                config,
                config.definition().placement(),
                transport,
                peers,
                shards,
                new RaftNetwork(identity.vetting(), workers.blocking()),
                identity,
                new DiskSpace(config.dataDir(), config.settings().get(Setting.DISK_RESERVE)),
                new Incidents(),
                workers,
                new Pacer(config.settings().get(Setting.COPY_RATE)));
        RaftHost host = new RaftHost(services, factories);
        host.begin();
        return host;
    }

    @Override
    public Path file(ShardId shard, String name) {
        return folder(shard).files().resolve(name);
    }

    @Override
    public void reportDamage(ShardId shard, String file) {
        ReplicaKeeper keeper = keepers.get(shard);
        if (keeper != null) {
            keeper.suspects.add(file);
        }
    }

    @Override
    public CompletableFuture<?> handle(ShardId shard, Request<?> request) {
        ReplicaKeeper keeper = keepers.get(shard);
        return keeper == null
                ? CompletableFuture.failedFuture(ReplicaRun.catchingUp(shard, services.self()))
                : keeper.handle(request);
    }

    @Override
    public List<ReplicaReport> reports() {
        return keepers.values().stream()
                .flatMap(keeper -> keeper.report().stream())
                .toList();
    }

    @Override
    public CompletableFuture<?> handOverLeadership() {
        spread.leave();
        CompletableFuture<Done> handedOver = new CompletableFuture<>();
        var polling = chores.scheduleWithFixedDelay(
                () -> {
                    if (keepers.values().stream()
                            .map(ReplicaKeeper::run)
                            .noneMatch(run -> run != null && run.hasSuccessor())) {
                        handedOver.complete(Done.DONE);
                    }
                },
                0,
                20,
                TimeUnit.MILLISECONDS);
        return handedOver
                .completeOnTimeout(Done.DONE, HAND_OVER_MS, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> polling.cancel(false));
    }

    @Override
    public void close() {
        synchronized (this) {
            chores.shutdown();
        }
        List<ReplicaKeeper> running = List.copyOf(keepers.values());
        running.forEach(ReplicaKeeper::close);
        CompletableFuture.allOf(running.stream().map(keeper -> keeper.finished).toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, CLOSE_MS, TimeUnit.MILLISECONDS)
                .join();
        services.raft().close();
        try {
            chores.awaitTermination(CLOSE_MS, TimeUnit.MILLISECONDS);
            services.identity().close();
        } catch (IOException e) {
            LOG.warn("cannot save the progress marks: {}", e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        services.workers().close();
    }

    private void begin() {
        FileSource.serve(services, keepers::get);
        services.transport().serve(Membership.Invite.class, (_, invite) -> {
            keep(invite.shard(), true).invited();
            return CompletableFuture.completedFuture(Done.DONE);
        });
        services.space().measure();
        services.transport().serve(HostReport.Read.class, (_, _) -> CompletableFuture.completedFuture(hostReport()));
        for (ShardId shard : services.config().spec().allShards()) {
            boolean founds = services.identity().isBlank() && isFounder(shard);
            if (founds
                    || folder(shard).exists()
                    || services.identity().mark(shard).get().isPresent()) {
                keep(shard, false);
            }
        }
        chores.execute(this::judgeDisk);
        every(200, () -> services.identity().consultLatecomers(memberIds()));
        every(1000, this::spreadMarks);
        every(500, services.space()::measure);
        every(1000, this::findLostReplicas);
        every(200, new Scrubber(services, keepers.values())::step);
    }

    private HostReport hostReport() {
        Peers peers = services.peers();
        List<Integer> heard = peers.directory().members().stream()
                .map(Member::id)
                .filter(peers::isUp)
                .toList();
        return services.incidents()
                .report(services.space(), peers.trustedNowMs(heard).isPresent());
    }

    private synchronized ReplicaKeeper keep(ShardId shard, boolean invited) {
        if (chores.isShutdown()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "node " + services.self() + " is stopping");
        }
        ReplicaKeeper known = keepers.get(shard);
        if (known != null) {
            return known;
        }
        ReplicaKeeper keeper = new ReplicaKeeper(services, shard, () -> factories.apply(shard), spread, invited);
        keepers.put(shard, keeper);
        keeper.finished.thenRun(() -> keepers.remove(shard, keeper));
        keeper.start(diskJudged);
        return keeper;
    }

    /** No replica starts before the others have been asked about this disk. */
    private void judgeDisk() {
        DiskIdentity identity = services.identity();
        identity.consult(memberIds());
        try {
            if (!identity.isBlank() || foundReplicas()) {
                diskJudged.complete(Done.DONE);
                return;
            }
        } catch (IOException e) {
            LOG.warn("cannot prepare the data folder: {}", e.toString());
        }
        if (!chores.isShutdown()) {
            chores.schedule(this::judgeDisk, 100, TimeUnit.MILLISECONDS);
        }
    }

    /** Says whether it is settled now, either way. */
    private boolean foundReplicas() throws IOException {
        List<ShardId> placed = services.config().spec().allShards().stream()
                .filter(this::isFounder)
                .toList();
        Set<Integer> fellows = placed.stream()
                .flatMap(shard -> services.placement().nodes(shard).stream())
                .collect(Collectors.toSet());
        DiskIdentity.Founding founding = services.identity().founding(fellows);
        if (founding == DiskIdentity.Founding.UNDECIDED) {
            return false;
        }
        if (founding == DiskIdentity.Founding.FOUNDER) {
            for (ShardId shard : placed) {
                // A disk that has lost only its label must not found a shard for the second time.
                // Nor may one that a restore has missed found it with nothing; it joins once the others have.
                boolean unseeded = services.config().definition().origin() != null
                        && folder(shard).readManifest() == null;
                if (!folder(shard).hasLog() && !unseeded) {
                    folder(shard).assume(PeerId.founder(services.config().spec().clusterId(), services.self()));
                }
            }
        }
        services.identity().endFounding();
        return true;
    }

    private void spreadMarks() throws IOException {
        Map<ShardId, Mark> marks = new HashMap<>();
        Set<Integer> fellows = new HashSet<>();
        for (ReplicaKeeper keeper : keepers.values()) {
            ReplicaRun run = keeper.run();
            if (run != null) {
                services.identity()
                        .mark(run.shard)
                        .get()
                        .ifPresent(own -> marks.put(run.shard, run.committedMark(own)));
                fellows.addAll(run.member.voters().nodes());
            }
        }
        services.identity().attest(fellows, marks);
    }

    /** A node that has lost both its disk and its marks learns here of the replicas that were moved to it. */
    private void findLostReplicas() {
        services.peers().nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.leading() && replica.voters().contains(services.self()))
                .forEach(replica -> keep(replica.shard(), false));
    }

    private List<Integer> memberIds() {
        return services.peers().directory().members().stream().map(Member::id).toList();
    }

    private boolean isFounder(ShardId shard) {
        return services.placement().nodes(shard).contains(services.self());
    }

    private ShardFolder folder(ShardId shard) {
        return new ShardFolder(services.config().dataDir(), shard);
    }

    private void every(long intervalMs, Chore chore) {
        Runnable guarded = () -> {
            try {
                chore.run();
            } catch (IOException | RuntimeException e) {
                if (!chores.isShutdown() && !(e instanceof CancellationException)) {
                    LOG.warn("upkeep failed, and is tried again: {}", e.toString());
                }
            }
        };
        chores.scheduleWithFixedDelay(guarded, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }
}
