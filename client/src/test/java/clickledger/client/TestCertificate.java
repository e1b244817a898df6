package clickledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A certificate that is its own authority. */
final class TestCertificate {
    private static final String PASSWORD = "for-this-test";

    final Path caFile;
    private final SSLContext tls;

    /** {@code names} is an extension, as keytool takes it. */
    TestCertificate(Path directory, String names) throws Exception {
        Path storeFile = directory.resolve("server.p12");
        List<String> keytool = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        keytool.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", "node", "-dname", "CN=node"));
        keytool.addAll(List.of("-ext", names, "-storepass", PASSWORD, "-keystore", storeFile.toString()));
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();

        KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
        String certificate = Base64.getMimeEncoder()
                .encodeToString(store.getCertificate("node").getEncoded());
        caFile = Files.writeString(
                directory.resolve("ca.pem"),
                "-----BEGIN CERTIFICATE-----\n" + certificate + "\n-----END CERTIFICATE-----\n");
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, PASSWORD.toCharArray());
        tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
    }

    /** On a free port of the loopback address, and not started. */
    HttpsServer newServer() throws IOException {
        HttpsServer server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return server;
    }
}
