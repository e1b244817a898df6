package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.recount.SourceTable.Row;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** The named rows of one {@link SourceTable} in a working file. Unlike Parquet, it is read with a few kilobytes of memory. */
record SourceRun(Path path, long rows, boolean hasRest) {
    /** Takes rows in the order of their sources' UTF-8. */
    static final class Writer implements Closeable {
        private final Path path;
        private final DataOutputStream out;
        private byte[] lastSource = {};
        private long rows;

        Writer(Path path) throws IOException {
            this.path = path;
            out = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path))));
        }

        void add(Row row) throws IOException {
            byte[] source = Objects.requireNonNull(row.source()).getBytes(UTF_8);
            if (Arrays.compareUnsigned(source, lastSource) < 0) {
                throw new IllegalStateException("a table of sources is out of order");
            }
            lastSource = source;
            rows++;
            write(source);
            out.writeLong(Objects.requireNonNull(row.servicePeriod()).toEpochDay());
            out.writeLong(row.grossClicks());
            write(row.grossMicros().toByteArray());
            out.writeLong(row.voidedClicks());
            write(row.voidedMicros().toByteArray());
        }

        SourceRun run(boolean hasRest) {
            return new SourceRun(path, rows, hasRest);
        }

        private void write(byte[] bytes) throws IOException {
            out.writeInt(bytes.length);
            out.write(bytes);
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }

    /** It stands before the first row. */
    static final class Reader implements Closeable {
        final SourceRun run;
        private final DataInputStream in;
        private long read;
        private byte[] source = {};
        private @Nullable Row row;

        Reader(SourceRun run) throws IOException {
            this.run = run;
            in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(Files.newInputStream(run.path))));
        }

        boolean next() throws IOException {
            if (read == run.rows) {
                return false;
            }
            read++;
            source = bytes();
            row = new Row(
                    new String(source, UTF_8),
                    LocalDate.ofEpochDay(in.readLong()),
                    in.readLong(),
                    new BigInteger(bytes()),
                    in.readLong(),
                    new BigInteger(bytes()));
            return true;
        }

        byte[] source() {
            return source;
        }

        Row row() {
            return Objects.requireNonNull(row);
        }

        private byte[] bytes() throws IOException {
            return in.readNBytes(in.readInt());
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
