package clickledger.cluster.aside;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DroppedHistoryTest {
    /** One that seemed empty would be deleted with its files. */
    @Test
    void oneWhoseListOfFilesIsLostIsNeitherEmptyNorAFaultOfTheDisk() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        DropFolders.Drop drop = new DropFolders.Drop(ShardId.click(0), 1, false);
        disk.replace(drop.path() + "/" + DropFolders.UNLISTED, new byte[0]);
        Quarantine.Replicas noScanner = (Quarantine.Replicas) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Quarantine.Replicas.class}, (_, _, _) -> Optional.empty());

        DroppedHistory history = new DroppedHistory(disk, drop, noScanner);

        assertThatThrownBy(history::previous)
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("the list of its archive files is damaged");
        assertThat(history.previous()).isEmpty();
    }
}
