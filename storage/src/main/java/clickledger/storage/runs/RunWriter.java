package clickledger.storage.runs;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Writes a {@link PackedRun}: entries in key order, then publishes in order. */
final class RunWriter implements AutoCloseable {
    private final FileStore store;
    private final CheckedFile.Writer file;
    private final TableWriter table;
    private final RollUps rollUps;
    private final ByteWriter publishes = new ByteWriter(PackedRun.PUBLISH_BYTES);
    private long entries;
    private int firstMinute = Integer.MAX_VALUE;
    private int lastMinute = Integer.MIN_VALUE;
    private int firstPeriod = Integer.MAX_VALUE;
    private int lastPeriod = Integer.MIN_VALUE;

    RunWriter(FileStore store, String name, Function<CheckedFile.Writer, RollUps> rollUpsOf) {
        this.store = store;
        file = new CheckedFile.Writer(store, name);
        table = new TableWriter(file);
        rollUps = rollUpsOf.apply(file);
    }

    void add(Row entry) {
        table.add(entry);
        rollUps.add(entry);
        entries++;
        firstMinute = Math.min(firstMinute, entry.minute);
        lastMinute = Math.max(lastMinute, entry.minute);
        firstPeriod = Math.min(firstPeriod, entry.period);
        lastPeriod = Math.max(lastPeriod, entry.period);
    }

    void addPublish(long watermarkMs, long recordedAtMs, byte[] encoded) {
        ByteBuffer slot = ByteBuffer.allocate(PackedRun.PUBLISH_BYTES);
        slot.putLong(watermarkMs).putLong(recordedAtMs).putLong(file.position()).putInt(encoded.length);
        publishes.write(slot.array(), 0, PackedRun.PUBLISH_BYTES);
        file.write(encoded);
    }

    PackedRun finish(long firstPublish) {
        List<byte[]> sections = new ArrayList<>(List.of(publishes.toArray(), table.finish()));
        sections.addAll(rollUps.finish());
        FileRef ref = SectionedFile.finish(file, sections);
        RunSummary summary = new RunSummary(
                firstPublish,
                firstPublish + publishes.size() / PackedRun.PUBLISH_BYTES - 1,
                ByteBuffer.wrap(publishes.array()).getLong(0),
                entries,
                firstMinute,
                lastMinute,
                firstPeriod,
                lastPeriod);
        return new PackedRun(new CheckedFile(store, ref), summary);
    }

    @Override
    public void close() {
        file.close();
    }
}
