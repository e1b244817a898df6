package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.shard.LedgerLimits;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas of different releases repair each other's files, and seals are for ever, so these bytes must not drift. */
class RunFormatTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);
    private static final int DAY = MINUTE / 1440;

    @Test
    void theSameLogGivesTheSameFilesAndChainAsEver() {
        TestShard shard = new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.TINY);
        List<Delta> clicks = IntStream.range(0, 900)
                .mapToObj(i -> new Delta(
                        17 + i / 800, 4211 + i % 7 * (i % 2), MINUTE - i % 59, DAY, i % 2, 1 + i % 3, i * 1000L))
                .toList();
        List<Delta> voids = clicks.stream()
                .limit(5)
                .map(click -> click.as(DeltaRows.VOID, DAY))
                .toList();
        long cutMs = shard.spec().calendar().cutMs(DAY);
        shard.deliver(0, new DeltaBatch(1, NOON_MS + 1, 900, Delta.pack(clicks)));
        shard.deliver(0, new DeltaBatch(2, cutMs, 905, Delta.pack(voids)));
        String chainHead = shard.call(new Sealing.ClosePeriod(DAY, 0)).chainHead();
        shard.deliver(
                0,
                new DeltaBatch(
                        3, cutMs + 1, 906, Delta.pack(List.of(clicks.get(9).as(DeltaRows.VOID, DAY + 1)))));

        assertThat(chainHead).isEqualTo("be620efe80abfb8e71dafca226f62aa7012de590bca86f7c1fc1eb3963378bd7");
        assertThat(shard.checkpoint.files())
                .containsExactly(
                        new FileRef("publishes-1-1.run", 5234, 321063440),
                        new FileRef("publishes-2-3.run", 722, 326382832),
                        new FileRef("2027-01-05.statement", 452, 1218025371));
    }

    @Test
    void aNewerFormatIsRefusedByName() {
        MemoryFileStore files = new MemoryFileStore();
        FileRef newer;
        try (CheckedFile.Writer file = new CheckedFile.Writer(files, "2027-01-05.statement")) {
            file.write(ByteBuffer.allocate(8).putInt(0).putInt(2).array());
            newer = file.finish();
        }
        assertThatThrownBy(() -> new PackedRunStore(files, (_, _) -> {})
                        .openStatement(newer)
                        .accounts(0))
                .hasMessage("2027-01-05.statement has format 2, and this release reads 1");
    }
}
