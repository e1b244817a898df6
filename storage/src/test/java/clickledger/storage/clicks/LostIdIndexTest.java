package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.io.FileRef;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A whole click shard loses every file of its id index, and has only its Parquet files to make them from. */
class LostIdIndexTest {
    private static final long STEP_MS = 7 * 3_600_000L;
    private static final int STEPS = 10;

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 100));
    private long nowMs = LoneShard.START_MS;

    @Test
    void theIndexIsRestoredAndLetsNoDuplicateThrough() {
        for (int step = 0; step < STEPS; step++) {
            nowMs += STEP_MS;
            shard.advanceTo(nowMs);
            shard.store(
                    new FraudVerdict("v" + step, "c" + 100 * step, FraudVerdict.Action.VOID, "färm", null, "admin"));
            shard.store(attempts(100 * step, 100 * step + 150));
            shard.store(new Attempt("probe", 1, 2, nowMs, step, null), new Attempt("old", 1, 2, 5, 3, ""));
            shard.settle();
        }
        shard.advanceTo(nowMs + 3_600_000);
        shard.settle();
        shard.advanceTo(nowMs + 7_200_000);
        shard.loop().run(700_000);
        List<FileRef> lost = shard.checkpoint.files().stream()
                .filter(file -> file.name().startsWith("ids-"))
                .toList();
        List<byte[]> before = contents(lost);
        assertThat(lost).hasSizeGreaterThan(STEPS);
        lost.forEach(file -> shard.files().delete(file.name()));

        ClickShard.factory(SegmentedIdIndex.factory(1 << 20, 1 << 17), RunVerdictStore.FACTORY, new ParquetArchive())
                .restore(shard.spec(), shard.files(), shard.checkpoint, lost);

        assertThat(contents(lost)).containsExactlyElementsOf(before);
        shard.restart();
        assertThat(shard.store(attempts(100 * (STEPS - 3), 100 * STEPS))).containsOnly(ItemStatus.DUPLICATE);
    }

    @Test
    void checkpointsGoOnAndStillNameAnArchiveFileThatIsLostForGood() {
        shard.store(attempts(0, 100));
        shard.settle();
        long firstIndex = shard.checkpoint.index();
        shard.checkpoint.files().stream()
                .filter(file -> file.name().endsWith(".parquet"))
                .forEach(shard.lost::add);
        shard.files().delete(shard.lost.getFirst().name());
        shard.restart();

        shard.store(attempts(100, 200));
        shard.settle();

        assertThat(shard.checkpoint.index()).isGreaterThan(firstIndex);
        assertThat(shard.checkpoint.files()).containsAll(shard.lost);
    }

    private Attempt[] attempts(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(id -> new Attempt("c" + id, 17, id % 7 + 1, nowMs - id, 250_000, "pub-" + id % 5))
                .toArray(Attempt[]::new);
    }

    private List<byte[]> contents(List<FileRef> files) {
        return files.stream().map(file -> shard.files().bytes(file.name())).toList();
    }
}
