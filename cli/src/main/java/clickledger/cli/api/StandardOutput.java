package clickledger.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import org.apache.commons.io.output.ProxyOutputStream;

/** Where results go. {@link System#out} and {@link PrintWriter} hide an {@link IOException}, so it is thrown unchecked. */
public final class StandardOutput extends ProxyOutputStream {
    private StandardOutput(OutputStream stream) {
        super(stream);
    }

    /** Always in UTF-8, since CSV and JSON are data, whatever the terminal's locale. */
    public static PrintWriter open() {
        return new PrintWriter(new StandardOutput(new FileOutputStream(FileDescriptor.out)), true, UTF_8);
    }

    @Override
    protected void handleIOException(IOException e) {
        throw new UncheckedIOException("cannot write to standard output: " + e.getMessage(), e);
    }
}
