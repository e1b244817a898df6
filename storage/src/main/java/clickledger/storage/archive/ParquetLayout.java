package clickledger.storage.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.zip.CRC32;

/** What the writer and the reader agree on, beyond the Parquet standard. The newest format comes first. */
enum ParquetLayout {
    /** Only for a segment with backfilled attempts, which have one more column. */
    FORMAT_5("5", 256, true),

    /** A retry that is no longer in memory decompresses one page of ids, so those are short. */
    FORMAT_4("4", 256, true),
    /** Release 0.3.0, with no dictionaries of numbers. It is still written, to make a listed file again. */
    FORMAT_3("3", 256, true),
    /** Release 0.2.0, whose verdicts have three columns fewer. It is still written, to make a listed file again. */
    FORMAT_2("2", 256, true),
    /** Release 0.1.0. It is still written, to make a listed file again. */
    FORMAT_1("1", 1024, false);

    static final String FORMAT_KEY = "clickledger.format";

    static final int PAGE_ROWS = 1024;

    /** DuckDB scans one row group per thread. */
    static final int GROUP_ROWS = 128 * PAGE_ROWS;

    private final String format;
    private final int keyPageRows;
    private final boolean dictionaries;

    ParquetLayout(String format, int keyPageRows, boolean dictionaries) {
        this.dictionaries = dictionaries;
        this.format = format;
        this.keyPageRows = keyPageRows;
    }

    String format() {
        return format;
    }

    /** The columns of a table that a file of this format has. */
    List<ParquetColumn> columnsOf(List<ParquetColumn> table) {
        return table.stream()
                .filter(column -> column.sinceFormat() <= Integer.parseInt(format))
                .toList();
    }

    /** A power of two, and at most {@link #PAGE_ROWS}. */
    int pageRows(ParquetColumn column) {
        return column.kind() == ParquetColumn.Kind.KEY ? keyPageRows : PAGE_ROWS;
    }

    boolean hasUuidPages() {
        return this == FORMAT_3 || this == FORMAT_4 || this == FORMAT_5;
    }

    boolean hasDictionary(ParquetColumn column) {
        return column.kind() == ParquetColumn.Kind.NUMBER_ID
                ? this == FORMAT_4 || this == FORMAT_5
                : dictionaries && column.kind() == ParquetColumn.Kind.LABEL;
    }

    static byte[] magic() {
        return "PAR1".getBytes(US_ASCII);
    }

    static int pageChecksum(byte[] bytes, int offset, int length) {
        CRC32 crc = new CRC32();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
