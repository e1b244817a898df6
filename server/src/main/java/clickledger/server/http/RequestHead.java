package clickledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What a request's head says, but for the body's length. All repeats of a {@link KnownHead} share one.
 *
 * @param token the bearer token, which is not yet checked
 */
record RequestHead(
        HttpMethod method,
        QueryStringDecoder uri,
        HttpHeaders headers,
        @Nullable String token,
        String encoding,
        @Nullable String endMark,
        boolean keepAlive,
        boolean expectsContinue) {
    private static final String BEARER = "Bearer ";

    static RequestHead of(HttpRequest request) {
        if (request instanceof KnownHead.Repeat repeat) {
            return repeat.head;
        }
        HttpHeaders headers = request.headers();
        return new RequestHead(
                request.method(),
                QueryStringDecoder.builder().semicolonIsNormalChar(true).build(originForm(asUtf8(request.uri()))),
                headers,
                tokenOf(headers.get(HttpHeaderNames.AUTHORIZATION, "")),
                headers.get(HttpHeaderNames.CONTENT_ENCODING, ""),
                headers.get(ReplyWriter.END_MARK),
                HttpUtil.isKeepAlive(request),
                HttpUtil.is100ContinueExpected(request));
    }

    /** Without the headers and the token, which are secret. */
    @Override
    public String toString() {
        return method + " " + uri.rawPath();
    }

    private static @Nullable String tokenOf(String authorization) {
        return authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? authorization.substring(BEARER.length()).strip()
                : null;
    }

    /** Netty reads each byte as a character, but what curl sends unescaped is UTF-8. */
    private static String asUtf8(String target) {
        return new String(target.getBytes(ISO_8859_1), UTF_8);
    }

    /** Proxies may send the whole URL. */
    private static String originForm(String target) {
        int host = target.startsWith("/") ? -1 : target.indexOf("://");
        int path = host < 0 ? -1 : target.indexOf('/', host + "://".length());
        return path < 0 ? target : target.substring(path);
    }
}
