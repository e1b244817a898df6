package clickledger.backup;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.LocalDisk;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Backs up a cluster that has sealed one day and is taking the next day's clicks, destroys it, and restores it. */
@StartsFirst
class BackupAndRestoreTest {
    /** Clicks that the old cluster confirmed while its clock stood at a time. */
    private record Confirmed(Instant at, List<Map<String, Object>> clicks) {}

    private static final String SEALED_DAY = "2027-01-05";
    private static final String OPEN_DAY = "2027-01-06";
    private static final Instant FIRST_NOON = Instant.parse(SEALED_DAY + "T12:00:00Z");
    private static final int ADVERTISERS = 12;
    private static final int CLICKS = 100;
    private static final long COST = 12_345;
    private static final List<String> SEALED_READS = List.of(
            "/v1/periods/" + SEALED_DAY,
            "/v1/periods/" + SEALED_DAY + "/seal",
            "/v1/periods/" + SEALED_DAY + "/invoices",
            "/v1/periods/" + SEALED_DAY + "/invoices/1");
    /** Each of these has one click on the sealed day, which rules void and reinstate while the backup runs. */
    private static final List<Integer> RULED_ADVERTISERS =
            IntStream.range(100, 120).boxed().toList();

    private static final int RULES_AT_ONCE = 5;
    private static final List<Confirmed> CONFIRMED = new ArrayList<>();

    @TempDir
    static Path folder;

    private static Path backups;
    private static List<String> sealedAnswers;
    private static String oldClusterId;
    private static String financeToken;
    private static List<JsonNode> oldRules;
    private static List<JsonNode> oldEntries;
    private static JsonNode firstBackup;
    private static JsonNode lastBackup;
    private static Instant end;

    @BeforeAll
    static void backUpUnderLoad() throws IOException {
        backups = folder.resolve("backups");
        try (ManualCluster old = new ManualCluster(
                folder.resolve("old"), FIRST_NOON.toString(), Map.of("shards", "2", "segment.rows", "1000"))) {
            for (int i = 0; i < 30; i++) {
                old.store("/v1/clicks", clicks("first-" + i, FIRST_NOON));
            }
            old.store(
                    "/v1/clicks",
                    RULED_ADVERTISERS.stream()
                            .map(id -> click("ruled-" + id, id, 1, FIRST_NOON, COST))
                            .toList());
            old.setClock(FIRST_NOON.plus(Duration.ofDays(1)));
            old.awaitSeal(SEALED_DAY);
            sealedAnswers = read(old.node(1));
            assertThat(sealedAnswers).allMatch(answer -> answer.startsWith("200 "));
            oldClusterId = old.node(1).read("/v1/status").required("cluster_id").asString();
            financeToken = old.node(1)
                    .post("/v1/tokens", Map.of("name", "books", "role", "finance"))
                    .json()
                    .required("token")
                    .asString();
            clickledger("token create leaked --role ingest --dir", old.local().directory())
                    .succeeded();
            firstBackup = backUp(old);
            clickledger("token revoke leaked --dir", old.local().directory()).succeeded();
            CompletableFuture<JsonNode> running = CompletableFuture.supplyAsync(() -> backUp(old));
            for (int rule = 1; !running.isDone(); rule++) {
                changeRules(old, rule);
                sendAndTick(old);
            }
            lastBackup = running.join();
            oldRules = old.node(1).list("/v1/rules", "rules", 1000);
            sendAndTick(old);
            end = old.now();
            old.publish();
            oldEntries = entries(old.node(1));
        }
    }

