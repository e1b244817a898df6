package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FormatVersion;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import clickledger.support.Command;
import clickledger.support.Release;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Moves a cluster between the last release and this build, while the recording clients run. */
@Tag("faults")
@StartsFirst
@Execution(ExecutionMode.CONCURRENT)
class RollingUpgradeTest {

    private static final Release LAST = Release.V0_4_1;
    private static final String NEW = "format version " + FormatVersion.newest();

    @Test
    void anUpgradedClusterDoublesItsClickShardsThroughCrashesAndACut() throws Exception {
        new TrialCluster("upgrade-and-grow-" + LAST.number, 905)
                .createdBy(LAST.built())
                .check(trial -> {
                    for (int node : trial.machines.all()) {
                        restartOn(trial, node, null);
                    }
                    cli(trial, "upgrade finish").succeeded();
                    cli(trial, "nodes shards 6 --no-wait").succeeded();

                    awaitClickShards(trial, 4);
                    RecoveryWait.hold(trial.random.nextInt(1500));
                    trial.machines.kill(trial.machines.all());
                    trial.recover(trial.machines.all());
                    trial.cut();
                    trial.machines.kill(1);
                    trial.expectService(2, 3);
                    trial.recover(1);
                    awaitClickShards(trial, 6);
                    cli(trial, "nodes wait").succeeded();

                    trial.machines.destroy(3);
                    trial.expectService(1, 2);
                    trial.recover(3);
                });
    }

    @Test
    void nodesGoForwardAndBackOneAtATime() throws Exception {
        new TrialCluster("upgrade-and-back-" + LAST.number, 901)
                .createdBy(LAST.built())
                .check(trial -> {
                    restartOn(trial, 1, null);
                    assertThat(cli(trial, "upgrade finish").err()).contains("node 2 still runs release " + LAST.number);
                    restartOn(trial, 2, null);
                    trial.clients.awaitSealed(trial.cut());
                    restartOn(trial, 3, null);
                    assertThat(cli(trial, "status").out()).contains("can go back until: clickledger upgrade finish");

                    // Now this build leads every shard. A backup has each of them store a checkpoint.
                    trial.clients.awaitSealed(trial.cut());
                    cli(trial, "token create books --role finance").succeeded();
                    Command.run(trial.scratch(""), "backup", "--out=" + trial.scratch("backup"))
                            .succeeded();
                    cli(trial, "token create edge --role ingest").succeeded();

                    restartOn(trial, 1, LAST);
                    assertThat(cli(trial, "upgrade status").out())
                            .contains("format version " + LAST.formatVersion, "some nodes");
                    trial.machines.kill(2);
                    trial.expectService(1, 3);
                    assertThat(cli(trial, "upgrade finish").exitCode()).isNotZero();
                    trial.machines.install(2, LAST);
                    trial.recover(2);
                    restartOn(trial, 3, LAST);

                    String dir = "--dir=" + trial.scratch("");
                    assertThat(LAST.run(List.of("token", "list", dir))).contains("books", "edge");
                    LAST.run(List.of("backup", "--out=" + trial.scratch("backup"), dir));
                    assertAllWasUnderstood(trial);
                });
    }

    @Test
    void afterTheFinishNoNodeGoesBack() throws Exception {
        new TrialCluster("upgrade-for-good-" + LAST.number, 902)
                .createdBy(LAST.built())
                .check(trial -> {
                    restartOn(trial, 1, null);
                    restartOn(trial, 1, LAST);
                    for (int node : trial.machines.all()) {
                        restartOn(trial, node, null);
                    }

                    assertThat(cli(trial, "upgrade finish").out()).contains(NEW);
                    assertThat(cli(trial, "upgrade finish").out()).contains(NEW, "no upgrade");
                    for (int node : trial.machines.all()) {
                        assertThat(trial.endpoint(node)
                                        .get("/v1/upgrade")
                                        .required("format_version")
                                        .asInt())
                                .isEqualTo(FormatVersion.newest());
                    }
                    trial.expectService(trial.machines.all());
                    assertAllWasUnderstood(trial);

                    trial.machines.stop(1);
                    trial.machines.install(1, LAST);
                    trial.machines.start(1);
                    RecoveryWait.until(
                            "the last release has left",
                            () -> trial.machines.node(1).process().isEmpty());
                    assertThat(trial.machines.node(1).logFile()).content().contains("has finished an upgrade");
                    restartOn(trial, 1, null);
                });
    }

    /** With no release, on this build. */
    private static void restartOn(Trial trial, int node, Release release) throws IOException {
        trial.machines.stop(node);
        trial.machines.install(node, release);
        trial.expectService(trial.machines.allBut(node));
        trial.recover(node);
    }

    /** A node that can't read a file or a message may get by with a copy or a retry, so the totals alone would not show it. */
    private static void assertAllWasUnderstood(Trial trial) throws IOException {
        for (int node : trial.machines.all()) {
            assertThat(Files.readAllLines(trial.machines.node(node).logFile()))
                    .filteredOn(Pattern.compile(
                                    "FormatException|needs a newer|needs format version|saves no checkpoint|damaged|gives up its vote")
                            .asPredicate())
                    .as("the log of node %d", node)
                    .isEmpty();
        }
    }

    private static Command cli(Trial trial, String words) {
        return Command.run(trial.scratch(""), words.split(" ", -1));
    }

    private static void awaitClickShards(Trial trial, int shards) {
        RecoveryWait.until(
                "there are " + shards + " click shards",
                () -> trial.endpoint(2)
                                .get("/v1/nodes")
                                .required("click_shards")
                                .asInt()
                        >= shards);
    }
}
