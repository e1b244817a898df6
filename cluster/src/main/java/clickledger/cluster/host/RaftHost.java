package clickledger.cluster.host;

import clickledger.cluster.aside.Quarantine;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.CopyLanes;
import clickledger.cluster.files.DiskSpace;
import clickledger.cluster.files.DiskUse;
import clickledger.cluster.files.FileServices;
import clickledger.cluster.files.FileSource;
import clickledger.cluster.files.OldFiles;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.group.FoundGroup;
import clickledger.cluster.group.Membership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.group.RaftNetwork;
import clickledger.cluster.health.NodeHealth;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.life.Event;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaHost;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's replicas under Raft, and finds out which ones it should have. Its own work runs on the node's loop. */
public final class RaftHost implements ReplicaHost {
    static final long CHECK_MS = NodeHealth.LOOK_MS;

    private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);
    private static final long HAND_OVER_MS = 2000;
    private static final long HAND_OVER_POLL_MS = 20;

    private final HostServices services;
    private final NodeLoop loop;
    private final Function<ShardId, Replica.Factory> factories;
    private final LeaderSpread spread;
    private final ForcedReconfiguration revival;
    private final Map<ShardId, ReplicaKeeper> keepers = new ConcurrentHashMap<>();

    /** No replica starts before it is settled whether this disk founds any. */
    private final CompletableFuture<Done> diskJudged = new CompletableFuture<>();

    /** Shards in which this node may vote, though its disk doesn't show it. Only their leaders can tell. */
    private final Set<ShardId> mayVoteIn = new CopyOnWriteArraySet<>();

    /** Shards whose replica has served here while the node was being emptied. Their other replicas have all that it had. */
    private final Set<ShardId> handedOver = new CopyOnWriteArraySet<>();

    private volatile boolean knowsItsReplicas;
    private boolean closed;

    private RaftHost(HostServices services, Function<ShardId, Replica.Factory> factories, LostDisksConsent consent) {
        this.services = services;
        this.factories = factories;
        loop = services.loop();
        spread = new LeaderSpread(services);
        revival = new ForcedReconfiguration(services, keepers, consent, this::keepLostReplica, () -> knowsItsReplicas);
    }

    /**
     * Returns soon; the replicas serve when they have caught up.
     *
     * @param assigned the shards that the roster gives this node. No replica starts before they are known
     * @param factories asked at each start of a replica, off the loop
     */
    public static RaftHost start(
            NodeConfig config,
            Machine machine,
            Transport transport,
            Peers peers,
            Shards shards,
            @Nullable OffloadTier offload,
            CompletableFuture<List<ShardId>> assigned,
            Function<ShardId, Replica.Factory> factories)
            throws IOException {
        LostDisksConsent consent = new LostDisksConsent(machine);
        DiskIdentity identity = DiskIdentity.open(config, machine, transport, peers.directory());
        DiskSpace space = new DiskSpace(machine.data(), config.settings().get(Setting.DISK_RESERVE));
        MendHistory mends = new MendHistory(machine);
        Quarantine quarantine =
                new Quarantine(machine, shards, peers.directory(), new HostedReplicas(factories, mends));
        for (ShardId shard : config.shardsOn(machine.data())) {
            quarantine.recover(shard, !assigned.isDone());
        }
        Pacer copies = new Pacer(machine.loop(), config.settings().get(Setting.COPY_RATE));
        NodeHealth health =
                new NodeHealth(machine, transport, peers, config.settings().get(Setting.SLOW_MS), copies);
        HostServices services = new HostServices(
                config,
                config.definition().placement(),
                machine,
                transport,
                peers,
                shards,
                new RaftNetwork(
                        machine.loop(),
                        transport,
                        new Inquiries(machine.loop(), transport, peers, identity),
                        Runtime.getRuntime().maxMemory() / 8,
                        config.spec().initialMap().allShards().size()),
                identity,
                space,
                health,
                new Incidents(),
                new DutyCounts(),
                mends,
                quarantine,
                new FileServices(
                        machine.loop(),
                        transport,
                        peers,
                        space,
                        offload,
                        copies,
                        new CopyLanes(),
                        health::noteCopyFrom,
                        new Pacer(machine.loop(), config.settings().get(Setting.SCRUB_RATE)),
                        new HashMap<>()),
                new HashMap<>());
        services.space().measure();
        RaftHost host = new RaftHost(services, factories, consent);
        host.serve();
        machine.loop().execute(() -> host.begin(assigned));
        return host;
    }

    @Override
    public Path file(ShardId shard, String name) {
        return services.config().dataDir().resolve(ShardFolder.filesOf(shard)).resolve(name);
    }

    /** Nothing unless the shard's replica here has such a file, and that is offloaded. It waits for the disk. */
    public Optional<FileRef> offloaded(ShardId shard, String name) {
        return Optional.ofNullable(keepers.get(shard))
                .flatMap(keeper -> keeper.files().offloaded().find(name));
    }

    /** Nothing if the shard has no replica here. */
    public Optional<OldFiles> oldFiles(ShardId shard) {
        return Optional.ofNullable(keepers.get(shard))
                .map(keeper -> keeper.files().old());
    }

    @Override
    public void reportDamage(ShardId shard, String file) {
        ReplicaKeeper keeper = keepers.get(shard);
        if (keeper != null) {
            keeper.files().suspect(file);
        }
    }

    @Override
    public CompletableFuture<?> handle(ShardId shard, Request<?> request) {
        ReplicaKeeper keeper = keepers.get(shard);
        return keeper == null
                ? CompletableFuture.failedFuture(ReplicaInstance.catchingUp(shard, services.self()))
                : keeper.handle(request);
    }

    /** Until it knows which replicas it has, it reports those that the cluster's creation gave it as not serving. */
    @Override
    public List<ReplicaReport> reports() {
        if (!knowsItsReplicas) {
            return Stream.concat(Stream.of(ShardId.CONTROL), foundedHere())
                    .distinct()
                    .map(RaftHost::notServing)
                    .toList();
        }
        // Read first, since a shard gets its keeper before it leaves this set.
        List<ShardId> unsettled = List.copyOf(mayVoteIn);
        return Stream.concat(
                        unsettled.stream().map(RaftHost::notServing),
                        keepers.values().stream()
                                .filter(keeper -> !unsettled.contains(keeper.shard))
                                .flatMap(keeper -> keeper.report().stream())
                                .map(this::corrected))
                // The node is no less ready for a shard that owns nothing yet.
                .filter(report -> report.serving() || services.shardMap().has(report.shard()))
                .toList();
    }

    /** The shard's member on this node, while its log is open. Only its status may be read off the node's loop. */
    public Optional<RaftMember> member(ShardId shard) {
        return Optional.ofNullable(keepers.get(shard)).map(ReplicaKeeper::member);
    }

    public boolean hasHandedOver(ShardId shard) {
        return handedOver.contains(shard);
    }

    @Override
    public CompletableFuture<?> handOverLeadership() {
        return Steps.done()
                .thenComposeAsync(
                        _ -> {
                            services.health().beginToStop();
                            long endMs = loop.elapsedMs() + HAND_OVER_MS;
                            return Steps.repeat(
                                    () -> loop.elapsedMs() < endMs && members().anyMatch(RaftHost::canHandOver), () -> {
                                        keepers.values().forEach(ReplicaKeeper::check);
                                        return loop.after(HAND_OVER_POLL_MS);
                                    });
                        },
                        loop);
    }

    @Override
    public CompletableFuture<?> stop() {
        return Steps.done()
                .thenComposeAsync(
                        _ -> {
                            closed = true;
                            services.raft().close();
                            List<ReplicaKeeper> running = List.copyOf(keepers.values());
                            running.forEach(keeper -> keeper.on(new Event.Close()));
                            return services.quarantine()
                                    .close()
                                    .thenCompose(_ -> Futures.each(running, keeper -> keeper.finished))
                                    .thenCompose(_ -> services.identity().close());
                        },
                        loop);
    }

    private void serve() {
        FileSource.serve(services.files(), keepers::get);
        revival.serve();
        services.transport()
                .serve(
                        DutyCounts.Read.class,
                        (_, _) -> CompletableFuture.completedFuture(
                                services.duties().report()));
        services.quarantine().serve(services.transport());
        new Doubts(services).serve();
        services.transport()
                .serve(
                        ForkWatch.Ask.class,
                        (_, ask) -> Steps.done()
                                .thenComposeAsync(_ -> ForkWatch.answer(ask, keepers.get(ask.shard())), loop));
        services.transport().serve(Membership.Invite.class, (_, invite) -> {
            loop.execute(() -> keep(invite.shard(), true).ifPresent(keeper -> keeper.on(new Event.Invited())));
            return Steps.done();
        });
        services.transport()
                .serve(FoundGroup.class, (_, found) -> CompletableFuture.supplyAsync(() -> found(found), loop));
        services.transport()
                .serve(
                        DiskUse.Read.class,
                        (_, _) -> loop.blocking(() -> DiskUse.of(
                                services.space(),
                                keepers.values().stream()
                                        .map(keeper -> keeper.folder)
                                        .toList())));
        services.transport().serve(HostReport.Read.class, (_, _) -> CompletableFuture.completedFuture(hostReport()));
    }

    private void begin(CompletableFuture<List<ShardId>> assigned) {
        Futures.orLog(services.identity().shards().thenAcceptBoth(assigned, (shards, targets) -> {
            // A new machine is not ready before it has asked about the replicas that its node began with.
            (shards.isEmpty() ? foundedHere() : shards.stream()).forEach(shard -> keep(shard, false));
            targets.stream().filter(shard -> !keepers.containsKey(shard)).forEach(mayVoteIn::add);
            findLostReplicas();
            knowsItsReplicas = true;
            diskJudged.complete(Done.DONE);
        }));

        every(CHECK_MS, this::check);
        every(1000, this::findLostReplicas);
        every(1000, this::divideMemory);
        every(UnfoundedLogs.CHECK_MS, () -> UnfoundedLogs.check(services, keepers.values()));
        every(500, services.quarantine()::check);
        afterEach(500, () -> loop.blocking(Executors.callable(services.space()::measure)));
        afterEach(2000, revival::check);
        every(200, () -> services.incidents().setColdDiskHangs(ColdCalls.isHanging()));
    }

    private void check() {
        services.health()
                .look(keepers.values().stream()
                        .flatMap(keeper -> keeper.vitals().stream())
                        .toList());
        keepers.values().forEach(ReplicaKeeper::check);
        if (services.peers().directory().isDrained()) {
            reports().stream().filter(ReplicaReport::serving).forEach(report -> handedOver.add(report.shard()));
        }
    }

    private void divideMemory() {
        keepers.values().stream()
                .filter(ReplicaKeeper::takesMemory)
                .collect(Collectors.groupingBy(keeper -> keeper.shard.kind()))
                .values()
                .forEach(ofKind -> ofKind.forEach(keeper -> keeper.divideMemoryAmong(ofKind.size())));
    }

    private ReplicaReport corrected(ReplicaReport report) {
        return !report.leading() && services.health().isOutOfService(report.shard()) ? report.notServing() : report;
    }

    public HostReport hostReport() {
        Peers peers = services.peers();
        List<Integer> heard = peers.directory().members().stream()
                .map(Member::id)
                .filter(peers::isUp)
                .toList();
        return services.incidents()
                .report(
                        services.space(),
                        keepers.values().stream().map(ReplicaKeeper::files).toList(),
                        keepers.values().stream()
                                .filter(ReplicaKeeper::isRunning)
                                .map(ReplicaKeeper::files)
                                .toList(),
                        peers.clock().agreesWithThoseRead(heard),
                        services.mends().all(),
                        keepers.values().stream()
                                .flatMap(keeper -> keeper.halt().stream())
                                .toList());
    }

    private Optional<ReplicaKeeper> keep(ShardId shard, boolean invited) {
        if (!closed && !keepers.containsKey(shard)) {
            ReplicaKeeper keeper = new ReplicaKeeper(services, shard, () -> factories.apply(shard), spread, invited);
            keepers.put(shard, keeper);
            mayVoteIn.remove(shard);
            Futures.orLog(keeper.finished.thenRun(() -> keepers.remove(shard, keeper)));
            Futures.orLog(diskJudged.thenRun(() -> keeper.on(new Event.Start())));
        }
        return Optional.ofNullable(keepers.get(shard));
    }

    private FoundGroup.Founder found(FoundGroup request) {
        Optional<ReplicaKeeper> kept = keep(request.shard(), true);
        kept.ifPresent(keeper -> keeper.on(new Event.Invited()));
        RaftMember member = kept.filter(ReplicaKeeper::keepsItsLog)
                .map(ReplicaKeeper::member)
                .orElseThrow(() -> ReplicaInstance.catchingUp(request.shard(), services.self()));
        member.found(request.voters());
        if (member.log().lastIndex() < 0) {
            request.voters().stream()
                    .filter(founder -> founder.node() == services.self())
                    .forEach(founder -> services.identity().recall(request.shard(), founder));
        }
        return new FoundGroup.Founder(member.self());
    }

    /** A node that has lost both its disk and its marks learns here of the replicas that it should have. */
    private void findLostReplicas() {
        services.peers().nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(ReplicaReport::leading)
                .forEach(leader -> {
                    if (leader.voters().contains(services.self())) {
                        keep(leader.shard(), false);
                    }
                    mayVoteIn.remove(leader.shard());
                });
    }

    /** A shard that waits for its revival has no leader to tell a new machine so. */
    private void keepLostReplica(ShardId shard) {
        if (knowsItsReplicas) {
            keep(shard, false);
        }
    }

    private static ReplicaReport notServing(ShardId shard) {
        return new ReplicaReport(shard, false, false, 0, -1, List.of());
    }

    private Stream<ShardId> foundedHere() {
        return services.config().spec().initialMap().allShards().stream()
                .filter(shard -> services.placement().nodes(shard).contains(services.self()));
    }

    private Stream<RaftMember> members() {
        return keepers.values().stream().flatMap(keeper -> Optional.ofNullable(keeper.member()).stream());
    }

    private static boolean canHandOver(RaftMember member) {
        return member.leadership().isTransferring()
                || !member.leadership().candidates(0).isEmpty();
    }

    private void every(long intervalMs, Runnable chore) {
        loop.schedule(intervalMs, () -> {
            if (!closed) {
                every(intervalMs, chore);
                chore.run();
            }
        });
    }

    /** For a chore that takes a while: the interval starts when it ends. */
    private void afterEach(long intervalMs, Supplier<CompletableFuture<?>> chore) {
        Futures.whenDone(
                loop.after(intervalMs)
                        .thenCompose(_ -> closed ? Steps.done() : chore.get().thenApply(_ -> Done.DONE)),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.warn("upkeep failed, and is tried again: {}", failure.toString());
                    }
                    if (!closed) {
                        afterEach(intervalMs, chore);
                    }
                });
    }
}
