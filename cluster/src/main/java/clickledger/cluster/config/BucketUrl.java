package clickledger.cluster.config;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where in a bucket, and how to reach it: {@code s3://BUCKET/PREFIX?region=…&endpoint=…&credentials=…}. It holds no secret.
 *
 * @param prefix empty, or else it ends with a slash
 * @param credentials a credentials file, or {@link #ROLE}
 */
public record BucketUrl(
        String bucket,
        String prefix,
        @Nullable String region,
        @Nullable URI endpoint,
        @Nullable String credentials) {
    public static final String FORM = "s3://BUCKET/PREFIX, optionally with ?region=NAME&endpoint=URL&credentials=FILE";

    /** Stands for the role of the machine or container. */
    public static final String ROLE = "role";

    private static final Pattern URL =
            Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w-][\\w.=-]*)*+)/?(\\?[^#]*)?");

    /** Throws an {@link IllegalArgumentException} that doesn't repeat the text, where someone may have put a secret. */
    public static BucketUrl parse(String text) {
        Matcher url = URL.matcher(text);
        if (!url.matches()) {
            throw new IllegalArgumentException(
                    "a bucket's URL is " + FORM + ". The prefix may have letters, digits and - _ . = /");
        }
        Map<String, List<String>> options = new QueryStringDecoder(text).parameters();
        options.forEach((name, values) -> {
            if (!Set.of("region", "endpoint", "credentials").contains(name)
                    || values.size() > 1
                    || values.getFirst().isBlank()) {
                throw new IllegalArgumentException(
                        "the option " + name + " is unknown, empty or repeated; a bucket's URL is " + FORM);
            }
        });
        String endpoint = option(options, "endpoint");
        if (endpoint != null && !endpoint.matches("https?://[^/@?#\\s]+/?")) {
            throw new IllegalArgumentException("a bucket's endpoint is a URL such as https://storage.example:9000");
        }
        String credentials = option(options, "credentials");
        if (credentials != null && !credentials.equals(ROLE) && !credentials.startsWith("/")) {
            throw new IllegalArgumentException("credentials is the absolute path of a file with the keys, or role");
        }
        return new BucketUrl(
                url.group(1),
                url.group(2).isEmpty() ? "" : url.group(2).substring(1) + "/",
                option(options, "region"),
                endpoint == null ? null : URI.create(endpoint),
                credentials);
    }

    /** Where it is, whatever the region and the credentials. */
    public String address() {
        return endpoint == null ? toString() : this + " at " + endpoint.getAuthority();
    }

    public boolean sharesBucketWith(BucketUrl other) {
        return new BucketUrl(bucket, other.prefix, null, endpoint, null)
                .address()
                .equals(other.address());
    }

    public boolean overlaps(BucketUrl other) {
        return sharesBucketWith(other) && (prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix));
    }

    private static @Nullable String option(Map<String, List<String>> options, String name) {
        List<String> values = options.get(name);
        return values == null ? null : values.getFirst();
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
