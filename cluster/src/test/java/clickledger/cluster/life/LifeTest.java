package clickledger.cluster.life;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LifeTest {
    private static final long FIRST_SEED = Long.getLong("life.seed", 0);
    private static final int LIVES = Integer.getInteger("life.lives", 5000);

    @Test
    void everyLifeKeepsTheRulesAndServesOrEndsOnceItsFaultsDo() {
        Set<Class<?>> entered = new HashSet<>(Set.of(State.Dormant.class));
        for (long seed = FIRST_SEED; seed < FIRST_SEED + LIVES; seed++) {
            ModelNode node = new ModelNode(seed);
            try {
                node.suffer();
                node.heal();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("-Dlife.seed=" + seed + " after " + node.story, e);
            }
            node.story.forEach(happened -> entered.add(happened.getClass()));
        }
        assertThat(entered).containsAll(kindsOf(State.class).toList());
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(LifeTest::kindsOf)
                : Stream.of(type);
    }
}
