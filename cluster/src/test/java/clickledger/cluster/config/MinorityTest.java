package clickledger.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.replica.ShardId;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With default settings, each shard keeps a majority of its replicas without any minority of the nodes or zones. */
class MinorityTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void upToSixNodes(int nodes) {
        assertSurvives(nodes);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 9})
    @KnownIssue(failsWith = "a minority of the nodes stops")
    void fromSevenNodesOn(int nodes) {
        assertSurvives(nodes);
    }

    @Test
    @KnownIssue(failsWith = "one zone of three stops")
    void oneLargeZoneOfThree() {
        String zones = "aaaaabc";
        ClusterDefinition cluster = define(zones);
        for (ShardId shard : cluster.spec().allShards()) {
            List<Integer> nodes = cluster.placement().nodes(shard);
            assertThat(nodes.stream().filter(id -> zones.charAt(id - 1) == 'a').count() * 2)
                    .withFailMessage("one zone of three stops %s", shard)
                    .isLessThan(nodes.size());
        }
    }

    private static void assertSurvives(int nodes) {
        ClusterDefinition cluster = define("abcdefghi".substring(0, nodes));
        int minority = (nodes - 1) / 2;
        for (ShardId shard : cluster.spec().allShards()) {
            assertThat(cluster.placement().nodes(shard))
                    .withFailMessage("a minority of the nodes stops %s", shard)
                    .hasSizeGreaterThan(2 * minority);
        }
    }

    /** One node for each letter, which is its zone. */
    private static ClusterDefinition define(String zones) {
        List<Member> members = IntStream.rangeClosed(1, zones.length())
                .mapToObj(id -> new Member(id, "", "", zones.substring(id - 1, id)))
                .toList();
        return ClusterDefinition.create(new Settings(Map.of(), List.of()), members, null, new byte[0], true);
    }
}
