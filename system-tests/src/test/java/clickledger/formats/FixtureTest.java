package clickledger.formats;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.verdict;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.LocalPorts;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the folders that each release wrote with {@code fixtures/write.sh}: one node with a sealed day, an open day
 * that is partly in checkpoints and partly in the logs, and a backup. Their admin tokens are good for nothing else.
 */
class FixtureTest {
    private static final Instant NOW = Instant.parse("2027-01-06T11:00:00Z");

    @TempDir
    Path folder;

    static List<String> releases() {
        return List.of("0.1.0", "0.2.0");
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aDataDirectoryOfAnyReleaseOpensAndGoesOn(String release) throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack(release), NOW)) {
            assertTheSealedDayIsUnchanged(cluster);
            List<Map<String, Object>> known = List.of(
                    click("first-7", 1, 1, NOW, 1), click("second-7", 1, 1, NOW, 1), click("tail-7", 1, 1, NOW, 1));
            assertThat(row(cluster.store("/v1/clicks", known), "duplicate")).isEqualTo("3");
            cluster.store("/v1/clicks", List.of(click("not-yet", 1, 1, NOW, 1)));
            cluster.store("/v1/verdicts", List.of(verdict("v", "first-1", "retract")));

            // 200 and 100 clicks; one of them void; one more that a void had waited for; one reinstated from before.
            assertThat(row(sealTheOpenDay(cluster), "clicks", "cost_micros")).isEqualTo("300 " + 300 * 12_345);
            Path files = folder.resolve("node-1/data/click-0/files");
            eventually().untilAsserted(() -> assertThat(files).isDirectoryNotContaining("glob:**.rows"));
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aBackupOfAnyReleaseIsRestored(String release) throws IOException {
        unpack(release);
        Path restored = folder.resolve("restored");
        clickledger(
                        "restore --nodes 1 --set memory.heap=512m --from",
                        folder.resolve("backup"),
                        "--dir",
                        restored,
                        "--port",
                        Ports.free())
                .succeeded();

        try (ManualCluster cluster = new ManualCluster(LocalCluster.open(restored), NOW)) {
            assertTheSealedDayIsUnchanged(cluster);
            clickledger("gap --accept", NOW, "--dir", restored).succeeded();
            assertThat(row(sealTheOpenDay(cluster), "clicks")).isEqualTo("200");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"config/cluster.def", "data/disk.label", "data/click-0/identity", "data/ledger-0/checkpoint"})
    void aNewerFormatIsRefusedByNameAndLeftAsItIs(String name) throws IOException {
        LocalNode node = unpack(releases().getLast()).node(1);
        Path file = node.directory().resolve(name);
        byte[] newer = raiseFormat(file);

        try {
            eventually()
                    .until(() -> complaints(node).contains(file + " has format 99, which needs a newer clickledger"));
            assertThat(file).hasBinaryContent(newer);
        } finally {
            node.kill();
        }
    }

    @Test
    void aNewerBackupIsRefusedByName() throws IOException {
        unpack(releases().getLast());
        raiseFormat(folder.resolve("backup/000001.snapshot"));

        assertThat(clickledger("restore --from", folder.resolve("backup"), "--dir", folder.resolve("restored"))
                        .err())
                .contains("000001.snapshot has format 99, which needs a newer clickledger")
                .hasLineCount(1);
    }

    /** Starts the node unless it has been started, and gives what it or its launcher has said. */
    private static String complaints(LocalNode node) {
        try {
            if (!Files.exists(node.logFile())) {
                node.start(Launch.PLAIN);
            }
            return Files.readString(node.logFile());
        } catch (IOException | UncheckedIOException e) {
            return e.getMessage();
        }
    }

    private void assertTheSealedDayIsUnchanged(ManualCluster cluster) throws IOException {
        Api api = cluster.node(1);
        assertThat(api.get("/v1/periods/2027-01-05/seal").text())
                .isEqualTo(Files.readString(folder.resolve("seal.json")));
        JsonNode invoices =
                JsonMapper.shared().readTree(folder.resolve("invoices.json")).required("invoices");
        String[] fields = {"number", "advertiser_id", "clicks", "cost_micros", "amount_due"};
        assertThat(Api.rows(api.read("/v1/periods/2027-01-05/invoices").required("invoices"), fields))
                .hasSize(3)
                .isEqualTo(Api.rows(invoices, fields));
        assertThat(Api.rows(api.list("/v1/tokens", "tokens", 10), "name")).contains("books");
    }

    private static JsonNode sealTheOpenDay(ManualCluster cluster) {
        cluster.setClock(NOW.plus(Duration.ofDays(1)));
        JsonNode period = cluster.awaitSeal("2027-01-06");
        assertThat(row(period.required("recount"), "adjustments")).isEqualTo("0");
        return period;
    }

    /** These files begin with a CRC-32C of the rest, and then their format. */
    private static byte[] raiseFormat(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(Integer.BYTES, 99);
        CRC32C crc = new CRC32C();
        crc.update(content.array(), Integer.BYTES, content.capacity() - Integer.BYTES);
        Files.write(file, content.putInt(0, (int) crc.getValue()).array());
        return content.array();
    }

    private LocalCluster unpack(String release) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("/fixtures/" + release + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(folder.resolve(entry.getName()));
                } else {
                    Files.copy(zip, folder.resolve(entry.getName()));
                }
            }
        }
        int port = Ports.free();
        Files.writeString(folder.resolve("node-1/config/node.properties"), """
                node.id=1
                data.dir=../data
                http.listen=127.0.0.1:%d
                peer.listen=127.0.0.1:%d
                memory.heap=512m
                """.formatted(
                        LocalPorts.httpPort(port, 1), LocalPorts.peerPort(port, 1)));
        return LocalCluster.open(folder);
    }
}
