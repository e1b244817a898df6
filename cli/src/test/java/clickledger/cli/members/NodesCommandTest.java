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
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodesCommandTest {
    @Test
    void trustInANodeThatIsDownDoesNotWaitForItsNextBoot(@TempDir Path folder) throws IOException {
        AtomicInteger posts = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                boolean isFirstPost = exchange.getRequestMethod().equals("POST") && posts.incrementAndGet() == 1;
                exchange.sendResponseHeaders(isFirstPost ? 503 : 200, 0);
                exchange.getResponseBody().write("{\"shards\": []}".getBytes(UTF_8));
            }
        });
        node.start();
        try {
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            String token = Files.writeString(folder.resolve("token"), "t").toString();

            assertThat(Main.commandLine().execute("nodes", "trust", "2", "--url", url, "--token-file", token))
                    .isOne();
            assertThat(posts).hasValue(1);
        } finally {
            node.stop(0);
        }
    }
}
