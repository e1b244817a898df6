package clickledger.cli.local;

import clickledger.cluster.net.Certificates;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Asks one local node, once, whether it serves. */
final class Probe {
    private static final int TIMEOUT_MS = 2000;

    private Probe() {}

    static boolean isReady(LocalNode node) {
        try {
            HttpURLConnection probe = (HttpURLConnection)
                    URI.create(node.url() + "/health/ready").toURL().openConnection(Proxy.NO_PROXY);
            if (probe instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(trusting(node.configDir().resolve(Certificates.AUTHORITY_FILE))
                        .getSocketFactory());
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

    private static SSLContext trusting(Path authority) throws IOException {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot trust " + authority + ": " + e.getMessage(), e);
        }
    }
}
