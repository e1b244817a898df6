package clickledger.cli.files;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.ProxyInputStream;

/** One reading of a file or a pipe, of any format. */
final class InputFile implements Closeable {
    private final Path path;
    private final RowSource rows;
    private final Closeable opened;

    // In bytes, or in the rows of Parquet. The size of a pipe is 0.
    private final AtomicLong read = new AtomicLong();
    private final long size;

    private Runnable beforeWaiting = () -> {};

    InputFile(Path path, WantedFields fields, FileOptions options) throws IOException {
        this.path = path;
        if (Files.isDirectory(path)) {
            throw new IOException("it is a folder");
        }
        if (path.toString().toLowerCase(Locale.ROOT).endsWith(".parquet")) {
            ParquetRows parquet = new ParquetRows(path, fields, read::lazySet);
            rows = parquet;
            opened = parquet::close;
            size = parquet.count();
            return;
        }
        boolean isStandardInput = path.toString().equals("-");
        size = !isStandardInput && Files.isRegularFile(path) ? Files.size(path) : 0;
        InputStream bytes = new Watched(isStandardInput ? System.in : Files.newInputStream(path));
        try {
            BufferedReader text = options.open(path, bytes);
            opened = text;
            rows = options.rows(path, text, fields);
        } catch (IOException e) {
            bytes.close();
            throw e;
        }
    }

    RowSource rows() {
        return rows;
    }

    /** As {@link RowSource#read}. */
    void read(RowSource.Listener listener) throws IOException {
        beforeWaiting = listener::flush;
        rows.read(listener);
    }

    @Override
    public void close() throws IOException {
        opened.close();
    }

    /** Its name, and how much of it has been read, if that is known. For any thread. */
    String position() {
        return size == 0 ? path.toString() : path + " " + Math.min(100, 100 * read.get() / size) + "% read";
    }

    private final class Watched extends ProxyInputStream {
        Watched(InputStream bytes) {
            super(bytes);
        }

        @Override
        protected void beforeRead(int bytes) {
            if (size == 0 && !hasArrived()) {
                beforeWaiting.run();
            }
        }

        private boolean hasArrived() {
            try {
                return in.available() > 0;
            } catch (IOException _) {
                // Not every kind of pipe can tell.
                return false;
            }
        }

        @Override
        protected void afterRead(int bytes) {
            read.addAndGet(Math.max(0, bytes));
        }
    }
}
