package clickledger.simulation.world;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.replica.Ticketed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Routes a client's calls. It may ask any replica that believes that it leads. */
final class SimulatedCaller implements Shards {
    private static final long PAUSE_MS = 100;

    private final World world;
    private final Scheduler scheduler;
    private final PartDice dice;

    SimulatedCaller(World world) {
        this.world = world;
        scheduler = world.scheduler();
        dice = scheduler.dice("callers");
    }

    static <T> CompletableFuture<T> absent() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "nothing serves that here"));
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        tryLeader(shard, ticketed(request), scheduler.nowMs() + timeoutMs, false, answer);
        return answer;
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        return call(
                node,
                request,
                timeoutMs,
                (program, sent) -> program.host()
                        .handle(
                                shard,
                                request instanceof Ticketed write
                                        ? ((Ticketed) sent).withTicket(write.ticket())
                                        : sent));
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        return call(
                node, request, timeoutMs, (program, sent) -> program.transport().dispatch(node, sent));
    }

    <R> CompletableFuture<R> callThrough(int gateway, ShardId shard, Request<R> request, long timeoutMs) {
        return call(
                gateway, request, timeoutMs, (program, sent) -> program.router().callLeader(shard, sent, timeoutMs));
    }

    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return world.group(shard).members().stream()
                .filter(SimulatedMember::serving)
                .map(member -> member.node().id())
                .toList();
    }

    @Override
    public boolean lacksOldFiles(int node, ShardId shard) {
        return world.group(shard).on(node).disk().lacksOldFiles();
    }

    /** As a node's router does. */
    @SuppressWarnings("unchecked") // It is the same write.
    private <R> Request<R> ticketed(Request<R> request) {
        return request instanceof Ticketed write
                ? (Request<R>) write.withTicket(write.ticketFor(0, world.nextCall()))
                : request;
    }

    private <R> CompletableFuture<R> call(
            int node,
            Request<R> request,
            long timeoutMs,
            BiFunction<Program, Request<?>, CompletableFuture<?>> handler) {
        return world.network()
                .call(
                        SimulatedNetwork.Path.direct(SimulatedNetwork.OUTSIDE, node),
                        request,
                        timeoutMs,
                        task -> scheduler.after(0, task),
                        sent -> world.node(node).receive(program -> handler.apply(program, sent)));
    }

    /** Paused nodes are sometimes still asked, as they are until their heartbeats are missed. */
    private <R> void tryLeader(
            ShardId shard, Request<R> request, long deadlineMs, boolean maybeStored, CompletableFuture<R> answer) {
        List<SimulatedMember> leaders = world.group(shard).leaders().stream()
                .filter(member -> member.node().running() || dice.chance(0.1))
                .toList();
        CompletableFuture<R> attempt = leaders.isEmpty()
                ? absent()
                : callReplica(
                        dice.pick(leaders).node().id(), shard, request, Math.max(1, deadlineMs - scheduler.nowMs()));
        var _ = attempt.handle((value, failure) -> {
            if (failure == null) {
                answer.complete(value);
                return null;
            }
            Refusal refusal = Refusal.of(failure);
            Refusal.Code code = refusal.code() == Refusal.Code.NOT_LEADER ? Refusal.Code.UNAVAILABLE : refusal.code();
            boolean unsure = maybeStored || code == Refusal.Code.UNKNOWN;
            boolean passing = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.UNKNOWN;
            if (passing && scheduler.nowMs() + PAUSE_MS < deadlineMs) {
                scheduler.after(PAUSE_MS, () -> tryLeader(shard, request, deadlineMs, unsure, answer));
                return null;
            }
            boolean claimsNotStored = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.OVERLOADED;
            Refusal last = new Refusal(unsure && claimsNotStored ? Refusal.Code.UNKNOWN : code, refusal.getMessage());
            scheduler.after(0, () -> answer.completeExceptionally(last));
            return null;
        });
    }
}
