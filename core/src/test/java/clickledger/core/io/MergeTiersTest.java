package clickledger.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MergeTiersTest {
    private record Run(long first, long flushes) {}

    private static final MergeTiers<Run> TIERS = new MergeTiers<>(Run::first, Run::flushes);

    @Test
    void theRunsThatResultDontDependOnWhenMergesHappen() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<Run> runs = new ArrayList<>();
            for (int flush = 0; flush < 64 + 2 * 16 + 1 || !TIERS.groups(runs).isEmpty(); ) {
                List<List<Run>> groups = TIERS.groups(runs);
                if (!groups.isEmpty() && random.nextInt(6) == 0) {
                    List<Run> group = groups.get(random.nextInt(groups.size()));
                    Run oldest = group.getFirst();
                    runs.set(runs.indexOf(oldest), new Run(oldest.first(), group.size() * oldest.flushes()));
                    runs.removeAll(group);
                } else if (flush < 64 + 2 * 16 + 1) {
                    runs.add(new Run(flush++, 1));
                }
            }
            assertThat(runs).containsExactly(new Run(0, 64), new Run(64, 16), new Run(80, 16), new Run(96, 1));
        }
    }

    @Test
    void runsWithAGapBetweenThemDontMerge() {
        assertThat(TIERS.groups(List.of(new Run(0, 1), new Run(1, 1), new Run(2, 1), new Run(4, 1))))
                .isEmpty();
    }
}
