package clickledger.raft;

import static clickledger.raft.rig.Story.ELECTION_TICKS;
import static clickledger.raft.rig.Story.PROBE_TICKS;
import static clickledger.raft.rig.Story.committed;
import static clickledger.raft.rig.Story.ids;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.raft.rig.Letter;
import clickledger.raft.rig.MemberHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Handing the lead to a chosen voter. */
class TransferTest extends LedByA {
    @Test
    void theHeirLeadsAtOnceThoughAllHaveJustHeardTheOldLeader() {
        assertThat(story.transfer(a, c)).isTrue();

        story.settle(a, b, c);

        assertThat(c.leads()).isTrue();
        assertThat(a.leads()).isFalse();
    }

    @Test
    void anHeirThatLagsIsFirstGivenAllEntriesAndNoNewOnesAreTaken() {
        story.propose(a, "x");
        story.spread(a, b);

        story.transfer(a, c);
        assertThat(story.mail(a, c)).isEmpty();
        assertThat(story.tryPropose(a, "y")).isFalse();
        assertThat(story.changeVoters(a, a, b)).isFalse();
        assertThat(story.transfer(a, b)).isFalse();
        story.run(PROBE_TICKS, a, b, c);

        assertThat(c.leads()).isTrue();
        assertThat(committed(c)).containsExactly("x");
    }

    @Test
    void aTransferToAVoterThatIsDownIsGivenUp() {
        story.transfer(a, c);

        story.run(ELECTION_TICKS, a, b);

        assertThat(story.tryPropose(a, "x")).isTrue();
    }

    @Test
    void onlyAnotherVoterCanBeTheHeir() {
        MemberHost learner = story.newcomer(4);
        story.setLearners(a, learner);

        assertThat(story.transfer(a, learner)).isFalse();
        assertThat(story.transfer(a, a)).isFalse();
    }

    @Test
    void anOfferThatArrivesInALaterTermIsIgnored() {
        story.transfer(a, c);
        List<Letter> offer = story.intercept(a, c);
        story.elect(b, c);

        story.deliver(offer);

        assertThat(c.raft().term()).isEqualTo(b.raft().term());
    }

    @Test
    void aNewVoterCanBeTheHeirWhileTheChangeIsUnderWay() {
        MemberHost d = story.newcomer(4);
        story.changeVoters(a, b, c, d);
        story.transfer(a, d);

        story.settle(a, b, c, d);

        assertThat(story.awaitLeader(a, b, c, d)).isNotSameAs(a);
        assertThat(d.log().voters()).isEqualTo(Voters.of(ids(b, c, d)));
    }
}
