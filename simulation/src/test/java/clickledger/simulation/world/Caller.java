package clickledger.simulation.world;

import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Routes one replica's or one client's calls. It may ask any replica that believes that it leads. */
final class Caller implements Shards {
    private static final long PAUSE_MS = 100;

    private final World world;
    private final int from;
    private final Executor loop;
    private final Consumer<String> steps;

    Caller(World world, int from, Executor loop, Consumer<String> steps) {
        this.world = world;
        this.from = from;
        this.loop = loop;
        this.steps = steps;
    }

    @Override
    public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        tryLeader(shard, request, world.scheduler().nowMs() + timeoutMs, false, answer);
        return answer;
    }

    @Override
    public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
        steps.accept("sends " + request.getClass().getSimpleName() + " to " + shard + " on node " + node);
        Member member = world.group(shard).on(node);
        return world.network()
                .call(from, node, request, timeoutMs, loop, sent -> member == null ? absent() : member.handle(sent));
    }

    @Override
    public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
        steps.accept("sends " + request.getClass().getSimpleName() + " to node " + node);
        return world.network().call(from, node, request, timeoutMs, loop, sent -> world.serve(node, sent));
    }

    /** Paused and cut-off nodes are sometimes still named, as they are until their heartbeats are missed. */
    @Override
    public List<Integer> servingNodes(ShardId shard) {
        return world.group(shard).members().stream()
                .filter(member ->
                        member.serving() && (heard(member) || world.scheduler().chance(0.2)))
                .map(member -> member.node().id())
                .toList();
    }

    static <T> CompletableFuture<T> absent() {
        return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "nothing serves that here"));
    }

    private boolean heard(Member member) {
        return member.node().running()
                && world.network().connects(from, member.node().id());
    }

    private <R> void tryLeader(
            ShardId shard, Request<R> request, long deadlineMs, boolean maybeStored, CompletableFuture<R> answer) {
        Scheduler scheduler = world.scheduler();
        List<Member> leaders = world.group(shard).members().stream()
                .filter(member -> member.believesItLeads() && (heard(member) || scheduler.chance(0.1)))
                .toList();
        CompletableFuture<R> attempt = leaders.isEmpty()
                ? absent()
                : callReplica(
                        leaders.get(scheduler.random().nextInt(leaders.size()))
                                .node()
                                .id(),
                        shard,
                        request,
                        Math.max(1, deadlineMs - scheduler.nowMs()));
        attempt.whenComplete((value, failure) -> {
            if (failure == null) {
                answer.complete(value);
                return;
            }
            Refusal refusal = Refusal.of(failure);
            Refusal.Code code = refusal.code() == Refusal.Code.NOT_LEADER ? Refusal.Code.UNAVAILABLE : refusal.code();
            boolean unsure = maybeStored || code == Refusal.Code.UNKNOWN;
            boolean passing = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.UNKNOWN;
            if (passing && scheduler.nowMs() + PAUSE_MS < deadlineMs) {
                scheduler.after(
                        PAUSE_MS, () -> loop.execute(() -> tryLeader(shard, request, deadlineMs, unsure, answer)));
                return;
            }
            boolean claimsNotStored = code == Refusal.Code.UNAVAILABLE || code == Refusal.Code.OVERLOADED;
            Refusal last = new Refusal(unsure && claimsNotStored ? Refusal.Code.UNKNOWN : code, refusal.getMessage());
            loop.execute(() -> answer.completeExceptionally(last));
        });
    }
}
