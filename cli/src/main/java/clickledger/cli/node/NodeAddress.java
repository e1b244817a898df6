package clickledger.cli.node;

import clickledger.client.http.BaseUrl;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import java.net.URI;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Where an operator says that a node is to run. */
public record NodeAddress(String host, int port, @Nullable String zone) {
    public static final String FORM = "HOST[:PORT][@ZONE]";
    public static final String DESCRIPTION = "A node. It serves clients on PORT (7400), and its peers on PORT + 50.";
    public static final int PEER_PORT_OFFSET = 50;

    private static final int DEFAULT_PORT = 7400;
    private static final Pattern PATTERN =
            Pattern.compile("([\\w.-]+|\\[[0-9A-Fa-f:]+])(?::(\\d{1,5}))?(?:@([\\w.-]+))?");

    public static NodeAddress ofUrl(String url) {
        BaseUrl base = BaseUrl.of(URI.create(url));
        return new NodeAddress(base.host(), base.port(), null);
    }

    public Member member(int id) {
        return new Member(
                id,
                host + ":" + (port + PEER_PORT_OFFSET),
                "https://" + host + ":" + port,
                zone == null ? Member.ownZone(id) : zone);
    }

    public Map<Setting<?>, String> defaults() {
        return Map.of(
                Setting.DATA_DIR, "/var/lib/clickledger/data",
                Setting.HTTP_LISTEN, "0.0.0.0:" + port,
                Setting.PEER_LISTEN, "0.0.0.0:" + (port + PEER_PORT_OFFSET));
    }

    /** Reads {@link #FORM}. */
    public static final class Converter implements ITypeConverter<NodeAddress> {
        @Override
        public NodeAddress convert(String text) {
            Matcher parts = PATTERN.matcher(text);
            if (!parts.matches()) {
                throw new TypeConversionException("'" + text + "' is not " + FORM);
            }
            int port = parts.group(2) == null ? DEFAULT_PORT : Integer.parseInt(parts.group(2));
            if (port < 1 || port + PEER_PORT_OFFSET > 0xFFFF) {
                throw new TypeConversionException("the port of '" + text + "' is out of range");
            }
            return new NodeAddress(parts.group(1), port, parts.group(3));
        }
    }
}
