package clickledger.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuorumTest {
    private static final int NODES = 12;

    /** Up to nine of the nodes are members. Each node has one of three values. */
    private record Drawn(long seed, Random random, Quorum quorum, Map<Integer, Integer> values) {
        static Drawn from(long seed) {
            Random random = new Random(seed);
            Map<Integer, Integer> values = new HashMap<>();
            IntStream.range(0, NODES).forEach(node -> values.put(node, random.nextBoolean() ? 0 : random.nextInt(3)));
            return new Drawn(seed, random, new Quorum(shuffled(random).subList(0, random.nextInt(10))), values);
        }

        Map<Integer, Integer> someAnswers() {
            Map<Integer, Integer> some = new HashMap<>(values);
            some.keySet().removeIf(_ -> random.nextInt(4) == 0);
            return some;
        }
    }

    @Test
    void twoWhoHearOtherReplicasNeverDecideDifferently() {
        forEachSeed(drawn -> assertThat(IntStream.range(0, 10)
                        .mapToObj(_ -> drawn.quorum().decide(drawn.someAnswers()))
                        .flatMap(Optional::stream)
                        .distinct())
                .as("%s", drawn)
                .hasSizeLessThan(2));
    }

    @Test
    void aFurtherAnswerUndoesNoDecisionAndAStrangersMakesNone() {
        forEachSeed(drawn -> {
            Map<Integer, Integer> answers = new HashMap<>();
            for (int node : shuffled(drawn.random())) {
                Optional<Integer> before = drawn.quorum().decide(answers);
                answers.put(node, drawn.values().get(node));
                if (before.isPresent() || !drawn.quorum().members().contains(node)) {
                    assertThat(drawn.quorum().decide(answers)).as("%s", drawn).isEqualTo(before);
                }
            }
        });
    }

    @Test
    void aValueIsRightExactlyIfItsMakersOutnumberAllOtherMembers() {
        forEachSeed(drawn -> {
            Map<Integer, Integer> answers = drawn.someAnswers();
            List<Integer> makers = answers.keySet().stream()
                    .filter(node -> answers.get(node) == 0)
                    .toList();
            int lead = drawn.quorum().members().stream()
                    .mapToInt(member -> makers.contains(member) ? 1 : -1)
                    .sum();

            assertThat(drawn.quorum().decide(answers).equals(Optional.of(0)))
                    .as("%s", drawn)
                    .isEqualTo(drawn.quorum().isReachedBy(makers))
                    .isEqualTo(lead > 0);
        });
    }

    private static void forEachSeed(Consumer<Drawn> check) {
        IntStream.range(0, 2000).mapToObj(Drawn::from).forEach(check);
    }

    private static List<Integer> shuffled(Random random) {
        List<Integer> nodes = new ArrayList<>(IntStream.range(0, NODES).boxed().toList());
        Collections.shuffle(nodes, random);
        return nodes;
    }
}
