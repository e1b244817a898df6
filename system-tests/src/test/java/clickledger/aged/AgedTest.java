package clickledger.aged;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.bench.rig.past.Fabricator;
import clickledger.bench.rig.past.Past;
import clickledger.bench.rig.past.Step;
import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.client.Verdict;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Real nodes on a fabricated past. */
@Execution(ExecutionMode.CONCURRENT)
class AgedTest {
    private static final Instant CREATED = Instant.parse("2026-01-01T06:15:00Z");
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @TempDir
    Path root;

    private LocalCluster cluster;
    private Past past;

    @AfterEach
    void stop() throws IOException {
        cluster.kill();
        new LocalDisk(root).delete("cluster");
    }

    /** The heap can't hold a line for each file, so whatever loads the whole manifest ends the node. */
    @Test
    void aYearOfFilesWithPositionsPastThirtyTwoBitsRebuildsBillsAndVerifies() throws IOException {
        fabricate(1, 365 + Past.FULL_REAL_DAYS, Past.FULL_SEGMENTS_PER_DAY);
        assertThat(past.archiveFiles()).isGreaterThan(365_000);
        assertThat(past.endPosition()).isGreaterThan(1L << 32);
        long segment = past.firstSegment(past.days()) - 20;
        Path locator = files(cluster.node(1)).resolve("ids-%010d.locator".formatted(segment));
        byte[] lost = Files.readAllBytes(locator);
        Files.delete(locator);

        start();

        assertThat(locator).hasBinaryContent(lost);
        try (ClickLedgerClient client = client()) {
            Attempt old = past.clicks(segment).getFirst();
            Attempt recent = past.clicks(past.firstSegment(past.days()) - 1).getFirst();
            Instant now = Instant.ofEpochMilli(past.endMs());
            Instant oldTime = Instant.ofEpochMilli(old.eventTimeMs());
            assertThat(List.of(
                            client.submit(new Click(recent.clickId(), 1, 1, now, Past.COST_MICROS, null)),
                            client.submit(new Click("new", 1, 1, now, Past.COST_MICROS, null)),
                            client.submit(new Verdict("v", old.clickId(), Verdict.Action.VOID, null, oldTime))))
                    .extracting(outcome -> outcome.join().status())
                    .containsExactly(Outcome.Status.DUPLICATE, Outcome.Status.ACCEPTED, Outcome.Status.ACCEPTED);

            String period = sealToday(client);

            JsonNode seal = client.get("/v1/periods/" + period);
            assertThat(seal.at("/recount/prior_period_clicks").asLong()).isEqualTo(-1);
            assertThat(seal.at("/recount/duplicates").asLong()).isOne();
            assertThat(seal.at("/recount/adjustments").asLong()).isZero();
            assertThat(client.get("/v1/periods/" + period + "/seal")
                            .at("/click_shards/0/cut_position")
                            .asLong())
                    .isEqualTo(past.endPosition() + 3);
            assertEverythingIsBilledOnce(client);
            Path export = root.resolve("export");
            clickledger("export --period " + period + " --dir", cluster.directory(), "--out", export)
                    .succeeded();
            clickledger("verify", export).succeeded();
        }
        assertServesAFileOverTwoGibibytes();
    }

    @Test
    void aNodeThatLostItsDiskCopiesAllDaysAndAllSealsAndSoDoesARestore() throws IOException {
        fabricate(3, 100, 2);
        start();
        LocalNode node = cluster.node(3);
        node.kill();
        new LocalDisk(node.directory()).delete("data");

        start();
        clickledger("status --wait --dir", cluster.directory()).succeeded();

        for (String shard : List.of("click-0", "control-0")) {
            List<String> sound = new LocalDisk(cluster.node(1).dataDir()).list(shard + "/files");
            assertThat(sound).anyMatch(name -> name.contains("2026-01-01"));
            assertThat(new LocalDisk(node.dataDir()).list(shard + "/files")).containsAll(sound);
        }
        cluster.node(1).kill();
        String period;
        try (ClickLedgerClient client = client()) {
            Attempt old = past.clicks(past.firstSegment(past.days() - 2) - 1).getFirst();
            Instant oldTime = Instant.ofEpochMilli(old.eventTimeMs());
            for (Verdict.Action action : List.of(Verdict.Action.VOID, Verdict.Action.RETRACT)) {
                client.submit(new Verdict("v", old.clickId(), action, null, oldTime))
                        .join();
            }
            period = sealToday(client);
            assertEverythingIsBilledOnce(client);
        }

        restoreFromABackup();
        Path export = root.resolve("export");
        clickledger("export --period " + period + " --dir", cluster.directory(), "--out", export)
                .succeeded();
        assertThat(export.resolve("SHA256SUMS")).content().contains("attempts_carried-");
        try (ClickLedgerClient client = client()) {
            assertEverythingIsBilledOnce(client);
        }
    }

