package clickledger.storage.archive;

import clickledger.core.archive.ArchiveFile;
import clickledger.core.archive.ArchiveNames;
import clickledger.core.io.FileStore;
import clickledger.core.io.Sha256;
import clickledger.core.replica.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An archive file while its rows are added. It is built in memory, because its name depends on all its bytes. */
final class PendingFile implements AutoCloseable {
    private final String table;
    private final ParquetWriter writer;
    private long minEventTimeMs = Long.MAX_VALUE;
    private long maxEventTimeMs = Long.MIN_VALUE;

    PendingFile(String table, List<Column> schema) {
        this.table = table;
        writer = new ParquetWriter(schema);
    }

    ParquetWriter writer() {
        return writer;
    }

    void sawEventTime(long eventTimeMs) {
        minEventTimeMs = Math.min(minEventTimeMs, eventTimeMs);
        maxEventTimeMs = Math.max(maxEventTimeMs, eventTimeMs);
    }

    /** Makes the file durable, unless it has no rows. */
    @Nullable
    ArchiveFile store(FileStore store, ShardId shard, long segment) {
        if (writer.rows() == 0) {
            return null;
        }
        List<byte[]> parts = writer.finish();
        String sha256 = Sha256.hex(parts);
        try (FileStore.Sink sink = store.create(ArchiveNames.of(table, shard, segment, sha256))) {
            parts.forEach(sink::write);
            return new ArchiveFile(sink.finish(), sha256, writer.rows(), minEventTimeMs, maxEventTimeMs);
        }
    }

    @Override
    public void close() {
        writer.close();
    }
}
