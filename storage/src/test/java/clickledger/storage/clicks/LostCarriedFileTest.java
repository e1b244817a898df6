package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.io.FileRef;
import clickledger.core.replica.SaveCheckpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostCarriedFileTest {
    @Test
    void aFileThatNoReplicaHasHoldsCheckpointsBackOnlyForAWhile() {
        LoneShard shard = LoneShard.onManualClock();
        FileRef file = new FileRef(ArchiveNames.ofCarried("attempts", shard.shard(), 20_000, "0".repeat(64)), 2, 7);
        shard.lost.add(file);
        var _ = shard.log(new RecountEvidence.Kept(List.of(file)));
        shard.call(new SaveCheckpoint());

        shard.loop().run(9 * 60_000);
        assertThat(shard.checkpoint).isNull();

        shard.loop().run(2 * 60_000);
        assertThat(shard.checkpoint.files()).contains(file);
    }
}
