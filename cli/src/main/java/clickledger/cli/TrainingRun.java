package clickledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.net.Certificates;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs some commands, so that the launcher can have the JVM keep the classes that they load and link. Their cluster is a
 * listener of its own on the loopback address, whose answers are all empty. That most of them fail does no harm.
 */
public final class TrainingRun {
    private static final String HOST = "127.0.0.1";
    private static final List<String> COMMANDS = List.of(
            "status", "periods", "counts 1", "spend 2027-01-05", "token list --json", "rules list", "nodes list");

    private TrainingRun() {}

    /** Takes a folder that {@code init} has written for one node on the loopback address. */
    public static void main(String[] args) throws IOException {
        Path cluster = Path.of(args[0]);
        Path node = cluster.resolve("node-1");
        HttpsServer listener = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
        run("--help");
        run("node --print-jvm-options --config", node.toString());
        SslContext tls = SslContextBuilder.forServer(
                        node.resolve(Certificates.CERTIFICATE_FILE).toFile(),
                        node.resolve(Certificates.KEY_FILE).toFile())
                .build();
        listener.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls).context()));
        listener.createContext("/", TrainingRun::answer);
        listener.start();
        String url = "https://" + HOST + ":" + listener.getAddress().getPort();
        for (String command : COMMANDS) {
            run(command + " --url " + url + " --dir", cluster.resolve("admin").toString());
        }
        System.exit(0);
    }

    private static void run(String words, String... path) {
        Main.execute(Stream.concat(Stream.of(words.split(" ")), Stream.of(path)).toArray(String[]::new));
    }

    private static void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = "{\"any\": [1, \"a\", true, null]}".getBytes(UTF_8);
            exchange.getResponseHeaders().set("content-type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
