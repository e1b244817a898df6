package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.CountReads.ReadStatus;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ledger follower reads one batch with a wrong time. It skips that batch, and so every later one of its source. */
class SkippedBatchTest {
    private static final Setup SETUP = Setup.small(16, false, 200);
    private static final ShardId LEDGER = SETUP.spec().initialMap().ledgerShardOf(1);
    private static final long HOUR_MS = 3_600_000;
    private static final long SPOILT_MS = SETUP.spec().createdAtMs() + 2 * HOUR_MS;

    private final Trigger trigger = new Trigger(Trigger.Role.FOLLOWER, 0);
    private final FaultSchedule schedule = new FaultSchedule(0, SETUP, this::spoiling);
    private final World world = schedule.world();
    private final Inspector inspector = new Inspector(world);

    @Test
    void itFindsThatOutAsAFollower() {
        trigger.arm(world);
        send(4);
        world.scheduler().runFor(15_000);

        assertThat(trigger.victim().node().report().mends())
                .as("the mends of the follower that skipped a batch")
                .anyMatch(mend -> mend.shard().equals(LEDGER));
        schedule.auditEnd(schedule.sealAll());
        new MendAudit(inspector).runBeside(trigger.victim());
    }

    @Test
    void itShowsNoOlderViewIfItLeadsAtOnce() {
        world.scheduler().runFor(60_000);
        trigger.arm(world);
        send(4);
        long shownMs = inspector
                .await(LEDGER, new ReadStatus(), status -> status.watermarkMs() > SPOILT_MS)
                .watermarkMs();

        assertThat(inspector.askAsLeader(trigger.victim(), new ReadStatus()).watermarkMs())
                .as("the watermark that it shows as the leader")
                .isGreaterThanOrEqualTo(shownMs);
    }

    private void send(int hours) {
        for (int hour = 0; hour < hours; hour++) {
            schedule.sendThenSkip(8, HOUR_MS);
            world.scheduler().runFor(400);
        }
    }

    private Replica.Factory spoiling(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (!method.equals("open")
                    || !(arguments[0] instanceof ReplicaContext context)
                    || !context.shard().equals(LEDGER)) {
                return call.get();
            }
            return Interposer.around(Replica.class, (Replica) call.get(), (step, given, apply) -> {
                if (step.equals("apply") && given[1] instanceof byte[] entry) {
                    int at = endOfSpoiltTime(entry);
                    if (at > 0 && trigger.fires(context)) {
                        byte[] wrong = entry.clone();
                        wrong[at - 1] ^= 1;
                        given[1] = wrong;
                    }
                }
                return apply.get();
            });
        });
    }

    private static int endOfSpoiltTime(byte[] entry) {
        byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(SPOILT_MS).array();
        return IntStream.rangeClosed(Long.BYTES, entry.length)
                .filter(end -> Arrays.equals(entry, end - Long.BYTES, end, time, 0, Long.BYTES))
                .findFirst()
                .orElse(0);
    }
}
