package clickledger.cluster.identity;

import static clickledger.cluster.identity.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.identity.Rig.Node;
import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.raft.MemberId;
import clickledger.testkit.KnownIssue;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How the others come to know a node's new run, and so to refuse the disks that it had before. */
class PeerMarksTest {
    private final Rig rig = Rig.founded();
    private final Node a = rig.a;
    private final Node b = rig.b;
    private final Node c = rig.c;
    private final MemberId voter = b.self();
    private final SimulatedDisk oldData = b.data.copy();
    private final SimulatedDisk oldConfig = b.config.copy();

    @Test
    void aNodeSaysThatItKnowsARunOnlyOnceNoCrashCanTakeThatBack() {
        a.kill();
        c.config.setPassingErrorRate(1);
        b.start().open().append();
        rig.runFor(2500);
        assertThat(b.log.isVouchedForBy(c.id)).isTrue();
        assertThat(b.log.isRunKnownTo(c.id)).isFalse();

        c.config.setPassingErrorRate(0);
        assertThat(rig.runUntil(() -> b.log.isRunKnownTo(c.id))).isLessThan(150);
        c.cutPower();
        c.start();

        assertThatCRefusesTheOldDisks();
    }

    @Test
    void aFullDiskKnowsTheRunsThatItCanStoreAndNoOthers() {
        makeANewLogWhileCIsFull();

        a.start().open().append();
        rig.runFor(2500);

        assertThat(a.log.isRunKnownTo(c.id)).as("the run of a log with a slot").isTrue();
        Mark stored = IdentityFiles.marks(c.config, MarkFile.PEERS)
                .apply(new MarkFile.Key(b.id, SHARD, b.self().incarnation()));
        assertThat(b.log.isRunKnownTo(c.id)).isEqualTo(!stored.equals(Mark.NONE));
        c.config.setFull(false);
        rig.runUntil(() -> b.log.isRunKnownTo(c.id));
    }

    @Test
    @KnownIssue(failsWith = "the run of a new log")
    void aFullDiskKnowsTheRunOfANewLog() {
        makeANewLogWhileCIsFull();

        assertThat(b.log.isRunKnownTo(c.id)).as("the run of a new log").isTrue();
    }

    @Test
    void aVoterThatHoldsAnEarlierMarkHearsOfARunThatItCannotReach() {
        runApartFromC();
        rig.runFor(2500);
        a.kill();
        c.cutPower();
        c.start();

        assertThatCRefusesTheOldDisks();
    }

    @Test
    void aMarkThatWasPassedOnCostsTheIntactDiskNothing() {
        runApartFromC();
        rig.runFor(2500);
        b.start().open().append();

        rig.heal();
        rig.runUntil(() -> b.log.isRunKnownTo(c.id));

        assertThat(b.failure).isNull();
        assertThat(b.self()).isEqualTo(voter);
    }

    /** The old disks have gone on for longer, beside a node that knew no better. */
    @Test
    void aMarkThatWasPassedOnNeverReplacesOneThatWasShown() {
        a.kill();
        b.start().open().append();
        rig.runUntil(() -> b.log.isRunKnownTo(c.id));
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);
        runApartFromC();
        b.append().append();
        rig.cut(a, c);
        a.start().open();
        rig.runFor(3500);
        assertThat(b.failure).isNull();

        rig.heal();
        rig.runUntil(() -> b.failure != null);

        assertThat(b.failure).hasMessageContaining("node 3 has seen");
    }

    /** Node a's old configuration stands for a voter that never heard of the later run. */
    @Test
    void aMarkThatWasPassedOnOutlastsOldDisksWithMoreRecords() {
        SimulatedDisk unaware = a.config.copy();
        runApartFromC();
        rig.runFor(2500);
        a.kill();
        a.config.putBack(unaware);
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);
        b.start().open().append().append().append();
        a.start().open();
        rig.runFor(3500);

        rig.heal();
        rig.runFor(3500);

        assertThat(b.failure).as("the refusal of the old disks").isNotNull();
    }

    /** The mark that refuses them is neither the first nor the last of those that were passed on. */
    @Test
    void everyRunThatWasPassedOnIsKept() {
        runApartFromC();
        rig.runFor(2500);
        b.kill();
        SimulatedDisk leftData = b.data.copy();
        SimulatedDisk leftConfig = b.config.copy();
        SimulatedDisk unaware = a.config.copy();
        runApartFromC();
        rig.runFor(2500);
        a.kill();
        b.kill();
        a.config.putBack(unaware);
        b.data.putBack(leftData);
        b.config.putBack(leftConfig);
        rig.cut(a, c);
        a.start().open();
        for (int runs = 0; runs < 3; runs++) {
            b.start().open().append().append();
            rig.runFor(2500);
        }
        a.kill();
        c.cutPower();
        c.start();

        rig.heal();
        b.start().open();
        rig.runUntil(() -> b.failure != null || b.log.isVouchedForBy(c.id));

        assertThat(b.failure).hasMessageContaining("node 3 has seen");
    }

    @Test
    void theSlotsOfCoveredMarksAreUsedAgain() {
        Set<Integer> sizes = new HashSet<>();
        for (int cuts = 0; cuts < 3; cuts++) {
            for (int runs = 0; runs < 3; runs++) {
                runApartFromC();
                rig.runFor(2500);
            }
            rig.heal();
            rig.runUntil(() -> b.log.isRunKnownTo(c.id));
            rig.runFor(3500);
            assertThat(b.failure).isNull();
            assertThat(b.log.isRunKnownTo(c.id)).isTrue();
            sizes.add(c.config.peek(MarkFile.PEERS).length);
        }

        assertThat(sizes).hasSize(1);
    }

    @Test
    void aNewcomerKnowsTheVotersOnceItHasSyncedTheirLatestRuns() {
        c.data.empty();
        c.config.empty();
        runApartFromC();
        c.start().open();
        rig.runUntil(this::newcomerKnowsTheVoters);
        assertThat(a.identity.knowsTheVoters(SHARD, c.id, null)).isFalse();

        c.config.setPassingErrorRate(1);
        b.start().open().append();
        rig.runFor(3500);
        assertThat(newcomerKnowsTheVoters()).isFalse();

        c.config.setPassingErrorRate(0);
        rig.runUntil(this::newcomerKnowsTheVoters);
    }

    private boolean newcomerKnowsTheVoters() {
        return a.identity.knowsTheVoters(SHARD, c.id, c.identity.syncedMarks(SHARD));
    }

    private void makeANewLogWhileCIsFull() {
        rig.runFor(2500);
        c.config.setFull(true);
        b.data.empty();
        b.start().open().append();
        rig.runFor(2500);
    }

    private void runApartFromC() {
        rig.cut(b, c);
        rig.cut(c, b);
        b.start().open().append();
    }

    private void assertThatCRefusesTheOldDisks() {
        b.data.putBack(oldData);
        b.config.putBack(oldConfig);
        rig.heal();
        b.start().open();
        rig.runUntil(() -> b.failure != null || b.log.isVouchedForBy(c.id));
        assertThat(b.failure).hasMessageContaining("node 3 has seen");
    }
}
