package clickledger.client.http;

import java.net.URI;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a node, or a proxy before it, serves the API.
 *
 * @param authority the host and any port, as they were written
 * @param path goes before each request's path; it is empty, or has a slash at its start and none at its end
 */
public record BaseUrl(boolean secure, String authority, String host, int port, String path) {
    /** {@link URI#getHost} knows no name like {@code billing_node_1} or {@code node.1}, which containers have. */
    private static final Pattern AUTHORITY = Pattern.compile("([\\w.-]+|\\[[^]]+])(?::(\\d{1,5}))?");

    private static final int MAX_PORT = 0xFFFF;

    /** {@link URI#create} would blame an "illegal character" in {@code 10.0.0.1:7400}. */
    public static URI uriOf(String url) {
        if (!url.contains("://")) {
            throw notHttp(url);
        }
        return URI.create(url);
    }

    public static BaseUrl of(URI url) {
        String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
        boolean secure = scheme.equals("https");
        String authority = url.getRawAuthority();
        if (authority == null || !(secure || scheme.equals("http"))) {
            throw notHttp(url.toString());
        }
        if (authority.contains("@") || url.getRawQuery() != null || url.getRawFragment() != null) {
            // Not quoted, since it may hold a password.
            throw new IllegalArgumentException("a node's URL can't have a user, a query or a fragment");
        }
        Matcher parts = AUTHORITY.matcher(authority);
        int port = !parts.matches() ? 0 : parts.group(2) != null ? Integer.parseInt(parts.group(2)) : secure ? 443 : 80;
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("'" + url + "' has no valid host and port");
        }
        return new BaseUrl(
                secure, authority, parts.group(1), port, url.getRawPath().replaceFirst("/+$", ""));
    }

    private static IllegalArgumentException notHttp(String url) {
        return new IllegalArgumentException("'" + url + "' is not an http:// or https:// URL");
    }

    boolean isSamePlaceAs(BaseUrl other) {
        return secure == other.secure
                && host.equalsIgnoreCase(other.host)
                && port == other.port
                && path.equals(other.path);
    }

    @Override
    public String toString() {
        return (secure ? "https://" : "http://") + authority + path;
    }
}
