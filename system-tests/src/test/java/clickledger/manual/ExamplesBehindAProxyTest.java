package clickledger.manual;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The manual's senders report success only on a node's own whole answer. */
class ExamplesBehindAProxyTest {
    private static final String ACCEPTED = "{\"accepted\":1,\"duplicate\":0,\"rejected\":0,\"retry\":0,\"results\":[]}";

    private final AtomicInteger requests = new AtomicInteger();

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void aRedirectToASignInPageIsAFailure(Example example) throws Exception {
        Command run = run(example, exchange -> {
            exchange.getResponseHeaders().add("Location", "/sign-in");
            reply(exchange, exchange.getRequestMethod().equals("POST") ? 302 : 200, "<html>Please sign in");
        });
        assertThat(run.exitCode()).as(run.out()).isNotZero();
    }

    @ParameterizedTest
    @EnumSource
    void aStrangersOkIsAFailure(Example example) throws Exception {
        Command run = run(example, exchange -> reply(exchange, 200, "{\"results\":[],\"periods\":[]}"));
        assertThat(run.exitCode()).as(run.out()).isNotZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"CURL", "PYTHON"})
    void aBodyThatCameTooSlowlyIsSentAgain(Example example) throws Exception {
        run(example, exchange -> {
                    boolean first = requests.getAndIncrement() == 0;
                    reply(exchange, first ? 408 : 200, first ? "{\"code\":\"too_slow\"}" : ACCEPTED);
                })
                .succeeded();
        assertThat(requests).hasValue(2);
    }

    @Test
    void pythonSendsAgainAfterAnAnswerThatIsCutOff() throws Exception {
        run(Example.PYTHON, exchange -> {
                    if (requests.getAndIncrement() > 0) {
                        reply(exchange, 200, ACCEPTED);
                        return;
                    }
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(422, 100);
                    exchange.getResponseBody().write('{');
                    exchange.getResponseBody().flush();
                    throw new IOException("which closes the connection");
                })
                .succeeded();
        assertThat(requests).hasValue(2);
    }

    @Test
    void pythonTellsThatAClickWhichWasRejectedAfterALostAnswerMayCount() throws Exception {
        String rejected = """
                {"accepted":0,"rejected":1,"results":[{"index":0,"status":"rejected","code":"in_future"}]}""";
        HttpHandler firstIsLost = exchange -> reply(exchange, requests.getAndIncrement() == 0 ? 504 : 422, rejected);
        assertThat(run(Example.PYTHON, firstIsLost).out()).contains("'may_count': True");
        assertThat(run(Example.PYTHON, firstIsLost).out()).contains("'may_count': False");
    }

    private Command run(Example example, HttpHandler answers) throws Exception {
        HttpServer proxy =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", answers);
        proxy.start();
        try {
            return example.run(
                    directory, "http://127.0.0.1:" + proxy.getAddress().getPort(), "token");
        } finally {
            proxy.stop(0);
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.close();
    }
}
