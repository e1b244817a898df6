package clickledger.backup;

import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import clickledger.cli.local.LocalCluster;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.BucketUrl;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.Ports;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.profiles.internal.ProfileFileReader;
import tools.jackson.databind.JsonNode;

/** Backups in a real S3 server. */
class BucketTest {
    private static final int CLICKS = 100;
    private static final Duration OUTAGE = Duration.ofHours(40);

    private record Sent(List<Map<String, Object>> clicks, Instant confirmed) {}

    @TempDir
    Path folder;

    private final List<Sent> sent = new ArrayList<>();

    @Test
    void aLoadedClusterThatIsDestroyedComesBackFromTheBucketAloneAndBillsEveryClickOnce() throws IOException {
        try (Minio minio = new Minio(folder.resolve("minio"))) {
            String url = minio.url("bills/of/old");
            loadAndDestroy(minio, url);
            Path restored = folder.resolve("new");
            String through = clickledger("restore --json --from", url, "--dir", restored, "--port", Ports.free())
                    .succeeded()
                    .lastLineAsJson()
                    .required("complete_through")
                    .asString();
            Node.Environment later =
                    new Node.Environment(() -> Instant.now().plus(OUTAGE), Node.Environment.REAL.replicas());
            try (EmbeddedCluster cluster = new EmbeddedCluster(LocalCluster.open(restored), later)) {
                ClickLedgerClient client = cluster.client();
                List<Sent> backlog = sent.stream()
                        .filter(request -> !request.confirmed.isBefore(Instant.parse(through)))
                        .toList();
                assertThat(backlog).isNotEmpty().hasSizeLessThan(sent.size());
                Map<String, Object> live = new HashMap<>(sent.getFirst().clicks.getFirst());
                live.putAll(Map.of(
                        "click_id",
                        "live",
                        "event_time",
                        Instant.now().plus(OUTAGE).toString()));
                eventually()
                        .untilAsserted(() -> assertThat(new String(
                                        client.request("POST", "/v1/clicks", live)
                                                .body(),
                                        UTF_8))
                                .contains("cluster time"));
                assertThat(Instant.parse(client.get("/v1/clock").required("now").asString()))
                        .isBefore(Instant.now().plusSeconds(60));
                assertThat(clickledger("clock --confirm", Instant.now().plus(OUTAGE), "--dir", restored)
                                .err())
                        .contains("accept the gap");
                backlog.forEach(request -> store(client, request.clicks));
                String lostDay = LocalDate.ofInstant(Instant.now().plus(OUTAGE).minusSeconds(5), ZoneOffset.UTC)
                        .toString();
                assertThat(client.get("/v1/gap").required("superseded_periods").toString())
                        .contains(lostDay);
                clickledger("gap --accept", through, "--dir", restored).succeeded();
                assertThat(client.get("/v1/gap").required("superseded_periods").toString())
                        .contains(lostDay);
                clickledger("clock --confirm", Instant.now().plus(OUTAGE), "--dir", restored)
                        .succeeded();

                LocalDate last = LocalDate.ofInstant(sent.getLast().confirmed, ZoneOffset.UTC);
                eventually()
                        .until(() -> client.get("/v1/periods/" + last)
                                .required("state")
                                .asString()
                                .equals("sealed"));
                assertThat(client.list("/v1/periods?limit=100", "periods")
                                .mapToLong(period -> period.path("clicks").asLong(0))
                                .sum())
                        .isEqualTo((long) sent.size() * CLICKS);
            }
        }
    }

