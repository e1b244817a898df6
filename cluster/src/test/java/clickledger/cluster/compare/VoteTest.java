package clickledger.cluster.compare;

import static clickledger.cluster.compare.Vote.Origin.COPIED;
import static clickledger.cluster.compare.Vote.Origin.MADE;
import static clickledger.cluster.compare.Vote.Origin.MADE_TWICE;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.Quorum;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VoteTest {
    private static final long RIGHT = 1;
    private static final long WRONG = 2;

    @Test
    void aCopyConfirmsNothingAndOutvotesNobody() {
        assertThat(ofThree(new Vote(WRONG, MADE), new Vote(WRONG, COPIED))).isEmpty();
        assertThat(ofThree(new Vote(WRONG, MADE), new Vote(WRONG, COPIED), new Vote(RIGHT, MADE)))
                .isEmpty();
    }

    @Test
    void itSidesWithWhatWasMadeTwice() {
        assertThat(ofThree(new Vote(WRONG, MADE), new Vote(WRONG, COPIED), new Vote(RIGHT, MADE_TWICE)))
                .contains(RIGHT);
    }

    @Test
    void aReplayGivesNoSecondVoteAgainstThoseThatComputed() {
        assertThat(ofThree(new Vote(RIGHT, MADE), new Vote(WRONG, MADE_TWICE))).isEmpty();
        assertThat(ofThree(new Vote(RIGHT, MADE), new Vote(RIGHT, MADE), new Vote(WRONG, MADE_TWICE)))
                .contains(RIGHT);
    }

    @Test
    void whatEveryMemberHasIsDecided() {
        assertThat(ofThree(new Vote(RIGHT, COPIED), new Vote(RIGHT, COPIED), new Vote(RIGHT, COPIED)))
                .contains(RIGHT);
    }

    @Test
    void aValueThatWasComputedOnceNeverWinsWhileAMemberHasAnotherOrIsAway() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int members = 2 + random.nextInt(8);
            Map<Integer, Vote> votes = new HashMap<>(Map.of(0, new Vote(WRONG, MADE)));
            for (int node = 1; node < members; node++) {
                if (node > 1 && random.nextBoolean()) {
                    votes.put(node, new Vote(WRONG, COPIED));
                } else if (random.nextBoolean()) {
                    votes.put(
                            node,
                            new Vote(RIGHT, List.of(COPIED, MADE, MADE_TWICE).get(random.nextInt(3))));
                }
            }

            assertThat(Vote.decide(
                            votes,
                            new Quorum(IntStream.range(0, members).boxed().toList())))
                    .as("seed %d", seed)
                    .isNotEqualTo(Optional.of(WRONG));
        }
    }

    @Test
    void anAnswerTellsEachOriginAndShowsAnEarlierReleaseNoCopy() {
        for (Vote.Origin origin : Vote.Origin.values()) {
            ReadDigests.Values answer = ReadDigests.Values.ofVotes(Map.of("file", new Vote(RIGHT, origin)), 0);

            assertThat(answer.voteOn("file")).isEqualTo(new Vote(RIGHT, origin));
            assertThat(answer.byName().containsKey("file")).isEqualTo(origin != COPIED);
        }
    }

    private static Optional<Long> ofThree(Vote... heard) {
        Map<Integer, Vote> votes = new HashMap<>();
        IntStream.range(0, heard.length).forEach(node -> votes.put(node, heard[node]));
        return Vote.decide(votes, new Quorum(List.of(0, 1, 2)));
    }
}
