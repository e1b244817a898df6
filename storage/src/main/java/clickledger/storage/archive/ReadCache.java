package clickledger.storage.archive;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.io.FileRef;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * What readers share, so that one row costs its pages and little else. A file's name holds its hash, so nothing here
 * goes stale. Safe for any thread.
 */
final class ReadCache {
    /** Enough for the pages of 1.3 billion rows. */
    private static final long PAGE_INDEX_BYTES = 64 << 20;

    private static final long VERDICT_RUNS_BYTES = 16 << 20;

    private final Cache<FileRef, PageIndex> pageIndexes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(PAGE_INDEX_BYTES)
            .<FileRef, PageIndex>weigher((_, index) -> index.fullBytes())
            .build();
    private final Cache<FileRef, VerdictRuns> verdictRuns = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(VERDICT_RUNS_BYTES)
            .<FileRef, VerdictRuns>weigher((_, runs) -> runs.bytes())
            .build();

    /** Making one costs more than a page does. There are as many as threads have ever read at once. */
    private final Queue<ZstdDecompressCtx> idleDecompressors = new ConcurrentLinkedQueue<>();

    PageIndex pageIndex(ArchiveFile file, Supplier<PageIndex> read) {
        return pageIndexes.get(file.ref(), _ -> read.get());
    }

    /** Parquet's metadata has no checksum, so what was read of a damaged file must not outlive its repair. */
    void forget(ArchiveFile file) {
        pageIndexes.invalidate(file.ref());
    }

    VerdictRuns verdictRuns(ArchiveFile file, Supplier<VerdictRuns> read) {
        return verdictRuns.get(file.ref(), _ -> read.get());
    }

    /** Replaces the content of {@code into}, and pads it as {@link BitPacking} needs. */
    ByteReader decompress(byte[] stored, int offset, int length, ByteWriter into) {
        int size = (int) Zstd.getFrameContentSize(stored, offset, length);
        into.truncate(0);
        into.extend(size + BitPacking.PADDING_BYTES);
        ZstdDecompressCtx idle = idleDecompressors.poll();
        ZstdDecompressCtx zstd = idle == null ? new ZstdDecompressCtx() : idle;
        try {
            byte[] content = into.array();
            return new ByteReader(
                    content, 0, zstd.decompressByteArray(content, 0, content.length, stored, offset, length));
        } finally {
            idleDecompressors.add(zstd);
        }
    }
}