    @Test
    void theRestoredClusterHasTheSamePastAndSealsExactlyOnceItsGapIsAccepted() throws IOException {
        Path directory = folder.resolve("new");
        clickledger("restore --set memory.heap=512m --from", backups, "--dir", directory, "--port", Ports.free())
                .succeeded();
        String through = lastBackup.required("complete_through").asString();

        try (ManualCluster restored = new ManualCluster(LocalCluster.open(directory), end)) {
            Api api = restored.node(1);
            assertThat(api.read("/v1/status").required("cluster_id").asString()).isNotEqualTo(oldClusterId);
            eventually()
                    .untilAsserted(() -> assertThat(
                                    api.as(financeToken).get("/v1/whoami").text())
                            .contains("503", "token accept"));
            assertThat(clickledger("token list --dir", directory).succeeded().out())
                    .containsPattern("books .* suspended");
            clickledger("token accept --dir", directory).succeeded();
            assertThat(clickledger("token list --dir", directory).succeeded().out())
                    .doesNotContain("suspended");
            eventually()
                    .untilAsserted(() -> assertThat(read(api.as(financeToken))).isEqualTo(sealedAnswers));

            restored.setClock(end);
            // This cluster's time is before the cut, but the old one's may have leapt.
            assertThat(clickledger("gap --dir", directory).succeeded().out())
                    .contains("such invoices for " + OPEN_DAY + ".", "issued for " + OPEN_DAY + " or later");
            long voidedByRules = assertRulesAgreeWithTheirVoids(api, Instant.parse(through));
            sendEverythingAgain(restored, Instant.parse(through));
            voidAClickOfTheSealedDay(restored);
            replaceADisk(restored);
            restored.setClock(FIRST_NOON.plus(Duration.ofDays(2)));
            restored.publish();
            assertThat(row(api.read("/v1/periods/" + OPEN_DAY), "state")).isEqualTo("closing");
            assertThat(api.read("/v1/periods/" + OPEN_DAY)
                            .required("waiting_for")
                            .toString())
                    .contains(through);

            assertThat(clickledger("gap --dir", directory).succeeded().out())
                    .contains(oldClusterId, "--accept " + through, "such invoices for " + OPEN_DAY + ", 2027-01-07.");
            assertThat(clickledger("gap --accept", end.plusSeconds(1), "--dir", directory)
                            .exitCode())
                    .isOne();
            clickledger("gap --accept", through, "--dir", directory).succeeded();

            JsonNode period = restored.awaitSeal(OPEN_DAY);
            assertThat(period.required("clicks").asLong())
                    .isEqualTo((long) CONFIRMED.size() * CLICKS - 1 - voidedByRules);
            assertThat(row(period.required("recount"), "adjustments")).isEqualTo("0");
            eventually().untilAsserted(() -> assertNoIdNamesTwoEntries(api));
            assertThat(row(api.read("/v1/periods/" + SEALED_DAY + "/invoices/1"), "series"))
                    .isEqualTo(oldClusterId.substring(0, 8));
            assertThat(row(api.read("/v1/periods/" + OPEN_DAY + "/invoices/1"), "series"))
                    .isEqualTo(row(api.read("/v1/gap"), "series"))
                    .isNotEqualTo(oldClusterId.substring(0, 8));
            for (String day : List.of(SEALED_DAY, OPEN_DAY)) {
                clickledger("export --period", day, "--dir", directory, "--out", folder.resolve(day))
                        .succeeded();
            }
            assertThat(clickledger("verify", folder.resolve(SEALED_DAY), folder.resolve(OPEN_DAY))
                            .succeeded()
                            .out())
                    .contains(OPEN_DAY + " follows a restore: it lacks whatever cluster " + oldClusterId
                            + " confirmed from " + through)
                    .doesNotContain(SEALED_DAY + " follows");
            assertThat(clickledger("backup --dir", directory, "--out", backups).err())
                    .contains("another cluster");
            assertThat(clickledger("backup --dir", directory, "--out", folder.resolve(OPEN_DAY))
                            .err())
                    .contains("which no backup wrote");
            assertThat(clickledger(
                                    "backup --dir",
                                    directory,
                                    "--out",
                                    restored.local().node(2).dataDir())
                            .err())
                    .contains("which no backup wrote");
            clickledger("verify", folder.resolve(OPEN_DAY)).succeeded();
            assertThat(clickledger("restore --from", backups, "--dir", directory)
                            .err())
                    .contains("holds a cluster already");
            assertThat(logs(restored.local()))
                    .contains("GET /v1/archive/{shard}/{name} by admin answered 200: name attempts-click-0");
            assertThat(logs(LocalCluster.open(folder.resolve("old"))))
                    .contains("GET /v1/backup/shards/{shard}/files/{name} by admin answered 200");
        }
    }

