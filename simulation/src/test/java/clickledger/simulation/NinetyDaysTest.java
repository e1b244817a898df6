package clickledger.simulation;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.Wire;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.ReplicaDisk;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The same traffic every day. Once the oldest ids expire, a click shard's checkpoint grows by one line a day. */
class NinetyDaysTest {
    private static final int DAYS = 90;
    private static final int FIRST_FLAT_DAY = 65;
    private static final int OLD_DAYS = 24;
    private static final int SAMPLED_DAYS = 8;
    private static final int REQUESTS_A_DAY = 6;
    private static final int SEGMENT_ROWS = 4;

    /** A day's part, named once in the state and once among the files, and some leeway for the newest segments. */
    private static final int BYTES_A_DAY = 300;

    @Test
    void checkpointsStayFlatWhileTheArchiveGrowsAndEveryDayIsStillExact() {
        FaultSchedule schedule = new FaultSchedule(0, Setup.small(SEGMENT_ROWS, false, 1000), UnaryOperator.identity());
        World world = schedule.world();
        ReplicaDisk disk = world.group(ShardId.click(0)).members().getFirst().disk();
        List<Integer> checkpointBytes = new ArrayList<>();

        for (int day = 0; day < DAYS; day++) {
            for (int request = 0; request < REQUESTS_A_DAY; request++) {
                schedule.sendThenSkip(SEGMENT_ROWS, DAY_MS / REQUESTS_A_DAY);
            }
            world.scheduler().runFor(3000);
            checkpointBytes.add(Wire.pack(disk.checkpoint()).length);
        }

        System.out.println("checkpoint bytes by day: " + checkpointBytes);
        // A checkpoint that was taken just before its day was closed is larger, so compare the lows of five days.
        int early = Collections.min(checkpointBytes.subList(FIRST_FLAT_DAY, FIRST_FLAT_DAY + 5));
        int late = Collections.min(checkpointBytes.subList(DAYS - 5, DAYS));
        assertThat(late - early).isLessThan((DAYS - 5 - FIRST_FLAT_DAY) * BYTES_A_DAY);
        assertThat(disk.files().list())
                .filteredOn(name -> name.endsWith(".parquet") && !name.contains("_carried-"))
                .hasSize(DAYS * REQUESTS_A_DAY);
        assertThat(disk.files().list())
                .filteredOn(name -> name.contains("_carried-"))
                .hasSize(DAYS);
        assertAStartLeavesOldDaysToTheScrubber(
                world.group(ShardId.click(0)).members().getFirst(), world);
        assertThat(schedule.audit(schedule.sealAll()).seals()).isGreaterThan(DAYS);
        assertThat(world.group(ShardId.click(0))
                        .members()
                        .getFirst()
                        .node()
                        .report()
                        .mends())
                .map(mend -> mend.count() + " " + mend.kind())
                .containsExactly(OLD_DAYS + " damaged_file");
    }

    /** It damages each old day in turn. A start may look at a few, to see whether the cold disk is there. */
    private static void assertAStartLeavesOldDaysToTheScrubber(SimulatedMember member, World world) {
        List<String> old = member.disk().files().listWorkingFiles("manifest-").subList(0, OLD_DAYS);
        List<String> seen = new ArrayList<>();
        for (String manifest : old.reversed()) {
            if (isMendedByTheStart(member.shard() + "/files/" + manifest, member, world)) {
                seen.add(manifest);
            }
        }
        assertThat(seen).contains(old.getFirst()).hasSizeLessThanOrEqualTo(SAMPLED_DAYS);
    }

    private static boolean isMendedByTheStart(String path, SimulatedMember member, World world) {
        SimulatedDisk disk = member.node().dataDisk();
        byte[] sound = disk.peek(path).clone();
        member.node().crash();
        member.node().expectDamagedFiles();
        disk.flipBit(path);
        member.node().start();
        assertThat(world.scheduler().runUntil(member::serving, 60_000)).isTrue();
        boolean mended = Arrays.equals(disk.peek(path), sound);
        assertThat(world.scheduler().runUntil(() -> Arrays.equals(disk.peek(path), sound), 120_000))
                .isTrue();
        // The next crash must not come before the mend is noted.
        world.scheduler().runFor(1000);
        return mended;
    }
}
