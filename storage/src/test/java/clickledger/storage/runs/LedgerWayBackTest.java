package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.replica.SaveCheckpoint;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** As {@code ClickWayBackTest}, for runs and statements, which hold packed records. */
class LedgerWayBackTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);
    private static final int DAY = MINUTE / 1440;

    @Test
    void aLedgerShardStoresWhatTheReleaseOfFormatVersion4Did() {
        TestShard shard = new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.DEFAULT);
        shard.formatVersion = 4;
        for (int number = 1; number <= 5; number++) {
            Delta click = new Delta(number % 3, number, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000);
            byte[] rows = Delta.pack(
                    List.of(click, click, click.as(DeltaRows.VOID, DAY), click.as(DeltaRows.REINSTATE, DAY)));
            shard.deliver(0, new DeltaBatch(number, NOON_MS + number, 100L * number, rows));
        }
        shard.deliver(0, new DeltaBatch(6, shard.spec().calendar().cutMs(DAY), 500, new byte[0]));
        shard.call(new Sealing.ClosePeriod(DAY, 0));
        shard.call(new SaveCheckpoint());
        shard.loop().run(1000);

        String stored = shard.checkpoint.files().stream()
                .map(file -> file.name() + " " + file.sizeBytes() + " " + file.crc32c() + "\n")
                .collect(Collectors.joining());
        assertThat(Path.of("src/test/resources/ledger-shard-of-format-4.txt")).hasContent(stored);
    }
}
