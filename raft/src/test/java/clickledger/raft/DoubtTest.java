package clickledger.raft;

import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.logged;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberDisk;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Question;
import clickledger.raft.rig.Story;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member is put back from an image. Each story loses an entry, or stalls, under one simpler reading of the rules. */
class DoubtTest {
    private Story story;
    private MemberHost a;
    private MemberHost b;
    private MemberHost c;
    private MemberHost d;
    private MemberHost e;

    /** Of B, just after A's election. */
    private MemberDisk.Image image;

    // The fence.

    @Test
    void aLateAppendCommitsNothingWithAForgottenAcknowledgement() {
        ledByA(5);
        List<Letter> late = onlyBAcknowledgesAndForgets();
        story.prove(b, c, d, e);

        story.deliver(late);
        story.settle(a, c);
        assertThat(committed(a)).isEmpty();
        story.elect(d, b, e);
    }

    @Test
    void norIfTheWitnessRestartsAfterItsAnswer() {
        ledByA(5);
        List<Letter> late = onlyBAcknowledgesAndForgets();
        story.answer(story.question(b), c, d, e);
        Question fence = story.question(b);
        story.answer(fence, d, e);
        c.call(witness -> witness.testify(fence.inquiry().fence(), List.of(), fence::answer));
        c.crash();
        c.start();

        story.deliver(late);
        story.settle(a, c);
        assertThat(committed(a)).containsExactly("x");
        story.inquire(b, d, e);
        story.campaign(d, e);
        story.settle(b, d, e);
        assertThat(b.raft().takesPart()).isFalse();
    }

    @Test
    void norAmongThreeVoters() {
        ledByA(3);
        story.propose(a, "x");
        story.roundTrip(a, b);
        story.putBack(b, image);
        Question first = story.question(b);
        story.answer(first, c);
        story.roundTrip(a, c);
        assertThat(committed(a)).containsExactly("x");
        a.crash();
        a.start();
        assertThat(logged(a)).isEmpty();

        story.answer(first, a);
        story.inquire(b, a, c);
        story.run(100, a, b);
        assertThat(List.of(a, b)).noneMatch(MemberHost::leads);
        assertThat(committed(story.awaitLeader(a, b, c))).containsExactly("x");
    }

    // The recheck.

    @Test
    void aForgottenVoteElectsNobodyOnceTheLeaderHasProvenTheVoter() {
        ledByA(5);
        List<Letter> late = onlyBVotesAndForgets();
        story.proveByLeader(b, a, c, d);
        story.propose(a, "x");
        story.spread(a, b, c);
        assertThat(committed(a)).containsExactly("x");

        story.deliver(late);
        story.settle(d, e);
        assertThat(story.mail(e, b)).containsExactly(new Message.Recheck(2));
        assertThat(e.leads()).isFalse();

        story.settle(b, e);
        assertThat(e.leads()).as("after another run's answer").isFalse();
    }

    @Test
    void norOnceASurveyHas() {
        ledByA(5);
        story.deliver(List.of(new Letter(a.id(), e.id(), new Message.Voted(8, false))));
        List<Letter> late = onlyBVotesAndForgets();
        a.call(Raft::stepDown);
        story.forgetLeader(c, d);
        story.prove(b, a, c, d);
        story.elect(a, b, c);
        assertThat(a.raft().term()).isLessThan(e.raft().term());

        story.deliver(late);
        story.settle(b, d, e);
        assertThat(d.disk().ballot().vote()).isEqualTo(e.id());
        assertThat(e.leads()).isFalse();
    }

    @Test
    void norAmongThreeVotersIfTheCandidateIsNoneOfThem() {
        ledByA(4);
        story.changeVoters(a, b, c, d);
        story.settle(a, b, c, d);
        story.elect(b, c, d);
        story.setLearners(b, a);
        story.spread(b, a, c, d);
        MemberDisk.Image beforeItsVote = c.disk().image();
        stand(a);
        story.roundTrip(a, c);
        List<Letter> late = story.intercept(a, d);
        story.putBack(c, beforeItsVote);
        story.proveByLeader(c, b, d);
        story.propose(b, "x");
        story.spread(b, c);
        assertThat(committed(b)).containsExactly("x");

        story.deliver(late);
        story.settle(a, c, d);
        assertThat(d.disk().ballot().vote()).isEqualTo(a.id());
        assertThat(a.leads()).isFalse();
    }

    // The floor.

