package clickledger.cluster.members;

import clickledger.cluster.group.FoundGroup;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import clickledger.raft.MemberId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Looks after the click shards that are not born yet, for one term of the control leader. It founds their groups, has each copy its
 * parent's files before its turn, and has those that are no longer wanted delete them again.
 */
final class Nursery {
    private static final long ROUND_MS = 500;
    private static final long TIMEOUT_MS = 2000;
    private static final long WARM_EVERY_MS = 5000;

    /** The parent's nodes give every copy, and serve clicks meanwhile. More at once would end no sooner. */
    private static final int WARMING_A_PARENT = 2;

    private final ControlContext control;
    private final ReplicaContext context;
    private final TermScope term;
    private final Supplier<Roster> rosters;
    private final HandOverDriver driver;
    private CompletableFuture<?> warming = Steps.done();
    private long warmAtMs;
    private boolean running;

    Nursery(ControlContext control, TermScope term, Supplier<Roster> rosters) {
        this.control = control;
        this.term = term;
        this.rosters = rosters;
        context = control.replica();
        driver = new HandOverDriver(context, term, rosters);
        warmAtMs = context.loop().elapsedMs();
    }

    /** Call it when the roster has changed. */
    void wake() {
        Roster roster = rosters.get();
        if (!running
                && !term.hasEnded()
                && roster.targets().size()
                        > roster.shardMap(context.spec()).allShards().size()) {
            running = true;
            term.execute(this::round);
        }
    }

    private void round() {
        Roster roster = rosters.get();
        Growth growth = roster.growthOrNone();
        ShardMap map = roster.shardMap(context.spec());
        List<Growth.Plan> forecast = growth.forecast(map);
        growth.founded().forEach(this::tellFounders);
        if (warming.isDone() && context.loop().elapsedMs() >= warmAtMs) {
            warmAtMs = context.loop().elapsedMs() + WARM_EVERY_MS;
            Map<ShardId, Integer> byParent = new HashMap<>();
            // The first is the driver's, which must not find it busy with an older copy.
            warming = driver.warm(forecast.stream()
                    .skip(1)
                    .filter(plan -> growth.hasFounded(plan.child()) && map.has(plan.parent()))
                    .filter(plan -> byParent.merge(plan.parent(), 1, Integer::sum) <= WARMING_A_PARENT)
                    .toList());
            growth.founded().stream()
                    .map(Growth.Founded::shard)
                    .filter(child ->
                            forecast.stream().noneMatch(plan -> plan.child().equals(child)))
                    .forEach(child -> empty(child, roster.nodesOf(child)));
        }
        List<ShardId> unfounded = forecast.stream()
                .map(Growth.Plan::child)
                .filter(child -> !growth.hasFounded(child))
                .toList();
        context.loop()
                .whenDone(
                        found(unfounded, roster),
                        (_, _) -> term.schedule(ROUND_MS, () -> {
                            running = false;
                            wake();
                        }));
    }

    /** All of a group's nodes must answer, as when a cluster is founded, so that it can lose a minority from the start. */
    private CompletableFuture<?> found(List<ShardId> children, Roster roster) {
        return Futures.each(
                        children,
                        child -> Futures.each(
                                        roster.nodesOf(child), node -> ask(node, new FoundGroup(child, List.of())))
                                .exceptionally(_ -> List.of())
                                .thenApply(voters -> new Growth.Founded(child, voters)))
                .thenCompose(this::log);
    }

    private CompletableFuture<Object> log(List<Growth.Founded> gathered) {
        term.requireOpen();
        Roster now = rosters.get();
        List<Growth.Founded> fresh = gathered.stream()
                .filter(group ->
                        !group.voters().isEmpty() && !now.growthOrNone().hasFounded(group.shard()))
                .filter(group ->
                        group.voters().stream().map(MemberId::node).toList().equals(now.nodesOf(group.shard())))
                .toList();
        return fresh.isEmpty()
                ? CompletableFuture.completedFuture(Done.DONE)
                : control.propose(now.with(now.growthOrNone().founding(fresh)));
    }

    private void tellFounders(Growth.Founded group) {
        if (context.shards().votingNodes(group.shard()).isEmpty()) {
            group.voters()
                    .forEach(founder ->
                            Futures.mayBeRefused(ask(founder.node(), new FoundGroup(group.shard(), group.voters()))));
        }
    }

    private void empty(ShardId child, List<Integer> nodes) {
        nodes.forEach(node ->
                Futures.mayBeRefused(context.shards().callReplica(node, child, new HandOver.Disinherit(), TIMEOUT_MS)));
    }

    private CompletableFuture<MemberId> ask(int node, FoundGroup request) {
        return context.shards().callNode(node, request, TIMEOUT_MS).thenApply(FoundGroup.Founder::member);
    }
}
