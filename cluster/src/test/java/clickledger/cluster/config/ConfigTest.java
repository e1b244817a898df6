package clickledger.cluster.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.replica.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigTest {
    @ParameterizedTest
    @CsvSource({
        "billing.zone,Mars/Olympus",
        "billing.zone,+08:31:22",
        "billing.grace,6",
        "billing.grace,8d",
        "billing.grace,''",
        "billing.currency,XAU",
        "salting,some",
        "shards,513",
        "biling.zone,UTC"
    })
    void aWrongSettingNamesItself(String name, String text) {
        assertThatThrownBy(() -> new Settings(Map.of(name, text), Setting.OF_CLUSTER))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(name);
    }

    @Test
    void readsDurationsAndSizes() {
        assertThat(SettingText.duration("6h15m")).isEqualTo(Duration.ofMinutes(375));
        assertThat(SettingText.duration("1d30s")).isEqualTo(Duration.ofSeconds(86_430));
        assertThat(SettingText.bytes("4GiB")).isEqualTo(4L << 30);
    }

    @ParameterizedTest
    @CsvSource({"3,3", "4,3", "5,5", "9,5", "30,5"})
    void placesReplicasEvenlyAndNoZoneHoldsAMajority(int nodes, int replicas) {
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> new Member(id, "", "", "zone-" + id % 3))
                .toList();
        ClusterDefinition cluster =
                ClusterDefinition.create(new Settings(Map.of(), List.of()), members, null, new byte[0], true);
        Placement placement = cluster.placement();
        List<List<Integer>> groups = cluster.spec().shards(ShardId.Kind.CLICK).stream()
                .map(placement::nodes)
                .toList();
        assertThat(groups.stream().map(List::getFirst)).doesNotHaveDuplicates();
        for (List<Integer> group : groups) {
            assertThat(group).hasSize(replicas).doesNotHaveDuplicates();
            assertThat(group.stream()
                            .collect(groupingBy(id -> id % 3, counting()))
                            .values())
                    .allMatch(inZone -> inZone <= replicas / 2);
        }
        assertThat(groups.stream()
                        .flatMap(List::stream)
                        .collect(groupingBy(id -> id, counting()))
                        .values())
                .allMatch(held -> Math.abs(held - replicas) <= 1);
    }
}
