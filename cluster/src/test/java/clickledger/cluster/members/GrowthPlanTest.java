package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.model.ShardMap;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthPlanTest {
    @ParameterizedTest
    @CsvSource({"1, 3, 171", "3, 4, 171", "3, 9, 57", "3, 30, 18", "5, 30, 18", "3, 512, 1"})
    void theWidestRangeEndsAsNarrowAsItCanBe(int first, int wanted, int widestPartitions) {
        ShardMap map = ShardMap.initial(first, 1);
        for (int number = 1; number <= wanted - first; number++) {
            Growth.Plan plan = Growth.Plan.toward(wanted, map, number);
            map = map.with(List.of(
                    new Birth(plan.parent(), plan.child(), map.rangeOf(plan.parent()), plan.border(), number, 0, 1)));
        }

        List<Long> sizes =
                map.clickShards().stream().map(map::rangeOf).map(KeyRange::size).toList();
        assertThat(sizes).hasSize(wanted).allMatch(size -> size % Partitions.firstKey(1) == 0);
        assertThat(Collections.max(sizes)).isEqualTo(Partitions.firstKey(widestPartitions));
    }
}
