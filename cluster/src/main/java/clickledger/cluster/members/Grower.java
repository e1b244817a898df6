package clickledger.cluster.members;

import clickledger.core.model.ShardMap;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.TermScope;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control leader's work of adding click shards. A {@link Nursery} founds and warms all of them together. Then, one at a time, it
 * plans, has a {@link HandOverDriver} take two shards through their steps, and logs the new map. It keeps no state that a new leader
 * would miss.
 */
final class Grower {
    private static final Logger LOG = LoggerFactory.getLogger(Grower.class);
    private static final long PAUSE_MS = 200;

    private final ControlContext control;
    private final ReplicaContext context;
    private final Supplier<Roster> rosters;
    private final Planner planner;
    private TermScope term;
    private Nursery nursery;
    private HandOverDriver driver;
    private boolean running;
    private @Nullable String problem;

    Grower(ControlContext control, Planner planner, Supplier<Roster> rosters) {
        this.control = control;
        this.planner = planner;
        this.rosters = rosters;
        context = control.replica();
        term = new TermScope(context.loop());
        term.end();
        nursery = new Nursery(control, term, rosters);
        driver = new HandOverDriver(context, term, rosters);
    }

    void lead(boolean leading) {
        term.end();
        running = false;
        problem = null;
        if (leading) {
            term = new TermScope(context.loop());
            driver = new HandOverDriver(context, term, rosters);
            nursery = new Nursery(control, term, rosters);
            wake();
        }
    }

    /** Call it when the roster has changed. */
    void wake() {
        nursery.wake();
        if (!running && !term.hasEnded() && hasWork(rosters.get())) {
            running = true;
            term.execute(this::round);
        }
    }

    Growth.Hindrance hindrance() {
        Roster roster = rosters.get();
        Growth.Plan plan = roster.growthOrNone().plan();
        return new Growth.Hindrance(
                plan == null || roster.growthOrNone().hasFounded(plan.child())
                        ? problem
                        : plan.child() + " needs all of nodes " + roster.nodesOf(plan.child()) + " to start");
    }

    private boolean hasWork(Roster roster) {
        Growth growth = roster.growthOrNone();
        return growth.plan() != null || wantsMore(roster);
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
        if (plan == null) {
            return wantsMore(roster)
                    ? change(null, now -> now.planning(Growth.Plan.toward(now.wantedShards(), map, now.lastPlan() + 1)))
                    : CompletableFuture.completedFuture(Done.DONE);
        }
        if (!growth.hasFounded(plan.child())) {
            // No fence is sent before the founders are logged, so the parent need not be asked.
            return wantsMore(roster) ? CompletableFuture.completedFuture(Done.DONE) : change(plan, Growth::calledOff);
        }
        return driver.drive(plan, map, () -> wantsMore(rosters.get())).thenCompose(birth -> {
            birth.ifPresent(
                    born -> LOG.info("{} has taken over part of the click ids of {}", born.child(), born.parent()));
            return change(
                    plan,
                    now -> birth.map(born -> now.finishedWith(map.with(List.of(born))))
                            .orElseGet(now::calledOff));
        });
    }

    /** Only if the plan is still the one that the step found, so that each begins and ends once. */
    private CompletableFuture<Object> change(Growth.@Nullable Plan found, UnaryOperator<Growth> change) {
        Roster now = rosters.get();
        if (!Objects.equals(now.growthOrNone().plan(), found)) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        Roster next = now.with(change.apply(now.growthOrNone()));
        return control.propose(next.placed(planner.targetsOf(next)));
    }
}
