package clickledger.issues;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Confirmed clicks that only one node still holds. */
@Tag("faults")
class LostMachinesTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void aMachineThatIsPutBackWhileItsWitnessIsAwayErasesNoClick(int witness, int putBack) throws IOException {
        try (ManualCluster cluster = start()) {
            goOnWithoutTheWitness(cluster, putBack);
            bringBackTheWitness(cluster, witness);
            cluster.setClock(NOON.plus(Duration.ofDays(1)));

            assertThat(billed(cluster, "2027-02-01")).isEqualTo(900);
        }
    }

    @Test
    void clicksThatTheWitnessBringsAfterTheSealAreOnTheNextInvoice() throws IOException {
        try (ManualCluster cluster = start()) {
            goOnWithoutTheWitness(cluster, 1);
            cluster.setClock(NOON.plus(Duration.ofHours(20)));
            assertThat(billed(cluster, "2027-02-01")).isEqualTo(600);
            bringBackTheWitness(cluster, 2);
            cluster.setClock(NOON.plus(Duration.ofDays(2)));

            assertThat(billed(cluster, "2027-02-02")).isEqualTo(300);
        }
    }

    /** Without a false word it can't be removed, as {@link DiskInDoubtTest} shows. */
    @Test
    void aWitnessThatIsRemovedAfterAFalseWordKeepsItsClicksAndSaysSo() throws IOException {
        try (ManualCluster cluster = start()) {
            goOnWithoutTheWitness(cluster, 1);
            LocalNode witness = cluster.local().node(2);
            Command.run(cluster.local().directory(), "nodes", "add", "--no-wait")
                    .succeeded();
            Command.run(cluster.local().directory(), "nodes", "remove", "2").succeeded();
            Files.move(witness.directory().resolveSibling("removed-node-2"), witness.directory());

            witness.start(QuickStart.NODE);
            eventually().until(() -> Files.readString(witness.logFile()).contains("keep this disk"));

            assertThat(Files.readString(witness.logFile())).containsPattern("click-0 has .* later entries in its log");
            witness.kill();
            assertThat(holdsTheLostClicks(witness.dataDir())).isTrue();
        }
    }

    @Test
    void clicksThatAreTooOldToBillStayUntilTheyAreDiscarded() throws IOException {
        try (ManualCluster cluster = start()) {
            goOnWithoutTheWitness(cluster, 1);
            cluster.setClock(NOON.plus(Duration.ofDays(14).plusHours(1)));
            cluster.local().node(2).start(QuickStart.NODE);
            Path directory = cluster.local().directory();
            eventually().until(() -> Command.run(directory, "status").out().contains("node 2 has set aside rows"));

            Command resend = Command.run(directory, "set-aside", "resend");
            assertThat(resend.exitCode()).isOne();
            assertThat(resend.out()).contains("300 attempts were too old to bill");
            assertThat(Command.run(directory, "set-aside", "discard", "2", "7").err())
                    .contains("node 2 lists nothing with the id 7");
            JsonNode listed =
                    Command.run(directory, "set-aside", "list", "--json").lastLineAsJson();
            for (JsonNode item : listed.at("/nodes/1/report/items")) {
                Command.run(
                                directory,
                                "set-aside",
                                "discard",
                                "2",
                                item.get("id").asString())
                        .succeeded();
                assertThat(Path.of(item.get("folder").asString())).doesNotExist();
            }
            assertThat(Command.run(directory, "set-aside", "list").succeeded().out())
                    .contains("nothing is set aside");
        }
    }

    @Test
    void twoEmptiedDisksOfThreeAreFilledFromTheThird() throws IOException {
        try (ManualCluster cluster = start()) {
            cluster.store("/v1/clicks", clicks("a"));
            cluster.local().node(3).kill();
            // With one node down, the survivor must have all that came before.
            cluster.store("/v1/clicks", clicks("a"));
            List<LocalNode> emptied = cluster.local().nodes().subList(1, 3);
            emptied.forEach(LocalNode::kill);
            for (LocalNode node : emptied) {
                Files.move(node.dataDir(), folder.resolve("lost-" + node.id()));
                node.start(QuickStart.NODE);
            }
            for (LocalNode node : emptied) {
                eventually()
                        .ignoreExceptions()
                        .until(() -> cluster.node(node.id()).get("/v1/status").status() == 200);
            }

            for (LocalNode node : cluster.local().nodes()) {
                Files.createFile(node.dataDir().resolve("lost-disks-are-gone"));
            }
            eventually()
                    .atMost(Duration.ofSeconds(30))
                    .until(() -> cluster.local().nodes().stream().allMatch(LocalCluster::isReady));
            cluster.store("/v1/clicks", clicks("b"));
            cluster.setClock(NOON.plus(Duration.ofDays(1)));

            assertThat(billed(cluster, "2027-02-01")).isEqualTo(600);
        }
    }

    /** Only the witness is left with the clicks "b", and is down. */
    private void goOnWithoutTheWitness(ManualCluster cluster, int putBackId) throws IOException {
        LocalNode putBack = cluster.local().node(putBackId);
        LocalNode behind = cluster.local().node(3);
        cluster.store("/v1/clicks", clicks("a"));
        behind.kill();
        putBack.kill();
        copy(putBack.directory(), folder.resolve("image"));
        putBack.start(QuickStart.NODE);
        eventually().until(() -> LocalCluster.isReady(putBack));
        cluster.store("/v1/clicks", clicks("b"));
        cluster.local().kill();

        Files.move(putBack.directory(), folder.resolve("lost"));
        Files.move(folder.resolve("image"), putBack.directory());
        putBack.start(QuickStart.NODE);
        behind.start(QuickStart.NODE);
        // A false word, until the logs are open to hear it.
        eventually().until(() -> {
            Command.run(cluster.local().directory(), "nodes", "trust", "" + putBackId);
            return LocalCluster.isReady(putBack);
        });
        eventually().until(() -> LocalCluster.isReady(behind) && LocalCluster.isReady(putBack));
        eventually().until(() -> cluster.node(3).post("/v1/clicks", clicks("c")).status() == 200);
    }

    private static void bringBackTheWitness(ManualCluster cluster, int id) throws IOException {
        LocalNode node = cluster.local().node(id);
        node.start(QuickStart.NODE);
        eventually().until(() -> LocalCluster.isReady(node));
        Path directory = cluster.local().directory();
        String warning = "node " + id + " has set aside rows";
        eventually().until(() -> Command.run(directory, "status").out().contains(warning));
        assertThat(Command.run(directory, "set-aside", "list").succeeded().out())
                .containsPattern("click-0 +300 ");
        assertThat(Command.run(directory, "set-aside", "resend").succeeded().out())
                .contains("stored 300 rows again", "nothing is set aside");
        assertThat(Command.run(directory, "status").out()).doesNotContain(warning);
    }

    private static boolean holdsTheLostClicks(Path dataDir) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDir.resolve("click-0"))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("b-299")) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long billed(ManualCluster cluster, String period) {
        return cluster.awaitSeal(period).required("clicks").asLong();
    }

    private ManualCluster start() throws IOException {
        return new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of("shards", "1"));
    }

    private static List<Map<String, Object>> clicks(String prefix) {
        return IntStream.range(0, 300)
                .mapToObj(i -> click(prefix + "-" + i, 1, 1, NOON, 250_000))
                .toList();
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
