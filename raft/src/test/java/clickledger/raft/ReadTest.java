package clickledger.raft;

import static clickledger.raft.rig.Story.UNANSWERED;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read sees all that was committed before it began, with no lease. */
class ReadTest extends LedByA {
    @Test
    void aReadWaitsForAMajorityAndWritesNothing() {
        story.propose(a, "x");
        story.spread(a, b, c);

        AtomicLong read = story.read(a);
        assertThat(read).hasValue(UNANSWERED);
        story.roundTrip(a, c);

        assertThat(read).hasValue(1);
        assertThat(a.log().lastIndex()).isEqualTo(1);
    }

    /** To a deposed leader, nothing seems to have changed since its last read. */
    @Test
    void aDeposedLeaderAnswersNoRead() {
        story.read(a);
        story.spread(a, b, c);
        story.elect(b, c);

        AtomicLong read = story.read(a);
        story.settle(a, c);

        assertThat(read).hasValue(UNANSWERED);
        assertThat(a.leads()).isFalse();
    }

    @Test
    void anAnswerToAnEarlierHeartbeatConfirmsNoRead() {
        a.tell(RaftLeader::heartbeat);
        story.deliver(a, c);
        List<Letter> answer = story.intercept(c, a);
        story.elect(b, c);

        AtomicLong read = story.read(a);
        story.deliver(answer);

        assertThat(read).hasValue(UNANSWERED);
    }

    @Test
    void aNewLeaderTakesNoReadUntilItKnowsWhatIsCommitted() {
        story.propose(a, "x");
        story.settle(a, b);
        story.campaign(b, c);

        assertThat(b.ask(leader -> leader.read(_ -> {}))).isFalse();

        story.spread(b, c);
        AtomicLong read = story.read(b);
        story.settle(b, c);
        assertThat(read).hasValue(2);
    }

    @Test
    void aLaterHeartbeatConfirmsReadsWhoseOwnWereLost() {
        List<AtomicLong> reads = List.of(story.read(a), story.read(a));
        story.loseAllMail();

        story.spread(a, b);

        assertThat(reads).allMatch(read -> read.get() == 0);
    }

    @Test
    void aLearnerConfirmsNoRead() {
        MemberHost learner = story.newcomer(4);
        story.setLearners(a, learner);

        AtomicLong read = story.read(a);
        story.settle(a, learner);

        assertThat(read).hasValue(UNANSWERED);
    }

    @Test
    void duringAChangeAReadNeedsAMajorityOfBothLists() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, a, d);
        story.loseAllMail();

        AtomicLong read = story.read(a);
        story.deliver(a, b);
        story.deliver(b, a);
        assertThat(read).hasValue(UNANSWERED);
        story.roundTrip(a, d);

        assertThat(read).hasValue(0);
    }

    @Test
    void aReadIsAnsweredThoughAllWhoWereAskedHaveBeenRemoved() {
        story.changeVoters(a, a);
        story.deliver(a, b);
        AtomicLong read = story.read(a);
        story.intercept(a, b);

        story.spread(a, b);

        assertThat(read).hasValue(0);
        assertThat(story.read(a)).hasValue(2);
    }

    @Test
    void anAnswerToAHeartbeatOfAnEarlierTermConfirmsNoRead() {
        IntStream.range(0, 10).forEach(_ -> a.tell(RaftLeader::heartbeat));
        story.deliver(a, c);
        List<Letter> answers = story.intercept(c, a);
        story.elect(a, b, c);

        AtomicLong read = story.read(a);
        story.deliver(answers);

        assertThat(read).hasValue(UNANSWERED);
    }
}
