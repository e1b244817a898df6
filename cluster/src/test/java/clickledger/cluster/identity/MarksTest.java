package clickledger.cluster.identity;

import static clickledger.cluster.identity.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.identity.Rig.Node;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import clickledger.raft.Write;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which logs are believed. The first tests are the counter-examples that simpler marks meet. */
class MarksTest {
    private static final String SEGMENTS = "click-0/log/log_.*";

    private final Rig rig = Rig.founded();
    private final Node b = rig.b;
    private final MemberId voter = b.self();

    /** One mark a node, where the last start wins. */
    @Test
    void anEmptyStartOfEveryNodeCostsTheIntactDisksNothing() {
        List<MemberId> voters = rig.nodes.stream().map(Node::self).toList();
        List<SimulatedDisk> volumes =
                rig.nodes.stream().map(node -> node.data.copy()).toList();
        for (Node node : rig.nodes) {
            node.data.empty();
            node.start();
        }
        for (Node node : rig.nodes) {
            assertThat(rig.await(node.identity.shards())).containsExactly(SHARD);
            assertThat(node.open().stored.base()).isEqualTo(Base.EMPTY);
            node.write(new Write.Ballot(9, null));
        }
        rig.runFor(3000);

        for (Node node : rig.nodes) {
            node.data.putBack(volumes.get(node.id - 1));
            assertThat(node.restart()).isEqualTo(voters.get(node.id - 1));
        }
        rig.runFor(3000);
        assertThat(rig.nodes).allMatch(node -> node.failure == null && node.log.isVouchedForBy(node.id % 3 + 1));
    }

    /** One mark a node, where another incarnation's mark is ignored. */
    @Test
    void anEmptyStartLetsNoOldCopyPass() {
        rig.isolate(b);
        SimulatedDisk old = b.data.copy();
        b.append();
        b.data.empty();
        b.start().open().append();

        b.data.putBack(old);

        assertThat(b.restart()).isNotEqualTo(voter);
        assertThat(b.data.paths("click-0/log.retired/1/log_.*")).isNotEmpty();
    }

    /** A mark of term and index lands after the truncation that follows it. */
    @Test
    void noPowerCutDuringPipelinedTruncationsCostsAnIntactDiskItsVote() {
        for (boolean onData : List.of(true, false)) {
            for (int step = 1; step <= 12; step++) {
                long index = b.stored.entries().size();
                (onData ? b.data : b.config).cutPowerAtStep(step);
                for (int term = 2; term < 5 && b.isUp(); term++) {
                    b.write(b.entryAt(index, term), b.entryAt(index + 1, term), b.entryAt(index, term + 1));
                }
                b.cutPower();

                assertThat(b.restart()).isEqualTo(voter);
            }
        }
    }

    @Test
    void anUnreadableLastBlockThatAMarkCoversIsDamageAndStaysAsItIs() {
        b.append();
        String path = b.data.paths(SEGMENTS).getLast();
        b.data.makeBlocksUnreadable(path, b.data.sizeBytes(path) - b.data.tearBytes(), 1);

        assertThat(b.restart()).isNotEqualTo(voter);
        assertThat(b.identity.takeDamage(SHARD).orElseThrow()).contains("Input/output error");

        b.data.makeBlocksUnreadable(path.replace("/log/", "/log.retired/1/"), 0, 0);
        assertThat(b.restart()).isEqualTo(voter);
    }

    /** A count with no run id. */
    @Test
    void aRestoredMachineThatRunsOnToTheSameCountIsStillFoundOut() {
        SimulatedDisk oldData = b.data.copy();
        SimulatedDisk oldConfig = b.config.copy();
        b.append();
        rig.runFor(1500);
        rig.isolate(b);
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);
        assertThat(b.restart()).isEqualTo(voter);
        b.append().append().append();
        assertThat(b.log.isVouchedForBy(rig.c.id)).isFalse();

        rig.heal();
        rig.runUntil(() -> {
            assertThat(b.log.isVouchedForBy(rig.c.id)).isFalse();
            return b.failure != null;
        });

