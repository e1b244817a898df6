package clickledger.formats;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.verdict;
import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.backup.Minio;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.BucketUrl;
import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the folders that each release wrote with {@code fixtures/write.sh}: one node with a sealed day, an open day
 * that is partly in checkpoints and partly in the logs, and a backup. Also opens the three-node clusters that
 * {@code fixtures/write-killed.py} killed, which says what each holds. {@code 0.1.0-then-0.2.0} is the first
 * release's folder after 0.2.0 ran on it and took a backup. {@code format-1} is of the builds with format version 1. Their tokens are good for nothing else.
 */
@StartsFirst
@ResourceLock(Fixture.BOOT_MARKS)
class FixtureTest {
    private static final Instant NOW = Instant.parse("2027-01-06T11:00:00Z");
    private static final long COST_MICROS = 12_345;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.4.1", "0.4.0", "0.3.0", "format-1", "0.2.0", "0.1.0-then-0.2.0"})
    void aDataDirectoryOfAnyReleaseOpensAndGoesOn(String release) throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack(release), NOW)) {
            assertTheSealedDayIsUnchanged(cluster);
            List<Map<String, Object>> known = List.of(
                    click("first-7", 1, 1, NOW, 1), click("second-7", 1, 1, NOW, 1), click("tail-7", 1, 1, NOW, 1));
            assertThat(row(cluster.store("/v1/clicks", known), "duplicate")).isEqualTo("3");
            cluster.store("/v1/clicks", List.of(click("not-yet", 1, 1, NOW, 1)));
            cluster.store("/v1/verdicts", List.of(verdict("v", "first-1", "retract")));

            // 200 and 100 clicks; one of them void; one more that a void had waited for; one reinstated from before.
            assertThat(row(sealTheOpenDay(cluster), "clicks", "cost_micros")).isEqualTo("300 " + 300 * COST_MICROS);
            assertOldRowsAreLookedUp(cluster);
            clickledger("backup --dir", folder, "--out", folder.resolve("backup"))
                    .succeeded();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.1.0-then-0.2.0"})
    void itsShardHandsIdsOverAndItsBackupsGoOn(String release) throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack(release), NOW)) {
            assertTheSealedDayIsUnchanged(cluster);

            clickledger("nodes shards 3 --dir", folder).succeeded();
            cluster.setClock(NOW.plusSeconds(1));
            clickledger("backup --dir", folder, "--out", folder.resolve("backup"))
                    .succeeded();
        }
        try (ManualCluster cluster = restore(NOW.plusSeconds(1))) {
            assertTheSealedDayIsUnchanged(cluster);
            assertThat(duplicates(cluster, "second", 200)).isEqualTo(200);
            assertThat(duplicates(cluster, "tail", 100)).isEqualTo(100);
            cluster.store("/v1/clicks", List.of(click("not-yet", 1, 1, NOW, 1)));
            cluster.store("/v1/verdicts", List.of(verdict("v", "first-1", "retract")));
            assertThat(row(sealTheOpenDay(cluster), "clicks", "cost_micros")).isEqualTo("300 " + 300 * COST_MICROS);
            assertThat(cluster.node(1).read("/v1/periods/2027-01-06/seal").required("click_shards"))
                    .hasSize(3);
        }
    }

    /** A cursor of the feed is good for ever, so the encoding of cursors is a stored format. */
    @Test
    void theFeedGoesOnFromACursorThat020Gave() throws IOException {
        String afterThree =
                "-a1xE79pY2x1c3RlcklkeCQwM2IzOTZiNS1lY2Q2LTQ3YmQtODUwZi1kNmMxMjczYjRkNWZpbmV4dFNoYXJkAGZwbGFjZXOB"
                        + "djAuMi4xLjMuaHVwODAuMS5qMjBiMjL_";
        try (ManualCluster cluster = new ManualCluster(unpack("0.2.0"), NOW)) {
            JsonNode page =
                    cluster.node(1).get("/v1/feed?limit=1&cursor=" + afterThree).json();
            assertThat(page.at("/entries/0/entry_id").stringValue()).isEqualTo("1-4-29985840-1");
        }
    }

    @Test
    void whatOnly010HasWrittenIsRefusedAndLeftAsItIs() throws IOException {
        LocalNode node = unpack("0.1.0").node(1);
        Map<Path, String> before = contentsOf(node.dataDir());

        node.start(QuickStart.NODE);

        eventually().until(() -> node.process().isEmpty());
        assertThat(node.logFile()).content().contains("written by 0.1.0", "run 0.2.0");
        assertThat(contentsOf(node.dataDir())).isEqualTo(before);
        Command restore =
                clickledger("restore --nodes 1 --from", folder.resolve("backup"), "--dir", folder.resolve("restored"));
        assertThat(restore.err()).contains("written by 0.1.0", "run 0.2.0");
        assertThat(folder.resolve("restored")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.1", "0.4.0", "0.3.0", "0.2.0"})
    void itsBackupIsRestored(String release) throws IOException {
        unpack(release);

        try (ManualCluster cluster = restore(NOW)) {
            assertTheSealedDayIsUnchanged(cluster);
            assertThat(row(sealTheOpenDay(cluster), "clicks")).isEqualTo("200");
        }
    }

    @Test
    void killedNodesWhoseTailsDifferKeepWhatWasConfirmedAndNothingElse() throws IOException {
        LocalCluster local = unpack("0.2.0-tails");
        // These two are a majority only if both logs are believed. Node 4 has the later term, and must replay each
        // roll.
        try (ManualCluster cluster = startWithout(2, local)) {
            assertTheSealedDayIsUnchanged(cluster);
            assertThat(rules(cluster)).containsExactly("2 mistaken retracted 20", "1 farm watching 40");
            assertThat(whoami(cluster, "books")).isEqualTo(200);
            assertThat(whoami(cluster, "edge")).isEqualTo(200);
            assertThat(whoami(cluster, "leaked")).isEqualTo(401);
            // From here on, the two nodes that had uncommitted tails are the majority.
            local.node(4).kill();

            Map<String, Integer> confirmed =
                    Map.of("first", 300, "second", 600, "farmed", 40, "tail", 4000, "more", 4000, "after", 300);
            confirmed.forEach((prefix, count) ->
                    assertThat(duplicates(cluster, prefix, count)).as(prefix).isEqualTo(count));
            assertThat(cluster.node(1).get("/v1/clicks?click_id=lost-1").status())
                    .isEqualTo(404);
            assertThat(duplicates(cluster, "lost", 60)).isZero();
            assertThat(duplicates(cluster, "unsure", 60)).isZero();
            assertTheWaitingVoidAndTheRuleStillHold(cluster);
            cluster.store("/v1/verdicts", List.of(verdict("v", "first-1", "retract")));
            assertThat(row(cluster.store("/v1/verdicts", List.of(verdict("v", "second-2", "void"))), "duplicate"))
                    .isEqualTo("1");

            // Second, less its void one; tail and more; honest; after; lost and unsure; one reinstated from before.
            long clicks = 599 + 8000 + 20 + 300 + 120 + 1;
            assertTheOpenDayBills(cluster, clicks);
            assertThat(IntStream.rangeClosed(1, 3)
                            .mapToLong(cluster.node(1)::clicksOf)
                            .sum())
                    .isEqualTo(299 + clicks);
            assertTheRollsStayedWhereTheyWere(cluster, folder.resolve("export"));
        }
    }

    @Test
    void aKilledClusterThatHadGrownKeepsItsCreditsBackfillsAndSumsBySource() throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack("0.4.0-grown"), NOW)) {
            clickledger("status --wait --dir", folder).succeeded();
            // The rest needs the node whose tail conflicted.
            cluster.local().node(3).kill();

            assertTheGrownClustersBackupIsThere(cluster);
            assertThat(duplicates(cluster, "tail", 4000)).isEqualTo(4000);
            assertThat(duplicates(cluster, "after", 300)).isEqualTo(300);
            assertThat(duplicates(cluster, "lost", 60)).isZero();
            assertIsBackfilled(cluster, "old", 30, "2027-01-03T12:00:00Z");

            // Second, less its void one; two backfills; tail; after; lost.
            assertTheOpenDayBills(cluster, 599 + 20 + 30 + 4000 + 300 + 60);
            assertThat(creditsOfTheOpenDay(cluster)).isEqualTo("2 170000");
            assertTheRollsStayedWhereTheyWere(cluster, folder.resolve("export"));
        }
    }

    @Test
    void aBackupOfAGrownClusterIsRestored() throws IOException {
        unpack("0.4.0-grown");

        try (ManualCluster cluster = restore(NOW)) {
            assertTheGrownClustersBackupIsThere(cluster);
            assertTheOpenDayBills(cluster, 600 + 20);
            assertThat(creditsOfTheOpenDay(cluster)).isEqualTo("1 -30000");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.1-mended", "format-4-mended"})
    void aKilledClusterOfFormatVersion4KeepsItsSeedsLinksAndMarkedCursors(String fixture) throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack(fixture), NOW)) {
            clickledger("status --wait --dir", folder).succeeded();
            // The rest needs the node whose tail conflicted, and the one that has noted a copy.
            cluster.local().node(2).kill();

            for (String prefix : List.of("first", "other", "second", "tail", "after")) {
                assertThat(duplicates(cluster, prefix, 300)).as(prefix).isEqualTo(300);
            }
            assertThat(duplicates(cluster, "lost", 60)).isZero();
            assertTheSealedDayIsUnchanged(cluster);

            // Other; second, less the one whose void a link decided; tail; after; lost.
            assertTheOpenDayBills(cluster, 300 + 299 + 300 + 300 + 60);
            assertTheReaderGoesOn(cluster, "feed.json", "/v1/feed?limit=10000", "entries");
            assertTheReaderGoesOn(cluster, "spend.json", "/v1/spend?day=2027-01-05&limit=10000", "ads");
            assertTheRollsStayedWhereTheyWere(cluster, folder.resolve("export"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.4.1-mended", "format-4-mended"})
    void aPrunedBucketWithNumberedFilesIsRestored(String fixture) throws IOException {
        unpack(fixture);

        try (Minio minio = new Minio(folder.resolve("minio"))) {
            String url = minio.url("bills");
            Path objects = folder.resolve("bucket");
            try (S3BlobStore bucket = new S3BlobStore(BucketUrl.parse(url));
                    Stream<Path> files = Files.walk(objects)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    bucket.put(objects.relativize(file).toString(), Files.readAllBytes(file));
                }
            }
            try (ManualCluster cluster = restore(url, NOW)) {
                assertTheSealedDayIsUnchanged(cluster);
                assertThat(duplicates(cluster, "first", 300)).isEqualTo(300);
                assertTheOpenDayBills(cluster, 300 + 300);
            }
        }
    }

    @Test
    void aKilledClusterOfFormatVersion5KeepsItsBudgetsAndTheirSeal() throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack("0.5.0-budgeted"), NOW)) {
            clickledger("status --wait --dir", folder).succeeded();
            for (String prefix : List.of("first", "second", "tail", "after")) {
                assertThat(duplicates(cluster, prefix, 300)).as(prefix).isEqualTo(300);
            }
            assertTheSealedDayIsUnchanged(cluster);
            assertThat(whoami(cluster, "planner")).isEqualTo(200);
            // The campaign that only the logs have begins with the next minute.
            cluster.setClock(NOW.plusSeconds(120));
            assertThat(duplicates(cluster, "lost", 60)).isZero();
            cluster.store("/v1/verdicts", List.of(verdict("v", "first-3", "retract")));

            // Second, less its void one; tail; after; lost; one reinstated from before.
            assertTheOpenDayBills(cluster, 599 + 300 + 300 + 60 + 1);
            assertThat(overdeliveryOfTheOpenDay(cluster))
                    .containsExactly(
                            "1 " + (COST_MICROS + 419 * COST_MICROS - 2_000_000),
                            "2 " + 4 * COST_MICROS,
                            "3 " + (20 * COST_MICROS - 100_000));
            assertTheRollsStayedWhereTheyWere(cluster, folder.resolve("export"));
        }
    }

    @Test
    void aBackupWithBudgetsIsRestored() throws IOException {
        unpack("0.5.0-budgeted");

        try (ManualCluster cluster = restore(NOW)) {
            assertTheSealedDayIsUnchanged(cluster);
            assertTheOpenDayBills(cluster, 600);
            assertThat(overdeliveryOfTheOpenDay(cluster))
                    .containsExactly("1 " + (200 * COST_MICROS - 2_000_000), "2 " + COST_MICROS);
        }
    }

    @Test
    void aKilledClusterOfFormatVersion1LeavesThatVersionAndDropsItsUncommittedVoid() throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack("format-1-undone"), NOW)) {
            clickledger("status --wait --dir", folder).succeeded();
            eventually()
                    .untilAsserted(() -> assertThat(row(cluster.node(1).read("/v1/upgrade"), "format_version", "state"))
                            .isEqualTo("4 ready"));

            assertThat(duplicates(cluster, "first", 300)).isEqualTo(300);
            assertThat(duplicates(cluster, "after", 100)).isEqualTo(100);
            assertTheOpenDayBills(cluster, 399);
            assertThat(row(cluster.node(1).read("/v1/clicks?click_id=first-2"), "void"))
                    .isEqualTo("false");
        }
    }

    @Test
    void aBackupOfThreeNodesIsRestoredWithItsRulesAndTokens() throws IOException {
        unpack("0.2.0-tails");

        try (ManualCluster cluster = restore(Instant.parse("2027-01-06T10:45:00Z"))) {
            assertTheSealedDayIsUnchanged(cluster);
            assertThat(rules(cluster)).containsExactly("1 farm watching 40");
            assertThat(cluster.node(1).get("/v1/tokens").text()).contains("\"suspended\":true");
            assertThat(cluster.node(1)
                            .post("/v1/restored-tokens/accept", Map.of())
                            .status())
                    .isEqualTo(200);
            assertThat(whoami(cluster, "books")).isEqualTo(200);
            assertThat(duplicates(cluster, "second", 600)).isEqualTo(600);
            assertTheWaitingVoidAndTheRuleStillHold(cluster);
            assertTheOpenDayBills(cluster, 600);
        }
    }

    @Test
    void aTailThatCrossesTheLimitsInBytesRollsWhereItDid() throws IOException {
        try (ManualCluster cluster = new ManualCluster(unpack("0.2.0-large"), NOW)) {
            // Only this node had saved the rolls.
            cluster.local().node(3).kill();
            assertThat(duplicates(cluster, "tail", 100)).isEqualTo(100);
            assertThat(duplicates(cluster, "x".repeat(120), 10_000)).isEqualTo(10_000);
            // One entry of these is in one log alone, so the election has decided whether it counts.
            cluster.store("/v1/clicks", clicks("unsure", 60, cluster.now()));

            assertTheOpenDayBills(cluster, 10_000 - 750 + 100 + 60);
            assertTheRollsStayedWhereTheyWere(cluster);
        }
    }

    @Test
    void aChangeOfVotersThatWasKilledHalfWayEnds() throws IOException {
        try (ManualCluster cluster = startOnAWord(unpack("0.2.0-joint"))) {
            clickledger("status --wait --dir", folder).succeeded();
            // The rest needs the vote of node 3's new disk.
            cluster.local().node(2).kill();

            assertThat(duplicates(cluster, "first", 300)).isEqualTo(300);
            assertThat(duplicates(cluster, "second", 200)).isEqualTo(200);
            assertTheOpenDayBills(cluster, 500);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"config/cluster.def", "data/disk.label", "data/click-0/identity", "data/ledger-0/checkpoint"})
    void aNewerFormatIsRefusedByNameAndLeftAsItIs(String name) throws IOException {
        LocalNode node = unpack("0.2.0").node(1);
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
        unpack("0.2.0");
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
                node.start(QuickStart.NODE);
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

    private void assertTheGrownClustersBackupIsThere(ManualCluster cluster) throws IOException {
        Map.of("first", 300, "other", 100, "second", 600)
                .forEach((prefix, count) -> assertThat(duplicates(cluster, prefix, count))
                        .as(prefix)
                        .isEqualTo(count));
        assertTheSealedDayIsUnchanged(cluster);
        assertThat(cluster.node(1).get("/v1/periods/2027-01-05/sources.csv").text())
                .isEqualTo(Files.readString(folder.resolve("sources.csv")));
        assertThat(Api.rows(
                        cluster.node(1).read("/v1/credits").required("credits"),
                        "credit_id",
                        "amount_micros",
                        "billing_period"))
                .startsWith("sealed 500000 2027-01-05", "saved -30000 2027-01-06");
        assertIsBackfilled(cluster, "oldest", 10, "2027-01-01T12:00:00Z");
        assertIsBackfilled(cluster, "older", 20, "2027-01-02T12:00:00Z");
        assertTheWaitingVoidAndTheRuleStillHold(cluster);
    }

    /** The page that a reader saved, and all that follows its cursor, are what a new reader gets. */
    private void assertTheReaderGoesOn(ManualCluster cluster, String savedPage, String path, String field) {
        JsonNode saved = JsonMapper.shared().readTree(folder.resolve(savedPage));
        List<JsonNode> rows =
                readOn(cluster, path, saved.required("next_cursor").stringValue(), field);
        assertThat(rows).isNotEmpty();
        saved.required(field).forEach(rows::add);

        assertThat(rows).containsExactlyInAnyOrderElementsOf(readOn(cluster, path, "", field));
    }

    private static List<JsonNode> readOn(ManualCluster cluster, String path, String cursor, String field) {
        JsonNode page = cluster.node(1).read(cursor.isEmpty() ? path : path + "&cursor=" + cursor);
        List<JsonNode> rows = new ArrayList<>(page.required(field).values());
        if (!page.required("caught_up").asBoolean()) {
            rows.addAll(readOn(cluster, path, page.required("next_cursor").stringValue(), field));
        }
        return rows;
    }

    private static void assertIsBackfilled(ManualCluster cluster, String name, int count, String time) {
        assertThat(cluster.store("/v1/backfill?name=again", clicks(name, count, Instant.parse(time)))
                        .required("duplicate")
                        .intValue())
                .isEqualTo(count);
    }

    private static String creditsOfTheOpenDay(ManualCluster cluster) {
        return row(cluster.node(1).read("/v1/periods/2027-01-06"), "credit_count", "credits_micros");
    }

    private static List<String> overdeliveryOfTheOpenDay(ManualCluster cluster) {
        return cluster.node(1).read("/v1/periods/2027-01-06/invoices").required("invoices").values().stream()
                .filter(invoice -> invoice.has("overdelivery_micros"))
                .map(invoice -> row(invoice, "advertiser_id", "overdelivery_micros"))
                .toList();
    }

    private static Map<Path, String> contentsOf(Path directory) throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Files.readString(file, ISO_8859_1));
            }
        }
        return contents;
    }

    private ManualCluster restore(Instant completeThrough) throws IOException {
        return restore(folder.resolve("backup").toString(), completeThrough);
    }

    private ManualCluster restore(String from, Instant completeThrough) throws IOException {
        Path restored = folder.resolve("restored");
        clickledger("restore --nodes 1 --set memory.heap=512m --from", from, "--dir", restored, "--port", Ports.free())
                .succeeded();
        LocalCluster local = LocalCluster.open(restored);
        return killedOnFailure(local, () -> {
            ManualCluster cluster = new ManualCluster(local, completeThrough);
            clickledger("gap --accept", completeThrough, "--dir", restored).succeeded();
            return cluster;
        });
    }

    /** Starts that node only after the others have begun to serve. */
    private static ManualCluster startWithout(int late, LocalCluster local) throws IOException {
        return killedOnFailure(local, () -> {
            List<LocalNode> first =
                    local.nodes().stream().filter(node -> node.id() != late).toList();
            for (LocalNode node : first) {
                node.start(QuickStart.NODE);
            }
            // No log of an earlier release has a boot mark, and these are a bare majority.
            trustAfterRefusal(local, first);
            return new ManualCluster(local, NOW);
        });
    }

    /** The marks of 0.2.0 don't name the log that node 3 has lost, so nobody answers for it, and the others can't be proven. */
    private static ManualCluster startOnAWord(LocalCluster local) throws IOException {
        return killedOnFailure(local, () -> {
            for (LocalNode node : local.nodes()) {
                node.start(QuickStart.NODE);
            }
            trustAfterRefusal(local, List.of(local.node(1), local.node(2)));
            return new ManualCluster(local, NOW);
        });
    }

    private static void trustAfterRefusal(LocalCluster local, List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            String word = "nodes trust " + node.id();
            eventually()
                    .until(() ->
                            clickledger("status --dir", local.directory()).out().contains(word));
            assertThat(LocalCluster.isReady(node)).isFalse();
        }
        eventually().until(() -> {
            nodes.forEach(node -> clickledger("nodes trust", node.id(), "--dir", local.directory()));
            return nodes.stream().allMatch(LocalCluster::isReady);
        });
    }

    private interface Start {
        ManualCluster run() throws IOException;
    }

    private static ManualCluster killedOnFailure(LocalCluster local, Start start) throws IOException {
        try {
            return start.run();
        } catch (IOException | RuntimeException | AssertionError e) {
            local.kill();
            throw e;
        }
    }

    private static List<Map<String, Object>> clicks(String prefix, int count, Instant time) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(i -> click(prefix + "-" + i, 1 + i % 3, 1 + i % 700, time, COST_MICROS))
                .toList();
    }

    /** Sends clicks as the script did, and says how many were known. */
    private static int duplicates(ManualCluster cluster, String prefix, int count) {
        // Once every shard has a leader, no click is sent twice, which would make it a duplicate of itself.
        cluster.publish();
        return cluster.store("/v1/clicks", clicks(prefix, count, cluster.now()))
                .required("duplicate")
                .intValue();
    }

    private static List<String> rules(ManualCluster cluster) {
        JsonNode answer = eventually()
                .until(() -> cluster.node(1).get("/v1/rules"), it -> it.status() != 503)
                .json();
        return Api.rows(answer.required("rules"), "rule_id", "source", "state", "voided_clicks");
    }

    private int whoami(ManualCluster cluster, String token) throws IOException {
        Api caller = cluster.node(1)
                .as(Files.readString(folder.resolve(token + ".token")).strip());
        return eventually().until(() -> caller.get("/v1/whoami").status(), status -> status != 503);
    }

    /** Sends a click for each, neither of which may be billed. */
    private static void assertTheWaitingVoidAndTheRuleStillHold(ManualCluster cluster) {
        Map<String, Object> farmed = new HashMap<>(click("farmed-again", 1, 1, cluster.now(), 1));
        farmed.put("source", "farm");
        cluster.store("/v1/clicks", List.of(click("not-yet", 1, 1, cluster.now(), 1), farmed));
        cluster.publish();
        eventually().untilAsserted(() -> assertThat(rules(cluster)).contains("1 farm watching 41"));
        // A rule counts a click before its void is stored, and a void after the cut is billed to the next day.
        for (String clickId : List.of("not-yet", "farmed-again")) {
            eventually()
                    .alias(clickId + " is void")
                    .until(() -> cluster.node(1)
                            .read("/v1/clicks?click_id=" + clickId)
                            .required("void")
                            .asBoolean());
        }
    }

    private static void assertTheOpenDayBills(ManualCluster cluster, long clicks) {
        assertThat(row(sealTheOpenDay(cluster), "clicks", "cost_micros"))
                .isEqualTo(clicks + " " + clicks * COST_MICROS);
    }

    /** A file's name holds its hash. The export must also verify, as the sequel of any earlier one. */
    private void assertTheRollsStayedWhereTheyWere(ManualCluster cluster, Path... earlier) throws IOException {
        Path export = folder.resolve("new-export");
        clickledger("export --period 2027-01-06 --dir", folder, "--out", export).succeeded();
        assertThat(Files.readString(export.resolve("SHA256SUMS")))
                .contains(Files.readAllLines(folder.resolve("archive.txt")));
        for (String day : earlier.length == 0 ? List.of("2027-01-06") : List.of("2027-01-05", "2027-01-06")) {
            clickledger("export --clicks --period", day, "--dir", folder, "--out", folder.resolve("clicks"))
                    .succeeded();
        }
        String hash = row(cluster.node(1).read("/v1/periods/2027-01-06"), "seal_hash");
        clickledger(
                        "verify --seal-hash " + hash,
                        Stream.concat(Stream.of(earlier), Stream.of(export)).toArray())
                .succeeded();
    }

    /** The recount reads the first day's files by page now, and no replica finds anything of the old release to mend. */
    private static void assertOldRowsAreLookedUp(ManualCluster cluster) {
        Map<String, Object> old = new HashMap<>(verdict("w", "first-1", "void"));
        old.put("event_time", "2027-01-05T12:00:00Z");
        cluster.store("/v1/verdicts", List.of(old));
        cluster.setClock(NOW.plus(Duration.ofDays(2)));

        JsonNode recount = cluster.awaitSeal("2027-01-07").required("recount");

        assertThat(row(recount, "prior_period_clicks", "adjustments")).isEqualTo("-1 0");
        assertThat(Api.rows(cluster.node(1).read("/v1/periods/2027-01-07/seal").at("/click_shards/0/carried"), "rows"))
                .containsExactly("1", "1");
        assertThat(cluster.node(1).read("/v1/health").required("mends")).isEmpty();
    }

    private static JsonNode sealTheOpenDay(ManualCluster cluster) {
        cluster.setClock(NOW.plus(Duration.ofDays(1)));
        JsonNode period = cluster.awaitSeal("2027-01-06");
        assertThat(row(period.required("recount"), "adjustments")).isEqualTo("0");
        return period;
    }

    /** These files begin with a CRC-32C of the rest, and then their format. */
    private static byte[] raiseFormat(Path file) throws IOException {
        return Fixture.writeChecked(
                file,
                ByteBuffer.wrap(Files.readAllBytes(file))
                        .putInt(Integer.BYTES, 99)
                        .array());
    }

    private LocalCluster unpack(String name) throws IOException {
        return Fixture.unpack(name, folder);
    }
}
