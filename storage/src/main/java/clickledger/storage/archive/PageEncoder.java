package clickledger.storage.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Compresses one page after another and puts its header before it, in buffers that all of a file's columns share. */
final class PageEncoder implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    // Random hex digits are full of short matches that cost time and save nothing.
    private static final int ZSTD_MIN_MATCH = 7;
    private static final int ZSTD_HASH_LOG = 10;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx()
            .setLevel(ZSTD_LEVEL)
            .setMinMatch(ZSTD_MIN_MATCH)
            .setHashLog(ZSTD_HASH_LOG);
    private final FastByteArrayOutputStream content = new FastByteArrayOutputStream();
    private byte[] compressed = new byte[0];

    /** Takes the next page's content. */
    OutputStream begin() {
        content.reset();
        return content;
    }

    /** Fills in the header's sizes and checksum, appends the page, and returns the bytes that compression saved. */
    int end(PageHeader header, CompressionCodec codec, OutputStream into) throws IOException {
        byte[] stored = content.array;
        int length = content.length;
        if (codec == CompressionCodec.ZSTD) {
            compressed = ByteArrays.grow(compressed, (int) Zstd.compressBound(content.length), 0);
            stored = compressed;
            length = zstd.compressByteArray(compressed, 0, compressed.length, content.array, 0, content.length);
        }
        header.setUncompressed_page_size(content.length)
                .setCompressed_page_size(length)
                .setCrc(ParquetLayout.pageChecksum(stored, 0, length));
        Util.writePageHeader(header, into);
        into.write(stored, 0, length);
        return content.length - length;
    }

    @Override
    public void close() {
        zstd.close();
    }
}
