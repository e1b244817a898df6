package clickledger.server.http;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Reads gzip to its last byte. The JDK's stream takes a later member with a bad or cut header for the end. */
public final class Gzip {
    private Gzip() {}

    public static InputStream unpacking(InputStream packed) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(packed)
                .setDecompressConcatenated(true)
                .get();
    }

    public static String describe(IOException failure) {
        return failure instanceof EOFException ? "it ends early" : String.valueOf(failure.getMessage());
    }
}
