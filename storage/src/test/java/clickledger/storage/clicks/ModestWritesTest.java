package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ItemStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader under a flood, whose commits take a sync and a time for each byte. */
class ModestWritesTest {
    private static final int FLOOD_MESSAGES = 60;
    private static final int MESSAGE_ROWS = 1000;

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1 << 20));
    private final List<Long> modestMs = new ArrayList<>();
    private final int[] usualAndModestRows = new int[2];
    private int clicks;

    @Test
    void aModestWritePassesTheQueue() {
        commitsTake(3);
        flood(false);
        runWithModestWrites(1000);
        modestMs.clear();
        runWithModestWrites(2000);

        assertThat(modestMs).hasSizeGreaterThan(90).allMatch(ms -> ms < 80);
    }

    @Test
    void shortEntriesLeaveMostOfASlowDisksThroughput() {
        commitsTake(100);
        flood(false);
        shard.loop().run(1000);
        int alone = floodRowsIn(() -> shard.loop().run(2000));
        runWithModestWrites(2000);

        assertThat(floodRowsIn(() -> runWithModestWrites(2000))).isGreaterThan(alone * 3 / 4);
    }

    @Test
    void manyModestWritesDoNotStarveTheOthers() {
        commitsTake(3);
        flood(true);
        flood(false);
        shard.loop().run(2000);

        assertThat(usualAndModestRows[0]).isGreaterThan(usualAndModestRows[1] / 2);
    }

    @Test
    void aBacklogThatGetsTheFloodRefusedLetsAModestWriteIn() {
        commitsTake(2000);
        var _ = shard.send(message(MESSAGE_ROWS));
        shard.loop().run(1600);

        assertThat(shard.send(message(MESSAGE_ROWS))).isCompletedExceptionally();
        assertThat(shard.call(message(1).asModest()).status(0)).isEqualTo(ItemStatus.ACCEPTED);
    }

    /** About 200,000 rows a second. */
    private void commitsTake(int syncMs) {
        int bytesPerMs = message(200).rows().length;
        shard.consensus = entry -> {
            CompletableFuture<Object> outcome = new CompletableFuture<>();
            shard.loop().schedule(syncMs + entry.length / bytesPerMs, () -> outcome.complete(shard.apply(entry)));
            return outcome;
        };
    }

    private void flood(boolean modest) {
        IntStream.range(0, FLOOD_MESSAGES).forEach(_ -> sendForever(modest));
    }

    private void sendForever(boolean modest) {
        StoreAttempts message = message(MESSAGE_ROWS);
        var _ = shard.send(modest ? message.asModest() : message).thenRun(() -> {
            usualAndModestRows[modest ? 1 : 0] += MESSAGE_ROWS;
            shard.loop().execute(() -> sendForever(modest));
        });
    }

    private void runWithModestWrites(int forMs) {
        for (int ms = 0; ms < forMs; ms += 20) {
            long sentMs = shard.loop().elapsedMs();
            var _ = shard.send(message(10).asModest())
                    .thenRun(() -> modestMs.add(shard.loop().elapsedMs() - sentMs));
            shard.loop().run(20);
        }
    }

    private int floodRowsIn(Runnable time) {
        int before = usualAndModestRows[0];
        time.run();
        return usualAndModestRows[0] - before;
    }

    private StoreAttempts message(int rows) {
        return LoneShard.request(IntStream.range(0, rows)
                .mapToObj(_ -> click("click-" + (10_000_000 + clicks++), START_MS))
                .toList());
    }
}
