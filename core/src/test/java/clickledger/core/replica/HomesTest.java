package clickledger.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HomesTest {
    @Test
    void whereEachNodeVotesInThreeShardsEachIsHomeToOne() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<Integer> nodes = new ArrayList<>(
                    IntStream.rangeClosed(1, 4 + random.nextInt(40)).boxed().toList());
            List<Integer> order = new ArrayList<>(nodes);
            Collections.shuffle(nodes, random);
            Collections.shuffle(order, random);
            Map<ShardId, List<Integer>> voters = new HashMap<>();
            for (int first : order) {
                voters.put(
                        ShardId.click(voters.size()),
                        Stream.of(0, 1, 3)
                                .map(step -> nodes.get((first + step) % nodes.size()))
                                .toList());
            }

            Homes homes = new Homes(voters, shard -> List.of(shard.index() % 3 + 1));

            for (int node : nodes) {
                assertThat(voters.keySet())
                        .filteredOn(shard -> homes.isHome(shard, node))
                        .as("seed " + seed)
                        .hasSize(1);
            }
        }
    }

    @Test
    void aShardKeepsTheHomeThatCreationChose() {
        List<Integer> all = List.of(1, 2, 3);
        Homes homes =
                new Homes(Map.of(ShardId.click(0), all, ShardId.click(1), all), shard -> List.of(3 - shard.index(), 1));

        assertThat(homes.isHome(ShardId.click(0), 3)).isTrue();
        assertThat(homes.isHome(ShardId.click(1), 2)).isTrue();
    }
}
