package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.SavedShard;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.SaveCheckpoint;
import java.nio.file.Path;
import java.util.Base64;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Until an upgrade is finished, a node may go back to the release before. The host can't see into packed states or files, so this
 * holds them to what that release stored of the same requests.
 */
class ClickWayBackTest {
    private static final long HOUR_MS = 3_600_000;

    @Test
    void aClickShardStoresWhatTheReleaseOfFormatVersion4Did() {
        LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 16));
        shard.formatVersion = 4;
        for (int round = 0; round < 6; round++) {
            long nowMs = START_MS + round * 13L * HOUR_MS;
            shard.advanceTo(nowMs);
            for (int i = 0; i < 12; i++) {
                shard.store(new Attempt("c" + (8 * round + i), 1 + i % 3, i % 5, nowMs - i, 1000 + i, "pub-" + i % 2));
            }
            String clickId = "c" + 8 * round;
            shard.store(new FraudVerdict("v", clickId, FraudVerdict.Action.VOID, "farm", null, "test"));
            shard.store(new FraudVerdict("v", clickId, FraudVerdict.Action.RETRACT, null, null, "test"));
            shard.store(new FraudVerdict("w", clickId, FraudVerdict.Action.VOID, "farm", null, "test"));
            shard.store(new FraudVerdict("v", "not-yet-" + round, FraudVerdict.Action.VOID, "farm", null, "test"));
            shard.settle();
            shard.call(new SaveCheckpoint());
            shard.settle();
        }

        SavedShard saved = Wire.decode(shard.checkpoint.state(), SavedShard.class);
        String stored = shard.checkpoint.files().stream()
                        .map(file -> file.name() + " " + file.sizeBytes() + " " + file.crc32c() + "\n")
                        .collect(Collectors.joining())
                + String.join("\n", shard.files().list()) + "\n"
                + line("ids", saved.ids()) + line("verdicts", saved.verdicts());
        assertThat(Path.of("src/test/resources/click-shard-of-format-4.txt")).hasContent(stored);
    }

    private static String line(String name, byte[] state) {
        return name + " " + Base64.getEncoder().encodeToString(state) + "\n";
    }
}
