package clickledger.backup;

import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import clickledger.cli.local.LocalCluster;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.BucketUrl;
import clickledger.cluster.config.NodeConfig;
import clickledger.contract.Api;
import clickledger.faults.rig.Disks;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three real nodes, whose old days go to two real S3 servers. */
@StartsFirst
class OffloadTest {
    private static final String DAY = "2027-01-05";
    private static final Instant NOON = Instant.parse(DAY + "T12:00:00Z");
    private static final Instant LATER = NOON.plus(Duration.ofDays(68));

    /** Their file has several pieces. */
    private static final int OLD_CLICKS = 120_000;

    @TempDir
    Path folder;

    private final List<Click> recent = new ArrayList<>();
    private Path directory;
    private int exports;

    @Test
    void oldDaysLeaveTheColdFolderAndOutliveABucketANodeAndTheCluster() throws IOException {
        directory = folder.resolve("old");
        try (Minio near = new Minio(folder.resolve("near"));
                Minio far = new Minio(folder.resolve("far"))) {
            String url = near.url("bills/days");
            String mirror = far.url("bills/days");
            String backups = far.url("bills/backups");
            Map<String, String> settings = Map.of(
                    "shards",
                    "1",
                    "retention.hot",
                    "3d",
                    "cold.dir",
                    folder.resolve("cold").toString());
            List<JsonNode> answers;
            try (EmbeddedCluster cluster = new EmbeddedCluster(directory, NOON, settings, Node.Environment.REAL)) {
                age(cluster);
                answers = readOldDay(cluster.client());
                for (NodeConfig config : cluster.configs()) {
                    cluster.stop(config.nodeId());
                    Files.writeString(
                            config.configDir().resolve(NodeConfig.SETTINGS_FILE),
                            "offload.url=" + url + "\noffload.mirror=" + mirror + "\n",
                            StandardOpenOption.APPEND);
                    sendRecent(cluster.client());
                    cluster.start(config.nodeId());
                    Command.run(directory, "status", "--wait").succeeded();
                }
                eventually(() -> assertThat(copiesOfOldDay(directory, folder.resolve("cold")))
                        .isEmpty());
                awaitHealth();

                rebuildANodeWithoutBuckets(cluster, near, far);
                mendsAWrongCopy(url);
                namesALostFileUntilItIsPutBack(url, mirror);
                assertThat(readOldDay(cluster.client())).isEqualTo(answers);
                clickledger("backup --dir", directory, "--out", backups).succeeded();
                sendRecent(cluster.client());
            }
            near.kill();
            restoreAndReplay(backups, mirror, answers);
        }
    }

    /** A failed look at a bucket closes its client under the other threads. */
    @Test
    void aCallAfterTheCloseFailsLikeAnyOther() throws IOException {
        try (Minio minio = new Minio(folder)) {
            S3BlobStore store = new S3BlobStore(BucketUrl.parse(minio.url("bills")));
            store.close();
            assertThatIOException().isThrownBy(() -> store.get("any")).withMessageContaining("was closed");
        }
    }

    @Test
    void settingsThatCouldLeaveOneCopyAreRefused() {
        String url = "s3://bills/a?endpoint=http://127.0.0.1:1";
        assertThat(init("offload.url=" + url)).contains("must both be given");
        assertThat(init("offload.url=" + url, "offload.mirror=" + url.replace("/a", "/b")))
                .contains("different buckets");
        assertThat(init(
                        "offload.url=" + url,
                        "offload.mirror=" + url.replace("bills", "other"),
                        "backup.url=" + url.replace("/a", "/a/b")))
                .contains("backups are pruned");
    }

    private String init(String... settings) {
        return clickledger(
                        "init --node 127.0.0.1 --set " + String.join(" --set ", settings) + " --out",
                        folder.resolve("init-" + settings.length))
                .err();
    }

    private void age(EmbeddedCluster cluster) {
        Random random = new Random(1);
        cluster.client().submit(new Click("known", 2, 1, NOON, 1000, null));
        cluster.client().flush();
        cluster.client().submit(new Click("known", 2, 1, NOON, 2000, null));
        for (int i = 1; i < OLD_CLICKS; i++) {
            cluster.client()
                    .submit(new Click(
                            new UUID(random.nextLong(), random.nextLong()).toString(), 1, 1 + i % 5, NOON, 1000, null));
        }
        cluster.setClock(LATER);
        eventually(() -> assertThat(copiesOfOldDay(folder.resolve("cold"))).hasSize(3));
        eventually(() -> Command.run(directory, "status").succeeded());
    }

    private void rebuildANodeWithoutBuckets(EmbeddedCluster cluster, Minio near, Minio far) throws IOException {
        near.kill();
        far.kill();
        cluster.stop(3);
        Disks.empty(cluster.config(3).dataDir());
        cluster.start(3);
        sendRecent(cluster.client());
        Command.run(directory, "status", "--wait").succeeded();
        eventually(() -> assertThat(Command.run(directory, "status").out()).contains("cannot use s3://bills/days/"));
        eventually(() -> assertThat(new String(
                        cluster.client().request("GET", "/metrics", null).body(), UTF_8))
                .contains("clickledger_offload_failing 1"));
        near.start();
        far.start();
        // If its leader had yet to trim the day from its log, the node has written the file again. It deletes that
        // once a checkpoint has the day, and on a manual clock only a backup brings one about.
        clickledger("backup --dir", directory, "--out", folder.resolve("backup"))
                .succeeded();
        eventually(() -> assertThat(copiesOfOldDay(directory)).isEmpty());
        awaitHealth();
    }