    private void loadAndDestroy(Minio minio, String url) throws IOException {
        Path old = folder.resolve("old");
        Map<String, String> settings =
                Map.of("shards", "2", "backup.url", url, "backup.interval", "2s", "backup.keep", "2");
        try (EmbeddedCluster cluster =
                new EmbeddedCluster(old, new LocalCluster.Shape(3, null, settings), Node.Environment.REAL)) {
            ClickLedgerClient client = cluster.client();
            sendUntilBackedUp(client);
            assertThat(new String(client.request("GET", "/metrics", null).body(), UTF_8))
                    .contains("clickledger_backup_complete_through_seconds");

            minio.kill();
            sendUntil(client, () -> Command.run(old, "status").out().contains("cannot use s3://bills/of/old/"));
            minio.start();
            for (int node = 1; node <= 3; node++) {
                cluster.stop(node);
                sendUntilBackedUp(client);
                cluster.start(node);
            }
            eventually()
                    .untilAsserted(() -> assertThat(
                                    Command.run(old, "status").succeeded().out())
                            .containsPattern("snapshot +\\d+ s old"));

            minio.kill();
            send(client);
        }
        minio.start();
    }

    @Test
    void theRoleForBackupsIsEnoughAndEachMistakeIsNamed() throws IOException {
        Path directory = folder.resolve("cluster");
        try (Minio minio = new Minio(folder.resolve("minio"));
                EmbeddedCluster cluster = new EmbeddedCluster(
                        directory, new LocalCluster.Shape(3, null, Map.of()), Node.Environment.REAL)) {
            send(cluster.client());
            JsonNode created = cluster.client().post("/v1/tokens", Map.of("name", "nightly", "role", "backup"));
            Path token = Files.writeString(
                    folder.resolve("token"), created.required("token").asString());
            String backup = "backup --dir " + directory + " --token-file " + token + " --out";

            assertThat(clickledger(backup, minio.url("bills/a/b/")).succeeded().out())
                    .contains("Snapshot 000001 in s3://bills/a/b/");
            assertThat(clickledger(backup, minio.url("bills/a")).err()).contains("holds b, which no backup wrote");
            assertThat(clickledger(backup, minio.url("nowhere/a")).err())
                    .contains("s3://nowhere/a/", "bucket does not exist");
            assertThat(clickledger(backup, minio.url("bills/c", "mistaken")).err())
                    .contains("signature")
                    .doesNotContain("mistaken");
            assertThat(clickledger(backup, "s3:/bills/c").err()).contains("s3://BUCKET/PREFIX");
            assertThat(clickledger(backup, minio.url("bills/c") + "&secret=hush")
                            .err())
                    .contains("secret is unknown")
                    .doesNotContain("hush");
            assertThat(clickledger("restore --dir", folder.resolve("new"), "--from", minio.url("bills/c"))
                            .err())
                    .contains("holds no finished backup");
        }
    }

    @Test
    void statusFailsWithNoSnapshotAndNamesEachNodeThatMayOnlyReadButRestartsCanGoOn() throws IOException {
        HttpServer readOnly = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        readOnly.createContext(
                "/",
                HttpHandlers.handleOrElse(
                        request -> request.getRequestMethod().equals("GET"),
                        HttpHandlers.of(200, new Headers(), "<ListBucketResult/>"),
                        HttpHandlers.of(403, new Headers(), "<Error><Message>only reads</Message></Error>")));
        readOnly.start();
        Path keys = Files.writeString(
                folder.resolve("keys"), "\uFEFF[default]\r\naws_access_key_id = a\r\naws_secret_access_key = b\r\n");
        String url =
                "s3://bills?endpoint=http://127.0.0.1:" + readOnly.getAddress().getPort() + "&credentials=" + keys;
        Path directory = folder.resolve("cluster");
        try (EmbeddedCluster _ = new EmbeddedCluster(
                directory,
                new LocalCluster.Shape(3, null, Map.of("shards", "1", "backup.url", url)),
                Node.Environment.REAL)) {
            Command.run(directory, "status", "--wait").succeeded();
            eventually()
                    .untilAsserted(
                            () -> assertThat(Command.run(directory, "status").out())
                                    .contains(
                                            "node 1: cannot use",
                                            "node 2: cannot use",
                                            "node 3: cannot use",
                                            "only reads",
                                            "no snapshot is known yet"));
            assertThat(Command.run(directory, "status").exitCode()).isOne();
        } finally {
            readOnly.stop(0);
        }
    }

