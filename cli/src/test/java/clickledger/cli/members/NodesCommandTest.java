package clickledger.cli.members;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodesCommandTest {
    private final List<String> posts = new CopyOnWriteArrayList<>();

    private volatile boolean ignoresTheFirstWord;
    private volatile int refusals;

    @TempDir
    Path folder;

    @Test
    void trustInANodeThatIsDownDoesNotWaitForItsNextBoot() throws IOException {
        refusals = Integer.MAX_VALUE;
        assertThat(trustANodeThatHasRunFor(3_600_000)).isOne();
        assertThat(posts).hasSize(10).containsOnly("{\"run\":\"a1\"}");
    }

    @Test
    void aWordGoesOnPastNodesThatCannotCheckItsToken() throws IOException {
        refusals = 2;
        assertThat(trustANodeThatHasRunFor(3_600_000)).isZero();
        assertThat(posts).hasSize(3).containsOnly("{\"run\":\"a1\"}");
    }

    @Test
    void noWordIsGivenForARunThatBeganAfterTheCommand() throws IOException {
        assertThat(trustANodeThatHasRunFor(0)).isOne();
        assertThat(posts).isEmpty();
    }

    @Test
    @Tag("slow")
    void aWordThatMeetsSilenceIsRepeatedForTheSameRun() throws IOException {
        ignoresTheFirstWord = true;
        assertThat(trustANodeThatHasRunFor(3_600_000)).isZero();
        assertThat(posts).containsExactly("{\"run\":\"a1\"}", "{\"run\":\"a1\"}");
    }

    /** The first words get 503, or no answer, and the node starts again after each. Gives the exit code. */
    private int trustANodeThatHasRunFor(long runningMs) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            boolean isPost = exchange.getRequestMethod().equals("POST");
            if (isPost) {
                posts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            }
            if (isPost && posts.size() == 1 && ignoresTheFirstWord) {
                return;
            }
            try (exchange) {
                exchange.sendResponseHeaders(isPost && posts.size() <= refusals ? 503 : 200, 0);
                String answer =
                        "{\"shards\": [], \"run\": \"a" + (1 + posts.size()) + "\", \"running_ms\": " + runningMs + "}";
                exchange.getResponseBody().write(answer.getBytes(UTF_8));
            }
        });
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            String token = Files.writeString(folder.resolve("token"), "t").toString();
            return Main.commandLine().execute("nodes", "trust", "2", "--url", url, "--token-file", token);
        } finally {
            node.stop(0);
        }
    }
}