    private static void assertNoIdNamesTwoEntries(Api api) {
        Map<String, JsonNode> lost = new TreeMap<>();
        oldEntries.forEach(entry -> lost.put(row(entry, "entry_id"), entry));
        String series = row(api.read("/v1/gap"), "series");
        for (JsonNode entry : entries(api)) {
            String id = row(entry, "entry_id");
            JsonNode old = lost.remove(id);
            if (old == null) {
                assertThat(id).endsWith("-" + series);
            } else {
                assertThat(entry).isEqualTo(old);
            }
            assertThat(api.read(explanationOf(entry)).required("entry")).isEqualTo(entry);
        }
        assertThat(lost.size()).isBetween(1, oldEntries.size() - 1);
        assertThat(lost.values())
                .allMatch(entry -> api.get(explanationOf(entry)).status() == 404);
    }

    private static String explanationOf(JsonNode entry) {
        return "/v1/advertisers/" + row(entry, "advertiser_id") + "/ledger/" + row(entry, "entry_id");
    }

    private static List<JsonNode> entries(Api api) {
        return api.list("/v1/advertisers/1/ledger", "entries", 1000);
    }

    @Test
    void aLaterBackupCopiesOnlyWhatIsNew() throws IOException {
        long filesCopied = firstBackup.required("copied_files").asLong()
                + lastBackup.required("copied_files").asLong();

        try (Stream<Path> files = Files.walk(backups)) {
            List<Path> firstDay = files.filter(file -> file.toString().contains("manifest-" + SEALED_DAY))
                    .toList();
            assertThat(firstDay)
                    .hasSize(2)
                    .allSatisfy(file -> assertThat(Files.getLastModifiedTime(file))
                            .isLessThanOrEqualTo(Files.getLastModifiedTime(backups.resolve("000001.snapshot"))));
        }
        assertThat(filesCopied)
                .isGreaterThan(firstBackup.required("copied_files").asLong());
    }

    @Test
    void separateMachinesAreEachSeededFromTheSnapshotThatInitChose(@TempDir Path out) throws IOException {
        Path cluster = out.resolve("cluster");
        clickledger(
                        "init --node a.example,b.example,c.example --snapshot 000001 --from-backup",
                        backups,
                        "--set",
                        "data.dir=" + out.resolve("data"),
                        "--out",
                        cluster)
                .succeeded();

        Command restore = clickledger("restore --json --from", backups, "--config", cluster.resolve("node-2"))
                .succeeded();

        assertThat(row(restore.lastLineAsJson(), "snapshot", "complete_through"))
                .isEqualTo(row(firstBackup, "snapshot", "complete_through"));
        NodeConfig config = NodeConfig.read(cluster.resolve("node-2"));
        assertThat(config.dataDir().resolve("ledger-1/checkpoint")).exists();
        assertThat(config.spec().hashKey())
                .isEqualTo(NodeConfig.read(folder.resolve("old/node-1/config"))
                        .spec()
                        .hashKey());
        assertThat(clickledger(
                                "init --node a.example --set shards=5 --from-backup",
                                backups,
                                "--out",
                                out.resolve("other"))
                        .err())
                .contains("shards comes from the backup");
    }

    @Test
    void aDamagedBackupIsRefusedByNameAndTheRestoreCanBeRepeated(@TempDir Path out) throws IOException {
        Path file = newestArchiveFile();
        byte[] sound = damage(file);
        try {
            Command restore =
                    clickledger("restore --from", backups, "--dir", out.resolve("new"), "--port", Ports.free());

            assertThat(restore.exitCode()).isOne();
            assertThat(restore.err()).contains(file + " is damaged");
            try {
                assertThat(clickledger("local up --only 1 --dir", out.resolve("new"))
                                .err())
                        .contains("a restore that has not finished");
            } finally {
                LocalCluster.open(out.resolve("new")).kill();
            }
        } finally {
            Files.write(file, sound);
        }
        clickledger("restore --nodes 1 --from", backups, "--dir", out.resolve("new"), "--port", Ports.free())
                .succeeded();
        assertThat(LocalCluster.open(out.resolve("new")).nodes()).hasSize(1);
        assertThat(clickledger("restore --from", backups, "--dir", folder.resolve("old"))
                        .err())
                .contains("holds a cluster already");
    }

