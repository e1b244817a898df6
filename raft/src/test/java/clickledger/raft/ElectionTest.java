package clickledger.raft;

import static clickledger.raft.rig.Story.ELECTION_TICKS;
import static clickledger.raft.rig.Story.QUORUM_TICKS;
import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.ids;
import static clickledger.raft.rig.Story.logged;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Story;
import clickledger.raft.rig.TextCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who may lead, and who can't disturb a leader. */
class ElectionTest {
    private final Story story = new Story(3);
    private final MemberHost a = story.founder(1);
    private final MemberHost b = story.founder(2);
    private final MemberHost c = story.founder(3);

    @Test
    void aGroupElectsOneLeaderWhoseFirstEntryNamesTheVoters() {
        MemberHost leader = story.awaitLeader(a, b, c);

        assertThat(leader.raft().term()).isEqualTo(1);
        assertThat(c.log().commitIndex()).isZero();
        assertThat(c.log().entry(0)).isEqualTo(new Entry.Change(1, Voters.of(ids(a, b, c))));
    }

    @Test
    void aLoneVoterElectsItselfAndCommitsWithEachSync() {
        Story lone = new Story(1);
        MemberHost only = lone.awaitLeader(lone.founder(1));

        lone.propose(only, "x");
        assertThat(committed(only)).isEmpty();
        only.sync();
        assertThat(committed(only)).containsExactly("x");
    }

    @Test
    void whenTheLeaderFallsSilentTheNextInTurnTakesOverInOneTerm() {
        story.elect(b, a, c);

        story.run(ELECTION_TICKS, a, c);

        assertThat(c.leads()).isTrue();
        assertThat(c.raft().term()).isEqualTo(2);
    }

    @Test
    void aMemberThatLacksACommittedEntryCannotEvenRaiseTheTerm() {
        story.elect(a, b, c);
        story.propose(a, "x");
        story.spread(a, b);

        story.campaign(c, b);

        assertThat(c.raft().term()).isEqualTo(1);
        story.elect(b, c);
        assertThat(committed(c)).containsExactly("x");
    }

    @Test
    void aLaterLastTermBeatsALongerLog() {
        story.elect(a, b, c);
        story.propose(a, "long", "but", "old");
        story.elect(b, c);

        story.campaign(a, c);
        assertThat(a.leads()).isFalse();

        story.elect(c, a);
        assertThat(logged(a)).isEmpty();
    }

    @Test
    void aVoteIsRefusedToALogThatFellBehindAfterThePreVote() {
        story.elect(a, b, c);
        story.forgetLeader(b);
        story.timeOut(c);
        story.roundTrip(c, b);
        story.propose(a, "x");
        story.settle(a, b);

        story.settle(b, c);

        assertThat(c.raft().term()).isEqualTo(2);
        assertThat(c.leads()).isFalse();
    }

    @Test
    void aVoteOutlastsARestart() {
        story.timeOut(a);
        story.timeOut(c);
        story.roundTrip(a, b);
        story.roundTrip(c, b);
        a.sync();
        story.roundTrip(a, b);
        b.crash();
        b.start();

        story.settle(b, c);

        assertThat(a.leads()).isTrue();
        assertThat(c.raft().term()).isEqualTo(a.raft().term());
        assertThat(c.leads()).isFalse();
    }

    @Test
    void aVoteThatIsDeliveredTwiceCountsOnce() {
        Story five = new Story(5);
        MemberHost candidate = five.founder(1);
        MemberHost voter = five.founder(2);
        five.timeOut(candidate);
        five.roundTrip(candidate, voter, five.founder(3));
        candidate.sync();
        five.deliver(candidate, voter);
        voter.sync();
        List<Letter> vote = five.intercept(voter, candidate);

        five.deliver(vote);
        five.deliver(vote);
        assertThat(candidate.leads()).isFalse();

        assertThat(five.mail(candidate, voter)).as("rechecks").isEmpty();

        five.settle(candidate, voter, five.founder(3));
        assertThat(candidate.leads()).isTrue();
    }

