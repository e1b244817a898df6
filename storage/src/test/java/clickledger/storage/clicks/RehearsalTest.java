package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.Rehearsal;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    /** A store that opens on a child's folder would delete the inherited files, as orphans. */
    @Test
    void itMeetsClicksRetriesAndVoidsAndLeavesTheReplicasFilesAlone() {
        LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 40_000));
        shard.store(new Attempt("c", 1, 1, LoneShard.START_MS, 5, null));
        shard.store(SampleRows.voidOf("v", "c", null));
        shard.call(new SaveCheckpoint());
        shard.settle();
        List<String> before = shard.files().list();
        ClickShard.Builder spilling = new ClickShard.Builder(
                SegmentedIdIndex.factory(1 << 10, 8 << 20), RunVerdictStore.FACTORY, new ParquetArchive(), 0);

        assertThat(Rehearsal.run(shard, spilling)).singleElement().satisfies(counted -> {
            assertThat(counted.attempts()).isEqualTo(32_768);
            assertThat(counted.duplicates()).isEqualTo(1024);
            assertThat(counted.invalid()).isZero();
            assertThat(counted.voided()).isEqualTo(128);
        });
        assertThat(shard.files().list()).hasSize(4).isEqualTo(before);
    }
}
