package clickledger.cli.billing;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ColumnPage;
import clickledger.blocks.ColumnWriter;
import clickledger.cli.Main;
import clickledger.cli.local.Polling;
import clickledger.server.billing.EntryColumns;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FeedCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** No other test uses this loopback address, so none takes the port while the server is down. */
    private static final String HOST = "127.0.0.77";

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();
    private HttpServer server;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void followingOutlastsARestartOfTheOnlyNodeButNotARefusal() throws IOException {
        int port = serve(0, 1);
        CompletableFuture<Integer> exit = follow(port);
        assertThat(Polling.until(PATIENCE, () -> out.toString().contains("appended 1")))
                .isTrue();

        server.stop(0);
        assertThat(Polling.until(PATIENCE, () -> err.toString().contains("cannot connect")))
                .isTrue();
        serve(port, 2);

        assertThat(exit.join()).isOne();
        assertThat(err.toString()).contains("HTTP 401");
        assertThat(folder.resolve("entries"))
                .content()
                .containsOnlyOnce("\"1\"")
                .containsOnlyOnce("\"2\"");
    }

    @Test
    void aWrongAddressIsReportedAtOnce() throws IOException {
        int port = serve(0, 1);
        server.stop(0);

        assertThat(follow(port).join()).isOne();
        assertThat(err.toString()).contains("cannot connect").hasLineCount(1);
    }

    /** Serves a feed with that many entries, one a page, whose cursor counts them. It refuses a reader that has two. */
    private int serve(int port, int entries) throws IOException {
        server = HttpServer.create(new InetSocketAddress(HOST, port), 0);
        server.createContext("/v1/feed/columns", exchange -> {
            String query = String.valueOf(exchange.getRequestURI().getQuery());
            int read = query.contains("cursor=") ? Integer.parseInt(query.replaceAll(".*cursor=", "")) : 0;
            int next = Math.min(read + 1, entries);
            ColumnWriter page = EntryColumns.newPage();
            if (next > read) {
                page.text(Integer.toString(next))
                        .number(7)
                        .number(8)
                        .number(0)
                        .number(1)
                        .text("late");
                page.number(1)
                        .number(0)
                        .money(BigInteger.TEN)
                        .number(1)
                        .number(0)
                        .money(BigInteger.TEN);
                page.number(0).number(0).number(0);
            }
            exchange.getResponseHeaders().set("content-type", ColumnPage.CONTENT_TYPE);
            exchange.sendResponseHeaders(read == 2 ? 401 : 200, 0);
            exchange.getResponseBody().write(page.finish(Integer.toString(next), 0L));
            exchange.close();
        });
        server.start();
        return server.getAddress().getPort();
    }

    private CompletableFuture<Integer> follow(int port) {
        return CompletableFuture.supplyAsync(
                () -> Main.commandLine()
                        .setOut(new PrintWriter(out))
                        .setErr(new PrintWriter(err))
                        .execute(
                                "feed",
                                folder.resolve("entries").toString(),
                                "--follow",
                                "--url",
                                "http://" + HOST + ":" + port),
                Thread.ofPlatform().daemon()::start);
    }
}
