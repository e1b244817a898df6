package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static clickledger.contract.ManualCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A token's life on a real cluster, through the command line. */
class TokenContractTest {
    @TempDir
    Path directory;

    private String token(int exitCode, String... arguments) {
        Command command = Command.run(
                directory,
                Stream.concat(Stream.of("token"), Stream.of(arguments)).toArray(String[]::new));
        assertThat(command.exitCode()).as(command.err()).isEqualTo(exitCode);
        return exitCode == 0 ? command.out() : command.err();
    }

    @Test
    void worksOnEveryNodeAtOnceUntilRevokedAndIsNeverWrittenDown() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of())) {
            String edge = token(0, "create", "edge", "--role", "ingest");
            for (int id = 1; id <= ManualCluster.NODES; id++) {
                assertThat(cluster.node(id)
                                .as(edge)
                                .post("/v1/clicks", click("c", 17, 1, cluster.now(), 1))
                                .status())
                        .isEqualTo(200);
            }
            String analyst = token(0, "create", "analyst", "--role", "fraud");
            String acme = token(0, "create", "acme", "--role", "advertiser", "--advertiser", "17");
            assertThat(token(1, "create", "edge", "--role", "operator")).contains("there is or was a token named edge");
            assertThat(token(1, "create", "x", "--role", "advertiser")).contains("advertiser_id is needed");
            assertThat(token(1, "revoke", edge))
                    .contains("looks like a token's secret")
                    .doesNotContain(edge);
            cluster.node(2).as(analyst).post("/v1/verdicts", verdict("v", "c", "void"));
            assertThat(rows(cluster.node(3).read("/v1/clicks?click_id=c").get("verdicts"), "author"))
                    .containsExactly("analyst");

            cluster.local().node(3).kill();
            token(0, "revoke", "edge");
            assertThat(cluster.node(1).as(edge).get("/v1/whoami").status()).isEqualTo(401);
            assertThat(cluster.node(2).as(edge).get("/v1/whoami").status()).isEqualTo(401);

            cluster.local().kill();
            cluster.startAll();
            eventually().until(() -> cluster.node(3).as(edge).get("/v1/whoami").status() == 401);
            assertThat(row(cluster.node(3).as(acme).read("/v1/whoami"), "name", "role", "advertiser_id"))
                    .isEqualTo("acme advertiser 17");
            assertThat(rows(cluster.node(1).list("/v1/tokens", "tokens", 2), "name"))
                    .containsExactly("acme", "analyst", "edge");
            assertThat(token(0, "list").lines()).hasSize(4);

            cluster.local().kill();
            assertThat(everythingWritten())
                    .contains("POST /v1/tokens by admin answered 200: name acme, role advertiser 17")
                    .contains("DELETE /v1/tokens/{name} by admin answered 200: name edge")
                    .doesNotContain(edge, analyst, acme, cluster.local().token());
        }
    }

    @Test
    void theAuditLogNamesTheRuleThatATokenRetracted() throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of("shards", "1"))) {
            Map<String, String> terms =
                    Map.of("from", "2027-01-05T00:00:00Z", "to", "2027-01-06T00:00:00Z", "source", "farm");
            assertThat(cluster.node(1).post("/v1/rules", terms).status()).isEqualTo(200);
            assertThat(cluster.node(1).post("/v1/rules/1/retract", Map.of()).status())
                    .isEqualTo(200);

            String line = "POST /v1/rules/{rule}/retract by admin answered 200";
            Path log = directory.resolve("node-1/node.log");
            eventually().until(() -> Files.readString(log).contains(line));
            assertThat(Files.readString(log)).contains(line + ": rule 1");
        }
    }

    @Test
    void theAdminTokenStaysRevokedOnNodesThatComeLaterOrStartAlone(@TempDir Path keys) throws IOException {
        try (ManualCluster cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of("shards", "1"))) {
            assertThat(token(1, "revoke", "admin")).contains("admin is the last operator token");
            String operator = token(0, "create", "ops", "--role", "operator");
            String file = Files.writeString(keys.resolve("ops"), operator).toString();
            token(0, "revoke", "admin");
            assertThat(token(1, "list")).contains("unknown or revoked");
            assertThat(token(1, "revoke", "ops", "--token-file", file)).contains("ops is the last operator token");

            Command.run(directory, "nodes", "add", "--token-file", file).succeeded();
            eventually()
                    .until(() -> cluster.node(4).as(operator).get("/v1/whoami").status() == 200);
            assertThat(cluster.node(4).get("/v1/whoami").status()).isEqualTo(401);

            cluster.local().kill();
            cluster.local().node(1).start(QuickStart.NODE);
            assertThat(eventually()
                            .ignoreExceptions()
                            .until(() -> cluster.node(1).get("/v1/whoami").status(), status -> status > 0))
                    .isEqualTo(401);
            assertThat(cluster.local().node(1).logFile())
                    .content()
                    .contains("GET /v1/whoami by the revoked token admin answered 401");
        }
    }

    /** The nodes' logs, configuration and data. No node may run. */
    private String everythingWritten() throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (!file.getParent().equals(directory)) {
                    all.append(new String(Files.readAllBytes(file), ISO_8859_1).replace("\0", ""));
                }
            }
        }
        return all.toString();
    }
}
