package clickledger.simulation.world;

import clickledger.cluster.backup.ContinuousBackup;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.host.RaftHost;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.ReplicaLoop;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.net.AvoidedNodes;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Router;
import clickledger.cluster.node.Replication;
import clickledger.cluster.offload.OffloadService;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.server.admin.health.CertificateWatch;
import clickledger.server.admin.health.SideDisks;
import clickledger.server.http.NodeServices;
import clickledger.server.ingest.GatewayReport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One run of a node's program, from its start to its crash, wired as a real node's replication is. */
final class Program implements Machine {
    private static final Set<Class<?>> NOT_SERVED = Set.of(
            GatewayReport.Read.class,
            CertificateWatch.Read.class,
            SideDisks.Read.class,
            ContinuousBackup.Read.class,
            OffloadService.Read.class);

    private final World world;
    private final Scheduler scheduler;
    private final PartDice dice;
    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final SimulatedTransport transport;
    private final Conduct conduct;
    private final clickledger.cluster.machine.Disk data;
    private final clickledger.cluster.machine.Disk config;
    private final clickledger.cluster.machine.Disk boot;
    private final List<Runnable> deferred = new ArrayList<>();
    private final Set<Replica> openReplicas = new LinkedHashSet<>();
    private final Map<String, SimulatedLoop> replicaLoops = new HashMap<>();
    private final Set<String> served = new HashSet<>();
    private RosterCopy roster;
    private Replication replication;
    private boolean alive = true;
    private boolean paused;

    Program(World world, SimulatedNode node) {
        this.world = world;
        this.node = node;
        scheduler = world.scheduler();
        dice = node.dice("program");
        conduct = new Conduct(this);
        long originMs = node.dice("clock").nextLong(-1L << 40, 1L << 40);
        loop = new SimulatedLoop(
                scheduler,
                node.dice("loop"),
                this,
                () -> originMs + world.elapsedMs(),
                failure -> {
                    throw scheduler.fail(
                            Invariant.NO_REPLICA_FAILS, "a task on the loop of node " + node.id() + " threw", failure);
                },
                _ -> {},
                conduct::checkVoters);
        transport = new SimulatedTransport(world, this);

        data = SteppingDisk.of(node.dataDisk(), this);
        config = SteppingDisk.of(node.configDisk(), this);
        boot = SteppingDisk.of(node.bootFolder(), this);
    }

    void start(NodeConfig settings) throws IOException {
        roster = new RosterCopy(settings, this);
        OffloadTier offload = world.buckets() == null
                ? null
                : new OffloadTier(world.buckets().of(node), data, settings.settings(), Runnable::run);
        replication = Replication.start(
                settings,
                this,
                roster,
                transport,
                transport.wiring(),
                offload,
                shard -> Observer.of(world.replicas(), world.group(shard), this));
        for (World.NodePart part : world.parts()) {
            part.start(node, this, transport, replication.router());
        }
    }

    @Override
    public clickledger.cluster.machine.Disk data() {
        return data;
    }

    @Override
    public clickledger.cluster.machine.Disk config() {
        return config;
    }

    @Override
    public clickledger.cluster.machine.Disk boot() {
        return boot;
    }

    @Override
    public int logSegmentBytes() {
        return 2 << 10;
    }

    @Override
    public NodeLoop loop() {
        return loop;
    }

    /** Its clock takes no part in the skipping of days, or every hold and linger would end with each skip. */
    @Override
    public ReplicaLoop newReplicaLoop(
            String name, Consumer<Throwable> onFailure, Consumer<DamagedFileException> onDamage) {
        SimulatedLoop fresh = new SimulatedLoop(
                scheduler,
                node.dice("loop of " + name),
                this,
                scheduler::nowMs,
                failure -> {
                    expectDamage(failure);
                    conduct.replicaFailed(name, failure);
                    onFailure.accept(failure);
                },
                onDamage,
                () -> {});
        replicaLoops.put(name, fresh);
        served.remove(name);
        return fresh;
    }

    void stickLoop(String name, long forMs) {
        Optional.ofNullable(replicaLoops.get(name)).ifPresent(stuck -> stuck.stick(forMs));
    }

    /** For how long the replica's loop has stood in one task. */
    long stuckForMs(ShardId shard) {
        SimulatedLoop running = replicaLoops.get(shard.toString());
        return running == null ? 0 : running.stuckForMs();
    }

