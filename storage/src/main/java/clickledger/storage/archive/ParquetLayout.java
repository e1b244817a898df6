package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.zip.CRC32;

/** What the writer and the reader agree on, beyond the Parquet standard. */
final class ParquetLayout {
    static final String FORMAT_KEY = "clickledger.format";
    static final int FORMAT = 1;

    /** Small, because a verdict on an old click reads one page of every column for one row. */
    static final int PAGE_ROWS = 1024;

    /** DuckDB scans one row group per thread. */
    static final int GROUP_ROWS = 128 * PAGE_ROWS;

    private ParquetLayout() {}

    static byte[] magic() {
        return "PAR1".getBytes(US_ASCII);
    }

    static int pageChecksum(byte[] bytes, int offset, int length) {
        CRC32 crc = new CRC32();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
