package clickledger.cluster.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.identity.Rig.Node;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which logs start proven. */
class BootMarksTest {
    private final Rig rig = Rig.founded();
    private final Node b = rig.b;
    private final MemberId voter = b.self();

    @TempDir
    Path folder;

    @Test
    void aFounderIsProvenOnlyIfItsDiskGotItsIdSinceTheBoot() {
        Rig fresh = new Rig(2);
        fresh.b.start().cutPower();
        fresh.nodes.forEach(Node::start);

        assertThat(fresh.a.open().log.isProven()).isTrue();
        assertThat(fresh.b.open().log.isProven()).isFalse();
    }

    @Test
    void aProofOutlivesTheProcessButNoReboot() {
        b.cutPower();
        b.start().open().append().restart();
        assertThat(b.log.isProven()).isFalse();

        b.write(new Write.Proven()).restart();
        b.append().restart();
        assertThat(b.log.isProven()).isTrue();

        b.cutPower();
        assertThat(b.restart()).isEqualTo(voter);
        assertThat(b.log.isProven()).isFalse();
    }

    @Test
    void foldersThatAreCopiedBackWithoutARebootAreInDoubtAndSoAreTheNewerOnesAfterThem() {
        rig.isolate(b);
        List<SimulatedDisk> older = List.of(b.data.copy(), b.config.copy());
        b.append();
        List<SimulatedDisk> newer = List.of(b.data.copy(), b.config.copy());

        for (List<SimulatedDisk> copy : List.of(older, newer)) {
            b.data.putBack(copy.getFirst());
            b.config.putBack(copy.getLast());
            assertThat(b.restart()).isEqualTo(voter);
            assertThat(b.log.isProven()).isFalse();
        }
    }

    @Test
    void aMarkProvesNoLogThatWasLastWrittenOnAnotherHost() {
        SimulatedDisk firstHost = b.boot;
        b.cutPower();
        b.start().open().append();
        b.boot = firstHost;

        assertThat(b.restart()).isEqualTo(voter);
        assertThat(b.log.isProven()).isFalse();
    }

    @Test
    void aKillBetweenARunsFirstSyncAndItsMarkCostsNoProof() throws IOException {
        b.restart();
        byte[] unmoved = b.boot.peek("boot.marks");
        b.append().kill();
        b.boot.replace("boot.marks", unmoved);

        for (int starts = 0; starts < 2; starts++) {
            b.restart();
            assertThat(b.log.isProven()).isTrue();
        }
    }

    @Test
    void aStopOfFiveMinutesCountsAsAReboot() {
        for (int stops = 0; stops < 2; stops++) {
            rig.uptimeMs += 4 * 60_000;
            b.restart();
            assertThat(b.log.isProven()).isTrue();
        }

        rig.uptimeMs += 5 * 60_000;
        b.start().restart();
        assertThat(b.log.isProven()).isFalse();
    }

    @Test
    void timeThatANodeRunsWithoutSavingItsMarksIsNoStop() {
        b.config.setPassingErrorRate(1);
        rig.c.append();
        rig.runFor(2500);
        rig.uptimeMs += 5 * 60_000;
        rig.runFor(2500);
        b.config.setPassingErrorRate(0);

        b.start().restart();

        assertThat(b.log.isProven()).isTrue();
    }

    @Test
    void anEarlierHostsLeaseIsAwaitedFromTheArrivalAndAgainAfterEachMove() {
        assertThat(leaseLeftMsAtAStart()).isZero();
        for (String host : List.of("second", "first")) {
            b.host = host;
            assertThat(leaseLeftMsAtAStart()).isBetween(299_000L, 300_000L);
            rig.uptimeMs += 4 * 60_000;
            assertThat(leaseLeftMsAtAStart()).isBetween(59_000L, 60_000L);
            rig.uptimeMs += 60_000;
            assertThat(leaseLeftMsAtAStart()).isZero();
        }

        b.data.flipBit("arrival");
        assertThat(leaseLeftMsAtAStart()).isPositive();
    }

    @Test
    void aRealHostIsKnownByItsBootFolderItself() throws IOException {
        Path run = Files.createDirectory(folder.resolve("run"));
        try (LocalMachine machine = new LocalMachine(folder, folder, run, InstantSource.system())) {
            String first = machine.hostId();
            Files.createFile(run.resolve("file"));
            assertThat(machine.hostId()).isEqualTo(first);

            Files.move(run, folder.resolve("elsewhere"));
            Files.createDirectory(run);
            assertThat(machine.hostId()).isNotEqualTo(first);
        }
    }

    @Test
    void marksOfAReleaseThatKeptNoLeaseProveNothing() throws IOException {
        b.boot.delete("lease");
        b.restart();
        assertThat(b.log.isProven()).isFalse();
    }

    @Test
    void aNewIncarnationIsProvenUntilTheNextReboot() {
        b.data.empty();
        MemberId newcomer = b.restart();
        assertThat(b.log.isProven()).isTrue();
        assertThat(b.log.undeletedIncarnations()).contains(voter.incarnation());

        b.cutPower();
        assertThat(b.restart()).isEqualTo(newcomer);
        assertThat(b.log.isProven()).isFalse();
    }

    @Test
    void aNodeAnswersForNoLogThatItDeleted() {
        rig.await(b.identity.deleteLog(Rig.SHARD, _ -> {}));
        b.cutPower();
        b.restart();
        assertThat(b.log.undeletedIncarnations()).doesNotContain(voter.incarnation());
    }

    @Test
    void theFolderNamesTheBoot() throws IOException {
        String boot =
                Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        assertThat(BootFolder.of(config(), folder.resolve("run").toString()))
                .isDirectory()
                .hasParent(folder.resolve("run").resolve(boot));
    }

    @Test
    void aFolderThatWouldBeCopiedWithTheNodeOrCannotBeMadeIsRefused() throws IOException {
        Files.createFile(folder.resolve("file"));
        for (String name : List.of("data/run", "config", "file/run")) {
            assertThatThrownBy(
                            () -> BootFolder.of(config(), folder.resolve(name).toString()))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContainingAll(name, "set CLICKLEDGER_RUN_DIR");
        }
    }

    private long leaseLeftMsAtAStart() {
        b.restart();
        return b.identity.earlierLeaseLeftMs();
    }

    private NodeConfig config() {
        return new NodeConfig(
                folder.resolve("config"),
                b.settings().definition(),
                new Settings(Map.of("node.id", "2", "data.dir", "../data"), Setting.OF_NODE));
    }
}