    /** Whether this report, or an earlier one of the same run of the replica, says that it serves. */
    boolean hasServed(ReplicaReport report) {
        String name = report.shard().toString();
        if (report.serving()) {
            served.add(name);
            return true;
        }
        return served.contains(name) && !replicaLoops.get(name).isStopped();
    }

    @Override
    public InstantSource wallClock() {
        return () -> Instant.ofEpochMilli(world.wallClockMs() + node.skewMs());
    }

    /** It takes no part in the skipping of days, or each skip would count as a long stop. */
    @Override
    public long uptimeMs() {
        return scheduler.nowMs();
    }

    /** Unlike a real one it outlasts a reboot, or each word would cost a schedule five idle minutes. */
    @Override
    public String hostId() {
        return node.hostId();
    }

    @Override
    public boolean foundsUnasked() {
        return true;
    }

    @Override
    public RandomGenerator random() {
        return dice;
    }

    Scheduler scheduler() {
        return scheduler;
    }

    SimulatedNode node() {
        return node;
    }

    SimulatedTransport transport() {
        return transport;
    }

    Conduct conduct() {
        return conduct;
    }

    RosterCopy roster() {
        return roster;
    }

    RaftHost host() {
        return replication.host();
    }

    /** A simulated node has no gateway, certificates or side disks. Backups and offloading have checks of their own. */
    NodeServices services() {
        Shards shards = Interposer.around(
                Shards.class,
                replication.router(),
                (method, arguments, call) -> method.equals("callNode") && NOT_SERVED.contains(arguments[1].getClass())
                        ? SimulatedCaller.absent()
                        : call.get());
        Peers peers = replication.peers();
        return new NodeServices(
                world.spec(),
                false,
                shards,
                transport,
                peers::nodes,
                peers::cutOffFrom,
                roster.directory()::allows,
                new PrometheusRegistry());
    }

    boolean clockLags() {
        return replication.peers().clock().lagMs() > 0;
    }

    AvoidedNodes avoided() {
        return replication.peers().avoided();
    }

    Router router() {
        return replication.router();
    }

    List<Detours.Detour> detours() {
        return replication.detours().inUse();
    }

    Set<ShardId> cutOffFrom() {
        return replication.peers().cutOffFrom();
    }

    Set<Replica> openReplicas() {
        return openReplicas;
    }

    boolean isAlive() {
        return alive;
    }

    boolean isPaused() {
        return paused;
    }

    void run(Runnable task) {
        if (paused) {
            deferred.add(task);
        } else if (alive) {
            Logs.speaker(this);
            task.run();
        }
    }

    void pause() {
        paused = alive;
    }

    void resume() {
        paused = false;
        deferred.forEach(task -> scheduler.after(0, () -> run(task)));
        deferred.clear();
    }

    void kill() {
        alive = false;
        paused = false;
        deferred.clear();
        // Later, since a crash comes in the middle of a replica's own code.
        scheduler.after(0, () -> List.copyOf(openReplicas).forEach(Replica::close));
    }

    /** A future's callback swallows a crash and goes on, so every effect checks that its program still lives. */
    void checkAlive() {
        if (!alive) {
            throw new SimulatedNode.Crash();
        }
    }

    void step(Supplier<String> step) {
        checkAlive();
        node.step(step);
    }

    /** Work and requests may be refused or cancelled, and may meet a bad disk. Any other failure is a bug. */
    void expect(Throwable failure) {
        Throwable cause = Refusal.unwrap(failure);
        if (!(cause instanceof Refusal || cause instanceof CancellationException)) {
            expectDamage(failure);
        }
    }

    private void expectDamage(Throwable failure) {
        boolean ofDisk = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> node.hasBadDisk()
                        ? cause instanceof IOException || cause instanceof DamagedFileException
                        // Nobody may have waited for that work until the disk was sound again.
                        : SimulatedDisk.isRefusal(cause)
                                || (cause instanceof DamagedFileException damage
                                        && node.world().awaitedFiles().mayFailToRead(node, damage)));

        if (alive && !node.mayFail() && !ofDisk) {
            throw scheduler.fail(Invariant.NO_REPLICA_FAILS, "something failed on node " + node.id(), failure);
        }
    }
}
