package clickledger.simulation;

import static clickledger.simulation.world.Invariant.LIVE_AFTER_HEALING;

import clickledger.cluster.net.Duty;
import clickledger.core.replica.Compute;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Questions a healed cluster, letting simulated time pass until it answers. */
record Inspector(World world) {
    /** Without any progress. Messages that were lost before the healing may take this long to time out. */
    static final long PATIENCE_MS = 90_000;

    private static final long TIMEOUT_MS = 2000;
    private static final long POLL_MS = 200;

    <R> R ask(ShardId shard, Request<R> request) {
        return await(shard, request, _ -> true);
    }

    <R> R await(ShardId shard, Request<R> request, Predicate<R> wanted) {
        return poll(shard + " " + request, () -> world.outside().callLeader(shard, request, TIMEOUT_MS), wanted);
    }

    /** A member that only stores is made to compute if it refuses for that reason. That must cure no other failure. */
    <R> R await(ShardId shard, SimulatedMember member, Request<R> request, Predicate<R> wanted) {
        int node = member.node().id();
        return poll(
                shard + " on node " + node + " " + request,
                () -> world.outside()
                        .callReplica(node, shard, request, TIMEOUT_MS)
                        .whenComplete((_, failure) -> {
                            if (failure != null
                                    && member.duty() == Duty.STORING
                                    && Refusal.of(failure).getMessage().contains("only stores")) {
                                Compute.ask(world.outside(), shard, node);
                            }
                        }),
                wanted);
    }

    <R> R await(SimulatedNode node, Request<R> request, Predicate<R> wanted) {
        return poll(
                "node " + node.id() + " " + request,
                () -> world.outside().callNode(node.id(), request, TIMEOUT_MS),
                wanted);
    }

    /** Has the lead passed to the member, as often as it takes. */
    <R> R askAsLeader(SimulatedMember member, Request<R> request) {
        return poll(
                member.shard() + " on node " + member.node().id() + " " + request,
                () -> {
                    world.group(member.shard()).passLeadTo(member);
                    return world.outside().callReplica(member.node().id(), member.shard(), request, TIMEOUT_MS);
                },
                _ -> true);
    }

    /** For a bare majority that has just started. If a machine of it has rebooted, it must refuse until an operator's word. */
    void trustAfterRefusal() {
        world.scheduler().runFor(2 * TIMEOUT_MS);
        List<SimulatedNode> doubted =
                world.nodes().stream().filter(SimulatedNode::isInDoubt).toList();
        check(
                doubted.isEmpty()
                        || world.groups().stream()
                                .allMatch(group -> group.leaders().isEmpty()),
                Invariant.OLD_DISK_IS_REFUSED,
                () -> "a shard serves without a word: " + world.groups());
        doubted.forEach(SimulatedNode::trust);
    }

    void check(boolean holds, Invariant invariant, Supplier<String> detail) {
        world.scheduler().check(holds, invariant, detail);
    }

    void checkEqual(Object actual, Object expected, Invariant invariant, String what) {
        check(Objects.equals(actual, expected), invariant, () -> what + " is\n" + actual + "\nand not\n" + expected);
    }

    private <R> R poll(String what, Supplier<CompletableFuture<R>> call, Predicate<R> wanted) {
        Scheduler scheduler = world.scheduler();
        long deadlineMs = scheduler.nowMs() + PATIENCE_MS;
        while (true) {
            CompletableFuture<R> answer = call.get();
            scheduler.runUntil(answer::isDone, 2 * TIMEOUT_MS);
            boolean answered = answer.state() == CompletableFuture.State.SUCCESS;
            if (answered && wanted.test(answer.resultNow())) {
                return answer.resultNow();
            }
            check(
                    scheduler.nowMs() < deadlineMs,
                    LIVE_AFTER_HEALING,
                    () -> what + " still gives "
                            + (answered
                                    ? answer.resultNow()
                                    : answer.handle((_, failure) -> failure).getNow(null) + " from " + world.groups()));
            scheduler.runFor(POLL_MS);
        }
    }
}