    @Test
    void theNextBackupMendsRotAndARestoreGoesOnWithoutASealedDaysFile(@TempDir Path out) throws IOException {
        Path own = out.resolve("backups");
        Instant later = FIRST_NOON.plus(Duration.ofDays(3));
        Path file;
        try (ManualCluster old = new ManualCluster(out.resolve("old"), FIRST_NOON.toString(), Map.of("shards", "1"))) {
            old.store("/v1/clicks", clicks("first", FIRST_NOON));
            old.setClock(later);
            old.awaitSeal("2027-01-07");
            Object[] arguments = {own, "--dir", old.local().directory()};
            clickledger("backup --out", arguments).succeeded();
            file = archiveFiles(own).getFirst();
            byte[] sound = damage(file);

            assertThat(clickledger("backup --out", arguments).succeeded().err()).contains("check its disk");
            assertThat(file).hasBinaryContent(sound);
        }
        damage(file);
        String name = file.getFileName().toString().replaceFirst(".*attempts", "attempts");

        Command restore = clickledger("restore --json --from", own, "--dir", out.resolve("new"), "--port", Ports.free())
                .succeeded();

        assertThat(restore.lastLineAsJson().required("lost_files").valueStream().map(JsonNode::asString))
                .containsExactly("click-0/" + name);
        try (ManualCluster restored = new ManualCluster(LocalCluster.open(out.resolve("new")), later)) {
            assertThat(restored.awaitSeal(SEALED_DAY).required("clicks").asInt())
                    .isEqualTo(CLICKS);
            restored.store("/v1/clicks", clicks("new", later));
            eventually()
                    .until(() -> clickledger("status --dir", out.resolve("new"))
                            .out()
                            .contains(name));

            Command backup = clickledger("backup --out", out.resolve("next"), "--dir", out.resolve("new"));
            assertThat(backup.exitCode()).isOne();
            assertThat(backup.err()).contains("snapshot 000001 was taken", name);

            clickledger(
                            "gap --dir",
                            out.resolve("new"),
                            "--accept",
                            restore.lastLineAsJson()
                                    .required("complete_through")
                                    .asString())
                    .succeeded();
            restored.setClock(later.plus(Duration.ofDays(1)));
            assertThat(restored.awaitSeal("2027-01-08").required("clicks").asInt())
                    .isEqualTo(CLICKS);
        }
    }

    private static Path newestArchiveFile() throws IOException {
        return archiveFiles(backups).getLast();
    }

    /** Of the first click shard, oldest first. */
    private static List<Path> archiveFiles(Path backup) throws IOException {
        try (Stream<Path> files = Files.list(backup.resolve("click-0"))) {
            return files.filter(file -> file.toString().contains("attempts-"))
                    .sorted(Comparator.comparing(file -> file.toString().replaceFirst(".*attempts-", "")))
                    .toList();
        }
    }

    @Test
    void soCanOneThatEndedWhileItWroteTheNodesFolders(@TempDir Path out) throws IOException {
        Path obstacle = Files.createDirectory(out.resolve("admin.token.draft"));
        int port = Ports.free();
        assertThat(restoreInto(out, port).exitCode()).isOne();
        assertThat(out.resolve("node-1/config")).exists();
        Files.delete(obstacle);

        Path used = Files.createDirectory(out.resolve("node-1/data"));
        assertThat(restoreInto(out, port).err()).contains("holds nodes' folders");
        Files.delete(used);

        restoreInto(out, port).succeeded();
    }

