package clickledger.cluster.raft;

import clickledger.cluster.net.Transport;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** What a node's Raft members share: the transport, and one timer, so that their heartbeats leave together. */
public final class RaftNetwork implements AutoCloseable {
    final Transport transport;

    /** For work that may wait on the disk. */
    final Executor blocking;

    final Map<ShardId, RaftMember> members = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("raft-heartbeat").daemon().factory());

    public RaftNetwork(Transport transport, Executor blocking) {
        this.transport = transport;
        this.blocking = blocking;
        transport.serve(RaftCall.class, (from, call) -> {
            RaftMember member = members.get(call.shard());
            return member == null
                    ? CompletableFuture.failedFuture(
                            new Refusal(Refusal.Code.UNAVAILABLE, call.shard() + " does not run here"))
                    : member.inbox.receive(from, call);
        });
        timer.scheduleWithFixedDelay(
                () -> members.values().forEach(member -> member.rpc.links.forEach(FollowerLink::tick)),
                0,
                RaftTiming.HEARTBEAT_MS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
