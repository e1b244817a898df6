package clickledger.raft;

import static clickledger.raft.rig.Story.ELECTION_TICKS;
import static clickledger.raft.rig.Story.PROBE_TICKS;
import static clickledger.raft.rig.Story.QUORUM_TICKS;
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

/** Learners, and changes of voters by joint consensus. */
class VotersTest extends LedByA {
    @Test
    void aLearnerGetsTheLogButItsCopiesCountForNothing() {
        MemberHost learner = story.newcomer(4);
        story.setLearners(a, learner);
        story.propose(a, "x");

        story.spread(a, learner);

        assertThat(logged(learner)).containsExactly("x");
        assertThat(committed(a)).isEmpty();
        story.run(QUORUM_TICKS, a, learner);
        assertThat(a.leads()).isFalse();
    }

    @Test
    void aMemberWithAnEmptyLogNeverStands() {
        MemberHost newcomer = story.newcomer(4);

        story.run(10 * ELECTION_TICKS, newcomer);

        assertThat(newcomer.raft().term()).isZero();
    }

    @Test
    void aLoneVoterGrowsToThreeAndShrinksToAnother() {
        Story growing = new Story(1);
        MemberHost first = growing.awaitLeader(growing.founder(1));
        MemberHost second = growing.newcomer(2);
        MemberHost third = growing.newcomer(3);

        growing.changeVoters(first, first, second, third);
        first.sync();
        assertThat(first.log().commitIndex()).isZero();
        growing.spread(first, second, third);
        assertThat(third.log().voters()).isEqualTo(Voters.of(ids(first, second, third)));

        growing.changeVoters(first, third);
        growing.settle(first, second, third);
        assertThat(third.leads()).isTrue();
    }

    @Test
    void aJointEntryNeedsAMajorityOfTheOldVotersAndOfTheNew() {
        MemberHost d = story.newcomer(4);
        MemberHost e = story.newcomer(5);
        story.changeVoters(a, a, d, e);

        story.settle(a, d, e);
        assertThat(a.log().commitIndex()).isZero();

        story.settle(a, b);
        assertThat(a.log().commitIndex()).isEqualTo(1);
        story.settle(a, d);
        assertThat(a.log().hasSettledVoters()).isTrue();
    }

    @Test
    void aChangeWaitsForTheLastOneAndForTheLeadersFirstCommit() {
        story.changeVoters(a, a, b);
        assertThat(story.changeVoters(a, a, c)).isFalse();
        a.sync();
        story.roundTrip(a, b);
        assertThat(a.log().voters().isJoint()).isFalse();
        assertThat(story.changeVoters(a, a, c)).isFalse();
        story.spread(a, b);

        story.campaign(b, a);

        assertThat(story.changeVoters(b, b, c)).isFalse();
    }

    @Test
    void noVotersOrARepeatedOneAreRefused() {
        assertThatThrownBy(() -> story.changeVoters(a)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> story.changeVoters(a, a, b, b)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aLeaderThatRemovesItselfDoesNotCountItselfAndThenHandsOver() {
        story.changeVoters(a, b, c);
        story.propose(a, "x");
        story.settle(a, b);
        assertThat(committed(a)).isEmpty();

        story.settle(a, b, c);

        assertThat(a.leads()).isFalse();
        assertThat(List.of(b, c)).anyMatch(MemberHost::leads);
        assertThat(committed(b)).containsExactly("x");
    }

    /** Figure 4.6 of the thesis: only A can win, although its own log has removed it. */
    @Test
    void aLeaderThatFallsWhileItRemovesItselfIsElectedToFinish() {
        story.changeVoters(a, a, b);
        story.spread(a, b);
        story.changeVoters(a, b);
        a.sync();
        story.roundTrip(a, b);
        a.sync();
        a.crash();
        story.loseAllMail();
        a.start();
        assertThat(a.log().voters().contains(a.id())).isFalse();

        assertThat(story.awaitLeader(a, b)).isSameAs(b);
    }

    /** Figure 4.7 of the thesis. */
    @Test
    void aRemovedMemberThatWasNeverToldDisturbsNobody() {
        story.changeVoters(a, a, b);
        story.spread(a, b);

        story.run(10 * ELECTION_TICKS, a, b, c);

        assertThat(c.log().voters().contains(c.id())).isTrue();
        assertThat(a.leads()).isTrue();
        assertThat(a.raft().term()).isEqualTo(1);
    }

    @Test
    void aNewLeaderFinishesAChangeThatItInherits() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, b, c, d);
        story.deliver(a, b);

        story.awaitLeader(b, c, d);

        assertThat(d.log().voters()).isEqualTo(Voters.of(ids(b, c, d)));
    }

