package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP/1.0, which nginx speaks to its upstreams by default, has no chunks that would show a download to be whole. */
class CutDownloadTest {
    private static final String PASSWORD = "for-this-test";

    private static SslContext serverTls;
    private static SocketFactory secureSockets;

    private final CompletableFuture<String> lastPage = new CompletableFuture<>();
    private FakeCluster cluster;
    private RawConnection connection;
    private RawConnection.Response head;

    @BeforeAll
    static void makeACertificate(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("node.p12");
        Process keytool = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/keytool",
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=node",
                        "-storepass",
                        PASSWORD,
                        "-keystore",
                        file.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, PASSWORD.toCharArray());
        serverTls = SslContextBuilder.forServer(keys).build();
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext client = SSLContext.getInstance("TLS");
        client.init(null, trust.getTrustManagers(), null);
        secureSockets = client.getSocketFactory();
    }

    @AfterEach
    void stop() throws IOException {
        connection.close();
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWholeOneEndsCleanly(boolean secure) throws IOException {
        begin(secure, "");
        lastPage.complete("last\n");
        assertThat(connection.rest()).isEqualTo("first\nlast\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageThatFailsResetsTheConnection(boolean secure) throws IOException {
        begin(secure, "");
        lastPage.completeExceptionally(Problem.unavailable("the shard is away"));
        assertThatThrownBy(connection::rest).isInstanceOf(SocketException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatStopsResetsTheConnection(boolean secure) throws IOException {
        begin(secure, "");
        cluster.close();
        cluster = null;
        assertThatThrownBy(connection::rest).isInstanceOf(SocketException.class);
    }

    @Test
    void aReaderMayAskForAMarkAtTheEnd() throws IOException {
        begin(false, "Clickledger-End-Mark: 5f2c0a91\r\n");
        lastPage.complete("last\n");
        assertThat(head.headers()).containsEntry("clickledger-end-mark", "5f2c0a91");
        assertThat(connection.rest()).isEqualTo("first\nlast\n5f2c0a91");
    }

    private void begin(boolean secure, String moreHeaders) throws IOException {
        Route pages = Route.get("/v1/pages", "Two pages")
                .to(
                        "text/plain",
                        _ -> new Download()
                                .add(
                                        cursor -> cursor == null
                                                ? CompletableFuture.completedFuture("first\n")
                                                : lastPage,
                                        page -> page.equals("first\n") ? "on" : null,
                                        page -> page.getBytes(UTF_8))
                                .reply("text/plain"));
        cluster = new FakeCluster(HttpLimits.forHeap(1L << 30), List.of(pages), secure ? serverTls : null);
        connection = new RawConnection((secure ? secureSockets : SocketFactory.getDefault())
                .createSocket(
                        InetAddress.getLoopbackAddress(),
                        cluster.api().address().getPort()));
        head = connection
                .send("GET /v1/pages HTTP/1.0\r\nAuthorization: Bearer " + FakeCluster.ADMIN + "\r\n" + moreHeaders
                        + "\r\n")
                .readHead();
        assertThat(head.status()).isEqualTo(200);
    }
}
