package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.storage.archive.ParquetArchive;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Schedules of faults on nodes so far apart that click leaders keep several entries in flight. */
class InFlightTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 100);

    @Test
    void everyInvariantHoldsAndNoReplicaLooksAnEntryUpAgain() {
        List<Integer> followers = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                InFlightTest::run);
        assertThat(followers.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(20 * SCHEDULES);
    }

    /** Gives how many entries were looked up behind others. */
    static int run(long seed) {
        Lookups lookups = new Lookups();
        Setup drawn = Setup.draw(seed);
        Setup sound = new Setup(drawn.spec(), drawn.nodes(), false, drawn.clickIds());
        FaultSchedule schedule = new FaultSchedule(seed, sound, lookups::countIn).inBursts();
        schedule.world().network().lengthen(5 + 15 * (int) (seed % 3));
        var _ = (seed % 4 == 0 ? schedule.withBackfills() : schedule).run();
        assertThat(lookups.again).as("entries whose findings did not hold").isZero();
        return lookups.behindOthers;
    }

    private static final class Lookups {
        int behindOthers;
        int again;

        Replica.Factory countIn(Replica.Factory real) {
            return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
                if (!method.equals("open")
                        || !(arguments[0] instanceof ReplicaContext context)
                        || context.shard().kind() != ShardId.Kind.CLICK) {
                    return call.get();
                }
                ClickShard.Builder clicks = Product.clicks(context.node(), new ParquetArchive());
                IdIndex.Factory ids = countIn(IdIndex.Factory.class, clicks.ids());
                return new ClickShard.Builder(ids, clicks.verdicts(), clicks.archive(), clicks.maxOutboxBytes())
                        .open(context, (Checkpoint) arguments[1]);
            });
        }

        private <T> T countIn(Class<T> type, T real) {
            return Interposer.around(type, real, (method, arguments, call) -> {
                if (method.equals("lookUp") && arguments.length == 4) {
                    behindOthers += ((List<?>) arguments[3]).isEmpty() ? 0 : 1;
                    again += isApplying() ? 1 : 0;
                }
                return method.equals("open") ? countIn(IdIndex.class, (IdIndex) call.get()) : call.get();
            });
        }

        private static boolean isApplying() {
            return StackWalker.getInstance()
                    .walk(frames -> frames.limit(16)
                            .anyMatch(frame -> frame.getMethodName().equals("findingsFor")));
        }
    }
}