    @Test
    void aSplitVoteIsTriedAgain() {
        story.timeOut(a);
        story.timeOut(b);
        story.deliver(a, b);
        story.deliver(b, a);
        story.settle(a, b);
        assertThat(List.of(a, b))
                .allMatch(it -> it.id().equals(it.disk().ballot().vote()) && !it.leads());

        assertThat(story.awaitLeader(a, b).raft().term()).isGreaterThan(1);
    }

    @Test
    void aMemberThatWasCutOffReturnsWithoutUnseatingTheLeader() {
        story.elect(a, b, c);
        story.run(10 * ELECTION_TICKS, c);

        story.timeOut(c);
        story.run(ELECTION_TICKS, a, b, c);

        assertThat(a.leads()).isTrue();
        assertThat(c.raft().term()).isEqualTo(1);
    }

    @Test
    void aPreVoteIsRefusedOnlyWhileTheLeaderIsHeard() {
        story.elect(a, b, c);
        story.timeOut(c);
        story.deliver(c, a);
        story.deliver(c, b);
        assertThat(story.mail(a, c)).containsExactly(new Message.PreVoted(1, false));
        assertThat(story.mail(b, c)).containsExactly(new Message.PreVoted(1, false));

        story.tick(Story.TUNING.loyaltyTicks(), b);
        story.timeOut(c);
        story.settle(b, c);
        assertThat(c.leads()).isTrue();
    }

    @Test
    void aLeaderThatHearsNoMajorityStepsDown() {
        story.elect(a, b, c);
        story.run(3 * QUORUM_TICKS, a, b);
        assertThat(a.leads()).isTrue();

        story.run(QUORUM_TICKS, a);

        assertThat(a.leads()).isFalse();
        assertThat(story.tryPropose(a, "x")).isFalse();
    }

    @Test
    void aMemberWithALaterTermAndAShorterLogIsTakenBack() {
        story.elect(a, b, c);
        story.forgetLeader(b);
        story.timeOut(c);
        story.roundTrip(c, b);
        c.sync();
        story.propose(a, "x");
        story.spread(a, b);
        assertThat(c.raft().term()).isEqualTo(2);

        assertThat(story.awaitLeader(a, b, c)).isNotSameAs(c);
        assertThat(committed(c)).containsExactly("x");
    }

    /** The old leader never heard of term 2, and C never heard of its entry. */
    @Test
    void aMemberWithTheLongerLogLearnsTheLaterTermFromARefusal() {
        story.elect(a, b, c);
        story.forgetLeader(b);
        story.timeOut(c);
        story.roundTrip(c, b);
        story.propose(a, "x");
        story.spread(a, b);

        assertThat(story.awaitLeader(b, c)).isSameAs(b);
    }

    /** Release 0.2.0 elected nobody here. */
    @Test
    void aFounderThatNeverGotAnEntryStillVotes() {
        story.elect(a, b);
        story.propose(a, "x");
        story.spread(a, b);

        assertThat(story.awaitLeader(b, c)).isSameAs(b);
        assertThat(committed(c)).containsExactly("x");
    }

    /** In release 0.2.0, such a candidate led a term in which nobody had voted for it. */
    @Test
    void votesThatArriveLateWinNoLaterTerm() {
        story.timeOut(a);
        story.roundTrip(a, b, c);
        a.sync();
        for (MemberHost voter : List.of(b, c)) {
            story.deliver(a, voter);
            voter.sync();
        }
        List<Letter> votes = story.intercept(b, a);
        story.elect(b, c);
        story.propose(b, "confirmed");
        story.spread(b, c);

        // A learns of term 2, and is made to stand in term 3.
        story.deliver(List.of(new Letter(b.id(), a.id(), new Message.TakeOver(2))));
        a.sync();
        story.deliver(votes);

        assertThat(a.raft().term()).isEqualTo(3);
        assertThat(a.leads()).isFalse();
        story.awaitLeader(a, b, c);
        assertThat(committed(a)).containsExactly("confirmed");
    }

