package clickledger.server.ingest;

import clickledger.server.http.Bytes;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a batch's items are laid out. */
enum BodyFormat {
    /** One object, or an array of them. */
    JSON,
    /** One object a line. */
    NDJSON;

    static BodyFormat of(@Nullable String contentType) {
        return switch (mediaTypeOf(contentType)) {
            // The form type is what curl sends when it is told none.
            case "application/json", "application/x-www-form-urlencoded", "" -> JSON;
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> NDJSON;
            default ->
                throw Problem.unsupported("Content-Type " + Values.quote(String.valueOf(contentType))
                        + " is not supported; use application/json or application/x-ndjson");
        };
    }

    static String mediaTypeOf(@Nullable String contentType) {
        CharSequence mediaType = contentType == null ? null : HttpUtil.getMimeType(contentType);
        return mediaType == null ? "" : mediaType.toString().strip().toLowerCase(Locale.ROOT);
    }

    /** The body in UTF-8, which it already is unless the content type names another charset. */
    static Bytes toUtf8(Bytes body, @Nullable String contentType) {
        Charset charset = HttpUtil.getCharset(contentType, StandardCharsets.UTF_8);
        return charset.equals(StandardCharsets.UTF_8) || charset.equals(StandardCharsets.US_ASCII)
                ? body
                : Bytes.of(new String(body.array(), 0, body.length(), charset).getBytes(StandardCharsets.UTF_8));
    }
}
