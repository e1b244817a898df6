package clickledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.replica.ShardId;
import clickledger.server.recount.FindingLists;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FindingSourcesTest {
    private static final FindingLists.Page PAGE = new FindingLists.Page(List.of(), List.of());

    private final ThreeNodes nodes = new ThreeNodes(_ -> PAGE);
    private final FindingSources sources = new FindingSources(
            nodes, IntStream.range(0, 6).mapToObj(ShardId::click).toList());

    @Test
    void aStaleReplicaIsPassedOverAndThenAskedLast() {
        nodes.beUnavailable(2, "this replica still lacks 1 segments of the archive");

        assertThat(read(1)).isSameAs(PAGE);
        assertThat(read(4)).isSameAs(PAGE);

        assertThat(nodes.asked).containsExactly(2, 3, 3);
    }

    @Test
    void aReplicaThatIsMakingTheListIsLeftToIt() {
        nodes.beUnavailable(1, "the period is being recounted for this list; ask again soon");

        assertThatThrownBy(() -> read(0)).hasMessageContaining("ask again soon");
        assertThat(nodes.asked).containsExactly(1);
    }

    @Test
    void theLaterShardsListsAreMadeMeanwhile() {
        nodes.beUnavailable(1, "the period is being recounted for this list; ask again soon");

        assertThatThrownBy(() -> sources.read(of(0), Stream.of(of(1), of(2))).join())
                .hasMessageContaining("ask again soon");
        assertThat(nodes.asked).containsExactly(1, 2, 3);
    }

    @Test
    void failsOnceEveryReplicaHas() {
        List.of(1, 2, 3).forEach(node -> nodes.beUnavailable(node, "node " + node + " did not answer in time"));

        assertThatThrownBy(() -> read(2)).hasMessageContaining("did not answer in time");
        assertThat(nodes.asked).containsExactly(3, 1, 2);
    }

    private FindingLists.Page read(int shard) {
        return sources.read(of(shard), Stream.empty()).join();
    }

    private static FindingLists.Read of(int shard) {
        return new FindingLists.Read(ShardId.click(shard), 21_000, true, 0, 10, null);
    }
}