    /** In release 0.2.0, a candidate stored its next term while another thread was acting on the last. */
    @Test
    void preVotesThatArriveLateRaiseNoTerm() {
        story.timeOut(a);
        story.deliver(a, c);
        List<Letter> preVotes = story.intercept(c, a);
        story.elect(b, a, c);

        story.deliver(preVotes);
        story.timeOut(a);
        story.deliver(preVotes);

        assertThat(a.disk().ballot()).isEqualTo(new Write.Ballot(1, b.id()));
        assertThat(a.disk().unsyncedWrites()).isZero();
    }

    @Test
    void aLeaderThatHasSteppedDownRefusesEverything() {
        story.elect(a, b, c);
        RaftLeader former = a.raft().leader();
        a.call(Raft::stepDown);

        assertThat(former.propose(new TextCommand("x", 0))).isFalse();
        assertThat(former.read(_ -> {})).isFalse();
        assertThat(former.changeVoters(ids(a, b))).isFalse();
        assertThat(former.transfer(b.id())).isFalse();
        former.heartbeat();
        assertThat(story.mail(a, b)).isEmpty();
    }

    @Test
    void aMemberThatStillStoresItsVoteBacksNoOtherCandidate() {
        story.timeOut(a);
        story.roundTrip(a, b);
        a.sync();
        story.deliver(a, b);
        story.deliver(a, c);
        story.timeOut(c);

        story.deliver(c, b);

        assertThat(story.mail(b, c)).containsExactly(new Message.PreVoted(1, false));
    }

    @Test
    void aVoteStillCountsAfterTheCandidateHasBegunToSoundOutTheNextTerm() {
        story.timeOut(a);
        story.roundTrip(a, b);
        a.sync();
        story.deliver(a, b);
        story.timeOut(a);
        story.deliver(a, b);

        story.roundTrip(a, b);

        assertThat(a.leads()).isTrue();
        assertThat(a.raft().term()).isEqualTo(1);
    }

    @Test
    void aLateVoteIsDroppedOnceTheCandidateHasStoodAgain() {
        story.timeOut(a);
        story.roundTrip(a, b);
        a.sync();
        story.deliver(a, b);
        b.sync();
        List<Letter> vote = story.intercept(b, a);
        story.timeOut(a);
        story.roundTrip(a, b);
        story.timeOut(a);
        assertThat(a.raft().term()).isEqualTo(2);

        story.deliver(vote);

        assertThat(a.leads()).isFalse();
    }

    /** Nothing backs off, so only the random wait parts two survivors whose letters cross. */
    @Test
    void twoSurvivorsElectALeaderOverAnyRoundTripThatALeaderCouldOutlast() {
        for (int delay = 1; 2 * delay < Story.QUORUM_TICKS; delay++) {
            Story slow = new Story(3);
            MemberHost one = slow.founder(1);
            MemberHost two = slow.founder(2);
            List<List<Letter>> sent = new ArrayList<>();
            for (int tick = 0; tick < 200 * ELECTION_TICKS; tick++) {
                if (tick >= delay) {
                    slow.deliver(sent.get(tick - delay));
                }
                for (MemberHost member : List.of(one, two)) {
                    member.sync();
                    member.tick();
                    member.tell(RaftLeader::heartbeat);
                }
                sent.add(new ArrayList<>(slow.intercept(one, two)));
                sent.getLast().addAll(slow.intercept(two, one));
                slow.loseAllMail();
            }

            assertThat(List.of(one, two))
                    .as("letters that take %d ticks", delay)
                    .anyMatch(it -> it.leads() && it.raft().leader().isReady());
        }
    }

    @Test
    void disksThatTakeLongerThanAnElectionStillElectALeader() {
        List<MemberHost> all = List.of(a, b, c);
        for (int tick = 1; tick <= 50 * ELECTION_TICKS; tick++) {
            for (MemberHost member : all) {
                member.tick();
                member.tell(RaftLeader::heartbeat);
                all.forEach(other -> story.deliver(member, other));
                if (tick % (3 * ELECTION_TICKS) == 0) {
                    member.sync();
                }
            }
        }

        assertThat(all).anyMatch(it -> it.leads() && it.raft().leader().isReady());
    }
}
