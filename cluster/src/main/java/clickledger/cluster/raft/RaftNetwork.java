package clickledger.cluster.raft;

import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a node's Raft members share: the transport, and one heartbeat message to each other node for all of them. */
public final class RaftNetwork implements AutoCloseable {
    final Transport transport;

    /** For work that may wait on the disk. */
    final Executor blocking;

    final Map<ShardId, RaftMember> members = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("raft-heartbeat").daemon().factory());

    @Format("ratis.heartbeats")
    record Heartbeats(List<RaftCall> calls) implements Request<Answers> {
        @Override
        public Lane lane() {
            return Lane.URGENT;
        }
    }

    /** Null for a call that was refused. */
    @Format("ratis.answers")
    record Answers(List<RaftCall.@Nullable Answer> answers) {}

    /** Asks for a member's term and nothing else, which is all that a read needs. */
    @Format("ratis.read-term")
    record ReadTerm(ShardId shard, long incarnation) implements Request<Term> {
        @Override
        public Lane lane() {
            return Lane.URGENT;
        }
    }

    @Format("ratis.term")
    record Term(long term) {}

    private record Beat(FollowerLink link, RaftCall call) {}

    public RaftNetwork(Transport transport, Executor blocking) {
        this.transport = transport;
        this.blocking = blocking;
        transport.serve(RaftCall.class, this::receive);
        transport.serve(Heartbeats.class, this::receiveAll);
        transport.serve(ReadTerm.class, (_, read) -> {
            RaftMember member = members.get(read.shard());
            return member == null || member.self().incarnation() != read.incarnation()
                    ? absent(read.shard())
                    : CompletableFuture.completedFuture(new Term(member.term()));
        });
        timer.scheduleWithFixedDelay(this::beat, 0, RaftTiming.HEARTBEAT_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private CompletableFuture<RaftCall.Answer> receive(int fromNode, RaftCall call) {
        RaftMember member = members.get(call.shard());
        return member == null ? absent(call.shard()) : member.inbox.receive(fromNode, call);
    }

    private CompletableFuture<Answers> receiveAll(int fromNode, Heartbeats heartbeats) {
        List<CompletableFuture<RaftCall.Answer>> answers = new ArrayList<>();
        for (RaftCall call : heartbeats.calls()) {
            answers.add(receive(fromNode, call).exceptionally(_ -> null));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new Answers(
                        answers.stream().map(CompletableFuture::join).toList()));
    }

    private void beat() {
        Map<Integer, List<Beat>> byNode = new HashMap<>();
        for (RaftMember member : members.values()) {
            member.electionTimer.check(timer, blocking);
            for (FollowerLink link : member.rpc.links) {
                RaftCall call = link.heartbeat();
                if (call != null) {
                    byNode.computeIfAbsent(link.peer.node(), _ -> new ArrayList<>())
                            .add(new Beat(link, call));
                }
            }
        }
        byNode.forEach(this::send);
    }

    private void send(int node, List<Beat> beats) {
        Heartbeats heartbeats = new Heartbeats(beats.stream().map(Beat::call).toList());
        transport.call(node, heartbeats, RaftTiming.URGENT_TIMEOUT_MS).thenAccept(all -> {
            for (int i = 0; i < beats.size(); i++) {
                RaftCall.Answer answer = all.answers().get(i);
                if (answer != null) {
                    beats.get(i).link().heartbeatAnswered(answer);
                }
            }
        });
    }

    private static <T> CompletableFuture<T> absent(ShardId shard) {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, shard + " does not run here"));
    }
}