    @Test
    void itDoesNotCountItselfTowardAMajority() {
        ledByA(3);
        commitWithB();
        story.inquire(b, c);
        story.run(100, b, c);

        assertThat(b.raft().takesPart()).isFalse();
        assertThat(c.leads()).isFalse();
    }

    @Test
    void belowItsFloorItNeitherVotesNorStandsNorHasABootMark() {
        ledByA(3);
        commitWithB();
        a.call(Raft::stepDown);
        story.inquire(b, a, c);
        assertThat(b.raft().takesPart()).isTrue();

        stand(b);
        assertThat(story.mail(b, c)).isEmpty();
        stand(c);
        story.settle(b, c);
        assertThat(c.leads()).isFalse();
        long term = c.raft().term();
        story.run(100, b, c);
        assertThat(c.raft().term()).as("the term after its pre-votes").isEqualTo(term);
        assertThat(b.disk().hasBootMark()).isFalse();

        assertThat(story.awaitLeader(a, b)).isEqualTo(a);
        assertThat(committed(b)).containsExactly("x");
        assertThat(b.disk().hasBootMark()).isTrue();
    }

    @Test
    void aDeposedLeaderProvesNothing() {
        ledByA(3);
        story.elect(c, b);
        story.putBack(b, image);

        story.inquire(b, a);
        story.settle(a, b, c);
        assertThat(b.raft().takesPart()).isFalse();
    }

    @Test
    void theFloorIsTheLeadersEndAndNotItsLastCommit() {
        ledByA(5);
        onlyBAcknowledgesAndForgets();
        story.answer(story.question(b), a);
        story.settle(a, c, d);
        b.sync();

        assertThat(committed(a)).isEmpty();
        assertThat(b.raft().takesPart()).isTrue();
        assertThat(b.raft().isInDoubt()).isTrue();
    }

    @Test
    void aHeartbeatCommitsNoEntryThatItHadReplaced() {
        ledByA(3);
        story.propose(a, "replaced");
        a.sync();
        MemberDisk.Image withIt = a.disk().image();
        story.elect(b, c);
        story.run(10, a, b, c);
        assertThat(logged(a)).isEmpty();
        story.putBack(a, withIt);
        story.answer(story.question(a), b);
        story.settle(b, c);

        story.spread(b, a);
        assertThat(a.raft().takesPart()).isTrue();
        assertThat(committed(a)).isEmpty();
    }

    @Test
    void aFloorFallsOnceItsOnlyHolderIsGone() {
        ledByA(5);
        story.propose(a, "only here");
        a.call(Raft::stepDown);
        story.forgetLeader(e);
        List<MemberHost> rebooted = List.of(b, c, d);
        rebooted.forEach(story::reboot);
        rebooted.forEach(member -> story.inquire(member, a, b, c, d, e));
        assertThat(rebooted).allMatch(it -> it.raft().takesPart() && it.raft().isInDoubt());

        rebooted.forEach(member -> story.prove(member, b, c, d, e));
        story.awaitLeader(b, c, d, e);
    }

    @Test
    void aSurveyThatFindsNoLowerFloorSpoilsNoElection() {
        ledByA(3);
        commitWithB();
        a.call(Raft::stepDown);
        story.inquire(b, a, c);

        stand(a);
        story.inquire(b, a, c);
        story.roundTrip(a, b);
        assertThat(a.leads()).isTrue();
    }

    // Whom it must hear.

    @Test
    void itGoesByTheVotersOfTheLatestLog() {
        ledByA(3);
        moveOnWithB();

        story.inquire(b, a, c);
        assertThat(b.raft().takesPart()).isFalse();
        story.inquire(b, d, e);
        assertThat(b.raft().takesPart()).isTrue();
    }

    @Test
    void itNeedsBothListsOfAJointChange() {
        ledByA(3);
        d = story.newcomer(4);
        e = story.newcomer(5);
        story.changeVoters(a, b, d, e);
        story.spread(a, b, c);
        story.forgetLeader(a, c);

        for (List<MemberHost> oneList : List.of(List.of(a, c), List.of(d, e))) {
            story.reboot(b);
            story.inquire(b, oneList.toArray(MemberHost[]::new));
            assertThat(b.raft().takesPart()).isFalse();
        }
        story.prove(b, a, c, d, e);
    }

    @Test
    void aNodeAnswersForALogThatItLostButOnlyTowardAll() {
        ledByA(5);
        story.forgetLeader(a, c);
        story.reboot(b);
        MemberHost newD = story.newcomer(4);

        story.inquire(b, a, c, newD);
        assertThat(b.raft().takesPart()).isFalse();
        story.prove(b, a, c, newD, story.newcomer(5));
    }

