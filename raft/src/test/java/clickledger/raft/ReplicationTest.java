package clickledger.raft;

import static clickledger.raft.rig.Story.ELECTION_TICKS;
import static clickledger.raft.rig.Story.PROBE_TICKS;
import static clickledger.raft.rig.Story.QUORUM_TICKS;
import static clickledger.raft.rig.Story.WINDOW_ENTRIES;
import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.logged;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import clickledger.raft.rig.Story;
import clickledger.raft.rig.TextCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How entries reach followers, and when they are committed. */
class ReplicationTest extends LedByA {
    @Test
    void entriesGoOutWithoutWaitingForAnswersUntilTheWindowIsFull() {
        story.propose(a, "1", "2", "3", "4", "5", "6");
        List<Letter> appends = story.intercept(a, b);
        assertThat(appends).hasSize(WINDOW_ENTRIES);

        story.deliver(appends.subList(0, 1));
        story.roundTrip(a, b);

        assertThat(story.mail(a, b)).hasSize(1);
    }

    @Test
    void aFollowerWhoseWholeWindowWasLostIsAskedBeforeAnythingIsSentAgain() {
        story.propose(a, "1", "2", "3", "4", "5", "6");
        story.spread(a, b);

        story.tick(PROBE_TICKS, a);
        assertThat(story.mail(a, c)).containsExactly(new Message.Append(1, WINDOW_ENTRIES, 1, List.of(), 6));

        story.spread(a, c);
        assertThat(committed(c)).hasSize(6);
    }

    @Test
    void aLostAcknowledgementIsAskedForAndTheCommitIndexFollows() {
        story.propose(a, "x");
        story.deliver(a, c);
        c.sync();
        story.spread(a, b);
        assertThat(committed(c)).isEmpty();

        story.run(PROBE_TICKS, a, c);

        assertThat(committed(c)).containsExactly("x");
        assertThat(a.raft().leader().followers()).allMatch(follower -> follower.matchIndex() == 1);
    }

    @Test
    void aFollowerThatIsDownIsNotProbedUntilItAnswersAHeartbeat() {
        story.propose(a, "x");
        story.run(QUORUM_TICKS, a, b);
        story.tick(PROBE_TICKS, a);
        assertThat(story.mail(a, c)).isEmpty();

        story.run(PROBE_TICKS, a, b, c);

        assertThat(committed(c)).containsExactly("x");
    }

    @Test
    void appendsThatOvertakeEachOtherEndInOrder() {
        story.propose(a, "1", "2", "3");

        story.deliver(story.intercept(a, b).reversed());
        story.spread(a, b);

        assertThat(committed(b)).containsExactly("1", "2", "3");
    }

    @Test
    void aLateRepeatOfAnAppendDropsNothingBehindIt() {
        story.propose(a, "1");
        List<Letter> first = story.intercept(a, b);
        story.propose(a, "2");
        story.deliver(first);
        story.deliver(a, b);

        story.deliver(first);

        assertThat(logged(b)).containsExactly("1", "2");
    }

    @Test
    void aLateRejectionSendsNothingAgain() {
        story.propose(a, "1", "2");
        story.deliver(story.intercept(a, b).reversed());
        List<Letter> rejection = story.intercept(b, a);
        story.deliver(rejection);
        story.spread(a, b);

        story.deliver(rejection);

        assertThat(story.mail(a, b)).isEmpty();
    }

    @Test
    void aLargeEntryGoesAloneAndSmallOnesGoTogether() {
        Story roomy = new Story(3, new Tuning(ELECTION_TICKS, 1, 8, 20, 4, 3L * Log.ENTRY_BYTES, 1 << 20));
        MemberHost leader = roomy.founder(1);
        MemberHost follower = roomy.founder(2);
        roomy.elect(leader, follower, roomy.founder(3));
        roomy.propose(leader, "1", "2", "3", "4");
        leader.ask(lead -> lead.propose(new TextCommand("large", 100_000)));
        roomy.loseAllMail();

        roomy.tick(PROBE_TICKS, leader);
        roomy.roundTrip(leader, follower);
        roomy.roundTrip(leader, follower);

        assertThat(roomy.mail(leader, follower))
                .extracting(append -> ((Message.Append) append).entries().size())
                .containsExactly(3, 1, 1);
    }

    @Test
    void aConflictingTailIsFoundATermAtATimeAndReplaced() {
        IntStream.range(0, 50).forEach(i -> story.propose(a, "lost " + i));
        story.elect(b, c);
        IntStream.range(0, 30).forEach(i -> story.propose(b, "kept " + i));
        story.spread(b, c);
        story.campaign(c, b);

        story.roundTrip(c, a);
        story.roundTrip(c, a);
        assertThat(c.raft().leader().followers()).anyMatch(it -> it.id().equals(a.id()) && it.matchIndex() == 0);

        story.spread(c, a);
        assertThat(logged(a)).hasSize(30).isEqualTo(logged(c));
    }

    /** Logs that are shorter, longer and different, as in figure 3.6 of the thesis. */
    @Test
    void aNewLeaderBringsEveryKindOfLogIntoLine() {
        Story five = new Story(5);
        MemberHost[] all = IntStream.rangeClosed(1, 5).mapToObj(five::founder).toArray(MemberHost[]::new);
        five.elect(all[0], all[1], all[2], all[3]);
        five.propose(all[0], "lost 1", "lost 2", "lost 3");
        five.elect(all[1], all[2], all[3]);
        five.propose(all[1], "kept");
        five.spread(all[1], all[2]);
        five.propose(all[1], "lost 4");

        five.campaign(all[2], all[0], all[3]);
        five.spread(all[2], all);

        assertThat(all).allSatisfy(member -> {
            assertThat(committed(member)).containsExactly("kept");
            assertThat(member.log().lastIndex()).isEqualTo(all[2].log().lastIndex());
        });
    }

    /** Figure 3.7 of the thesis. */
    @Test
    void anEntryOfAnEarlierTermIsNotCommittedByCountingItsCopies() {
        story.propose(a, "old");
        story.campaign(c, b);
        c.sync();
        story.campaign(a, b);
        a.sync();
        story.roundTrip(a, b);
        story.roundTrip(a, b);
        story.deliver(story.intercept(a, b).subList(0, 1));
        story.roundTrip(a, b);
        assertThat(logged(b)).containsExactly("old");
        assertThat(committed(a)).isEmpty();

        story.elect(c, b);

        assertThat(logged(b)).isEmpty();
    }

    @Test
    void aNewLeaderCommitsWhatItInheritedWithNoProposal() {
        story.propose(a, "x");
        story.deliver(a, b);

        story.elect(b, c);

        assertThat(committed(c)).containsExactly("x");
    }

    @Test
    void aFollowerCommitsOnlyWhatItIsKnownToShareWithTheLeader() {
        story.propose(a, "lost 1", "lost 2");
        story.elect(b, c);
        story.propose(b, "kept");
        story.spread(b, c);

        b.tell(RaftLeader::heartbeat);
        story.tick(PROBE_TICKS, b);
        story.deliver(b, a);

        assertThat(a.raft().term()).isEqualTo(2);
        assertThat(committed(a)).isEmpty();
    }

    @Test
    void aDeposedLeadersAppendChangesNothingAndItsHeartbeatEndsIt() {
        story.elect(b, c);
        story.propose(a, "stale");
        story.settle(a, c);
        assertThat(logged(c)).isEmpty();

        a.tell(RaftLeader::heartbeat);
        story.settle(a, c);

        assertThat(a.leads()).isFalse();
    }
}
