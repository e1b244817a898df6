package clickledger.cluster.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    @ParameterizedTest
    @CsvSource({"memory.heap,1m", "memory.heap,900t", "copy.rate,0m", "scrub.rate,0k", "data.dir,node.properties/data"})
    void soDoesOneThatCannotWorkOnThisMachine(String name, String text, @TempDir Path folder) {
        assertThatThrownBy(() -> node(folder, Map.of(name, text)).checkOnThisMachine())
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(name);
    }

    @Test
    void readsSettingsSavedOnWindowsButGuessesNoEncoding(@TempDir Path folder) throws IOException {
        node(folder, Map.of());
        Path file = Files.writeString(folder.resolve("node.properties"), "\uFEFFnode.id = 4 \r\ndata.dir=données\r\n");
        assertThat(NodeConfig.read(folder).nodeId()).isEqualTo(4);

        Files.writeString(file, "data.dir=données", ISO_8859_1);
        assertThatThrownBy(() -> NodeConfig.read(folder)).hasMessageEndingWith("node.properties is not UTF-8 text");
    }

    private static NodeConfig node(Path folder, Map<String, String> settings) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.create(
                new Settings(Map.of(), List.of()), List.of(new Member(1, "", "", "zone")), null, new byte[0], true);
        return NodeConfig.create(folder, cluster, 1, Map.of(Setting.DATA_DIR, "data"), settings);
    }

    @Test
    void readsDurationsAndSizes() {
        assertThat(SettingText.duration("6h15m")).isEqualTo(Duration.ofMinutes(375));
        assertThat(SettingText.duration("1d30s")).isEqualTo(Duration.ofSeconds(86_430));
        assertThat(SettingText.bytes("4GiB")).isEqualTo(4L << 30);
    }

    @ParameterizedTest
    @CsvSource({"3,3", "4,3", "5,5", "9,5", "9,9", "30,5"})
    void placesReplicasEvenlyAndNoZoneHoldsAMajority(int nodes, int replicas) {
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> new Member(id, "", "", "zone-" + id % 3))
                .toList();
        ClusterDefinition cluster = ClusterDefinition.create(
                new Settings(Map.of("replicas", "" + replicas), Setting.OF_CLUSTER), members, null, new byte[0], true);
        Placement placement = cluster.placement();
        List<List<Integer>> groups = cluster.spec().initialMap().clickShards().stream()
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