    @Test
    void toBeNamedAsItsSuccessorIsNotEnough() {
        ledByA(3);
        MemberHost newC = story.newcomer(3);
        story.changeVoters(a, a, b, newC);
        story.forgetLeader(a);
        story.reboot(b);

        for (int pass = 0; pass < 2; pass++) {
            Question question = story.question(b);
            story.answer(question, a);
            newC.call(witness -> witness.testify(question.inquiry().fence(), List.of(), question::answer));
            newC.sync();
        }
        assertThat(b.raft().takesPart()).isFalse();
    }

    @Test
    void noNodeAnswersForALogThatItDeleted() {
        ledByA(3);
        moveOnWithB();

        for (int pass = 0; pass < 3; pass++) {
            Question question = story.question(b);
            for (MemberHost deleted : List.of(a, c)) {
                MemberHost successor = story.newcomer(deleted.id().node());
                successor.call(witness -> witness.testify(question.inquiry().fence(), List.of(), question::answer));
                successor.sync();
            }
        }
        assertThat(b.raft().takesPart()).isFalse();
    }

    @Test
    void anImageFromBeforeItHadALogIsInDoubtToo() {
        ledByA(3);
        d = story.newcomer(4);
        story.reboot(d);

        story.inquire(d);
        assertThat(d.raft().takesPart()).isFalse();
    }

    // What it costs.

    @Test
    void fourOfFiveResumeAfterAPowerCut() {
        ledByA(5);
        story.propose(a, "x");
        story.spread(a, b, c);
        List<MemberHost> rest = List.of(b, c, d, e);
        rest.forEach(story::reboot);
        rest.forEach(member -> story.inquire(member, b, c, d, e));

        assertThat(committed(story.awaitLeader(b, c, d, e))).containsExactly("x");
        assertThat(rest).allMatch(member -> member.disk().hasBootMark());
    }

    @Test
    void aBareMajorityResumesOnAnOperatorsWord() {
        ledByA(3);
        story.reboot(b);
        story.run(100, b, c);
        assertThat(c.leads()).isFalse();

        b.call(member -> member.trust(0));
        story.awaitLeader(b, c);
        assertThat(b.disk().hasBootMark()).isTrue();
    }

    @Test
    void noSurveyDeposesALeaderThatTheWitnessesHear() {
        ledByA(5);
        story.reboot(b);
        story.inquire(b, c, d, e);
        story.spread(a, c, d, e);

        assertThat(a.leads()).isTrue();
    }

    @Test
    void aLoneVoterProvesItself() {
        story = new Story(1);
        story.reboot(story.founder(1));
        story.awaitLeader(story.founder(1));
    }

    private void ledByA(int voters) {
        story = new Story(voters);
        List<MemberHost> others = new ArrayList<>();
        for (int node = 2; node <= voters; node++) {
            others.add(story.founder(node));
        }
        a = story.founder(1);
        b = story.founder(2);
        c = story.founder(3);
        d = voters > 3 ? story.founder(4) : null;
        e = voters > 4 ? story.founder(5) : null;
        story.elect(a, others.toArray(MemberHost[]::new));
        image = b.disk().image();
    }

    /** Gives the append that is on its way to C. */
    private List<Letter> onlyBAcknowledgesAndForgets() {
        story.propose(a, "x");
        story.settle(a, b);
        List<Letter> late = story.intercept(a, c);
        story.forgetLeader(c, d, e);
        story.putBack(b, image);
        return late;
    }

    /** Gives E's request for D's vote. */
    private List<Letter> onlyBVotesAndForgets() {
        stand(e);
        story.roundTrip(e, b);
        assertThat(b.disk().ballot().vote()).isEqualTo(e.id());
        List<Letter> late = story.intercept(e, d);
        story.loseAllMail();
        story.putBack(b, image);
        return late;
    }

    private void commitWithB() {
        story.propose(a, "x");
        story.spread(a, b);
        story.forgetLeader(c);
        story.putBack(b, image);
    }

    /** The voters become B, D and E, and B forgets that. */
    private void moveOnWithB() {
        d = story.newcomer(4);
        e = story.newcomer(5);
        story.changeVoters(a, b, d, e);
        story.settle(a, b, c, d, e);
        story.forgetLeader(a, c, d, e);
        story.putBack(b, image);
    }

    /** At once, with no pre-votes. */
    private void stand(MemberHost member) {
        story.deliver(List.of(new Letter(
                a.id(), member.id(), new Message.TakeOver(member.raft().term()))));
        member.sync();
    }
}
