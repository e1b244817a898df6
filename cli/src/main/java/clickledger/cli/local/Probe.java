package clickledger.cli.local;

import clickledger.cluster.net.Certificates;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;

/** Asks one local node, once, whether it serves. */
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
                return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                probe.disconnect();
            }
        } catch (IOException _) {
            return false;
        }
    }
}