        assertThat(b.open().self()).isNotEqualTo(voter);
    }

    /** Marks by timer. */
    @Test
    void aCopyThatLacksOnlyTheLastAcknowledgedVoteIsRefused() {
        rig.isolate(b);
        SimulatedDisk old = b.data.copy();
        b.write(new Write.Ballot(2, rig.a.self()));
        b.data.putBack(old);

        assertThat(b.restart()).isNotEqualTo(voter);
    }

    /** No mark at a start: the vote is synced but not marked, and the next run grants it again with no write. */
    @Test
    void aStartMarksWhatTheLastRunSyncedAndDidNotMark() {
        rig.isolate(b);
        SimulatedDisk old = b.data.copy();
        b.config.cutPowerAtStep(1);
        b.write(new Write.Ballot(2, rig.a.self()));
        assertThat(b.isUp()).isFalse();
        assertThat(b.start().open().stored.ballot().vote()).isEqualTo(rig.a.self());

        b.data.putBack(old);

        assertThat(b.restart()).isNotEqualTo(voter);
    }

    /** Reuse an incarnation. */
    @Test
    void aReplicaThatIsMadeAgainIsAnotherMemberAndItsOldCopyIsStillRefused() {
        rig.isolate(b);
        SimulatedDisk old = b.data.copy();
        b.append();
        rig.await(b.identity.deleteLog(SHARD, _ -> {}));
        assertThat(rig.await(b.start().identity.shards())).hasSize(2).doesNotContain(SHARD);

        assertThat(b.open().self()).isNotEqualTo(voter);
        b.data.putBack(old);
        assertThat(b.restart()).isNotEqualTo(voter);
    }

    @Test
    void aPeersObjectionOutlivesItsReachAndTheIntactDiskMayStillReturn() {
        SimulatedDisk oldData = b.data.copy();
        SimulatedDisk oldConfig = b.config.copy();
        b.append();
        rig.runFor(2500);
        SimulatedDisk intact = b.data.copy();
        rig.a.kill();
        rig.c.cutPower();
        rig.c.start();
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);
        b.start().open();
        rig.runUntil(() -> b.failure != null);
        b.open();
        rig.isolate(b);
        b.cutPower();

        assertThat(b.restart()).isNotEqualTo(voter);
        b.data.putBack(intact);
        assertThat(b.restart()).isEqualTo(voter);
    }

    @Test
    void theMarkOnAMessageCountsFromTheFirstRecordOfARun() {
        SimulatedDisk oldData = b.data.copy();
        SimulatedDisk oldConfig = b.config.copy();
        b.start().open();
        rig.runUntil(() -> b.log.isVouchedForBy(rig.a.id));
        rig.a.log.heard(voter, b.append().log.mark());
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);

        b.start().open();
        rig.runUntil(() -> b.failure != null);

        assertThat(b.failure).hasMessageContaining("node 1 has seen");
    }

    @Test
    void vouchingTakesARoundTripAfterAStartAndLittleMoreAfterAReconnection() {
        b.start().open();
        assertThat(rig.runUntil(() -> b.log.isVouchedForBy(rig.a.id))).isLessThan(5);

        rig.isolate(b);
        b.start().open();
        rig.runFor(1200);
        assertThat(b.log.isVouchedForBy(rig.a.id)).isFalse();
        rig.heal();
        assertThat(rig.runUntil(() -> b.log.isVouchedForBy(rig.a.id))).isLessThan(60);
    }

    @Test
    void aBadSectorEndsInANewIncarnation() {
        b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());

        MemberId successor = b.restart();

        assertThat(successor).isNotEqualTo(voter);
        assertThat(b.append().restart()).isEqualTo(successor);
    }

    @Test
    void aLogThatIsReadableOnlyOnceItIsSetAsideEndsInANewIncarnationToo() {
        b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
        b.data.onStep(_ -> {
            b.data.mendSectors();
            b.data.paths(SEGMENTS).forEach(b.data::makeUnreadable);
        });

        assertThat(b.restart()).isNotEqualTo(voter);
    }

    @Test
    void aFullDiskOrAPassingErrorCostsNoIncarnation() {
        b.data.setFull(true);
        b.config.setFull(true);
        assertThat(b.append().failure).hasMessageContaining("No space");
        assertThat(b.open().self()).isEqualTo(voter);
        assertThat(b.restart()).isEqualTo(voter);
        b.data.setFull(false);

        b.data.setPassingErrorRate(0.3);
        int failures = 0;
        for (int attempt = 0; attempt < 100; attempt++) {
            var opened = b.identity.openLog(SHARD, Base.EMPTY).exceptionally(_ -> null);
            failures += rig.await(opened) == null ? 1 : 0;
        }
        b.data.setPassingErrorRate(0);

        assertThat(failures).isBetween(50, 99);
        assertThat(b.open().append().self()).isEqualTo(voter);
        assertThat(b.data.exists("click-0/log.retired")).isFalse();
    }

    @Test
    void aLogThatBecomesReadableAgainReplacesASuccessorThatNobodyTookIn() {
        b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
        assertThat(b.restart()).isNotEqualTo(voter);
        rig.runFor(5000);
        assertThat(b.failure).isNull();

        b.data.mendSectors();
        rig.runUntil(() -> b.failure != null);

        assertThat(b.open().self()).isEqualTo(voter);
        assertThat(b.stored.entries()).hasSize(1);
    }

    /** The others may have made it a voter by an entry that it has yet to get. */
    @Test
    void aSuccessorStaysIfTheLogBeforeItFailsAgain() {
        b.data.makeUnreadableInPlace(b.data.randomFile(SEGMENTS).orElseThrow());
        MemberId successor = b.restart();
        assertThat(successor).isNotEqualTo(voter);

        assertThat(b.restart()).isEqualTo(successor);
    }

    @Test
    void aSuccessorThatALeaderHasTakenUpGivesWayOnlyOnceItHearsNoMore() {
        b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
        MemberId successor = b.restart();
        b.write(new Write.Ballot(1, null));
        b.append();
        b.data.mendSectors();

        assertThat(b.restart()).isEqualTo(successor);
        rig.runUntil(() -> b.failure != null);
        assertThat(b.open().self()).isEqualTo(voter);
    }

    @Test
    void aSuccessorThatHasBeenAVoterStays() {
        b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
        MemberId successor = b.restart();
        b.write(new Write.Entries(0, List.of(new Entry.Change(1, Voters.of(List.of(successor))))));
        b.data.mendSectors();

        assertThat(b.restart()).isEqualTo(successor);
        rig.await(b.identity.dropRetiredLog(SHARD, _ -> {}));
        assertThat(b.data.exists("click-0/log.retired")).isFalse();
    }

    @Test
    void manyBadStartsNeitherFillTheDiskNorLoseTheLastVotersLog() throws IOException {
        for (int start = 0; start < 10; start++) {
            b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
            b.start().open().append();
        }
        assertThat(b.data.list("click-0/log.retired")).hasSize(4);

        b.data.mendSectors();

        assertThat(b.restart()).isEqualTo(voter);
    }

    @Test
    void settingALogAsideAndTakingItBackOutliveAPowerCutAtAnyStep() {
        SimulatedDisk data = b.data.copy();
        SimulatedDisk config = b.config.copy();
        for (int step = 1; step <= 20; step++) {
            b.data.putBack(data);
            b.config.putBack(config);
            b.data.makeUnreadable(b.data.randomFile(SEGMENTS).orElseThrow());
            b.data.cutPowerAtStep(step);
            for (int start = 0; start < 2 && (start == 0 || b.isUp()); start++) {
                var opened = b.start().identity.openLog(SHARD, Base.EMPTY);
                rig.runUntil(() -> opened.isDone() || !b.isUp());
                b.data.mendSectors();
            }
            b.cutPower();

            assertThat(b.restart()).isEqualTo(voter);
            assertThat(b.stored.entries()).hasSize(1);
        }
    }

    @Test
    void aDisownedLogNeverReturns() {
        b.log.disown("the leader knows better");
        rig.runUntil(() -> b.failure != null);
        assertThat(b.open().self()).isNotEqualTo(voter);

        b.cutPower();

        assertThat(b.restart()).isNotEqualTo(voter);
    }

    @Test
    void damageBesideTheConfigurationOrToTheLabelCostsNoIncarnation() {
        b.config.paths(".*").forEach(b.config::flipBit);
        b.data.flipBit(DiskLabel.FILE);
        assertThat(b.restart()).isEqualTo(voter);

        b.config.paths(".*").forEach(b.config::makeUnreadable);
        assertThat(b.restart()).isEqualTo(voter);
    }

    @Test
    void aFolderWithRescuedRowsThatHasLostItsLabelIsStillANodes() throws IOException {
        b.data.replace("click-0/rescued/1", new byte[1]);
        b.data.delete(DiskLabel.FILE);

        assertThat(b.restart()).isEqualTo(voter);
    }

    @Test
    void aRestoreThatDoesNotSayForWhichClusterIsRefusedUntouched() throws IOException {
        b.data.empty();
        b.data.replace("click-0/checkpoint", new byte[1]);

        assertThatThrownBy(b::start).isInstanceOf(ConfigException.class).hasMessageContaining("run restore");
        assertThat(b.data.paths(".*")).containsExactly("click-0/checkpoint");
    }

    @Test
    void aFolderThatHoldsABackupOrAnExportIsRefusedUntouched() throws IOException {
        b.data.empty();
        b.data.replace("click-0/attempts-1.parquet", new byte[1]);

        assertThatThrownBy(b::start)
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("click-0/attempts-1.parquet");
        assertThat(b.data.paths(".*")).hasSize(1);
    }

    @Test
    void anotherNodesDiskIsRefused() {
        b.data.putBack(rig.a.data);

        assertThatThrownBy(b::start).isInstanceOf(ConfigException.class).hasMessageContaining("the data of node 1");
    }
}
