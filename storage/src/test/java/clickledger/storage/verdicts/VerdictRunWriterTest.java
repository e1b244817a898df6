package clickledger.storage.verdicts;

import static clickledger.core.clicks.verdicts.VerdictStore.NOT_WAITING;
import static clickledger.storage.verdicts.VerdictRunWriter.MAX_HELD_WAITING;
import static clickledger.storage.verdicts.VerdictRunWriter.WAITING_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ClickIds;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.MemoryFileStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerdictRunWriterTest {
    private static final long NOW_MS = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, MAX_HELD_WAITING, MAX_HELD_WAITING + 1})
    void endsARunWithItsWaitingIdsWhetherOrNotTheyFitInMemory(int waiting) {
        List<Item> items = new ArrayList<>();
        ByteBuffer expected = ByteBuffer.allocate(waiting * WAITING_BYTES);
        for (int i = 0; i <= 2 * waiting; i++) {
            boolean waits = i % 2 == 1;
            items.add(Items.of(i, ClickIds.pack("id" + i), waits ? NOW_MS - i : NOT_WAITING, new byte[1]));
            if (waits) {
                expected.putInt(i).putLong(NOW_MS - i);
            }
        }
        MemoryFileStore files = new MemoryFileStore();

        RunInfo run = VerdictRunWriter.write(files, "run", new RunInfo.Span(0, 3, NOW_MS, NOW_MS), items, items.size());

        CheckedFile file = new CheckedFile(files, run.file());
        long at = run.directoryAt() + Buckets.directoryBytes(run.buckets());
        assertThat(run.waiting()).isEqualTo(waiting);
        assertThat(file.read(at, (int) (file.length() - at))).isEqualTo(expected.array());
    }
}
