package clickledger.cluster.members;

import clickledger.cluster.group.FoundGroup;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import clickledger.raft.MemberId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control leader's work of adding click shards, one at a time: it plans, founds the child's group, has a {@link HandOverDriver}
 * take the shards through their steps, and logs the new map. It keeps no state that a new leader would miss.
 */
final class Grower {
    private static final Logger LOG = LoggerFactory.getLogger(Grower.class);
    private static final long PAUSE_MS = 200;
    private static final long TIMEOUT_MS = 2000;

    private final ControlContext control;
    private final ReplicaContext context;
    private final Supplier<Roster> rosters;
    private TermScope term;
    private HandOverDriver driver;
    private boolean running;
    private @Nullable String problem;

    Grower(ControlContext control, Supplier<Roster> rosters) {
        this.control = control;
        this.rosters = rosters;
        context = control.replica();
        term = new TermScope(context.loop());
        term.end();
        driver = new HandOverDriver(context, term);
    }

    void lead(boolean leading) {
        term.end();
        running = false;
        if (leading) {
            term = new TermScope(context.loop());
            driver = new HandOverDriver(context, term);
            wake();
        }
    }

    /** Call it when the roster has changed. */
    void wake() {
        if (!running && !term.hasEnded() && hasWork(rosters.get())) {
            running = true;
            term.execute(this::round);
        }
    }

    Growth.Hindrance hindrance() {
        return new Growth.Hindrance(problem);
    }

    private boolean hasWork(Roster roster) {
        Growth growth = roster.growthOrNone();
        return growth.plan() != null || !growth.founders().isEmpty() || wantsMore(roster);
    }

    private boolean wantsMore(Roster roster) {
        return roster.growthOrNone().wantedShards()
                > roster.shardMap(context.spec()).clickShards().size();
    }

    private void round() {
        TermScope ofTerm = term;
        CompletableFuture<?> step =
                CompletableFuture.completedFuture(rosters.get()).thenCompose(this::step);
        context.loop().whenDone(step, (_, failure) -> {
            String now =
                    failure == null ? null : String.valueOf(Refusal.of(failure).getMessage());
            if (now != null && !now.equals(problem)) {
                LOG.info("adding a click shard waits: {}", now);
            }
            problem = now;
            ofTerm.schedule(PAUSE_MS, () -> {
                running = false;
                wake();
            });
        });
    }

    private CompletableFuture<Object> step(Roster roster) {
        Growth growth = roster.growthOrNone();
        Growth.Plan plan = growth.plan();
        ShardMap map = roster.shardMap(context.spec());
        ShardId child = map.nextClickShard();
        if (context.shards().votingNodes(child).isEmpty()) {
            growth.founders().forEach(founder -> Futures.mayBeRefused(found(founder.node(), child, growth.founders())));
        }
        if (plan == null) {
            return wantsMore(roster) ? plan(growth, map) : CompletableFuture.completedFuture(Done.DONE);
        }
        if (growth.founders().isEmpty()) {
            // No fence is sent before the founders are logged, so the parent need not be asked.
            return wantsMore(roster)
                    ? gatherFounders(roster, child)
                    : change(
                            growth,
                            now -> now.with(
                                    growth.calledOff(),
                                    now.targets().stream()
                                            .filter(target -> !target.shard().equals(child))
                                            .toList()));
        }
        return driver.drive(plan, map, wantsMore(roster)).thenCompose(birth -> {
            birth.ifPresent(
                    born -> LOG.info("{} has taken over part of the click ids of {}", born.child(), born.parent()));
            Growth next = birth.map(born -> growth.finishedWith(map.with(List.of(born))))
                    .orElseGet(growth::calledOff);
            return change(growth, now -> now.with(next, now.targets()));
        });
    }

    /** The group of a plan that was called off is used again. Its parent is the same, since the map is. */
    private CompletableFuture<Object> plan(Growth growth, ShardMap map) {
        Growth.Plan plan = Growth.Plan.toward(growth.wantedShards(), map, growth.lastPlan() + 1);
        return change(growth, now -> {
            List<Roster.Target> targets = new ArrayList<>(now.targets());
            if (growth.founders().isEmpty()) {
                targets.add(new Roster.Target(plan.child(), List.of()));
            }
            return now.with(
                    growth.planning(plan),
                    Rebalancing.plan(
                            targets, Holders.after(now, now.seats(), now.replicas()), now.replicas(), Set.of()));
        });
    }

    /** All its nodes must answer, as when a cluster is founded, so that the group can lose a minority from the start. */
    private CompletableFuture<Object> gatherFounders(Roster roster, ShardId child) {
        Growth growth = roster.growthOrNone();
        List<Integer> nodes = roster.targets().stream()
                .filter(target -> target.shard().equals(child))
                .findAny()
                .orElseThrow()
                .nodes();
        return Futures.each(nodes, node -> found(node, child, List.of()))
                .thenCompose(voters -> change(growth, now -> now.with(growth.foundedBy(voters), now.targets())));
    }

    private CompletableFuture<MemberId> found(int node, ShardId child, List<MemberId> voters) {
        return context.shards()
                .callNode(node, new FoundGroup(child, voters), TIMEOUT_MS)
                .thenApply(FoundGroup.Founder::member);
    }

    /** Only if the growth is still as the step found it, so that a plan and its founders are logged once. */
    private CompletableFuture<Object> change(Growth found, UnaryOperator<Roster> next) {
        Roster now = rosters.get();
        return now.growthOrNone().equals(found)
                ? control.propose(next.apply(now))
                : CompletableFuture.completedFuture(Done.DONE);
    }
}
