package clickledger.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardFolderTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    @Test
    void aCopyThatAPowerCutInterruptsLeavesNoCheckpointToStartFrom() throws IOException {
        StoredCheckpoint checkpoint = new StoredCheckpoint(Base.EMPTY, new byte[0], List.of());
        ShardFolder folder = new ShardFolder(disk, ShardId.CONTROL);
        folder.writeCheckpoint(checkpoint);
        folder.beginCopy();
        disk.cutPower();

        ShardFolder restarted = new ShardFolder(disk, ShardId.CONTROL);
        assertThat(restarted.usable()).isEmpty();

        restarted.writeCheckpoint(checkpoint);
        assertThat(restarted.usable()).isPresent();
    }
}
