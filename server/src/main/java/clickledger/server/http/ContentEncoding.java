package clickledger.server.http;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;

/** How a request's body is packed. */
enum ContentEncoding {
    IDENTITY,
    GZIP,
    ZSTD;

    /** 8 MiB, as RFC 9659 allows in HTTP. A frame's header may ask for gigabytes, which no budget would count. */
    private static final int MAX_WINDOW_LOG = 23;

    static ContentEncoding of(String header) {
        return switch (header.toLowerCase(Locale.ROOT)) {
            case "identity", "" -> IDENTITY;
            case "gzip", "x-gzip" -> GZIP;
            case "zstd" -> ZSTD;
            default ->
                throw Problem.unsupported(
                        "Content-Encoding " + Values.quote(header) + " is not supported; use gzip, zstd or none");
        };
    }

    InputStream unpacking(InputStream packed) throws IOException {
        return switch (this) {
            case IDENTITY -> packed;
            case GZIP -> Gzip.unpacking(packed);
            case ZSTD -> new ZstdInputStreamNoFinalizer(packed).setLongMax(MAX_WINDOW_LOG);
        };
    }
}