    private void restoreFromABackup() throws IOException {
        Path backup = root.resolve("backup");
        Path restored = root.resolve("restored");
        clickledger("backup --dir", cluster.directory(), "--out", backup).succeeded();
        cluster.kill();
        clickledger(
                        "restore --nodes 1 --set memory.heap=128m --from",
                        backup,
                        "--dir",
                        restored,
                        "--port",
                        Ports.free())
                .succeeded();
        cluster = LocalCluster.open(restored);
        start();
    }

    private void assertEverythingIsBilledOnce(ClickLedgerClient client) {
        List<JsonNode> sealed = client.list("/v1/periods?limit=50", "periods")
                .filter(period -> period.has("seal_hash"))
                .toList();
        assertThat(sealed).hasSize(past.days() + 1);
        for (int day = 1; day < sealed.size(); day++) {
            assertThat(sealed.get(day).get("previous_seal_hash"))
                    .isEqualTo(sealed.get(day - 1).get("seal_hash"));
        }
        assertThat(sealed.stream()
                        .mapToLong(period -> period.get("clicks").asLong())
                        .sum())
                .isEqualTo(past.firstSegment(past.days()) * Past.CLICKS_PER_SEGMENT);
        List<JsonNode> invoices =
                client.list("/v1/advertisers/1/invoices?limit=70", "invoices").toList();
        assertThat(invoices.stream()
                        .mapToLong(invoice -> invoice.get("clicks").asLong())
                        .sum())
                .isEqualTo(past.firstSegment(past.days()));
        JsonNode old = invoices.get(invoices.size() - 10);
        assertThat(client.get("/v1/periods/" + old.get("period").asString() + "/invoices/1")
                        .get("number"))
                .isEqualTo(old.get("number"));
    }

    private void assertServesAFileOverTwoGibibytes() throws IOException {
        long farOffset = (1L << 31) + 12_345;
        try (RandomAccessFile sparse = new RandomAccessFile(
                files(cluster.node(1)).resolve("large.parquet").toFile(), "rw")) {
            sparse.seek(farOffset);
            sparse.write(new byte[] {1, 2, 3});
        }
        HttpURLConnection download =
                (HttpURLConnection) URI.create(cluster.urls().getFirst() + "/v1/archive/click-0/large.parquet")
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        download.setRequestProperty("Authorization", "Bearer " + cluster.token());
        try (InputStream body = download.getInputStream()) {
            body.skipNBytes(farOffset);
            assertThat(body.readAllBytes()).containsExactly(1, 2, 3);
        }
    }

    private String sealToday(ClickLedgerClient client) {
        int period = past.period(past.days());
        String name = BillingCalendar.name(period);
        await().atMost(PATIENCE).ignoreExceptions().until(() -> {
            client.postRepeatable(
                    "/v1/clock", Map.of("now", past.spec().calendar().cutMs(period)));
            return client.get("/v1/periods/" + name).has("seal_hash");
        });
        return name;
    }

    private void fabricate(int nodes, int days, int segmentsPerDay) throws IOException {
        Map<String, String> settings =
                Map.of("shards", "1", "memory.heap", "128m", "retention.hot", "1000d", "disk.reserve", "64m");
        cluster = LocalCluster.create(
                root.resolve("cluster"), Ports.free(), new LocalCluster.Shape(nodes, CREATED, settings));
        past = new Past(cluster.node(1).config().spec(), days, segmentsPerDay, Past.FULL_REAL_DAYS, 2);
        Step.runSideBySide(cluster.nodes().stream()
                .<Step>map(node -> () -> Fabricator.seed(past, node.config()))
                .toList());
    }

    private void start() throws IOException {
        cluster.start(QuickStart.NODE);
        cluster.awaitReady();
    }

    private ClickLedgerClient client() throws IOException {
        return ClusterOptions.of(cluster.directory()).client().open();
    }

    private static Path files(LocalNode node) {
        return node.dataDir().resolve("click-0/files");
    }
}
