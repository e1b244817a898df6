package clickledger.cli.files;

import clickledger.server.http.Values;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.EndianUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.InvalidParquetMetadataException;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Finds what DuckDB reads past without a word: a page that fails its checksum, and files that were joined. */
final class ParquetDamage {
    private static final int TRAILER_BYTES = 8;

    /** "PAR1PAR1": one file's end, and the start of the next. */
    private static final long SEAM = 0x5041523150415231L;

    private ParquetDamage() {}

    /** For a file whose footer DuckDB has read. */
    static void refuse(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            long trailerAt = file.size() - TRAILER_BYTES;
            long footerAt = trailerAt - EndianUtils.readSwappedUnsignedInteger(from(file, trailerAt));
            long pagesEnd = 0;
            for (RowGroup group : Util.readFileMetaData(from(file, footerAt)).getRow_groups()) {
                for (ColumnChunk chunk : group.getColumns()) {
                    ColumnMetaData column = chunk.getMeta_data();
                    long start = column.getDictionary_page_offset() > 0
                            ? column.getDictionary_page_offset()
                            : column.getData_page_offset();
                    if (group.getNum_rows() > 0 && hasBadPage(from(file, start), column.getTotal_compressed_size())) {
                        throw new IOException("it is damaged: a page of its column "
                                + Values.quote(column.getPath_in_schema().getFirst())
                                + " fails its checksum; none of it was sent");
                    }
                    pagesEnd = Math.max(pagesEnd, start + column.getTotal_compressed_size());
                }
            }
            if (hasSeam(from(file, pagesEnd), footerAt - pagesEnd)) {
                throw new IOException("it is several Parquet files joined, which can't be read; name each by itself");
            }
        }
    }

    /** A writer gives all of a column's pages a checksum, or none. */
    private static boolean hasBadPage(InputStream pages, long bytes) throws IOException {
        BoundedInputStream in = first(pages, bytes);
        while (in.getRemaining() > 0) {
            PageHeader header;
            try {
                header = Util.readPageHeader(in);
            } catch (IOException | InvalidParquetMetadataException _) {
                // It may have a newer encoding. If it is damaged, DuckDB stops there.
                return false;
            }
            if (!header.isSetCrc()) {
                return false;
            }
            CRC32 checksum = new CRC32();
            IOUtils.consume(new CheckedInputStream(first(in, header.getCompressed_page_size()), checksum));
            if ((int) checksum.getValue() != header.getCrc()) {
                return true;
            }
        }
        return false;
    }

    /** Indexes lie here, and hold users' texts. A true seam follows a footer's length, whose top byte is 0. */
    private static boolean hasSeam(InputStream afterPages, long bytes) throws IOException {
        long latest = -1;
        for (long left = bytes; left > 0; left--) {
            long before = latest >>> (Long.SIZE - Byte.SIZE);
            latest = latest << Byte.SIZE | afterPages.read();
            if (latest == SEAM && before == 0) {
                return true;
            }
        }
        return false;
    }

    private static InputStream from(FileChannel file, long position) throws IOException {
        return new BufferedInputStream(Channels.newInputStream(file.position(position)));
    }

    private static BoundedInputStream first(InputStream in, long bytes) throws IOException {
        return BoundedInputStream.builder()
                .setInputStream(in)
                .setMaxCount(bytes)
                .get();
    }
}
