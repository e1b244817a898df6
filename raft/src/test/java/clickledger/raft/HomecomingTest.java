package clickledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who must vouch for a log whose process has started again. */
class HomecomingTest {
    private static final MemberId SELF = member(1);

    @Test
    void aBareMajorityOfTheSameVotersIsEnough() {
        assertThat(isOver(voters(1), voters(1), members())).isTrue();
        assertThat(isOver(voters(1, 2, 3), voters(1, 2, 3), members(3))).isTrue();
        assertThat(isOver(voters(1, 2, 3, 4, 5), voters(1, 2, 3, 4, 5), members(2, 5)))
                .isTrue();
    }

    @Test
    void soItIsAmidASwapThatWaitsForThisLog() {
        Voters joint = new Voters(members(1, 2, 4), members(1, 2, 3));

        assertThat(isOver(voters(1, 2, 3), joint, members(2))).isTrue();
        assertThat(isOver(joint, voters(1, 2, 4), members(2))).isTrue();
    }

    @Test
    void aWitnessCountsOnlyOnceItHasComparedTheMarks() {
        Base end = new Base(1, 1, voters(1, 2, 3));
        Homecoming homecoming = new Homecoming(SELF, end);
        homecoming.hear(new Testimony(member(2), 1, end, Testimony.Lead.NONE, List.of()));

        assertThat(homecoming.isOver(_ -> false)).isFalse();
        assertThat(homecoming.isOver(_ -> true)).isTrue();
    }

    /** The other run begins under any list on the way. All who don't know of it vouch, removed voters too, and no marks are passed on. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void noFourChangesOfTheVotersHideAnotherRun(int size) {
        search(List.of(voters(IntStream.rangeClosed(1, size).toArray())), size + 1, 4);
    }

    private static void search(List<Voters> history, int nextNode, int changesLeft) {
        Voters latest = history.getLast();
        List<MemberId> everyone = members(IntStream.range(2, nextNode).toArray());
        for (int subset = 0; subset < 1 << everyone.size(); subset++) {
            int chosen = subset;
            List<MemberId> unaware = everyone.stream()
                    .filter(member -> (chosen >> (member.node() - 2) & 1) == 1)
                    .toList();
            if (history.stream().anyMatch(then -> mayBegin(then.current(), unaware))) {
                assertThat(isOver(history.getFirst(), latest, unaware))
                        .as(() -> unaware + " vouch after " + history)
                        .isFalse();
            }
        }
        if (changesLeft > 0) {
            for (Voters next : changes(latest, history.getFirst(), member(nextNode))) {
                search(Stream.concat(history.stream(), Stream.of(next)).toList(), nextNode + 1, changesLeft - 1);
            }
        }
    }

    /** The rule of {@link Doubt#joinIfKnown}. A lone voter is not protected. */
    private static boolean mayBegin(List<MemberId> voters, List<MemberId> unaware) {
        long knowing = voters.stream()
                .filter(voter -> !voter.equals(SELF) && !unaware.contains(voter))
                .count();
        return knowing > 0 && (knowing == voters.size() - 1 || knowing > voters.size() / 2);
    }

    /** An addition, and the removal or swap of a first voter, who are all alike. Only passed marks cover newcomers that leave again. */
    private static List<Voters> changes(Voters now, Voters first, MemberId newcomer) {
        List<Voters> next = new ArrayList<>(List.of(with(now.current(), newcomer)));
        now.current().stream()
                .filter(voter -> first.contains(voter) && !voter.equals(SELF))
                .findFirst()
                .ifPresent(gone -> {
                    List<MemberId> rest = now.current().stream()
                            .filter(voter -> !voter.equals(gone))
                            .toList();
                    next.add(Voters.of(rest));
                    next.add(with(rest, newcomer));
                });
        return next;
    }

    private static boolean isOver(Voters own, Voters latest, List<MemberId> witnesses) {
        Homecoming homecoming = new Homecoming(SELF, new Base(1, 1, own));
        witnesses.forEach(witness ->
                homecoming.hear(new Testimony(witness, 1, new Base(2, 1, latest), Testimony.Lead.NONE, List.of())));
        return homecoming.isOver(_ -> true);
    }

    private static Voters with(List<MemberId> voters, MemberId newcomer) {
        return Voters.of(Stream.concat(voters.stream(), Stream.of(newcomer)).toList());
    }

    private static Voters voters(int... nodes) {
        return Voters.of(members(nodes));
    }

    private static List<MemberId> members(int... nodes) {
        return IntStream.of(nodes).mapToObj(HomecomingTest::member).toList();
    }

    private static MemberId member(int node) {
        return new MemberId(node, node);
    }
}
