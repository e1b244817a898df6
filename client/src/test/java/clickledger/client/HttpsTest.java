package clickledger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.http.ApiRequest;
import clickledger.client.http.BaseUrl;
import clickledger.client.http.Connector;
import clickledger.client.http.Nodes;
import clickledger.client.http.Way;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsTest {
    private static HttpsServer server;
    private static Path caFile;

    @BeforeAll
    static void startAServerWithACertificateForTheLoopbackAddress(@TempDir Path directory) throws Exception {
        TestCertificate certificate = new TestCertificate(directory, "2.5.29.17=" + subjectAlternativeNames());
        caFile = certificate.caFile;
        server = certificate.newServer();
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write('7');
            exchange.close();
        });
        server.start();
    }

    /** In DER, since keytool won't spell a name with an underscore. */
    private static String subjectAlternativeNames() {
        HexFormat hex = HexFormat.of();
        StringBuilder names = new StringBuilder("87047f000001");
        for (String name : List.of("two-addresses", "billing_node_1")) {
            names.append("82")
                    .append(hex.toHexDigits((byte) name.length()))
                    .append(hex.formatHex(name.getBytes(US_ASCII)));
        }
        return "30" + hex.toHexDigits((byte) (names.length() / 2)) + names;
    }

    @AfterAll
    static void stop() {
        server.stop(0);
    }

    @Test
    void trustsTheGivenAuthority() {
        try (ClickLedgerClient client = to("127.0.0.1").caFile(caFile).open()) {
            assertThat(client.get("/v1/status").asInt()).isEqualTo(7);
        }
    }

    @Test
    void followsItsFileToANewAuthority(@TempDir Path directory) throws Exception {
        Path file = new TestCertificate(directory, "2.5.29.17=" + subjectAlternativeNames()).caFile;
        try (ClickLedgerClient client = to("127.0.0.1").caFile(file).open()) {
            assertThatThrownBy(() -> client.get("/v1/status")).isInstanceOf(ApiException.class);

            Files.write(file, Files.readAllBytes(caFile));

            assertThat(client.get("/v1/status").asInt()).isEqualTo(7);
        }
    }

    @Test
    void keepsItsAuthorityWhileTheFileIsHalfWritten(@TempDir Path directory) throws Exception {
        Path file = Files.copy(caFile, directory.resolve("ca.pem"));
        try (ClickLedgerClient client = to("127.0.0.1").caFile(file).open()) {
            Files.writeString(file, "-----BEGIN CERT");

            assertThat(client.get("/v1/status").asInt()).isEqualTo(7);
        }
    }

    @Test
    void refusesAnUnknownAuthority() {
        try (ClickLedgerClient client = to("127.0.0.1").open()) {
            assertThatThrownBy(() -> client.get("/v1/status")).hasMessageContaining("is not trusted here");
        }
    }

    @Test
    void refusesACertificateForAnotherName() {
        try (ClickLedgerClient client = to("localhost").caFile(caFile).open()) {
            assertThatThrownBy(() -> client.get("/v1/status")).hasMessageContaining("matching localhost");
        }
    }

    @Test
    void verifiesTheNameAndNotTheAddressThatAnswered() {
        try (ClickLedgerClient client = to("two-addresses").caFile(caFile).open()) {
            assertThat(client.get("/v1/status").asInt()).isEqualTo(7);
        }
    }

    @Test
    void verifiesANameWithAnUnderscore() {
        try (ClickLedgerClient listed = to("billing_node_1").caFile(caFile).open();
                ClickLedgerClient other = to("billing_node_2").caFile(caFile).open();
                ClickLedgerClient untrusting = to("billing_node_1").open()) {
            assertThat(listed.get("/v1/status").asInt()).isEqualTo(7);
            assertThatThrownBy(() -> other.get("/v1/status")).hasMessageContaining("matching billing_node_2");
            assertThatThrownBy(() -> untrusting.get("/v1/status")).hasMessageContaining("is not trusted here");
        }
    }

    @Test
    void aBurstOfRequestsBeginsOnlyTwoHandshakesAtATime() throws IOException {
        ApiRequest request = new ApiRequest("GET", "/v1/status", "", new byte[0], Duration.ofMinutes(1), true);
        try (ServerSocket silent = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
                Nodes nodes = new Nodes(
                        List.of(BaseUrl.of(URI.create("https://127.0.0.1:" + silent.getLocalPort()))),
                        new Connector(null, caFile),
                        new Nodes.Settings(1, 0, 200, Duration.ofMinutes(1), true))) {
            for (int i = 0; i < 100; i++) {
                nodes.send(request, Way.GIVEN_NODE, request.timeout());
            }
            try (var _ = silent.accept();
                    var _ = silent.accept()) {
                silent.setSoTimeout(300);
                assertThatThrownBy(silent::accept).isInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    private static ClientOptions to(String host) {
        return ClickLedgerClient.to(
                "https://" + host + ":" + server.getAddress().getPort());
    }
}
