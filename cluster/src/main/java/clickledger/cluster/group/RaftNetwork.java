package clickledger.cluster.group;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.AskFollowers;
import clickledger.cluster.net.Transport;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import clickledger.raft.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drives a node's Raft members, on its loop. They tick together, and what one turn of the loop produces leaves as one message
 * to each other node. So heartbeats cost by the node, not by the shard.
 */
public final class RaftNetwork {
    static final long TICK_MS = 20;
    static final int HEARTBEAT_TICKS = 3;

    /** Long enough for the log that runs to have elected a leader, if it could. */
    private static final long LEADERLESS_MS = 3000;

    /** More than this leaves in several messages. */
    private static final long MESSAGE_BYTES = 4 << 20;

    private static final long MIN_MEMBER_BYTES = 256 << 10;
    private static final long MAX_MEMBER_BYTES = 64 << 20;

    private final long memoryBytes;
    private final int firstShards;
    private final NodeLoop loop;
    private final Transport transport;
    private final Fellows fellows;
    private final Map<ShardId, RaftMember> members = new LinkedHashMap<>();
    private final Map<Route, Pending> pending = new LinkedHashMap<>();
    private long ticks;
    private boolean closed;

    private record Route(int node, boolean urgent) {}

    private static final class Pending {
        final List<RaftEnvelope> letters = new ArrayList<>();
        long sizeBytes;
    }

    /** @param memoryBytes for the entries that the members keep in memory, and again for those on the way to one follower */
    public RaftNetwork(NodeLoop loop, Transport transport, Fellows fellows, long memoryBytes, int shards) {
        this.memoryBytes = memoryBytes;
        firstShards = shards;
        this.loop = loop;
        this.transport = transport;
        this.fellows = fellows;
        transport.serve(RaftBatch.class, (from, letters) -> {
            List<RaftEnvelope> unpacked = letters.unpack();
            loop.execute(() -> deliver(from, unpacked));
            return CompletableFuture.completedFuture(Done.DONE);
        });
        transport.serve(AskFollowers.class, (_, ask) -> CompletableFuture.supplyAsync(() -> following(ask), loop));
        loop.execute(this::tick);
    }

    public void close() {
        closed = true;
    }

    /** Null while the shard's log is closed. */
    public @Nullable RaftMember member(ShardId shard) {
        return members.get(shard);
    }

    public List<RaftMember> members() {
        return List.copyOf(members.values());
    }

    /** The size of the entries that this node's leaders must commit next. They share its connections, so each may wait for all. */
    public long awaitedBytes() {
        return members.values().stream()
                .filter(member -> member.leadership().isElected())
                .map(RaftMember::log)
                .mapToLong(log -> log.bytesBetween(log.commitIndex(), Math.min(log.commitIndex() + 1, log.lastIndex())))
                .sum();
    }

    /** One member's share of the memory. A follower that lags does so in all its shards at once. */
    long memberBytes() {
        return Math.clamp(memoryBytes / Math.max(firstShards, members.size()), MIN_MEMBER_BYTES, MAX_MEMBER_BYTES);
    }

    Fellows fellows() {
        return fellows;
    }

    void join(RaftMember member) {
        members.put(member.shard(), member);
    }

    void leave(RaftMember member) {
        members.remove(member.shard(), member);
    }

    /** Entries take the lane for data, so that they never hold up a vote or a heartbeat. */
    void send(int node, RaftEnvelope letter, long payloadBytes) {
        if (pending.isEmpty()) {
            loop.execute(this::flush);
        }
        Route route = new Route(node, !(letter.message() instanceof Message.Append));
        Pending waiting = pending.computeIfAbsent(route, _ -> new Pending());
        waiting.letters.add(letter);
        waiting.sizeBytes += payloadBytes;
        if (waiting.sizeBytes >= MESSAGE_BYTES) {
            post(route, waiting);
            pending.remove(route);
        }
    }

    private AskFollowers.Answer following(AskFollowers ask) {
        List<AskFollowers.Following> following = new ArrayList<>();
        for (ShardId shard : ask.shards()) {
            RaftMember member = members.get(shard);
            if (member != null && member.follows()) {
                following.add(new AskFollowers.Following(
                        shard, member.self().incarnation(), member.status().term()));
            }
        }
        return new AskFollowers.Answer(following);
    }

    private void flush() {
        pending.forEach(this::post);
        pending.clear();
    }

    private void post(Route route, Pending waiting) {
        transport.send(route.node(), RaftBatch.of(route.urgent(), waiting.letters));
    }

    private void deliver(int fromNode, List<RaftEnvelope> letters) {
        for (RaftEnvelope letter : letters) {
            RaftMember member = members.get(letter.shard());
            if (member != null) {
                member.receive(fromNode, letter);
                if (letter.to() != member.self().incarnation()
                        && letter.message() instanceof Message.PreVote
                        && member.leaderSilenceMs() > LEADERLESS_MS) {
                    member.disk().missed(letter.to());
                }
            }
        }
        flush();
    }

    /** A pause of the process costs one tick, however long it was, so it starts no election by itself. */
    private void tick() {
        if (!closed) {
            loop.schedule(TICK_MS, this::tick);
            boolean heartbeat = ++ticks % HEARTBEAT_TICKS == 0;
            members().forEach(member -> member.tick(heartbeat));
            flush();
        }
    }
}
