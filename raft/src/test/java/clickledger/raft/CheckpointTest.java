package clickledger.raft;

import static clickledger.raft.rig.Story.PROBE_TICKS;
import static clickledger.raft.rig.Story.WINDOW_ENTRIES;
import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.ids;
import static clickledger.raft.rig.Story.logged;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Trimmed logs, and checkpoints that are copied from other members. */
class CheckpointTest extends LedByA {
    @Test
    void aFollowerBehindTheTrimmedLogCopiesACheckpointAndGoesOnWithNoFurtherProposal() {
        commitWithoutC("x", "y");
        a.trim(2);

        story.run(PROBE_TICKS, a, b, c);
        assertThat(c.wantedCheckpoint()).isEqualTo(2);
        copyCheckpoint(a, c);
        story.run(PROBE_TICKS, a, b, c);

        story.propose(a, "z");
        story.spread(a, c);
        assertThat(committed(c)).containsExactly("z");
    }

    @Test
    void aCheckpointOlderThanTheLeadersNewestDoesIfTheLogReachesIt() {
        commitWithoutC("x", "y", "z");
        a.trim(1);
        b.trim(2);
        a.save(a.log().baseAt(3));

        copyCheckpoint(b, c);
        story.run(PROBE_TICKS, a, b, c);

        assertThat(committed(c)).containsExactly("z");
    }

    @Test
    void aFollowerAsksAgainIfTheLogWasTrimmedPastItsCopyMeanwhile() {
        commitWithoutC("x", "y");
        b.trim(1);
        a.trim(2);

        copyCheckpoint(b, c);
        story.run(PROBE_TICKS, a, b, c);

        assertThat(c.wantedCheckpoint()).isEqualTo(2);
    }

    @Test
    void aFollowerThatHoldsTheTrimmedEntriesNeedsNoCheckpoint() {
        story.propose(a, "x", "y");
        story.deliver(a, c);
        c.sync();
        story.spread(a, b);
        b.trim(2);
        story.campaign(b, a);
        story.spread(b, a);

        story.run(PROBE_TICKS, a, b, c);

        assertThat(c.wantedCheckpoint()).isEqualTo(-1);
        assertThat(committed(c)).containsExactly("x", "y");
    }

    @Test
    void aFollowerWhoseWindowIsFullWhenTheLogIsTrimmedIsNotForgotten() {
        commitWithoutC("1", "2", "3", "4", "5", "6");
        a.trim(6);

        story.run(PROBE_TICKS, a, b, c);

        assertThat(c.wantedCheckpoint()).isEqualTo(6);
    }

    @Test
    void trimmingOpensNoWindowToAFollowerThatAnswersNothing() {
        for (int index = 1; index <= 3 * WINDOW_ENTRIES; index++) {
            story.propose(a, "x");
            story.settle(a, b);
            a.trim(index - 1);
        }

        assertThat(story.mail(a, c)).hasSizeLessThanOrEqualTo(WINDOW_ENTRIES);
    }

    @Test
    void aCheckpointThatTheLogLeadsUpToKeepsTheEntriesBehindIt() {
        story.propose(a, "x", "acknowledged");
        story.settle(a, c);
        a.trim(1);

        copyCheckpoint(a, c);

        assertThat(committed(c)).containsExactly("x");
        assertThat(logged(c)).containsExactly("x", "acknowledged");
    }

    @Test
    void anOldCheckpointChangesNothing() {
        a.trim(0);
        story.propose(a, "x");
        story.spread(a, b, c);

        copyCheckpoint(a, c);

        assertThat(committed(c)).containsExactly("x");
    }

    @Test
    void aCheckpointOfALaterTermEndsALeaderAndDropsItsTail() {
        story.propose(a, "lost 1", "lost 2");
        story.elect(b, c);
        b.trim(1);

        copyCheckpoint(b, a);

        assertThat(a.leads()).isFalse();
        assertThat(a.raft().term()).isEqualTo(2);
        assertThat(a.log().lastIndex()).isEqualTo(1);
    }

    @Test
    void aCrashBetweenACopyAndTheDroppingOfTheLogIsMendedAtTheStart() {
        story.propose(a, "lost");
        a.sync();
        story.elect(b, c);
        b.trim(1);
        copyCheckpoint(b, a);

        a.crash();
        a.start();

        assertThat(logged(a)).isEmpty();
        assertThat(a.raft().term()).isEqualTo(2);
    }

    @Test
    void aMemberThatStartsFromACheckpointAloneIsInItsTerm() {
        story.elect(b, c);
        b.trim(1);
        a.crash();
        a.save(b.disk().checkpoint());
        a.disk().compact();

        a.start();

        assertThat(a.raft().term()).isEqualTo(2);
    }

    @Test
    void aCheckpointCarriesTheVotersOfItsOwnEntryEvenJointOnes() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, a, b, d);
        story.spread(a, b);
        a.trim(1);

        copyCheckpoint(a, d);
        assertThat(d.log().voters()).isEqualTo(new Voters(ids(a, b, d), ids(a, b, c)));

        story.run(PROBE_TICKS, a, b, d);
        assertThat(d.log().voters()).isEqualTo(Voters.of(ids(a, b, d)));
    }

    @Test
    void aMemberWhoseLogIsAllTrimmedStillRefusesAShorterOne() {
        commitWithoutC("x");
        b.trim(1);
        b.crash();
        b.disk().compact();
        b.start();

        story.campaign(c, b);

        assertThat(c.leads()).isFalse();
        story.campaign(b, c);
        assertThat(b.leads()).isTrue();
    }

    @Test
    void anAppendFromBeforeACheckpointIsAnsweredWithTheCheckpoint() {
        story.propose(a, "x", "y");
        List<Letter> late = story.intercept(a, c).subList(0, 1);
        story.spread(a, b);
        a.trim(2);
        copyCheckpoint(a, c);

        story.deliver(late);

        assertThat(story.mail(c, a)).containsExactly(new Message.Appended(1, 2, 1));
    }

    @Test
    void onlyCommittedEntriesCanBeTrimmed() {
        story.propose(a, "x");

        assertThatThrownBy(() -> a.raft().trim(1)).isInstanceOf(IllegalArgumentException.class);
    }

    /** The checkpoint ends with an entry of term 1 that term 3 committed, so it doesn't tell that term 2 is over. */
    @Test
    void aCopiedCheckpointDoesNotVouchForADeposedLeadersEntries() {
        Story five = new Story(5);
        MemberHost first = five.founder(1);
        MemberHost deposed = five.founder(2);
        MemberHost copier = five.founder(3);
        MemberHost[] voters = {five.founder(4), five.founder(5)};
        five.elect(first, deposed, copier, voters[0], voters[1]);
        five.propose(first, "x");
        five.campaign(deposed, voters);
        List<Letter> probe = five.intercept(deposed, copier);
        five.elect(first, voters);
        first.trim(1);
        copyCheckpoint(first, copier);

        five.deliver(probe);
        five.roundTrip(deposed, copier);

        assertThat(deposed.raft().leader().followers()).allMatch(follower -> follower.matchIndex() == -1);
    }

    private void commitWithoutC(String... texts) {
        story.propose(a, texts);
        story.spread(a, b);
    }

    private static void copyCheckpoint(MemberHost from, MemberHost to) {
        to.save(from.disk().checkpoint());
        to.restore();
        to.sync();
    }
}
