package clickledger.commands;

import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.cli.local.LocalCluster;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which token a command uses, and what it does about a server that it can't trust. */
class CredentialsTest {
    @TempDir
    Path directory;

    @Test
    void theTokenInTheEnvironmentComesBeforeTheFoldersAdminToken() throws Exception {
        clickledger("local up --nodes 1 --port", Ports.free(), "--dir", directory)
                .succeeded();
        try {
            String edge = Command.run(directory, "token", "create", "edge", "--role", "ingest")
                    .succeeded()
                    .out();

            assertThat(listTokens(edge).out()).contains("HTTP 403");
            listTokens("").succeeded();
            listTokens(edge, "--token-file", directory.resolve("admin.token").toString())
                    .succeeded();
        } finally {
            LocalCluster.open(directory).kill();
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void importEndsAtOnceIfTlsFails() throws IOException {
        Path file = Files.writeString(
                directory.resolve("clicks.csv"),
                "click_id,advertiser_id,ad_id,event_time,cost_micros\nc1,17,4211,1799150403000,250000\n");
        try (ServerSocket plain = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> answerWithoutTls(plain));
            Command run = clickledger("import", file, "--url", "https://127.0.0.1:" + plain.getLocalPort());

            assertThat(run.exitCode()).isOne();
            assertThat(run.err()).contains("cannot connect to https://127.0.0.1:", "begin its URL with http://");
        }
    }

    @Test
    void aWrongSchemeAndAMissingAuthorityAreNamed() throws IOException {
        LocalCluster.Shape shape =
                new LocalCluster.Shape(3, Instant.parse("2027-01-05T12:00:00Z"), Map.of("shards", "1"), true);
        try (EmbeddedCluster _ = new EmbeddedCluster(directory, shape, Node.Environment.REAL)) {
            String url = LocalCluster.open(directory).urls().getFirst();

            assertThat(clickledger("periods --url", url.replace("https", "http"))
                            .err())
                    .contains("begin its URL with https://")
                    .doesNotContain("still trying");
            Path file = Files.writeString(
                    directory.resolve("clicks.csv"),
                    "click_id,advertiser_id,ad_id,event_time,cost_micros\nc1,17,4211,1799150403000,250000\n");
            assertThat(clickledger("import", file, "--url", url.replace("https", "http"))
                            .err())
                    .contains("begin its URL with https://")
                    .doesNotContain("unconfirmed");
            assertThat(clickledger("periods --url", url.replace("https://", "")).err())
                    .contains("is not an http:// or https:// URL");
            assertThat(clickledger("periods --url", url).err()).contains("ca.pem with --ca");
        }
    }

    private static void answerWithoutTls(ServerSocket server) {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8));
                socket.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The client, or the test, has ended.
            }
        }
    }

    /** In a process of its own, since only that can have another environment. */
    private Command listTokens(String variable, String... more) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/java", Main.class.getName(), "token", "list", "--dir"));
        command.add(directory.toString());
        command.addAll(List.of(more));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("CLICKLEDGER_TOKEN", variable);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Command(process.waitFor(), output, "");
    }
}
