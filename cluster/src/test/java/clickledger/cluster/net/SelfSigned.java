package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLException;

/** A node's key and certificate. */
public record SelfSigned(PrivateKey key, X509Certificate certificate) {
    private record Tls(SslContext server, SslContext client) implements PeerTransport.Tls {}

    /** Writes them to a new file. */
    public static SelfSigned make(Path keys) throws Exception {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        String name = "CN=" + keys.getFileName();
        Process making = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-alias",
                        "node",
                        "-dname",
                        name,
                        "-storepass",
                        "testing",
                        "-keystore",
                        keys.toString())
                .start();
        assertThat(making.waitFor()).isZero();
        char[] password = "testing".toCharArray();
        KeyStore made = KeyStore.getInstance(keys.toFile(), password);
        return new SelfSigned(
                (PrivateKey) made.getKey("node", password), (X509Certificate) made.getCertificate("node"));
    }

    public PeerTransport.Tls trusting(SelfSigned... peers) throws SSLException {
        X509Certificate[] trusted =
                Arrays.stream(peers).map(SelfSigned::certificate).toArray(X509Certificate[]::new);
        return new Tls(
                SslContextBuilder.forServer(key, certificate)
                        .trustManager(trusted)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(key, certificate)
                        .trustManager(trusted)
                        .endpointIdentificationAlgorithm(null)
                        .build());
    }
}
