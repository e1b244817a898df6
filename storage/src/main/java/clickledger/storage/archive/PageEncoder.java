package clickledger.storage.archive;

import clickledger.blocks.ByteWriter;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;

/** The compressor and the buffers that all of a file's columns share, for one page after another. */
final class PageEncoder implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    // Random hex digits are full of short matches that cost time and save nothing.
    private static final int ZSTD_MIN_MATCH = 7;
    private static final int ZSTD_HASH_LOG = 10;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx()
            .setLevel(ZSTD_LEVEL)
            .setMinMatch(ZSTD_MIN_MATCH)
            .setHashLog(ZSTD_HASH_LOG);
    private final ByteWriter content = new ByteWriter(0);
    private final ByteWriter compressed = new ByteWriter(0);

    /** Takes the next page's content. */
    ByteWriter begin() {
        content.truncate(0);
        return content;
    }

    /** The page that was begun, as a zstd frame. */
    ByteWriter compress() {
        int room = (int) Zstd.compressBound(content.size());
        compressed.truncate(0);
        compressed.extend(room);
        compressed.truncate(zstd.compressByteArray(compressed.array(), 0, room, content.array(), 0, content.size()));
        return compressed;
    }

    @Override
    public void close() {
        zstd.close();
    }
}
