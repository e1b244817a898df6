package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All disks are so slow that a leader takes several seconds to store a resent click. */
class SlowResendTest {
    private static final ShardId SHARD = ShardId.click(0);

    /** Such disks may also cost a leader its place, and the next one then knows the click. */
    private record Outcome(long stored, boolean keptItsLeader) {}

    @Test
    void itsClickIsCountedAsStored() {
        assertThat(LongStream.rangeClosed(1, 5).mapToObj(SlowResendTest::resend))
                .filteredOn(Outcome::keptItsLeader)
                .extracting(Outcome::stored)
                .isNotEmpty()
                .containsOnly(1L);
    }

    private static Outcome resend(long seed) {
        ForkSchedule schedule = new ForkSchedule(seed);
        World world = schedule.world();
        Timekeeper time = new Timekeeper(world);
        schedule.loseClickHistory(() -> {}, () -> {
            // A leader that is cut off must not get the click first.
            world.scheduler().runFor(10_000);
            Attempt click = new Attempt("slow", 1, 1, time.nowMs(), 5, null);
            new Inspector(world).ask(SHARD, new StoreAttempts(AttemptRows.pack(List.of(click)), 1));
        });
        SetAsideOperator operator = new SetAsideOperator(world);
        var _ = operator.list();
        world.nodes().forEach(node -> node.setDiskDelay(1500));
        List<Long> terms = leadersTerms(world);
        long stored = operator.resend().stored();
        return new Outcome(stored, terms.equals(leadersTerms(world)));
    }

    private static List<Long> leadersTerms(World world) {
        return world.group(SHARD).leaders().stream()
                .flatMap(leader -> leader.report().stream())
                .map(report -> report.term())
                .toList();
    }
}
