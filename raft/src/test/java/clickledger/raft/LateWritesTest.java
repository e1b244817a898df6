package clickledger.raft;

import static clickledger.raft.rig.Story.ELECTION_TICKS;
import static clickledger.raft.rig.Story.PROBE_TICKS;
import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.logged;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes finish long after they were begun, and a crash may come between. */
class LateWritesTest extends LedByA {
    @Test
    void aFollowerAcknowledgesEachEntryOnlyOnceItIsDurable() {
        story.propose(a, "1", "2");
        story.deliver(a, b);
        assertThat(story.mail(b, a)).isEmpty();

        b.sync(1);

        assertThat(story.mail(b, a)).containsExactly(new Message.Appended(1, 1, 1));
    }

    @Test
    void aRepeatedAppendIsNotAcknowledgedWhileTheFirstIsUnsynced() {
        story.propose(a, "x");
        List<Letter> append = story.intercept(a, b);

        story.deliver(append);
        story.deliver(append);

        assertThat(story.mail(b, a)).isEmpty();
    }

    @Test
    void theLeadersOwnCopyCountsOnlyOnceItIsDurable() {
        story.propose(a, "x");
        story.roundTrip(a, b);
        assertThat(committed(a)).isEmpty();

        a.sync();

        assertThat(committed(a)).containsExactly("x");
    }

    @Test
    void theFollowersCommitAnEntryThatTheLeaderThenLoses() {
        story.propose(a, "x");
        story.roundTrip(a, b, c);
        assertThat(committed(a)).containsExactly("x");

        a.crash();
        a.start();

        assertThat(logged(a)).isEmpty();
        assertThat(story.awaitLeader(a, b)).isSameAs(b);
        assertThat(committed(a)).containsExactly("x");
    }

    @Test
    void aStalledDiskDelaysNoHeartbeatsAnswer() {
        story.propose(a, "x");
        a.tell(RaftLeader::heartbeat);

        story.deliver(a, b);

        assertThat(story.mail(b, a)).singleElement().isInstanceOf(Message.Heard.class);
    }

    @Test
    void aVoteIsGivenOnlyOnceItIsDurable() {
        story.forgetLeader(b);
        story.timeOut(c);
        story.roundTrip(c, b);
        c.sync();
        story.deliver(c, b);
        assertThat(story.mail(b, c)).isEmpty();

        b.sync();

        assertThat(story.mail(b, c)).containsExactly(new Message.Voted(2, true));
    }

    /** Otherwise the old leader counts the entry, and the new one lacks it. */
    @Test
    void aVoteCannotOvertakeAnEntryThatIsStillBeingWritten() {
        story.forgetLeader(b);
        story.timeOut(c);
        story.roundTrip(c, b);
        c.sync();
        story.propose(a, "x");
        story.deliver(a, b);

        story.deliver(c, b);

        assertThat(story.mail(b, c)).containsExactly(new Message.Voted(2, false));
    }

    /** An entry is written, replaced, and written again. The first write's end says nothing of the third. */
    @Test
    void theEndOfAnOldWriteDoesNotVouchForTheSameEntryWrittenAgain() {
        Story five = new Story(5);
        MemberHost first = five.founder(1);
        MemberHost second = five.founder(2);
        MemberHost slow = five.founder(3);
        MemberHost[] voters = {five.founder(4), five.founder(5)};
        five.elect(first, second, slow, voters[0], voters[1]);
        five.propose(first, "x");
        five.deliver(first, slow);
        five.campaign(second, voters);
        five.deliver(List.of(new Letter(
                second.id(),
                slow.id(),
                new Message.Append(2, 0, 1, List.of(second.log().entry(1)), 0))));
        assertThat(logged(slow)).isEmpty();
        five.campaign(first, voters);
        five.deliver(List.of(new Letter(
                first.id(),
                slow.id(),
                new Message.Append(3, 0, 1, List.of(first.log().entry(1)), 0))));
        assertThat(logged(slow)).containsExactly("x");

        slow.sync(slow.disk().unsyncedWrites() - 1);
        assertThat(five.intercept(slow, first))
                .allMatch(letter -> letter.message().term() == 1);

        slow.sync();
        assertThat(five.mail(slow, first)).containsExactly(new Message.Appended(3, 1, 1));
    }

    /**
     * If B asked at once, it would get C's vote for a log that it then loses. It would stand in the same term again, and count
     * that vote.
     */
    @Test
    void aCandidateAsksForVotesOnlyOnceItsWritesAreDurable() {
        story.transfer(a, b);
        List<Letter> offer = story.intercept(a, b);
        story.run(ELECTION_TICKS, a, c);
        story.propose(a, "confirmed");
        story.deliver(a, b);
        story.spread(a, c);

        story.deliver(offer);
        assertThat(story.mail(b, c)).isEmpty();
        b.crash();
        b.start();
        story.deliver(offer);
        story.settle(b, c);

        assertThat(b.leads()).isFalse();
        story.awaitLeader(b, c);
        assertThat(committed(b)).containsExactly("confirmed");
    }

    @Test
    void aCandidateThatFindsALeaderBeforeItsSyncEndsAsksNobody() {
        story.forgetLeader(a);
        story.timeOut(b);
        story.roundTrip(b, a);
        story.timeOut(c);
        story.roundTrip(c, a);
        c.sync();
        story.roundTrip(c, a);
        story.deliver(c, b);
        story.loseAllMail();

        b.sync();

        assertThat(c.leads()).isTrue();
        assertThat(story.mail(b, a)).isEmpty();
    }

    @Test
    void aCandidateThatStandsAgainBeforeItsSyncEndsWaitsForTheLaterBallot() {
        story.deliver(List.of(new Letter(a.id(), b.id(), new Message.TakeOver(1))));
        story.deliver(List.of(new Letter(c.id(), b.id(), new Message.TakeOver(2))));

        b.sync(1);
        assertThat(story.mail(b, c)).isEmpty();

        b.sync();
        assertThat(story.mail(b, c)).containsExactly(new Message.Vote(3, 0, 1));
    }

    @Test
    void aCrashThatKeepsOnlyATruncationLosesNothingCommitted() {
        story.propose(a, "lost");
        a.sync();
        story.elect(b, c);
        story.tick(PROBE_TICKS, b);
        story.roundTrip(b, a);
        story.deliver(b, a);

        a.crash(0, 0);
        a.start();

        assertThat(a.log().lastIndex()).isZero();
        story.awaitLeader(a, b);
        assertThat(a.log().commitIndex()).isEqualTo(b.log().lastIndex());
    }

    @Test
    void aHostThatReportsMoreThanWasWrittenIsStopped() {
        assertThatThrownBy(() -> a.raft().synced(1000)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> a.raft().synced(0)).isInstanceOf(IllegalArgumentException.class);
    }
}
