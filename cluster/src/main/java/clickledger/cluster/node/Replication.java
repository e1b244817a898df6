package clickledger.cluster.node;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.host.Holdings;
import clickledger.cluster.host.RaftHost;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.members.Absences;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.net.Detours;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Router;
import clickledger.cluster.net.Transport;
import clickledger.cluster.net.Wiring;
import clickledger.cluster.time.ClockFile;
import clickledger.cluster.time.NodeClock;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a node that keep its replicas and reach the others', wired alike on a real machine and a simulated one. */
public record Replication(Peers peers, Router router, Detours detours, RaftHost host) {
    private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

    /** The replicas serve when they have caught up. {@code factories} is asked at each start of one. */
    public static Replication start(
            NodeConfig config,
            Machine machine,
            RosterCopy roster,
            Transport toAnyNode,
            Wiring wiring,
            @Nullable OffloadTier offload,
            Function<ShardId, Replica.Factory> factories)
            throws IOException {
        Transport transport = roster.fenced(toAnyNode);
        // The clock is part of the heartbeats that tell who votes, so it comes first.
        AtomicReference<Function<ShardId, List<Integer>>> voters = new AtomicReference<>(_ -> List.of());
        NodeClock clock = openClock(
                config,
                machine,
                roster,
                shard -> Objects.requireNonNull(voters.get()).apply(shard));
        restoredThroughMs(config)
                .ifPresent(throughMs -> clock.awaitGap(
                        throughMs,
                        () -> !Objects.requireNonNull(voters.get())
                                .apply(ShardId.CONTROL)
                                .isEmpty()));
        Peers peers = new Peers(transport, roster.directory(), clock, machine);
        Router router = new Router(transport, peers, machine.loop());
        Detours detours = new Detours(transport, wiring, peers, machine.loop());
        voters.set(router::votingNodes);
        roster.spread(transport);
        new Absences(roster, peers::isUp, machine.loop())
                .start(transport, config.settings().get(Setting.HEAL_AFTER));
        RaftHost host =
                RaftHost.start(config, machine, transport, peers, router, offload, roster.assigned(), factories);
        router.attach(host);
        if (offload != null) {
            offload.follow(router, machine.loop());
        }
        restoredThroughMs(config).ifPresent(_ -> new GapWatch(clock, router, machine.loop()).ask());
        Replication replication = new Replication(peers, router, detours, host);
        Futures.orLog(roster.directory()
                .shutOut()
                .thenComposeAsync(replication::shutOut, machine.loop())
                .thenCompose(_ -> machine.loop().blocking(() -> tellHoldings(config, machine.data(), host))));
        return replication;
    }

    /** Completes once nothing touches the data disk any more. */
    public CompletableFuture<?> stop() {
        peers.close();
        return host.stop();
    }

    private CompletableFuture<?> shutOut(String why) {
        LOG.error("{}, so it serves nothing any more; stop it", why);
        return stop().whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.warn("the replicas did not stop cleanly", failure);
            }
        });
    }

    /** It may no longer write or compare, so it can't know whether the cluster has what it has not handed over. */
    private static Done tellHoldings(NodeConfig config, Disk data, RaftHost host) throws IOException {
        List<ShardId> unsure = config.shardsOn(data).stream()
                .filter(shard -> shard.kind() == ShardId.Kind.CLICK && !host.hasHandedOver(shard))
                .toList();
        for (ShardId shard : unsure) {
            Holdings.of(data, shard)
                    .ifPresent(held -> LOG.warn(
                            "{}. Nothing is deleted. If another machine was put back while this one was away, keep this disk:"
                                    + " it may hold the only copy of confirmed clicks",
                            held));
        }
        if (unsure.isEmpty()) {
            LOG.info("this node has handed its click shards over");
        }
        return Done.DONE;
    }

    private static Optional<Long> restoredThroughMs(NodeConfig config) {
        return Optional.ofNullable(config.definition().origin()).map(ClusterDefinition.Origin::throughMs);
    }

    private static NodeClock openClock(
            NodeConfig config, Machine machine, RosterCopy roster, Function<ShardId, List<Integer>> voters)
            throws IOException {
        ClockFile file = new ClockFile(machine, machine.config());
        ClockFile spare = new ClockFile(machine, machine.data());
        NodeClock.Kept latest = ClockFile.latestOf(file, spare);
        if (latest == null) {
            latest = restoredThroughMs(config).map(NodeClock.Kept::at).orElse(null);
        }
        return new NodeClock(
                new NodeClock.Surroundings(
                        config.nodeId(),
                        config.definition().local(),
                        machine.wallClock()::millis,
                        machine.loop()::elapsedMs,
                        () -> roster.current().seats().size(),
                        nodes -> roster.current().isQuorum(nodes, voters),
                        nodes -> roster.current().carriesEveryShard(nodes, voters),
                        saved -> {
                            file.save(saved);
                            spare.save(saved);
                        }),
                latest);
    }
}
