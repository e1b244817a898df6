package clickledger.storage.archive;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import clickledger.core.replica.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An archive file while its rows are added. It is built in memory, because its name depends on all its bytes. */
final class PendingFile implements AutoCloseable {
    private final String table;
    private final ParquetWriter writer;
    private final IntegerWriter eventTimesMs;
    private List<byte[]> parts = List.of();
    private @Nullable String sha256;

    PendingFile(ParquetLayout layout, String table, List<ParquetColumn> schema) {
        this.table = table;
        writer = new ParquetWriter(layout, layout.columnsOf(schema));
        eventTimesMs = writer.integers(ParquetColumn.indexOf(ParquetColumn.EVENT_TIME, schema));
    }

    ParquetWriter writer() {
        return writer;
    }

    /** Whether it has the bytes of a listed file, or like that one no rows. No row may be added afterwards. */
    boolean is(@Nullable ArchiveFile listed) {
        return listed == null ? writer.rows() == 0 : sha256().equals(listed.sha256());
    }

    private String sha256() {
        if (sha256 == null) {
            parts = writer.finish();
            sha256 = Sha256.hex(parts);
        }
        return sha256;
    }

    /** Makes the file durable, unless it has no rows. */
    @Nullable
    ArchiveFile store(FileStore store, ShardId shard, long segment) {
        if (writer.rows() == 0) {
            return null;
        }
        String hash = sha256();
        try (FileStore.Sink sink = store.create(ArchiveNames.of(table, shard, segment, hash))) {
            parts.forEach(sink::write);
            return new ArchiveFile(sink.finish(), hash, writer.rows(), eventTimesMs.min(), eventTimesMs.max());
        }
    }

    @Override
    public void close() {
        writer.close();
    }
}
