package clickledger.time;

import static clickledger.contract.ManualCluster.eventually;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import clickledger.cli.local.LocalCluster;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.SmallFile;
import clickledger.cluster.time.NodeClock;
import clickledger.core.backup.Snapshot;
import clickledger.server.node.Node;
import clickledger.storage.disk.Durable;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real nodes on the real clock, whose wall clocks all leap at once. */
class ClockLeapTest {
    private static final Duration LEAP = Duration.ofDays(3);

    @TempDir
    Path folder;

    private volatile Duration shift = Duration.ZERO;
    private ClickLedgerClient client;

    @Test
    void nothingFollowsALeapUntilAnOperatorConfirmsItAndTheLastBackupBeforeItStays() throws IOException {
        try (EmbeddedCluster cluster = start(true)) {
            String today = LocalDate.now(ZoneOffset.UTC).toString();
            awaitAnswer(Instant.now(), "accepted");

            shift = LEAP;
            assertTheLeapIsNotFollowed(today);
            restart(cluster, LEAP);
            assertTheLeapIsNotFollowed(today);

            shift = Duration.ZERO;
            awaitAnswer(Instant.now().plus(LEAP), "in_future");
            awaitAnswer(Instant.now(), "accepted");
            backUp();

            shift = LEAP;
            assertTheLeapIsNotFollowed(today);
            assertThat(run("clock").out()).contains("--confirm");
            assertThat(run("clock", "--confirm", Instant.now().toString()).err())
                    .contains("over 5 min");
            run("clock", "--confirm", Instant.now().plus(LEAP).toString()).succeeded();
            eventually().until(() -> state(today).equals("sealed"));
            awaitAnswer(Instant.now().plus(LEAP), "accepted");

            backUp();
            backUp();
            assertThat(folder.resolve("backups/000001.snapshot")).exists();
            assertThat(folder.resolve("backups/000002.snapshot")).doesNotExist();
        }
    }

    @Test
    void aCreditForADayThatOnlyTheWallClockHasReachedWaits() throws IOException {
        try (var _ = start(true)) {
            awaitAnswer(Instant.now(), "accepted");
            shift = LEAP;
            LocalDate reached = LocalDate.now(ZoneOffset.UTC).plusDays(2);

            eventually().until(() -> sendCredit(reached.plusDays(9)).contains("in_future"));
            assertThat(eventually().until(() -> sendCredit(reached), answer -> answer.contains("service_period")))
                    .contains("clickledger clock")
                    .doesNotContain("in_future");

            eventually()
                    .untilAsserted(() -> run(
                                    "clock",
                                    "--confirm",
                                    Instant.now().plus(LEAP).toString())
                            .succeeded());
            eventually()
                    .untilAsserted(
                            () -> assertThat(sendCredit(reached)).containsPattern("\"(accepted|duplicates?)\": ?1"));
        }
    }

    private String sendCredit(LocalDate day) {
        Map<String, Object> credit = Map.of(
                "credit_id",
                "for-" + day,
                "advertiser_id",
                1,
                "amount_micros",
                1_000_000,
                "kind",
                "pricing",
                "reason",
                "wrong bid",
                "service_period",
                day.toString());
        return new String(client.request("POST", "/v1/credits", List.of(credit)).body(), StandardCharsets.UTF_8);
    }

    @Test
    void nothingFollowsALeapThoughEveryConfigurationFolderHasLostItsTime() throws IOException {
        try (EmbeddedCluster cluster = start(true)) {
            String today = LocalDate.now(ZoneOffset.UTC).toString();
            awaitAnswer(Instant.now(), "accepted");
            run("status", "--wait").succeeded();
            for (int node = 1; node <= 3; node++) {
                cluster.stop(node);
                Files.deleteIfExists(cluster.config(node).configDir().resolve("clock"));
            }
            shift = LEAP;
            for (int node = 1; node <= 3; node++) {
                cluster.start(node);
            }

            assertTheLeapIsNotFollowed(today);
        }
    }

