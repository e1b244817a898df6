package clickledger.cluster.health;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.net.AvoidedNodes.Kind;
import clickledger.cluster.net.AvoidedNodes.Why;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whether this node and its replicas are fit for work, which nodes to avoid, and how fast to copy. It gathers the evidence, and
 * leaves the judgement to {@link Stalls}, {@link Slowness}, {@link Minority} and {@link CopyRate}. It runs on the node's loop.
 */
public final class NodeHealth {
    public static final long LOOK_MS = 100;

    private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);
    private static final long SOURCE_WATCH_MS = 3000;

    private final Machine machine;
    private final Transport transport;
    private final Peers peers;
    private final Probes probes;
    private final DiskTimes disk;
    private final Slowness slowness;
    private final Pacer copies;
    private final CopyRate copyRate;
    private final Map<Integer, Long> copiedFromMs = new TreeMap<>();
    private final Stalls stalls = new Stalls();
    private final Set<ShardId> behind = ConcurrentHashMap.newKeySet();
    private volatile boolean servesNothing;
    private @Nullable Why wish;
    private boolean stopping;
    private long lookedMs;
    private long roundEndMs;
    private long copiedBytes;

    /** How late a look has been in this round, and in the last, of which the peers' word speaks. */
    private long pauseMs;

    private long lastPauseMs;

    /** A node is slow only if it is later than its peers by more than {@code marginMs}. The pace of {@code copies} is steered from now on, up to its present one. */
    public NodeHealth(Machine machine, Transport transport, Peers peers, long marginMs, Pacer copies) {
        this.machine = machine;
        this.transport = transport;
        this.peers = peers;
        probes = new Probes(machine.loop(), transport, peers);
        disk = new DiskTimes(machine);
        slowness = new Slowness(marginMs);
        this.copies = copies;
        copyRate = new CopyRate(copies.bytesPerSecond());
        copies.setBytesPerSecond(copyRate.bytesPerSecond());
        lookedMs = machine.loop().elapsedMs();
        roundEndMs = lookedMs;
    }

    /** Call it every {@link #LOOK_MS}. */
    public void look(List<Vitals> replicas) {
        long nowMs = machine.loop().elapsedMs();
        pauseMs = Math.max(pauseMs, nowMs - lookedMs - LOOK_MS);
        lookedMs = nowMs;
        List<Integer> up = nodesUp();
        findStalls(replicas, up.stream().filter(node -> node != peers.self()).toList());
        if (nowMs >= roundEndMs) {
            roundEndMs = Math.max(roundEndMs + Slowness.ROUND_MS, nowMs + Slowness.ROUND_MS / 2);
            endRound();
        }

        copiedFromMs.values().removeIf(lastMs -> nowMs - lastMs > SOURCE_WATCH_MS);
        probes.send(Stream.concat(Probes.neighbours(peers.self(), up).stream(), copiedFromMs.keySet().stream())
                .toList());
        settleWhomToAvoid(up);
    }

    /** A node that this one copies from is probed too, even if it is no neighbour. */
    public void noteCopyFrom(int node) {
        if (node != peers.self()) {
            copiedFromMs.put(node, machine.loop().elapsedMs());
        }
    }

    /** From now on this node is avoided. */
    public void beginToStop() {
        stopping = true;
        settleWhomToAvoid(nodesUp());
    }

    public boolean isStopping() {
        return stopping;
    }

    /** Whether this node should lead only for want of another. */
    public boolean isAvoided() {
        return wish != null;
    }

    /** How late a sound leader's message may be, by what the network and the machines have lately been like. */
    public long noiseMs() {
        return probes.noiseMs().orElse(Integer.MAX_VALUE);
    }

    /** What makes the replica useless as a leader, or has a moment ago. */
    public @Nullable String stall(ShardId shard) {
        return stalls.of(shard);
    }

    /** See {@link Stalls#note}. */
    public void noteStall(ShardId shard, String what) {
        stalls.note(shard, what);
    }

    /** For how long the replica's log or loop has stood still. */
    public long standingMs(ShardId shard) {
        return stalls.standingMs(shard);
    }

    /** Whether the replica, if it follows, must say that it doesn't serve. For any thread. */
    public boolean isOutOfService(ShardId shard) {
        return servesNothing || behind.contains(shard);
    }

    private void findStalls(List<Vitals> replicas, List<Integer> peersUp) {
        int silent = (int) peersUp.stream().filter(transport::isSilent).count();
        stalls.take(new Stalls.Look(
                replicas, disk.look(replicas), peers.appliedByLeaders(), peers::leader, silent, peersUp.size()));
        String why = stalls.whyItServesNothing();
        if (servesNothing != (why != null)) {
            servesNothing = why != null;
            if (servesNothing) {
                LOG.warn("this node is not ready: {}", why);
            } else {
                LOG.info("this node's disk and connections work again");
            }
        }
        for (Vitals replica : replicas) {
            if (replica.work() != null && stalls.isBehind(replica.shard()) && behind.add(replica.shard())) {
                LOG.warn(
                        "{} has fallen behind its leader: it has entry {}, is known to have stored {}, and has applied {}",
                        replica.shard(),
                        replica.lastIndex(),
                        replica.acknowledgedIndex(),
                        replica.work().appliedIndex());
            }
        }
        for (ShardId shard : List.copyOf(behind)) {
            if (!stalls.isBehind(shard) && behind.remove(shard)) {
                LOG.info("{} is no longer behind its leader", shard);
            }
        }
    }

    private void endRound() {
        long diskMs = disk.endRound();
        long coreWaitMs = machine.coreWaitMs();
        slowness.take(new Slowness.Round(
                probes.endRound(diskMs, coreWaitMs),
                diskMs,
                coreWaitMs,
                Math.max(pauseMs, lastPauseMs),
                machine.wasOverworked(),
                stalls.ofNode()));
        lastPauseMs = pauseMs;
        pauseMs = 0;
        steerCopies(diskMs, coreWaitMs);
    }

    /** A node that catches up fills its own cores, and no click waits for them. */
    private void steerCopies(long diskMs, long coreWaitMs) {
        Map<Integer, CopyRate.Waits> waits = probes.waits();
        waits.put(peers.self(), new CopyRate.Waits(0, diskMs, coreWaitMs));
        waits.replaceAll(
                (node, all) -> peers.leadsOf(node) > 0 ? all : new CopyRate.Waits(all.linkMs(), all.diskMs(), 0));
        long bytes = copies.pacedBytes() - copiedBytes;
        copiedBytes += bytes;
        copyRate.take(waits, bytes * 1000 / Slowness.ROUND_MS);
        copies.setBytesPerSecond(copyRate.bytesPerSecond());
    }

    private void settleWhomToAvoid(List<Integer> up) {
        int nodes = peers.directory().members().size();
        Minority minority = new Minority(nodes, nodes - up.size());
        Map<Integer, Why> wishes = new HashMap<>(peers.othersWishesToBeAvoided());
        Why next = ownWish(minority, wishes);
        if (!Objects.equals(next, wish)) {
            logChange(next);
            wish = next;
        }
        if (next != null) {
            wishes.put(peers.self(), next);
        }
        peers.avoided().set(minority.grant(wishes));
        peers.wishToBeAvoided(next);
    }

    private @Nullable Why ownWish(Minority minority, Map<Integer, Why> othersWishes) {
        if (stopping) {
            return new Why(Kind.STOPPING, "it has been told to stop");
        }
        if (peers.directory().isDrained()) {
            return new Why(Kind.DRAINING, "it is drained, leaving, or yet to be resumed");
        }

        return slowness.verdict()
                .map(finding -> new Why(Kind.SLOW, finding.detail()))
                .filter(why -> minority.mayAsk(peers.self(), why, wish != null, othersWishes))
                .orElse(null);
    }

    private static void logChange(@Nullable Why why) {
        if (why == null) {
            LOG.info("this node is no longer avoided");
        } else if (why.kind() == Kind.SLOW) {
            LOG.warn("this node is slow, so leads and clients are to avoid it: {}", why.detail());
        } else {
            LOG.info("leads and clients are to avoid this node: {}", why.detail());
        }
    }

    private List<Integer> nodesUp() {
        return peers.directory().members().stream()
                .map(Member::id)
                .filter(peers::isUp)
                .toList();
    }
}
