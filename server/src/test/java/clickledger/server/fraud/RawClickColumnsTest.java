package clickledger.server.fraud;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.server.fraud.RawClickColumns.ShardPositions;
import java.util.List;
import org.junit.jupiter.api.Test;

class RawClickColumnsTest {
    private static final long DONE = -1;

    /** Shard 1 bears shard 2 at position 100, and that bears shard 3 at 200. */
    private final ShardMap grown = born(born(ShardMap.initial(2, 12), 1, 100), 2, 200);

    @Test
    void aShardThatIsBornDuringAListingStartsBehindWhatItsParentHasListed() {
        assertThat(new ShardPositions(List.of(7L, 40L)).on(grown)).containsExactly(7L, 40L, 40L, 40L);
        assertThat(new ShardPositions(List.of(7L, DONE)).on(grown)).containsExactly(7L, DONE, 100L, 100L);
        assertThat(new ShardPositions(List.of(7L, 40L, DONE)).on(grown)).containsExactly(7L, 40L, DONE, 200L);
    }

    @Test
    void aCursorOfAnotherMapIsRefused() {
        assertThatThrownBy(() -> new ShardPositions(List.of(0L)).on(grown)).hasMessageContaining("cursor");
        assertThatThrownBy(() -> new ShardPositions(List.of(0L, 0L, 0L)).on(ShardMap.initial(2, 12)))
                .hasMessageContaining("has yet to hear");
    }

    private static ShardMap born(ShardMap map, int parent, long position) {
        KeyRange keys = map.rangeOf(ShardId.click(parent));
        ShardId child = ShardId.click(map.clickShards().size());
        return map.with(
                List.of(new Birth(ShardId.click(parent), child, keys, keys.from() + 1000, position, position, 1)));
    }
}