    @Test
    void aDamagedBackupLeavesAnEarlierRestoreWhole(@TempDir Path out) throws IOException {
        int port = Ports.free();
        restoreInto(out, port).succeeded();

        // A checkpoint lists the first, which names the second.
        for (String name : List.of("manifest-" + SEALED_DAY, "attempts-click-0-0000000000")) {
            assertDamageChangesNothing(out, name, backups, "--dir", out, "--port", port);
            assertARepeatKeepsItsFiles(out.resolve("node-1"), name);
        }

        Path data = out.resolve("data");
        clickledger("restore --from", backups, "--config", initAnotherCluster(out.resolve("first"), data))
                .succeeded();
        for (String name : List.of("manifest-" + SEALED_DAY, "attempts-click-0-0000000000")) {
            // It would keep a sound copy of that very file.
            Files.delete(fileIn(data.resolve("click-0"), name));
            Path config = initAnotherCluster(out.resolve(name), data);
            assertDamageChangesNothing(data, name, backups, "--config", config);
        }
    }

    private static void assertARepeatKeepsItsFiles(Path node, String name) throws IOException {
        Path files = node.resolve("data/click-0/files");
        Map<Path, Integer> restored = hashesOfFiles(files);
        Path file = backedUp(name);
        byte[] sound = damage(file);
        try {
            clickledger("restore --from", backups, "--config", node.resolve("config"))
                    .succeeded();
        } finally {
            Files.write(file, sound);
        }

        assertThat(hashesOfFiles(files)).as("the files after a repeat").isEqualTo(restored);
    }

    private static Path initAnotherCluster(Path out, Path data) {
        clickledger("init --node 127.0.0.1 --set=data.dir=" + data + " --from-backup", backups, "--out", out)
                .succeeded();
        return out.resolve("node-1");
    }

    private static void assertDamageChangesNothing(Path out, String name, Object... arguments) throws IOException {
        Map<Path, Integer> restored = hashesOfFiles(out);
        Path file = backedUp(name);
        byte[] sound = damage(file);
        try {
            Command restore = clickledger("restore --nodes 1 --from", arguments);
            assertThat(restore.exitCode()).isOne();
            assertThat(restore.err()).contains(file + " is damaged");
        } finally {
            Files.write(file, sound);
        }

        assertThat(hashesOfFiles(out)).as("the earlier restore").isEqualTo(restored);
        clickledger("restore --nodes 1 --from", arguments).succeeded();
    }

    private static Path backedUp(String name) throws IOException {
        return fileIn(backups, name);
    }

