package clickledger.deployment;

import static clickledger.contract.ManualCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalPorts;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the README and the operations page with the release archive, away from the checkout. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ReleaseTest {
    private static final String RELEASE = System.getProperty("release");
    private static final Path ARCHIVE =
            Path.of("../release/target/clickledger-" + RELEASE + ".tar.gz").toAbsolutePath();
    private static final int EXIT_AFTER_SIGTERM = 143;

    @TempDir
    Path home;

    private final Map<Integer, Process> nodes = new HashMap<>();
    private int port;

    private record Ended(int exitCode, String text) {}

    @BeforeEach
    void unpack() throws Exception {
        assumeTrue(Files.exists(ARCHIVE), "the release archive is built by mvn verify, without -Dquick");
        port = Ports.free();
        succeed("tar xzf '" + ARCHIVE + "' --strip-components 1");
    }

    @AfterEach
    void stop() throws IOException {
        nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
        if (LocalCluster.exists(home.resolve(".local/demo"))) {
            LocalCluster.open(home.resolve(".local/demo")).kill();
        }
    }

    @Test
    void knowsItsReleaseAndSoDoesItsChangelog() throws Exception {
        assertThat(succeed("./clickledger --version")).isEqualTo("clickledger " + RELEASE + "\n");
        assertThat(succeed("grep -m1 '^## [0-9]' CHANGELOG.md")).isEqualTo("## " + RELEASE + "\n");
    }

    @Test
    void theReadmeCountsARetriedClickOnce() throws Exception {
        String readme = Files.readString(home.resolve("README.md"));
        int start = readme.indexOf("./clickledger local up");
        String script = readme.substring(start, readme.indexOf("```", start))
                .replace("7400", Integer.toString(port))
                // A test waits for the condition that a reader waits some seconds for.
                .replaceAll("sleep \\d+\n(.*)", "until $1 | grep -q 0.25; do :; done\n$1");

        assertThat(succeed(script))
                .contains("\"accepted\":1,\"duplicate\":0", "\"accepted\":0,\"duplicate\":1")
                .containsPattern(" 1 +0 +0.250000");
    }

    @Test
    void aClusterFromInitSpeaksOnlyTlsAndTakesAReplacedMachine() throws Exception {
        succeed("./clickledger init --out cluster --set data.dir=data --set memory.heap=512m"
                + " --node 127.0.0.1:%d@a,127.0.0.1:%d@b,127.0.0.1:%d@c".formatted(port, port + 1, port + 2));
        assertThat(succeed("find cluster -type f -perm /077")).isEmpty();
        for (int id = 1; id <= 3; id++) {
            start(id, "cluster/node-" + id);
        }
        awaitHealthy();
        assertThat(sendClick(1)).contains("\"accepted\":1");
        assertThat(run("curl -sS http://127.0.0.1:" + port + "/health/ready").exitCode())
                .isNotZero();
        assertThat(run("curl -sSk https://127.0.0.1:" + LocalPorts.peerPort(port, 1))
                        .text())
                .containsPattern("certificate required|bad certificate|reset by peer|Broken pipe");
        assertThat(run("./clickledger node --config cluster/node-1").text()).contains("another process runs the node");

        nodes.get(3).destroy();
        assertThat(nodes.get(3).waitFor()).isEqualTo(EXIT_AFTER_SIGTERM);
        succeed("rm -r cluster/node-3");
        eventually()
                .until(() -> run("./clickledger nodes replace 3 --dir cluster/admin --out new-3 --no-wait"
                                        + " --set data.dir=data --set memory.heap=512m")
                                .exitCode()
                        == 0);
        start(3, "new-3");
        awaitHealthy();
        nodes.get(1).destroyForcibly().waitFor();
        eventually().until(() -> sendClick(3).contains("\"duplicate\":1"));

        succeed("echo admin.token=revoked >> cluster/node-1/node.properties");
        start(1, "cluster/node-1");
        eventually().until(() -> sendClick(1).contains("\"status\":401"));
    }

    @Test
    void aWrongSettingStopsTheNodeAndNamesItself() throws Exception {
        succeed(
                "./clickledger init --out cluster --node 127.0.0.1 && echo memory.heep=1g >> cluster/node-1/node.properties");
        Ended ended = run("./clickledger node --config cluster/node-1");
        assertThat(ended.exitCode()).isNotZero();
        assertThat(ended.text()).hasLineCount(1).contains("unknown setting memory.heep");
    }

    @Test
    void aPrimedInstallationStartsNodesFromItsCacheUntilAJarChanges() throws Exception {
        String options = "./clickledger node --config cluster/node-1 --print-jvm-options";
        succeed("./clickledger init --out cluster --set data.dir=data --set memory.heap=512m --node 127.0.0.1:" + port);
        assertThat(succeed(options)).doesNotContain("AOTCache");

        succeed("./clickledger prime --duration 1s --tmp scratch --port " + port);
        assertThat(home.resolve("scratch")).isEmptyDirectory();
        assertThat(succeed(options))
                .contains("-XX:AOTCache=" + home.toRealPath().resolve("lib"));
        succeed("sed -i s/0.0.0.0/127.0.0.1/ cluster/node-1/node.properties");
        // In this mode the JVM fails if it cannot use the cache.
        nodes.put(
                1,
                shell("CLICKLEDGER_JAVA_OPTIONS=-XX:AOTMode=on exec ./clickledger node --config cluster/node-1")
                        .redirectOutput(home.resolve("node-1.log").toFile())
                        .start());
        awaitHealthy();
        assertThat(sendClick(1)).contains("\"accepted\":1");

        succeed("touch lib/clickledger-core-*.jar");
        assertThat(succeed(options)).doesNotContain("AOTCache");
    }

    private void start(int id, String configDir) throws Exception {
        succeed("sed -i s/0.0.0.0/127.0.0.1/ " + configDir + "/node.properties");
        nodes.put(
                id,
                shell("exec ./clickledger node --config " + configDir)
                        .redirectOutput(home.resolve("node-" + id + ".log").toFile())
                        .start());
    }

    private void awaitHealthy() {
        eventually().until(() -> run("./clickledger status --dir cluster/admin").exitCode() == 0);
    }

    private String sendClick(int node) throws Exception {
        return run("""
                        curl -sS --cacert cluster/admin/ca.pem https://127.0.0.1:%d/v1/clicks \
                          -H "Authorization: Bearer $(cat cluster/admin/admin.token)" -H 'Content-Type: application/json' \
                          -d '{"click_id": "c", "advertiser_id": 1, "ad_id": 1, "cost_micros": 1, "event_time": %d}'
                        """.formatted(port + node - 1, System.currentTimeMillis())).text();
    }

    private String succeed(String script) throws Exception {
        Ended ended = run(script);
        assertThat(ended.exitCode()).as("%s%n%s", script, ended.text()).isZero();
        return ended.text();
    }

    private Ended run(String script) throws Exception {
        Path output = Files.createTempFile(home, "output", ".txt");
        Process process = shell(script).redirectOutput(output.toFile()).start();
        try {
            return new Ended(process.waitFor(), Files.readString(output, UTF_8));
        } finally {
            process.destroyForcibly();
        }
    }

    private ProcessBuilder shell(String script) {
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", script)
                .directory(home.toFile())
                .redirectErrorStream(true);
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return shell;
    }
}
