package clickledger.core.clicks.outbox;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.FormatVersion;
import clickledger.core.io.Wire;
import clickledger.core.ledger.DeltaBatch;
import java.util.List;

/** Consecutive batches for one ledger shard, up to number {@code last}: a version byte, and then CBOR. */
record SpillFile(FileRef file, long last) {
    static final String PREFIX = "outbox-";

    private static final int VERSION = 1;

    @Format("click.spilled-batches")
    private record Content(List<DeltaBatch> batches) {}

    static SpillFile write(FileStore files, int ledgerShard, List<DeltaBatch> batches) {
        long last = batches.getLast().number();
        String name = PREFIX + ledgerShard + "-" + batches.getFirst().number() + "-" + last + ".batches";
        try (CheckedFile.Writer out = new CheckedFile.Writer(files, name)) {
            out.write(VERSION);
            out.write(Wire.pack(new Content(batches)));
            return new SpillFile(out.finish(), last);
        }
    }

    List<DeltaBatch> read(FileStore files) {
        CheckedFile checked = new CheckedFile(files, file);
        FormatVersion.require(file.name(), checked.read(0, 1)[0], VERSION);
        return Wire.unpack(checked.read(1, Math.toIntExact(checked.length() - 1)), Content.class)
                .batches();
    }
}