    private static Path fileIn(Path directory, String name) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(each ->
                            each.toString().contains(name) && !each.toString().contains("/.work/"))
                    .findAny()
                    .orElseThrow();
        }
    }

    /** Returns what the file held. */
    private static byte[] damage(Path file) throws IOException {
        byte[] sound = Files.readAllBytes(file);
        byte[] damaged = sound.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(file, damaged);
        return sound;
    }

    private static Map<Path, Integer> hashesOfFiles(Path directory) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                hashes.put(directory.relativize(file), Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    @Test
    void aRefusedRestoreChangesNothing(@TempDir Path out) throws IOException {
        int port = Ports.free();
        assertThat(restoreInto(out, 0).err()).contains("cannot place");
        assertThat(out).isEmptyDirectory();

        restoreInto(out, port).succeeded();
        String token = LocalCluster.open(out).token();
        assertThat(restoreInto(out, 0).err()).contains("cannot place");
        assertThat(LocalCluster.open(out).token()).isEqualTo(token);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin.token",
                "node-2/node.key",
                "node-1/notes",
                "node-1/config/lock",
                "node-1/data/notes",
                "node-1/data/click-0/log"
            })
    void aRestoreDeletesNoFileThatNoRestoreWrote(String name, @TempDir Path out) throws IOException {
        int port = Ports.free();
        restoreInto(out, port).succeeded();
        Path file = out.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "mine");

        assertThat(restoreInto(out, port).exitCode()).isOne();
        assertThat(file).hasContent("mine");
    }

    @Test
    void norAClusterThatWasPutWhereARestoreHadStopped(@TempDir Path out) throws IOException {
        int port = Ports.free();
        LocalCluster other = LocalCluster.create(out, port, new LocalCluster.Shape(1, null, Map.of()));
        String token = other.token();
        Files.createFile(out.resolve("restore.unfinished"));

        assertThat(restoreInto(out, port).err()).contains("holds a cluster already");
        assertThat(other.token()).isEqualTo(token);
    }

    private Command restoreInto(Path directory, int port) {
        return clickledger("restore --nodes 1 --from", backups, "--dir", directory, "--port", port);
    }

    @Test
    void aUrlIsNotTakenForAFolder() {
        Command backup = clickledger("backup --out gs://bucket/backups --dir", folder.resolve("old"));
        assertThat(backup.exitCode()).isEqualTo(2);
        assertThat(backup.err()).contains("a bucket's URL is s3://");
    }

    @Test
    void aClusterWhoseAdminTokenIsKeptElsewhereIsNotCreatedOver(@TempDir Path out) throws IOException {
        clickledger("restore --from", backups, "--dir", out, "--port", Ports.free())
                .succeeded();
        Files.delete(out.resolve("admin.token"));
        byte[] identity = Files.readAllBytes(out.resolve("node-1/config/cluster.def"));

        assertThat(clickledger("restore --from", backups, "--dir", out, "--port", Ports.free())
                        .err())
                .contains("no admin.token");
        assertThat(out.resolve("node-1/config/cluster.def")).hasBinaryContent(identity);
    }

    @Test
    void aDamagedSnapshotStopsNoBackupAndGoesWithItsFiles(@TempDir Path out) throws IOException {
        Path own = out.resolve("backups");
        try (ManualCluster cluster =
                new ManualCluster(out.resolve("cluster"), FIRST_NOON.toString(), Map.of("shards", "1"))) {
            for (int night = 1; night <= 3; night++) {
                cluster.store("/v1/clicks", clicks("night-" + night, cluster.now()));
                cluster.publish();
                clickledger("backup --dir", cluster.local().directory(), "--out", own)
                        .succeeded();
            }
            Files.write(own.resolve("ledger-0/1-00000000-only-of-the-first.run"), new byte[1]);
            for (String name : List.of("000001.snapshot", "000003.snapshot")) {
                byte[] bytes = Files.readAllBytes(own.resolve(name));
                bytes[bytes.length / 2] ^= 1;
                Files.write(own.resolve(name), bytes);
            }

            assertThat(clickledger("backup --keep 2 --dir", cluster.local().directory(), "--out", own)
                            .succeeded()
                            .err())
                    .contains("damaged snapshots: 000001, 000003");
        }

        assertThat(new BackupFolder(own).snapshots()).containsExactly("000002", "000004");
        assertThat(own.resolve("ledger-0/1-00000000-only-of-the-first.run")).doesNotExist();
        for (String name : List.of("000002", "000004")) {
            clickledger("restore --snapshot", name, "--from", own, "--dir", out.resolve(name), "--port", Ports.free())
                    .succeeded();
        }
    }

    @Test
    void aRestoreTellsWhichTokensItRevives(@TempDir Path out) throws IOException {
        Command restore =
                clickledger("restore --snapshot 000001 --from", backups, "--dir", out, "--port", Ports.free());

        assertThat(restore.succeeded().out())
                .contains("may have been revoked after that time: books, leaked.", "revoke them again: leaked.");
    }

    @Test
    void aNewFolderThatIsCopiedOverAnOldOneLeavesNothingOfTheOldClusterInUse(@TempDir Path out) throws IOException {
        Path directory = out.resolve("new");
        clickledger("restore --set memory.heap=512m --from", backups, "--dir", directory, "--port", Ports.free())
                .succeeded();
        List<LocalNode> nodes = LocalCluster.open(directory).nodes();
        for (LocalNode node : nodes) {
            try (Stream<Path> files = Files.list(folder.resolve("old/node-" + node.id() + "/config"))) {
                for (Path old : files.toList()) {
                    Path left = node.configDir().resolve(old.getFileName());
                    if (!Files.exists(left)) {
                        Files.copy(old, left);
                    }
                }
            }
        }
        // As an earlier release has left it.
        Path first = nodes.getFirst().configDir();
        Files.move(first.resolve("owner"), out.resolve("owner"));
        assertThat(clickledger("restore --from", backups, "--config", first).err())
                .contains("first.disks", "init");
        Files.move(out.resolve("owner"), first.resolve("owner"));

        try (ManualCluster restored = new ManualCluster(LocalCluster.open(directory), end)) {
            restored.store("/v1/clicks", clicks("after", end));
        }
        try (Stream<Path> files = Files.list(folder.resolve("old/node-1/config"))) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .filteredOn(name -> !name.matches("cluster.def|node.properties|lock|owner|.*draft"))
                    .contains("first.disks")
                    .allSatisfy(name -> assertThat(
                                    first.resolve("of-cluster-" + oldClusterId).resolve(name))
                            .exists());
        }
    }

    @Test
    void aSnapshotOfTheSameNumberFromAnotherFolderIsRefused(@TempDir Path out) throws IOException {
        clickledger(
                        "init --node a.example --snapshot 000001 --from-backup",
                        backups,
                        "--set",
                        "data.dir=" + out.resolve("data"),
                        "--out",
                        out.resolve("cluster"))
                .succeeded();
        Path otherSite = Files.createDirectory(out.resolve("other-site"));
        Files.copy(backups.resolve("000002.snapshot"), otherSite.resolve("000001.snapshot"));

        assertThat(clickledger("restore --from", otherSite, "--config", out.resolve("cluster/node-1"))
                        .err())
                .contains("is not the one that init chose");
    }

    @Test
    void nodesThatWereStartedBeforeTheirRestoreStillFoundTheCluster(@TempDir Path out) throws IOException {
        clickledger("restore --set memory.heap=512m --from", backups, "--dir", out, "--port", Ports.free())
                .succeeded();
        LocalCluster cluster = LocalCluster.open(out);
        NodeConfig first = cluster.node(1).config();
        NodeConfig second = cluster.node(2).config();
        List.of(first, second).forEach(BackupAndRestoreTest::emptyDataFolder);
        try (Node _ = Node.start(first, Node.Environment.REAL);
                Node _ = Node.start(second, Node.Environment.REAL)) {
            // They ask each other ten times a second.
            eventually().during(Duration.ofSeconds(3)).untilAsserted(() -> {
                for (NodeConfig node : List.of(first, second)) {
                    assertThat(FirstDisks.read(new LocalDisk(node.configDir()))
                                    .orElseThrow()
                                    .disks())
                            .hasSize(1);
                }
            });
        }

        emptyDataFolder(first);
        for (NodeConfig node : List.of(first, second, first)) {
            clickledger("restore --from", backups, "--config", node.configDir()).succeeded();
        }

        try (ManualCluster restored = new ManualCluster(cluster, end)) {
            eventually().untilAsserted(() -> assertThat(read(restored.node(1))).isEqualTo(sealedAnswers));
        }
        emptyDataFolder(first);
        assertThat(clickledger("restore --from", backups, "--config", first.configDir())
                        .err())
                .contains("too late");
    }

    private static void emptyDataFolder(NodeConfig node) {
        assertThatCode(() -> new LocalDisk(node.dataDir().getParent()).delete("data"))
                .doesNotThrowAnyException();
    }

    private static String logs(LocalCluster cluster) throws IOException {
        StringBuilder all = new StringBuilder();
        for (LocalNode node : cluster.nodes()) {
            all.append(Files.readString(node.logFile()));
        }
        return all.toString();
    }

    private static void changeRules(ManualCluster old, int rule) {
        Map<String, Object> terms = Map.of(
                "advertiser_id", RULED_ADVERTISERS.get(rule % RULED_ADVERTISERS.size()),
                "from", FIRST_NOON.toString(),
                "to", FIRST_NOON.plusSeconds(60).toString());
        eventually().until(() -> old.node(1).post("/v1/rules", terms).status() == 200);
        if (rule > RULES_AT_ONCE) {
            String path = "/v1/rules/" + (rule - RULES_AT_ONCE) + "/retract";
            eventually().until(() -> old.node(1).post(path, Map.of()).status() == 200);
        }
    }

    /** Returns how many clicks the rules keep void. */
    private static long assertRulesAgreeWithTheirVoids(Api api, Instant completeThrough) {
        List<JsonNode> rules = eventually()
                .until(
                        () -> api.list("/v1/rules", "rules", 1000),
                        all -> all.stream().allMatch(rule -> !row(rule, "state").matches("applying|retracting")));
        for (String act : List.of("created_at", "retracted_at")) {
            assertThat(idsOfRules(rules, act, completeThrough))
                    .as(act)
                    .isEqualTo(idsOfRules(oldRules, act, completeThrough));
        }
        List<JsonNode> standing =
                rules.stream().filter(rule -> !rule.hasNonNull("retracted_at")).toList();
        assertThat(standing)
                .isNotEmpty()
                .allMatch(rule -> row(rule, "voided_clicks").equals("1"));
        for (int advertiser : RULED_ADVERTISERS) {
            assertThat(api.read("/v1/clicks?click_id=ruled-" + advertiser + "&event_time=" + FIRST_NOON)
                            .required("void")
                            .asBoolean())
                    .as("the click of advertiser %d is void", advertiser)
                    .isEqualTo(standing.stream()
                            .anyMatch(rule -> row(rule, "advertiser_id").equals("" + advertiser)));
        }
        return standing.size();
    }

    private static List<String> idsOfRules(List<JsonNode> rules, String act, Instant before) {
        return rules.stream()
                .filter(rule ->
                        rule.hasNonNull(act) && Instant.parse(row(rule, act)).isBefore(before))
                .map(rule -> row(rule, "rule_id"))
                .toList();
    }

    /** What was confirmed before the gap must be known; the rest may be, and either way counts once. */
    private static void sendEverythingAgain(ManualCluster restored, Instant completeThrough) {
        assertThat(CONFIRMED).anyMatch(confirmed -> confirmed.at().isBefore(completeThrough));
        long lost = 0;
        for (Confirmed confirmed : CONFIRMED) {
            long accepted = restored.store("/v1/clicks", confirmed.clicks())
                    .required("accepted")
                    .asLong();
            assertThat(accepted == 0 || !confirmed.at().isBefore(completeThrough))
                    .as("knows the clicks of %s", confirmed.at())
                    .isTrue();
            lost += accepted;
        }
        assertThat(lost).isGreaterThanOrEqualTo(CLICKS);
    }

    private static void voidAClickOfTheSealedDay(ManualCluster restored) {
        Map<String, Object> verdict = Map.of(
                "verdict_id", "v", "click_id", "first-0-0", "action", "void", "event_time", FIRST_NOON.toString());
        assertThat(row(restored.store("/v1/verdicts", List.of(verdict)), "accepted"))
                .isEqualTo("1");
    }

    /** The newcomer must get the restored state, which is in no log. */
    private static void replaceADisk(ManualCluster restored) throws IOException {
        LocalNode node = restored.local().node(1);
        node.kill();
        Files.move(node.dataDir(), node.directory().resolve("lost-disk"));
        restored.startAll();
        assertThat(node.dataDir().resolve("click-0/files/manifest-" + SEALED_DAY + ".part"))
                .exists();
    }

    private static void sendAndTick(ManualCluster cluster) {
        List<Map<String, Object>> clicks = clicks("open-" + CONFIRMED.size(), cluster.now());
        cluster.store("/v1/clicks", clicks);
        CONFIRMED.add(new Confirmed(cluster.now(), clicks));
        cluster.setClock(cluster.now().plusSeconds(1));
    }

    private static List<Map<String, Object>> clicks(String prefix, Instant time) {
        return IntStream.range(0, CLICKS)
                .mapToObj(i -> click(prefix + "-" + i, 1 + i % ADVERTISERS, 1 + i % 7, time, COST))
                .toList();
    }

    private static JsonNode backUp(ManualCluster cluster) {
        return clickledger("backup --json --dir", cluster.local().directory(), "--out", backups)
                .succeeded()
                .lastLineAsJson();
    }

    private static List<String> read(Api api) {
        return SEALED_READS.stream()
                .map(path -> api.get(path).status() + " " + api.get(path).text())
                .toList();
    }
}