    private void mendsAWrongCopy(String url) throws IOException {
        try (S3BlobStore store = new S3BlobStore(BucketUrl.parse(url))) {
            String key = "archive/" + store.list("archive").getFirst();
            byte[] sound = store.get(key).orElseThrow();
            assertThat(sound.length).isGreaterThan(1 << 20);
            store.put(key, new byte[100]);
            emptyCaches();

            exportAndVerify();

            eventually(() -> assertThat(Arrays.equals(store.get(key).orElseThrow(), sound))
                    .isTrue());
        }
    }

    private void namesALostFileUntilItIsPutBack(String url, String mirror) throws IOException {
        try (S3BlobStore near = new S3BlobStore(BucketUrl.parse(url));
                S3BlobStore far = new S3BlobStore(BucketUrl.parse(mirror))) {
            String name = near.list("archive").getFirst();
            byte[] sound = near.get("archive/" + name).orElseThrow();
            for (S3BlobStore store : List.of(near, far)) {
                store.delete("archive/" + name);
                store.delete(
                        "receipts/archive/" + store.list("receipts/archive").getFirst());
            }
            emptyCaches();
            LocalCluster local = LocalCluster.open(directory);
            assertThat(new Api(
                                    local.node(1).url(),
                                    Files.readString(directory.resolve("admin.token"))
                                            .strip())
                            .get("/v1/archive/click-0/" + name)
                            .status())
                    .isEqualTo(503);
            eventually(() ->
                    assertThat(Command.run(directory, "status").out()).contains("no sound copy is found of " + name));

            far.put("archive/" + name, sound);

            awaitHealth();
            assertThat(near.sizeBytes("archive/" + name)).isEqualTo(sound.length);
        }
    }

    /** A node that has a file in its cache would not ask the bucket. */
    private void emptyCaches() throws IOException {
        for (int node = 1; node <= 3; node++) {
            try (Stream<Path> cached = Files.list(directory.resolve("node-" + node + "/data/offload-cache"))) {
                for (Path entry : cached.toList()) {
                    Files.deleteIfExists(entry);
                }
            }
        }
    }

    /** The first bucket is lost with the cluster, and a new one takes its place. */
    private void restoreAndReplay(String backups, String mirror, List<JsonNode> answers) throws IOException {
        directory = folder.resolve("new");
        assertThat(clickledger("restore --from", backups, "--dir", directory).err())
                .contains("offload.url");
        try (Minio fresh = new Minio(folder.resolve("fresh"));
                S3BlobStore store = new S3BlobStore(BucketUrl.parse(fresh.url("bills")))) {
            clickledger(
                            "restore --from",
                            backups,
                            "--dir",
                            directory,
                            "--port",
                            Ports.free(),
                            "--set",
                            "offload.url=" + fresh.url("bills"),
                            "--set",
                            "offload.mirror=" + mirror)
                    .succeeded();
            assertThat(copiesOfOldDay(directory)).isEmpty();
            try (EmbeddedCluster cluster = new EmbeddedCluster(LocalCluster.open(directory), Node.Environment.REAL)) {
                ClickLedgerClient client = cluster.client();
                recent.forEach(client::submit);
                client.flush();
                clickledger("gap --accept", LATER, "--dir", directory).succeeded();
                cluster.setClock(LATER.plus(Duration.ofDays(2)));

                eventually(() -> assertThat(client.list("/v1/periods?limit=100", "periods")
                                .filter(period ->
                                        period.required("state").asString().equals("sealed"))
                                .mapToLong(period -> period.path("clicks").asLong(0))
                                .sum())
                        .isEqualTo(OLD_CLICKS + recent.size()));
                eventually(() -> assertThat(store.list("archive")).isNotEmpty());
                awaitHealth();
                assertThat(readOldDay(client)).isEqualTo(answers);
                exportAndVerify();
            }
        }
    }

    private static List<JsonNode> readOldDay(ClickLedgerClient client) {
        return Stream.of(
                        "/v1/advertisers/1/counts?from=" + NOON + "&to=" + NOON.plusSeconds(60),
                        "/v1/periods/" + DAY + "/invoices/2/lines/1/" + DAY,
                        "/v1/periods/" + DAY + "/conflicts")
                .map(client::get)
                .map(answer -> answer.required(answer.has("conflicts") ? "conflicts" : "windows")
                        .required(0))
                .toList();
    }

    private void exportAndVerify() {
        Path export = folder.resolve("export-" + exports++);
        clickledger("export --period", DAY, "--dir", directory, "--out", export).succeeded();
        clickledger("verify", export).succeeded();
    }

    private void sendRecent(ClickLedgerClient client) {
        for (int i = 0; i < 100; i++) {
            recent.add(new Click("recent-" + recent.size(), 3, 1, LATER, 1000, null));
            client.submit(recent.getLast());
        }
        client.flush();
    }

    private void awaitHealth() {
        eventually(() ->
                assertThat(Command.run(directory, "status").succeeded().out()).containsPattern("offloaded +up to"));
    }

    private static List<Path> copiesOfOldDay(Path... folders) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path top : folders) {
            try (Stream<Path> files = Files.walk(top)) {
                files.filter(file -> file.getFileName().toString().startsWith("attempts-click-0-0000000000-"))
                        .forEach(found::add);
            }
        }
        return found;
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(3))
                .pollInterval(Duration.ofMillis(500))
                .ignoreException(UncheckedIOException.class)
                .untilAsserted(assertion);
    }
}