    @Test
    void aChangeThatIsOverwrittenIsForgotten() {
        story.changeVoters(a, a, story.newcomer(4));
        story.elect(b, c);

        story.run(PROBE_TICKS, a, b, c);

        assertThat(a.log().voters()).isEqualTo(Voters.of(ids(a, b, c)));
    }

    /** In release 0.1.0 the follower forgot the new voters along with the tail that they replaced. */
    @Test
    void aChangeThatOverwritesATailIsKept() {
        story.propose(a, "lost 1", "lost 2", "lost 3");
        story.elect(b, c);
        story.changeVoters(b, a, b);
        List<Entry> tail = List.of(b.log().entry(1), b.log().entry(2));

        story.deliver(List.of(new Letter(b.id(), a.id(), new Message.Append(2, 0, 1, tail, 1))));

        assertThat(logged(a)).isEmpty();
        assertThat(a.log().voters()).isEqualTo(new Voters(ids(a, b), ids(a, b, c)));
    }

    /** Before release 0.1.0, this undid a committed change. */
    @Test
    void aLateRepeatOfAnEarlierAppendKeepsTheChangeBehindIt() {
        story.propose(a, "x");
        List<Letter> earlier = story.intercept(a, b);
        story.deliver(earlier);
        story.changeVoters(a, a, b);
        story.deliver(a, b);

        story.deliver(earlier);

        assertThat(b.log().voters()).isEqualTo(new Voters(ids(a, b), ids(a, b, c)));
    }

    @Test
    void aVoterThatDoesNotKnowThatItIsOneVotes() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, a, b, d);
        story.spread(a, b);
        assertThat(d.log().lastIndex()).isEqualTo(-1);

        assertThat(story.awaitLeader(b, d)).isSameAs(b);
    }

    @Test
    void aMemberThatMissedAChangeVotesForAStranger() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, b, c, d);
        story.settle(a, b, d);
        story.loseAllMail();
        assertThat(c.log().voters().contains(d.id())).isFalse();

        assertThat(story.awaitLeader(c, d)).isSameAs(d);
    }

    @Test
    void aChangeThatWaitsForALostNewcomerDoesNotBlockTheNext() {
        story.changeVoters(a, a, b, story.newcomer(3));
        story.spread(a, b);
        MemberHost again = story.newcomer(3);

        assertThat(story.changeVoters(a, a, b, again)).isTrue();
        story.spread(a, b, again);

        assertThat(again.log().voters()).isEqualTo(Voters.of(ids(a, b, again)));
    }

    /** Had B2 been added before B was removed, A and C would be two of four. */
    @Test
    void aNodeThatLosesItsDiskAgainDuringTheSwapLeavesTheOthersAMajority() {
        story.changeVoters(a, a, story.newcomer(2), c);
        story.deliver(a, c);
        a.sync();
        a.crash();
        a.start();

        MemberHost leader = story.awaitLeader(a, c);

        story.propose(leader, "x");
        story.run(1, a, c);
        assertThat(committed(leader)).containsExactly("x");
    }

    /**
     * In release 0.2.0, a leader that was elected again in the middle of a swap skipped its rest. It then committed with the new
     * incarnation while the old one, which was only cut off, elected B.
     */
    @Test
    void aReplacedIncarnationThatReturnsMakesNoSecondHistory() {
        MemberHost c2 = story.newcomer(3);
        story.changeVoters(a, a, b, c2);
        story.spread(a, c2);
        story.campaign(a, b, c2);
        assertThat(a.leads()).isTrue();
        story.spread(a, c2);
        assertThat(story.tryPropose(a, "left")).isFalse();
        assertThat(a.log().voters().isJoint()).isTrue();

        MemberHost right = story.awaitLeader(b, c);
        story.propose(right, "right");
        story.run(1, b, c);
        story.run(10 * ELECTION_TICKS, a, c2);

        assertThat(List.of(a, c2)).noneMatch(MemberHost::leads);
        story.awaitLeader(a, b, c, c2);
        assertThat(committed(a)).containsExactly("right");
    }

    @Test
    void twoIncarnationsOnOneNodeAreTwoMembers() {
        MemberHost b2 = story.newcomer(2);
        story.setLearners(a, b2);
        story.propose(a, "x");

        story.settle(a, b2);

        assertThat(committed(a)).isEmpty();
    }

    @Test
    void aJointChangeEndsOnlyOnceItsOwnEntryIsCommitted() {
        story.propose(a, "x");
        story.changeVoters(a, a, b);
        a.sync();

        story.deliver(story.intercept(a, b).subList(0, 1));
        story.roundTrip(a, b);

        assertThat(committed(a)).containsExactly("x");
        assertThat(a.log().voters().isJoint()).isTrue();
    }
}
