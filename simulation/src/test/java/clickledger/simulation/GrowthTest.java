package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.growth.HandOver;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random schedules of faults in which the click shards grow. {@link HandOverTest} has the scripted cases. */
class GrowthTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 40);

    @Test
    void everyScheduleKeepsEveryInvariant() {
        List<Integer> amidFaults = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> run(seed, UnaryOperator.identity()));
        int births = amidFaults.stream().mapToInt(Integer::intValue).sum();
        System.out.printf("%,d schedules: %,d fences came amid the faults%n", SCHEDULES, births);
        assertThat(births).isGreaterThanOrEqualTo(SCHEDULES / 2);
    }

    static int run(long seed, UnaryOperator<FaultSchedule> variant) {
        Ambush ambush = new Ambush();
        FaultSchedule schedule = variant.apply(new FaultSchedule(
                seed,
                Setup.draw(seed),
                real -> ambush.around(EntryLimit.draw(seed).apply(real))));
        World world = schedule.world();
        ambush.schedule = schedule;
        WatchingRule rule = WatchingRule.create(schedule);
        GrowthOperator operator = new GrowthOperator(world);
        if (world.scheduler().chance(0.3)) {
            ambush.startFaults();
        }
        operator.start();
        schedule.work(100 + world.scheduler().random().nextInt(150), 4);
        int births = ambush.fenced.size();
        operator.stop();
        ambush.heal();
        schedule.work(20, 5);
        world.scheduler().runUntil(world.network()::holdsNothingBack, Inspector.PATIENCE_MS);
        operator.want(1);
        operator.awaitEnd();
        schedule.work(20, 6);
        rule.sealAndAudit();
        operator.consentInVain();
        schedule.faults().awaitRecovery();
        new MendAudit(new Inspector(world)).run();
        return births;
    }

    /** Strikes at the steps of a hand-over. Most schedules have no fault before their first fence, since few would reach it otherwise. */
    private static final class Ambush {
        final Set<ShardId> fenced = new HashSet<>();
        FaultSchedule schedule;
        private boolean started;

        Replica.Factory around(Replica.Factory real) {
            return Interposer.around(
                    Replica.Factory.class,
                    real,
                    (method, arguments, call) -> !method.equals("open")
                            ? call.get()
                            : Interposer.wrap(Replica.class, (Replica) call.get(), "handle", (request, handle) -> {
                                watch(((ReplicaContext) arguments[0]).node(), request);
                                return handle.apply(request);
                            }));
        }

        void startFaults() {
            if (!started) {
                started = true;
                schedule.faults().start();
            }
        }

        void heal() {
            started = true;
            schedule.faults().heal();
        }

        private void watch(int node, Object request) {
            Scheduler scheduler = schedule.world().scheduler();
            if (request instanceof HandOver.Fence fence) {
                fenced.add(fence.child());
                scheduler.after(0, this::startFaults);
            }
            boolean isStep = switch (request) {
                case HandOver.Fence _, HandOver.CallOff _, HandOver.Open _, HandOver.Release _ -> true;
                case HandOver.Inherit copy -> copy.urgent();
                default -> false;
            };
            if (isStep && scheduler.chance(0.3)) {
                scheduler.after(
                        scheduler.random().nextInt(50),
                        () -> schedule.faults().strikeNear(schedule.world().node(node)));
            }
        }
    }
}