    @Test
    void configurationFoldersThatArePutBackDoNotTakeTheTimeBack() throws IOException {
        try (EmbeddedCluster cluster = start(true)) {
            Map<Path, byte[]> old = new HashMap<>();
            for (int node = 1; node <= 3; node++) {
                Path file = cluster.config(node).configDir().resolve("clock");
                eventually().until(() -> Files.exists(file));
                old.put(file, Files.readAllBytes(file));
            }
            shift = LEAP;
            eventually()
                    .until(() ->
                            run("clock", "--confirm", Instant.now().plus(LEAP).toString())
                                            .exitCode()
                                    == 0);
            for (int node = 1; node <= 3; node++) {
                Path spare = cluster.config(node).dataDir().resolve("clock");
                eventually()
                        .until(() -> Durable.decode("clock", Files.readAllBytes(spare), 1, NodeClock.Saved.class)
                                        .confirmations()
                                > 0);
            }
            for (int node = 1; node <= 3; node++) {
                cluster.stop(node);
            }
            for (Map.Entry<Path, byte[]> file : old.entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
            for (int node = 1; node <= 3; node++) {
                cluster.start(node);
            }

            String now =
                    eventually().until(() -> client.get("/v1/clock").path("now").stringValue(null), Objects::nonNull);
            assertThat(Instant.parse(now)).isAfter(Instant.now().plus(LEAP).minus(Duration.ofHours(1)));
        }
    }

    @Test
    void aLocalClusterTakesItsFirstClickAfterANightsStop() throws IOException {
        try (EmbeddedCluster cluster = start(false)) {
            awaitAnswer(Instant.now(), "accepted");
            restart(cluster, Duration.ofHours(9));

            assertThat(eventually().until(() -> send(Instant.now().plus(shift)), ClockLeapTest::isFromALeader))
                    .isEqualTo("accepted");
            run("status", "--wait").succeeded();
        }
    }

    @Test
    void fullStopsShareHalfADayAcrossRestartsAndStatusLeadsThroughTheRest() throws IOException {
        try (EmbeddedCluster cluster = start(true)) {
            Instant late = Instant.now().minus(Duration.ofHours(6));
            awaitAnswer(Instant.now(), "accepted");
            run("status", "--wait").succeeded();

            restart(cluster, Duration.ofHours(11));
            assertThat(eventually().until(() -> send(Instant.now().plus(shift)), ClockLeapTest::isFromALeader))
                    .isEqualTo("accepted");
            awaitAnswer(late, "accepted");
            run("status", "--wait").succeeded();

            restart(cluster, Duration.ofHours(13));
            awaitAnswer(Instant.now().plus(shift), "clickledger clock");
            eventually().until(() -> run("status").out().contains("run: clickledger clock --confirm TIME"));

            restart(cluster, Duration.ofHours(30));
            Matcher step = Pattern.compile("in steps.*--confirm (\\S+Z)").matcher("");
            eventually().until(() -> step.reset(run("status").out()).find());
            assertThat(Instant.parse(step.group(1)))
                    .isCloseTo(Instant.now().plus(Duration.ofHours(23)), within(4, ChronoUnit.MINUTES));
            // It is refused for a minute from the first leap.
            eventually()
                    .atMost(Duration.ofMinutes(3))
                    .until(() -> run("clock", "--confirm", step.group(1)).exitCode() == 0);
            awaitAnswer(Instant.parse(step.group(1)), "accepted");
            awaitAnswer(Instant.now().plus(shift), "clickledger clock");

            run("clock", "--confirm", Instant.now().plus(shift).toString()).succeeded();
            awaitAnswer(Instant.now().plus(shift), "accepted");
        }
    }

    @Test
    void aBackupClaimsNoFutureWhileStampsStandThere() throws IOException {
        try (EmbeddedCluster _ = start(true)) {
            awaitAnswer(Instant.now(), "accepted");
            for (Duration error : List.of(Duration.ofHours(2), Duration.ZERO)) {
                shift = error;
                eventually()
                        .until(() -> run(
                                                "clock",
                                                "--confirm",
                                                Instant.now().plus(error).toString())
                                        .exitCode()
                                == 0);
                awaitAnswer(Instant.now().plus(error), "accepted");
                Instant before = Instant.now();

                JsonNode backup = clickledger(
                                "backup --json --dir", folder.resolve("cluster"), "--out", folder.resolve("backups"))
                        .succeeded()
                        .lastLineAsJson();

                assertThat(Instant.parse(backup.required("complete_through").asString()))
                        .isBetween(before.minusSeconds(5), Instant.now());
            }

            // As 0.3.0 wrote it for a cluster of format version 1.
            backUp();
            BackupFolder backups = new BackupFolder(folder.resolve("backups"));
            Snapshot whole = backups.read("000003");
            Disk disk = new LocalDisk(folder.resolve("backups"));
            SmallFile.write(disk, "000003.snapshot", 2, whole.askedAt(0));
            SmallFile.write(disk, "000003.asked", 2, new Asked(whole.askedAtMs()));
            assertThat(backups.read("000003").completeThroughMs()).isLessThan(System.currentTimeMillis());
            backUp();
            assertThat(folder.resolve("backups")).isDirectoryNotContaining("glob:**/000003.*");
        }
    }

    private record Asked(long atMs) {}

    private EmbeddedCluster start(boolean asOnSeparateMachines) throws IOException {
        EmbeddedCluster cluster = new EmbeddedCluster(
                folder.resolve("cluster"),
                new LocalCluster.Shape(3, null, Map.of("shards", "1"), asOnSeparateMachines),
                new Node.Environment(() -> Instant.now().plus(shift), Node.Environment.REAL.replicas()));
        client = cluster.client();
        return cluster;
    }

    private void restart(EmbeddedCluster cluster, Duration newShift) throws IOException {
        for (int node = 1; node <= 3; node++) {
            cluster.stop(node);
        }
        shift = newShift;
        for (int node = 1; node <= 3; node++) {
            cluster.start(node);
        }
    }

    private void assertTheLeapIsNotFollowed(String today) {
        awaitAnswer(Instant.now().plus(LEAP), "clickledger clock");
        awaitAnswer(Instant.now(), "accepted");
        // A node hears of the others' clocks with their next heartbeats.
        eventually().atMost(Duration.ofSeconds(5)).untilAsserted(() -> {
            Command status = run("status");
            assertThat(status.exitCode()).isOne();
            assertThat(status.out()).contains("behind the machines' clocks", "clickledger clock --confirm");
            assertThat(new String(client.request("GET", "/metrics", null).body(), StandardCharsets.UTF_8))
                    .containsPattern("clickledger_clock_lag_seconds 259\\d{3}");
        });
        assertThat(Instant.parse(client.get("/v1/status").get("now").asString()))
                .isBefore(Instant.now().plusSeconds(5));
        assertThat(state(today)).isEqualTo("open");
    }

    private String state(String period) {
        return client.get("/v1/periods/" + period).get("state").asString();
    }

    /** No answer on the way may be {@code too_old}. */
    private void awaitAnswer(Instant eventTime, String expected) {
        eventually().until(() -> {
            String answer = send(eventTime);
            assertThat(answer).doesNotContain("too_old");
            return answer.contains(expected);
        });
    }

    private static boolean isFromALeader(String answer) {
        return !answer.contains("retry") || answer.contains("clickledger clock");
    }

    /** Gives the click's result, or else "accepted". */
    private String send(Instant eventTime) {
        Map<String, Object> click = Map.of(
                "click_id", UUID.randomUUID().toString(),
                "advertiser_id", 1,
                "ad_id", 1,
                "event_time", eventTime.toString(),
                "cost_micros", 1);
        JsonNode answer = JsonMapper.shared()
                .readTree(client.request("POST", "/v1/clicks", List.of(click)).body());
        return answer.path("accepted").asInt(0) == 1
                ? "accepted"
                : answer.path("results").toString();
    }

    private void backUp() {
        clickledger("backup --keep 1 --dir", folder.resolve("cluster"), "--out", folder.resolve("backups"))
                .succeeded();
    }

    private Command run(String... arguments) {
        return Command.run(folder.resolve("cluster"), arguments);
    }
}