    @Test
    void aRestoreSaysSoIfABackupDeletesItsSnapshot() throws IOException {
        Path directory = folder.resolve("cluster");
        Path backups = folder.resolve("backups");
        try (EmbeddedCluster cluster = new EmbeddedCluster(
                directory, new LocalCluster.Shape(3, null, Map.of("shards", "1")), Node.Environment.REAL)) {
            Runnable backUp = () -> {
                send(cluster.client());
                clickledger("backup --keep 1 --dir", directory, "--out", backups)
                        .succeeded();
            };
            backUp.run();
            Restore restore = Restore.of(new BackupFolder(backups), null, Map.of());
            backUp.run();
            ShardId shard = ShardId.click(0);
            Files.deleteIfExists(backups.resolve(restore.folder()
                    .pathOf(shard, restore.snapshot().of(shard).files().getFirst())));

            assertThatIOException()
                    .isThrownBy(() -> restore.check(List.of(shard)))
                    .withMessageContainingAll("has deleted snapshot 000001", "now has 000002");
        }
    }

    @Test
    void theSdkMayNotLogAMalformedLineOfCredentials() {
        assertThat(LoggerFactory.getLogger(ProfileFileReader.class).isWarnEnabled())
                .isFalse();
    }

    @Test
    void anObjectOfSeveralPartsAppearsWholeOrNotAtAll() throws IOException {
        byte[] piece = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(piece);
        try (Minio minio = new Minio(folder);
                S3BlobStore store = new S3BlobStore(BucketUrl.parse(minio.url("bills")))) {
            FileRef file;
            try (FileStore.Sink whole = store.create("a/whole");
                    FileStore.Sink abandoned = store.create("a/abandoned")) {
                for (int i = 0; i < 20; i++) {
                    whole.write(piece);
                    abandoned.write(piece);
                }
                file = whole.finish();
            }
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            store.download("a/whole", file, content);
            assertThat(content.size()).isEqualTo(20 * piece.length);
            assertThat(store.list("a")).containsExactly("whole");
            assertThat(store.list("a", "wh")).containsExactly("whole");
            assertThat(store.list("a", "x")).isEmpty();
            assertThat(store.sizeBytes("a/abandoned")).isEqualTo(-1);
            assertThat(store.putIfAbsent("first", new byte[] {1})).isTrue();
            assertThat(store.putIfAbsent("first", new byte[] {2})).isFalse();
        }
    }

    private void sendUntilBackedUp(ClickLedgerClient client) {
        send(client);
        Instant from = Instant.now();
        sendUntil(
                client,
                () -> client.get("/v1/health")
                        .at("/backup/complete_through")
                        .stringValueOpt()
                        .filter(time -> Instant.parse(time).isAfter(from))
                        .isPresent());
    }

    private void sendUntil(ClickLedgerClient client, BooleanSupplier condition) {
        eventually().until(() -> {
            send(client);
            return condition.getAsBoolean();
        });
    }

    private void send(ClickLedgerClient client) {
        List<Map<String, Object>> clicks = IntStream.rangeClosed(1, CLICKS)
                .mapToObj(i -> Map.<String, Object>of(
                        "click_id",
                        sent.size() + "-" + i,
                        "advertiser_id",
                        i,
                        "ad_id",
                        1,
                        "event_time",
                        Instant.now().toString(),
                        "cost_micros",
                        1000))
                .toList();
        store(client, clicks);
        sent.add(new Sent(clicks, Instant.now()));
    }

    private static void store(ClickLedgerClient client, List<Map<String, Object>> clicks) {
        int status = eventually()
                .ignoreExceptions()
                .until(() -> client.request("POST", "/v1/clicks", clicks).status(), code -> code != 503 && code != 429);
        assertThat(status).isEqualTo(200);
    }
}
