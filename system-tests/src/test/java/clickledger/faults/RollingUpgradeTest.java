package clickledger.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.io.FormatVersion;
import clickledger.faults.clients.Patience;
import clickledger.faults.rig.NextRelease;
import clickledger.faults.rig.Scenario;
import clickledger.faults.rig.Trial;
import clickledger.support.Command;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Moves a cluster between two builds whose formats differ by a version, while the recording clients run. */
@Tag("faults")
@StartsFirst
class RollingUpgradeTest {
    private static final int OLD = FormatVersion.newest();
    private static final int NEW = OLD + 1;

    @Test
    void nodesGoForwardAndBackOneAtATimeUntilTheUpgradeIsFinished() throws Exception {
        new Scenario("rolling-upgrade", 901).check(trial -> {
            NextRelease next = NextRelease.build(trial.scratch("next-release"), NEW);

            restartOn(trial, 1, next);
            assertThat(upgrade(trial, "finish").err()).contains("node 2 still runs release");
            restartOn(trial, 2, next);
            restartOn(trial, 3, next);
            assertThat(cli(trial, "status").out()).contains("can go back until: clickledger upgrade finish");

            Patience.until(
                    "the checkpoint that only the new build could read is held back",
                    () -> Files.readString(trial.machines.node(1).logFile()).contains("control-0 saves no checkpoint"));

            // Every shard has now been led by the new build, and the old one reads all that it wrote.
            restartOn(trial, 1, null);
            assertThat(upgrade(trial, "status").out()).contains("format version " + OLD, "some nodes");
            trial.machines.kill(2);
            trial.expectService(1, 3);
            assertThat(upgrade(trial, "finish").exitCode()).isNotZero();
            trial.recover(2);
            restartOn(trial, 1, next);
            assertThat(hasLoggedNewEntries(trial)).isFalse();

            assertThat(upgrade(trial, "finish").out()).contains("format version " + NEW);
            Patience.until("the new format is logged", () -> hasLoggedNewEntries(trial));
            Path control = trial.machines.node(1).dataDir().resolve("control-0/checkpoint");
            Patience.until(
                    "the checkpoint that was held back is saved",
                    () -> Files.readString(control, ISO_8859_1).contains("control.checkpoint" + (char) NEW));
            assertThat(upgrade(trial, "finish").out()).contains("format version " + NEW, "no upgrade");

            trial.machines.stop(1);
            trial.machines.install(1, null);
            trial.machines.start(1);
            Patience.until(
                    "the old build has left",
                    () -> trial.machines.node(1).process().isEmpty());
            assertThat(trial.machines.node(1).logFile()).content().contains("has finished an upgrade");
            restartOn(trial, 1, next);
        });
    }

    /** With no next release, on this one. */
    private static void restartOn(Trial trial, int node, NextRelease release) throws IOException {
        trial.machines.stop(node);
        trial.machines.install(node, release);
        trial.expectService(trial.machines.allBut(node));
        trial.recover(node);
    }

    private static boolean hasLoggedNewEntries(Trial trial) throws IOException {
        try (Stream<Path> files = Files.list(trial.machines.node(1).dataDir().resolve("ledger-0/log"))) {
            for (Path file : files.toList()) {
                if (Files.readString(file, ISO_8859_1).contains("ledger.log.gather" + (char) NEW)) {
                    return true;
                }
            }
        } catch (NoSuchFileException _) {
            // The log was trimmed meanwhile.
        }
        return false;
    }

    private static Command upgrade(Trial trial, String verb) {
        return cli(trial, "upgrade " + verb);
    }

    private static Command cli(Trial trial, String words) {
        return Command.run(trial.scratch(""), words.split(" ", -1));
    }
}
