package clickledger.core.credits;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.nio.ByteBuffer;
import java.util.List;

/** A file of consecutive entries, which is kept for ever. It starts with where each entry begins and the last ends. */
record CreditVolume(FileRef file, long firstNumber, int entries, long lastStampMs) {
    static CreditVolume write(FileStore store, List<CreditEntry> entries) {
        ByteBuffer offsets = ByteBuffer.allocate((entries.size() + 1) * Integer.BYTES);
        ByteWriter rows = new ByteWriter(1024);
        offsets.putInt(offsets.capacity());
        for (CreditEntry entry : entries) {
            entry.write(rows);
            offsets.putInt(offsets.capacity() + rows.size());
        }
        long first = entries.getFirst().number();
        try (CheckedFile.Writer file = new CheckedFile.Writer(store, first + ".credits")) {
            file.write(offsets.array());
            file.write(rows.array(), 0, rows.size());
            CreditVolume volume = new CreditVolume(
                    file.finish(), first, entries.size(), entries.getLast().stampMs());
            // It is about to be this replica's only copy of these entries.
            if (!volume.read(store, first, volume.endNumber()).equals(entries)) {
                throw new IllegalStateException(volume.file.name() + " reads back as something else");
            }
            store.keepForEver(volume.file.name());
            return volume;
        }
    }

    long endNumber() {
        return firstNumber + entries;
    }

    List<CreditEntry> read(FileStore store, long fromNumber, long endNumber) {
        CheckedFile stored = new CheckedFile(store, file);
        int lastAt = Math.toIntExact((endNumber - fromNumber) * Integer.BYTES);
        ByteBuffer offsets =
                ByteBuffer.wrap(stored.read((fromNumber - firstNumber) * Integer.BYTES, lastAt + Integer.BYTES));
        return CreditEntry.unpack(stored.read(offsets.getInt(0), offsets.getInt(lastAt) - offsets.getInt(0)));
    }
}
