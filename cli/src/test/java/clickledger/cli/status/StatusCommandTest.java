package clickledger.cli.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class StatusCommandTest {
    @ParameterizedTest
    @CsvSource({
        "rolling, 2027-01-04 is 345 min past its cut, --wait=1s, 0",
        "rolling, 2027-01-04 is 345 min past its cut, --watch=false, 1",
        "rolling, control-0 has no leader, --wait=1s, 1",
        "ready, 2027-01-04 is 345 min past its cut, --wait=1s, 1"
    })
    void onlyAWaitAmidAnUpgradeExcusesALateSeal(
            String upgrade, String problem, String option, int exitCode, @TempDir Path folder) throws IOException {
        byte[] health = """
                {"checks": [{"name": "sealing", "ok": false, "problems": ["%s"]}], "upgrade": {"state": "%s"}}
                """.formatted(problem, upgrade).getBytes(UTF_8);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(200, health.length);
                exchange.getResponseBody().write(health);
            }
        });
        node.start();
        try {
            String url = "--url=http://127.0.0.1:" + node.getAddress().getPort();
            String token = "--token-file=" + Files.writeString(folder.resolve("token"), "secret");

            assertThat(new CommandLine(new StatusCommand()).execute(url, token, "--json", option))
                    .isEqualTo(exitCode);
        } finally {
            node.stop(0);
        }
    }
}
