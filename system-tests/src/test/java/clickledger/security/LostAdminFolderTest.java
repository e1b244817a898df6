package clickledger.security;

import static clickledger.contract.ManualCluster.eventually;
import static clickledger.security.CertificatesTest.copy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.net.NodeTls;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbooks for a lost admin token and a new authority, one after the other, while a sender goes on. */
class LostAdminFolderTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

    private final List<CompletableFuture<Outcome>> sent = new ArrayList<>();
    private LocalCluster local;
    private ClickLedgerClient sender;

    @TempDir
    Path admin;

    @TempDir
    Path out;

    @Test
    void theTokenAndTheAuthorityAreReplacedAndTheLostOnesAreRefused(@TempDir Path lost) throws Exception {
        LocalCluster.Shape shape = new LocalCluster.Shape(3, NOON, Map.of("shards", "1"), true);
        try (EmbeddedCluster cluster = new EmbeddedCluster(lost, shape, Node.Environment.REAL)) {
            local = LocalCluster.open(lost);
            copy(local.node(1).configDir(), admin, "cluster.def", "ca.pem");
            Files.write(admin.resolve("urls"), local.urls());
            Files.createFile(admin.resolve("founded"));

            replaceToken(cluster);
            eventually()
                    .ignoreExceptions()
                    .until(() ->
                            cluster.client().request("GET", "/v1/whoami", null).status() == 401);

            SSLContext leaked =
                    ((JdkSslContext) NodeTls.of(cluster.config(3), Instant::now).client()).context();
            whileSending(this::addAuthority);
            try (SSLSocket before = dial(leaked, cluster.config(1))) {
                before.startHandshake();
                whileSending(this::changeOver);
                assertIsEnded(before);
            }
            try (SSLSocket after = dial(leaked, cluster.config(1))) {
                assertIsEnded(after);
            }
            assertEachClickCountsOnce();
        }
    }

    @Test
    void aNewAuthorityIsAddedThoughAMachineIsLostWithTheKey() throws IOException {
        LocalCluster.Shape shape = new LocalCluster.Shape(3, NOON, Map.of("shards", "1"), true);
        try (EmbeddedCluster cluster = new EmbeddedCluster(admin, shape, Node.Environment.REAL)) {
            local = LocalCluster.open(admin);
            // The others restart, so that neither remembers what the lost one said.
            List.of(3, 2, 1).forEach(cluster::stop);
            cluster.start(1);
            cluster.start(2);
            await("status", status -> assertThat(status.out()).contains("only 2 of 3"));

            awaitRefusal(step("add-ca"), "node 3 doesn't say whom it trusts");

            Files.delete(admin.resolve("ca.key"));
            await(step("add-ca"), added -> assertThat(added.succeeded().err()).contains("node 3 is down"));
            deliver("add-ca", List.of(1), "ca.pem");
            awaitRefusal(step("renew"), "node 2 doesn't trust the newest authority");
            deliver("add-ca", List.of(2), "ca.pem");
            await(step("renew"), Command::succeeded);

            assertThat(admin.resolve("ca.key")).exists();
            awaitRefusal(step("drop-ca"), "node 3 doesn't say whom it trusts");
        }
    }

    private void replaceToken(EmbeddedCluster cluster) throws IOException {
        run("token reset-admin").succeeded();
        assertThat(run("token reset-admin").err()).contains("move it away first");
        for (int id = 1; id <= 3; id++) {
            copy(admin, local.node(id).configDir(), "cluster.def", "replaced-admins");
            cluster.stop(id);
            cluster.start(id);
            await("status --url " + local.node(id).url(), Command::succeeded);
        }
    }

    private void addAuthority() throws IOException {
        await(step("add-ca"), Command::succeeded);
        deliver("add-ca", List.of(1, 2), "ca.pem");
        awaitRefusal(step("renew"), "node 3 doesn't trust the newest authority");
        deliver("add-ca", List.of(3), "ca.pem");
        await("certificates status", Command::succeeded);
    }

    private void changeOver() throws IOException {
        await(step("renew"), Command::succeeded);
        awaitRefusal(step("drop-ca"), "node 1 has a certificate of another authority");
        deliver("renew", List.of(1, 2), "node.pem", "node.key");
        deliver("renew", List.of(3), "node.pem");
        await(
                "status",
                status -> assertThat(status.out())
                        .contains("node 3 keeps its old certificates", "node.key does not work"));
        try (ClickLedgerClient third =
                ClusterOptions.of(admin, local.node(3).url()).client().open()) {
            eventually()
                    .ignoreExceptions()
                    .until(() -> new String(
                                    third.request("GET", "/metrics", null).body(), UTF_8)
                            .contains("clickledger_certificate_refused 1"));
        }
        deliver("renew", List.of(3), "node.key");

        await(step("drop-ca"), Command::succeeded);
        deliver("drop-ca", List.of(1, 2, 3), "ca.pem");
        await("certificates status", Command::succeeded);
    }

    private void assertEachClickCountsOnce() throws IOException {
        assertThat(sent).map(CompletableFuture::join).isNotEmpty().allMatch(Outcome::confirmed);
        Instant later = NOON.plusSeconds(60);
        try (ClickLedgerClient reader = ClusterOptions.of(admin).client().open()) {
            eventually().ignoreExceptions().untilAsserted(() -> {
                reader.postRepeatable("/v1/clock", Map.of("now", later.toString()));
                assertThat(reader.get("/v1/advertisers/17/counts?from=" + NOON + "&to=" + later)
                                .at("/windows/0/clicks")
                                .asInt(0))
                        .isEqualTo(sent.size());
            });
        }
    }

    private interface Steps {
        void run() throws IOException;
    }

    /** The sender trusts what the admin folder lists as the steps begin. */
    private void whileSending(Steps steps) throws IOException {
        try (ClickLedgerClient client = ClusterOptions.of(admin).client().open()) {
            sender = client;
            steps.run();
        }
    }

    private String step(String name) {
        return "certificates " + name + " --out " + out.resolve(name);
    }

    private void deliver(String step, List<Integer> nodes, String... files) throws IOException {
        for (int id : nodes) {
            copy(out.resolve(step).resolve("node-" + id), local.node(id).configDir(), files);
        }
    }

    private void awaitRefusal(String words, String why) {
        await(words, command -> assertThat(command.err()).contains(why));
    }

    private void await(String words, Consumer<Command> check) {
        eventually().pollInterval(Duration.ofMillis(500)).untilAsserted(() -> {
            if (sender != null) {
                sent.add(sender.submit(new Click("c" + sent.size(), 17, 4211, NOON, 1, null)));
            }
            check.accept(run(words));
        });
    }

    private Command run(String words) {
        return Command.run(admin, words.split(" ", -1));
    }

    private static SSLSocket dial(SSLContext as, NodeConfig node) throws IOException {
        InetSocketAddress address = node.listenAddress(Setting.PEER_LISTEN);
        SSLSocket socket = (SSLSocket) as.getSocketFactory().createSocket(address.getAddress(), address.getPort());
        socket.setSoTimeout(120_000);
        return socket;
    }

    /** A node waits for ever for the greeting of a peer that it trusts. */
    private static void assertIsEnded(SSLSocket socket) {
        Throwable failure = catchThrowable(() -> socket.getInputStream().readAllBytes());
        assertThat(failure instanceof SocketTimeoutException)
                .as("the connection is still open")
                .isFalse();
    }
}
