package clickledger.cli.local;

import clickledger.cluster.net.Certificates;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Asks one local node, once, whether it serves. One that is drained or slow does, though it sends clients away. */
final class Probe {
    private static final int TIMEOUT_MS = 2000;

    private Probe() {}

    static boolean isReady(LocalNode node) {
        try {
            HttpURLConnection probe = (HttpURLConnection)
                    URI.create(node.url() + "/health/ready").toURL().openConnection(Proxy.NO_PROXY);
            if (probe instanceof HttpsURLConnection secure) {
                Path authority = node.configDir().resolve(Certificates.AUTHORITY_FILE);
                secure.setSSLSocketFactory(Certificates.trusting(authority).getSocketFactory());
            }
            probe.setConnectTimeout(TIMEOUT_MS);
            probe.setReadTimeout(TIMEOUT_MS);
            try {
                return probe.getResponseCode() == HttpURLConnection.HTTP_OK || isOnlyAvoided(probe);
            } finally {
                probe.disconnect();
            }
        } catch (IOException | JacksonException _) {
            return false;
        }
    }

    private static boolean isOnlyAvoided(HttpURLConnection probe) {
        InputStream problem = probe.getErrorStream();
        return problem != null
                && JsonMapper.shared()
                        .readTree(problem)
                        .path("code")
                        .stringValue("")
                        .equals("avoided");
    }
}
