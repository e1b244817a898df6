package clickledger.server.http;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;

/** Bodies in gzip. */
public final class Gzip {
    /** An item of Accept-Encoding that names gzip, unless with a weight of zero. */
    private static final Pattern ACCEPTED = Pattern.compile("(?i)(^|,)\\s*+gzip\\s*+(,|$|;\\s*+q=(1|0\\.0*+[1-9]))");

    private Gzip() {}

    /** Packs a whole answer, if its client takes that. It takes milliseconds, so it is for the {@link RenderPool}. */
    public static Reply ifAccepted(Call call, Reply whole) {
        Reply plain = whole.withHeader("vary", "accept-encoding");
        String accepted = call.header("accept-encoding");
        if (accepted == null || !ACCEPTED.matcher(accepted).find()) {
            return plain;
        }
        GzipParameters fast = new GzipParameters();
        fast.setCompressionLevel(Deflater.BEST_SPEED);
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream packing = new GzipCompressorOutputStream(packed, fast)) {
            packing.write(plain.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply(plain.status(), plain.contentType(), plain.headers(), packed.toByteArray(), null)
                .withHeader("content-encoding", "gzip");
    }

    /** Reads gzip to its last byte. The JDK's stream takes a later member with a bad or cut header for the end. */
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
