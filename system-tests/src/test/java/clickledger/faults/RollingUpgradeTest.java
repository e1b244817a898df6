package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FormatGate;
import clickledger.core.io.FormatVersion;
import clickledger.faults.clients.Patience;
import clickledger.faults.rig.Scenario;
import clickledger.faults.rig.Trial;
import clickledger.support.Command;
import clickledger.support.Release;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Moves a cluster between each earlier release that serves beside it and this build, while the recording clients run. */
@Tag("faults")
@StartsFirst
@Execution(ExecutionMode.CONCURRENT)
class RollingUpgradeTest {

    private static final String NEW = "format version " + FormatVersion.newest();

    @ParameterizedTest
    @EnumSource
    void anUpgradedClusterDoublesItsClickShardsThroughCrashesAndACut(Release last) throws Exception {
        new Scenario("upgrade-and-grow-" + last.number, 905)
                .createdBy(last.built())
                .check(trial -> {
                    for (int node : trial.machines.all()) {
                        restartOn(trial, node, null);
                    }
                    if (!FormatGate.HAND_OVER.isOpenAt(last.formatVersion)) {
                        assertThat(cli(trial, "nodes shards 6").err()).contains("upgrade finish");
                    }
                    cli(trial, "upgrade finish").succeeded();
                    cli(trial, "nodes shards 6 --no-wait").succeeded();

                    awaitClickShards(trial, 4);
                    Patience.hold(trial.random.nextInt(1500));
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

    @ParameterizedTest
    @EnumSource
    void nodesGoForwardAndBackOneAtATime(Release last) throws Exception {
        new Scenario("upgrade-and-back-" + last.number, 901)
                .createdBy(last.built())
                .check(trial -> {
                    restartOn(trial, 1, null);
                    assertThat(cli(trial, "upgrade finish").err()).contains("node 2 still runs release " + last.number);
                    if (!FormatGate.EXPIRING_TOKENS.isOpenAt(last.formatVersion)) {
                        for (int node : List.of(1, 2)) {
                            String create = "token create visitor --role finance --expires 1d --url "
                                    + trial.machines.node(node).url();
                            Patience.until(
                                    "a token that would expire is refused",
                                    () -> cli(trial, create).err().contains("until the upgrade is finished"));
                        }
                    }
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

                    restartOn(trial, 1, last);
                    assertThat(cli(trial, "upgrade status").out())
                            .contains("format version " + last.formatVersion, "some nodes");
                    trial.machines.kill(2);
                    trial.expectService(1, 3);
                    assertThat(cli(trial, "upgrade finish").exitCode()).isNotZero();
                    trial.machines.install(2, last);
                    trial.recover(2);
                    restartOn(trial, 3, last);

                    String dir = "--dir=" + trial.scratch("");
                    assertThat(last.run(List.of("token", "list", dir)))
                            .contains("books", "edge")
                            .doesNotContain("visitor");
                    last.run(List.of("backup", "--out=" + trial.scratch("backup"), dir));
                    assertAllWasUnderstood(trial);
                });
    }

    @ParameterizedTest
    @EnumSource
    void afterTheFinishNoNodeGoesBack(Release last) throws Exception {
        new Scenario("upgrade-for-good-" + last.number, 902)
                .createdBy(last.built())
                .check(trial -> {
                    restartOn(trial, 1, null);
                    restartOn(trial, 1, last);
                    for (int node : trial.machines.all()) {
                        restartOn(trial, node, null);
                    }

                    assertThat(cli(trial, "upgrade finish").out()).contains(NEW);
                    assertThat(cli(trial, "upgrade finish").out()).contains(NEW, "no upgrade");
                    Patience.until(
                            "what waited for the finish works",
                            () -> trial.endpoint(1)
                                    .get("/v1/verdicts?click_id=none")
                                    .path("standing_voids")
                                    .isNumber());
                    trial.expectService(trial.machines.all());
                    assertAllWasUnderstood(trial);

                    trial.machines.stop(1);
                    trial.machines.install(1, last);
                    trial.machines.start(1);
                    Patience.until(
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
        Patience.until(
                "there are " + shards + " click shards",
                () -> trial.endpoint(2)
                                .get("/v1/nodes")
                                .required("click_shards")
                                .asInt()
                        >= shards);
    }
}
