package clickledger.cli.billing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** A path and query made of what the user typed. The node checks the values, and names one that is wrong. */
public record QueryString(String text) {
    /** Fills each {@code %s} of the path. */
    public static QueryString of(String path, String... segments) {
        Object[] escaped = new Object[segments.length];
        for (int i = 0; i < segments.length; i++) {
            escaped[i] = escape(segments[i]);
        }
        return new QueryString(path.formatted(escaped));
    }

    public QueryString with(String name, @Nullable Object value) {
        return value == null
                ? this
                : new QueryString(text + (text.contains("?") ? "&" : "?") + name + "=" + escape(value.toString()));
    }

    private static String escape(String value) {
        return URLEncoder.encode(value, UTF_8).replace("+", "%20");
    }
}
