package clickledger.cli.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SetAsideCommandTest {
    private static final String SILENT = "{\"nodes\": [{\"id\": 1, \"error\": \"no answer\"}]}";

    private final StringWriter printed = new StringWriter();

    @Test
    void aResendOutlastsAMissedPoll() throws IOException {
        assertThat(resend(view(false, 0), List.of(view(true, 0), SILENT, view(false, 7))))
                .isZero();
        assertThat(printed.toString()).contains("stored 7 rows again");
    }

    @Test
    void aNodeThatNeverAnswersFailsIt() throws IOException {
        assertThat(resend(SILENT, List.of(SILENT))).isOne();
        assertThat(printed.toString()).contains("node 1 could not be asked", "these numbers may lack a node");
    }

    @Test
    void aNodeThatRestartsAmidItIsNamed() throws IOException {
        String restarted =
                view(false, 0).replace("[]", "[{\"id\": 7, \"shard\": \"click-0\", \"folder\": \"f\", \"rows\": 300}]");

        assertThat(resend(restarted, List.of(view(true, 5), SILENT, restarted))).isOne();
        assertThat(printed.toString()).contains("node 1 restarted amid its resend", "repeat the command");
    }

    private static String view(boolean isResending, int stored) {
        return """
                {"nodes": [{"id": 1, "report": {"items": [], "unchecked": 0, "resending": %b,
                  "resent": {"stored": %d, "known": 0, "too_old": 0, "left_out": 0}}}]}
                """.formatted(isResending, stored);
    }

    /** @param later the answers from the request to resend on. The last one is repeated */
    private int resend(String before, List<String> later) throws IOException {
        AtomicBoolean hasBegun = new AtomicBoolean();
        AtomicInteger answers = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/set-aside", exchange -> {
            try (exchange) {
                hasBegun.compareAndSet(false, exchange.getRequestMethod().equals("POST"));
                String body =
                        hasBegun.get() ? later.get(Math.min(answers.getAndIncrement(), later.size() - 1)) : before;
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        node.start();
        try {
            return new CommandLine(new SetAsideCommand())
                    .setOut(new PrintWriter(printed))
                    .execute(
                            "resend",
                            "--url=http://127.0.0.1:" + node.getAddress().getPort());
        } finally {
            node.stop(0);
        }
    }
}
