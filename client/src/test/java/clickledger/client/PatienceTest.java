package clickledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.client.StubNode.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow cluster is waited for, and one that is down is not. */
@Timeout(120)
class PatienceTest {
    private static final Answer LATE = new Answer(503, "{\"detail\":\"node 1 did not answer in time\"}");

    @Test
    void aSlowClusterIsAskedPastTheTimeForAnOutageAndTheUserIsToldWhy() throws IOException {
        Set<String> notices = ConcurrentHashMap.newKeySet();
        try (Socket down = refusing();
                StubNode slow = new StubNode(_ ->
                        notices.contains("node 1 did not answer in time (HTTP 503)") ? new Answer(200, "{}") : LATE);
                ClickLedgerClient client = to(slow.url(), slow.url(), urlOf(down))
                        .onDelay(notices::add)
                        .open()) {
            assertThat(client.get("/v1/periods")).isEmpty();
        }
    }

    /** With no quorum no node is ready, and perhaps only one can check the token. */
    @Test
    void aNodeThatRefusesACallIsNotPreferredToOneThatIsKnownNotToBeReady() throws IOException {
        AtomicBoolean refusesAll = new AtomicBoolean();
        try (StubNode unsure = new StubNode(_ -> refusesAll.get() ? LATE : new Answer(200, "{}"));
                Socket down = refusing();
                ClickLedgerClient client = to(unsure.url(), urlOf(down))
                        .readTimeout(Duration.ofSeconds(20))
                        .stallTimeout(Duration.ofMinutes(1))
                        .open()) {
            unsure.health = () -> refusesAll.get() ? LATE : new Answer(200, "{}");
            client.get("/v1/nodes");
            client.get("/v1/nodes");
            InetSocketAddress address = (InetSocketAddress) down.getLocalSocketAddress();
            refusesAll.set(true);

            try (StubNode able = new StubNode(address, _ -> new Answer(200, "{}"))) {
                able.health = () -> LATE;
                assertThat(client.get("/v1/nodes")).isEmpty();
            }
        }
    }

    /** Neither node is ready, so nothing but its silence tells against the one that is asked first. */
    @Test
    @Tag("slow")
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRepeatableWriteLeavesAPausedNode() throws IOException {
        CompletableFuture<Answer> resumed = new CompletableFuture<>();
        AtomicBoolean isFirst = new AtomicBoolean(true);
        Function<StubNode.Received, Answer> script =
                _ -> isFirst.getAndSet(false) ? resumed.join() : new Answer(200, "{}");
        try (StubNode one = new StubNode(script);
                StubNode other = new StubNode(script);
                ClickLedgerClient client = to(one.url(), other.url()).open()) {
            one.health = () -> LATE;
            other.health = () -> LATE;

            assertThat(client.postRepeatable("/v1/clock/confirm", Map.of())).isEmpty();
        } finally {
            resumed.complete(LATE);
        }
    }

    /** It outlasts the 20 s after which other first tries end. */
    @Test
    @Tag("slow")
    void aLongPreviewIsNotBegunAgain() throws IOException {
        CompletableFuture<Answer> done =
                new CompletableFuture<Answer>().completeOnTimeout(new Answer(200, "{}"), 23, TimeUnit.SECONDS);
        try (StubNode node = new StubNode(_ -> done.join());
                ClickLedgerClient client = to(node.url()).open()) {
            client.postRepeatable("/v1/rules/preview", Map.of());

            assertThat(node.received).hasSize(1);
        }
    }

    @Test
    void aClusterWithoutMostOfItsNodesIsGivenUp() throws IOException {
        try (Socket down = refusing();
                Socket alsoDown = refusing();
                StubNode survivor = StubNode.answering(LATE);
                ClickLedgerClient client =
                        to(survivor.url(), urlOf(down), urlOf(alsoDown)).open()) {
            assertThatThrownBy(() -> client.get("/v1/periods")).isInstanceOf(ApiException.class);
        }
    }

    @Test
    void soIsAProxyThatReachesNoNode() throws IOException {
        try (StubNode proxy = StubNode.answering(new Answer(502, "Bad Gateway"));
                ClickLedgerClient client = to(proxy.url()).routing(false).open()) {
            assertThatThrownBy(() -> client.get("/v1/periods")).hasMessageContaining("502");
        }
    }

    @Test
    void soIsAMachineThatHasLeftItsCluster() throws IOException {
        Answer removed = new Answer(503, "{\"code\":\"shut_out\",\"detail\":\"node 1 has been removed\"}");
        try (StubNode node = StubNode.answering(removed);
                ClickLedgerClient client = to(node.url()).routing(false).open()) {
            assertThatThrownBy(() -> client.get("/v1/periods")).hasMessageContaining("has been removed");
        }
    }

    private static ClientOptions to(String... urls) {
        return ClickLedgerClient.to(urls).readTimeout(Duration.ofDays(1)).outageTimeout(Duration.ofMillis(100));
    }

    /** It holds a port on which nobody listens. A stub that names the port can still do so, but the system gives it to no other. */
    private static Socket refusing() throws IOException {
        Socket socket = new Socket();
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return socket;
    }

    private static String urlOf(Socket socket) {
        return "http://127.0.0.1:" + socket.getLocalPort();
    }
}
