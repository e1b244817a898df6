package clickledger.deployment;

import static clickledger.contract.ManualCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalPorts;
import clickledger.cluster.config.NodeConfig;
import clickledger.support.Ports;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the README and the operations page with the release archive, away from the checkout. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@StartsFirst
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
    void commandsThatStartTogetherMakeOneCacheWhichOnlyTheirBuildUses() throws Exception {
        String version = "clickledger " + RELEASE + "\n";
        String command = "XDG_CACHE_HOME=$PWD/cache ./clickledger --version";
        String settled =
                "until ls cache/*/*.aot && ! ls -d cache/*/*.draft; do sleep 0.2; done >/dev/null 2>&1; ls cache/*";
        String mainIsFrom = "JDK_JAVA_OPTIONS=-Xlog:class+load:file=loaded " + command + "; grep 'cli.Main ' loaded";

        assertThat(succeed("for i in 1 2 3 4; do " + command + " & done; wait")).isEqualTo(version.repeat(4));
        String cache = succeed(settled);
        assertThat(cache).hasLineCount(1);
        assertThat(succeed("find cache -perm /077; find lib -name '*.aot'")).isEmpty();
        assertThat(succeed(mainIsFrom)).contains("shared objects file");
        assertThat(home.resolve("loaded"))
                .content()
                .contains("io.netty.handler.ssl")
                .doesNotContain("org.bouncycastle");

        succeed("dd if=/dev/zero of=$(ls cache/*/*.aot) bs=1M seek=9 count=9 conv=notrunc");
        assertThat(succeed(command)).isEqualTo(version);

        succeed("touch -d yesterday lib/clickledger-cli-*.jar; " + command);
        succeed("while [ -e cache/clickledger/" + cache.strip() + " ]; do sleep 0.2; done");
        assertThat(succeed(settled)).hasLineCount(1).isNotEqualTo(cache);
    }

    @Test
    void namesTheLicencesOfItsLibraries() {
        assertThat(home.resolve("THIRD-PARTY.txt"))
                .content()
                .contains("netty-codec-http", "duckdb_jdbc")
                .doesNotContain("junit", "Unknown license");
    }

    @Test
    void theFirstGuideEndsInAnInvoice() throws Exception {
        String guide = Files.readString(home.resolve("docs/guides/first-invoice.md"));
        int start = guide.indexOf("cat > clicks.csv");
        String script = guide.substring(start, guide.indexOf("```", start))
                .replace("7400", Integer.toString(port))
                .replace(".local/first", ".local/demo");

        assertThat(succeed(script)).contains("0.65");
        assertThat(home.resolve("invoice.html")).content().contains("0.65");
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
        assertThat(run("curl -sS http://127.0.0.1:" + port + "/health/ready").text())
                .contains("\"status\":503", "https_only");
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
    void aSurvivorsFolderGivesNewMachinesThePlacesOfLostOnes() throws Exception {
        String small = " --set data.dir=data --set memory.heap=512m";
        succeed("./clickledger init --out cluster --set shards=1" + small
                + " --node 127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2));
        String standIn = "./clickledger nodes replace %d --dir cluster/admin --survivor cluster/node-1 --out last-%<d";
        assertThat(run(standIn.formatted(2)).text()).contains("is no survivor's");
        for (int id = 1; id <= 3; id++) {
            start(id, "cluster/node-" + id);
        }
        awaitHealthy();
        assertThat(sendClick(1)).contains("\"accepted\":1");
        nodes.get(3).destroyForcibly().waitFor();
        eventually()
                .until(() -> run("./clickledger nodes replace 3 --dir cluster/admin --out new-3 --no-wait" + small)
                                .exitCode()
                        == 0);
        start(3, "new-3");
        awaitHealthy();

        for (int id = 2; id <= 3; id++) {
            nodes.get(id).destroyForcibly().waitFor();
        }
        for (int id = 2; id <= 3; id++) {
            succeed(standIn.formatted(id) + small);
            start(id, "last-" + id);
        }
        succeed("for node in cluster/node-1 last-2 last-3; do"
                + " until touch $node/data/lost-disks-are-gone; do sleep 0.2; done; done");

        eventually().until(() -> sendClick(3).contains("\"duplicate\":1"));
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
    void theNodesOfALocalClusterGetTheUsersJavaOptions() throws Exception {
        assertThat(succeed("""
                trap './clickledger local down --dir local' EXIT
                CLICKLEDGER_JAVA_OPTIONS=' -Dfirst=1  -Dsecond=2' ./clickledger local up --dir local --nodes 1 --port %d
                tr '\\0' ' ' </proc/$(cat local/node-1/pid)/cmdline
                """.formatted(port))).contains(" -Dfirst=1 -Dsecond=2 ");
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

        if (NodeConfig.machineMemoryBytes() > 40L << 30) {
            succeed("sed -i s/512m/40g/ cluster/node-1/node.properties");
            assertThat(succeed(options)).contains("-Xmx40960m", "-XX:AOTCache=");
            nodes.get(1).destroyForcibly().waitFor();
            nodes.put(
                    1,
                    shell("CLICKLEDGER_JAVA_OPTIONS='-XX:AOTMode=on -Xms256m -XX:MaxNewSize=128m -XX:-AlwaysPreTouch'"
                                    + " exec ./clickledger node --config cluster/node-1")
                            .redirectOutput(home.resolve("node-1.log").toFile())
                            .start());
            awaitHealthy();
        }

        succeed("touch lib/clickledger-core-*.jar");
        assertThat(succeed(options)).doesNotContain("AOTCache");
    }

    @Test
    void aNodeArchivesAndSealsWithNoTemporaryFolderAndInAnyLocale() throws Exception {
        Files.writeString(home.resolve("clicks.csv"), """
                click_id,advertiser_id,ad_id,event_time,cost_micros,source
                c,17,1,2027-01-05T12:00:00Z,250000,Zürich
                """);
        String said = succeed("""
                touch no-folder
                export JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=$PWD/no-folder LC_ALL=C
                cl() { ./clickledger "$@" --dir .local/demo 2>> errors.txt || { cat errors.txt; return 1; }; }
                cl local up --nodes 1 --port %1$d --manual-clock 2027-01-05T12:00:00Z
                cl import clicks.csv
                cl clicks 17 1 --from 2027-01-05T00:00:00Z --to 2027-01-06T00:00:00Z --source $'Z\\303\\274rich'
                curl -fsS --retry 9 http://127.0.0.1:%1$d/v1/clock -d '{"now": "2027-01-06T07:00:00Z"}' \
                  -H "Authorization: Bearer $(cat .local/demo/admin.token)"
                until cl invoice export 2027-01-05 > invoices.csv; do sleep 0.2; done
                cl export --period 2027-01-05 --out export
                ./clickledger verify export --scratch scratch
                cat invoices.csv
                """.formatted(port));
        assertThat(said).contains("c,17,1,2027-01-05T12:00:00Z,250000,Zürich,").containsPattern("total,.*250000");
    }

    @Test
    void aWarningOfTheJvmIsNeitherAnOptionNorAResult() throws Exception {
        succeed("./clickledger init --out cluster --set data.dir=data --set memory.heap=512m --node 127.0.0.1:" + port);
        // The JVM warns that this file is no archive, and logs the choice of its collector.
        String noisy = "export JAVA_TOOL_OPTIONS='-XX:SharedArchiveFile=README.md -Xlog:gc'; ";
        succeed("sed -i s/0.0.0.0/127.0.0.1/ cluster/node-1/node.properties");
        nodes.put(
                1,
                shell(noisy + "exec ./clickledger node --config cluster/node-1")
                        .redirectOutput(home.resolve("node-1.log").toFile())
                        .start());
        awaitHealthy();

        assertThat(succeed(noisy + "./clickledger token create sender --role ingest --dir cluster/admin > token"))
                .contains("[warning]");
        assertThat(Files.readString(home.resolve("token"))).matches("\\S+\n");
        assertThat(run("./clickledger load --duration 1s --dir cluster/admin").text())
                .contains("is for production");
    }

    @Test
    void outputThatIsLostIsAFailure() throws Exception {
        for (String command : List.of("--version", "void --dry-run - <<< $'click_id\\nc'")) {
            assertThat(run("./clickledger " + command + " > /dev/full"))
                    .isEqualTo(new Ended(1, "clickledger: cannot write to standard output: No space left on device\n"));
        }
        assertThat(run("LC_ALL=C ./clickledger status --url $'http://Z\\374rich'")
                        .text())
                .contains("is not text");
    }

    @Test
    void aFullColdOrConfigurationDiskShowsInTheStatusAndTheMetrics() throws Exception {
        assumeTrue(run("unshare -Urm true").exitCode() == 0, "unshare can't make a mount namespace here");
        succeed("./clickledger init --out cluster --set data.dir=$PWD/data --set cold.dir=$PWD/cold/files"
                + " --set memory.heap=512m --set purpose=test --node 127.0.0.1:" + port);
        succeed("mkdir cold config && sed -i s/0.0.0.0/127.0.0.1/ cluster/node-1/node.properties");
        nodes.put(
                1,
                shell("""
                exec unshare -Urm sh -ec 'mount -t tmpfs -o size=8m small cold; mount -t tmpfs -o size=8m small config
                  cp cluster/node-1/* config; exec ./clickledger node --config config'
                """).redirectOutput(home.resolve("node-1.log").toFile()).start());
        awaitHealthy();
        succeed("./clickledger load --duration 1s --rate 100 --scale 0.001 --check 0 --dir cluster/admin");

        succeed("cd /proc/%d/cwd; for disk in cold config; do ! cat /dev/zero > $disk/ballast; done"
                .formatted(nodes.get(1).pid()));
        eventually()
                .untilAsserted(() -> assertThat(
                                run("./clickledger status --dir cluster/admin").text())
                        .contains("UNHEALTHY", "KiB left on its cold disk", "KiB left on its configuration disk"));
        assertThat(succeed("curl -sS --cacert cluster/admin/ca.pem https://127.0.0.1:" + port + "/metrics"))
                .contains("side_disk_low{disk=\"cold\"} 1", "side_disk_low{disk=\"config\"} 1");
    }

    private void start(int id, String configDir) throws Exception {
        succeed("sed -i s/0.0.0.0/127.0.0.1/ " + configDir + "/node.properties");
        nodes.put(
                id,
                shell("exec ./clickledger node --config " + configDir)
                        .redirectOutput(home.resolve("node-" + id + ".log").toFile())
                        .start());
    }

    private void awaitHealthy() throws Exception {
        if (!Files.exists(home.resolve("cluster/admin/founded"))) {
            succeed("./clickledger found --dir cluster/admin");
        }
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
        // Below a folder that doesn't exist, so no cache is made behind a test's back.
        shell.environment().put("XDG_CACHE_HOME", home.resolve("none/cache").toString());
        return shell;
    }
}
