package clickledger.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import clickledger.cluster.members.Plans;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.Sizing;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With default settings, each shard keeps a majority of its replicas without any minority of the nodes. */
class MinorityTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10})
    void upToTenNodes(int nodes) {
        assertSurvives(nodes);
    }

    @Test
    void moreNodesNeedAChoice() {
        assertThatThrownBy(() -> define("abcdefghijk")).hasMessageContaining("--set replicas=N");
        assertThat(survives("abcdefghijk", 5)).isEqualTo("the loss of any 2 of 11 nodes, or of any 2 zones");
    }

    /** The survivors of that zone's loss, and those of a minority's, may have no node in common. */
    @Test
    void oneLargeZoneOfThreeNeedsAChoice() {
        assertThatThrownBy(() -> define("aaaaabc")).hasMessageStartingWith("zone a is too large");
        assertThat(survives("aaaaabc", 7)).isEqualTo("the loss of any 3 of 7 nodes, but not of zone a");
        assertThat(survives("aaaaabc", 3))
                .isEqualTo(
                        "the loss of any 1 of 7 nodes, or of any one zone; for any 3 nodes, run: clickledger nodes replicas 7");
        assertThat(survives("aaabbcc", define("aaabbcc").replicas()))
                .isEqualTo("the loss of any 3 of 7 nodes, or of any one zone");
    }

    @Test
    void twoTwoAndOneSurviveAnyZoneInEveryOrder() {
        for (int digits = 0; digits < 243; digits++) {
            String zones = Integer.toString(243 + digits, 3).substring(1);
            if ("012"
                    .chars()
                    .allMatch(
                            zone -> zones.chars().filter(other -> other == zone).count() <= 2)) {
                assertThat(survives(zones, define(zones).replicas()))
                        .isEqualTo("the loss of any 2 of 5 nodes, or of any one zone");
                assertThat(survives(zones, 3)).startsWith("the loss of any 1 of 5 nodes, or of any one zone");
            }
        }
    }

    @Test
    void aMinorityOfZonesMayHoldMostNodes() {
        assertThat(survives("aabbccdde", 9)).endsWith("any 2 zones");
        assertThat(survives("aabbcde", 7)).endsWith("any one zone");
        assertThat(survives("aabbccddeeff", 5)).endsWith("any 2 zones");
    }

    @Test
    void aFifthNodeThatMakesAZoneTooLargeNeedsAChoice() {
        Roster four = add(withThreeReplicasNotChosen("abc"), "a");
        assertThat(survives(four)).endsWith("or of any one zone");
        assertThat(survives(add(new RosterChange.SetReplicas(3).applyTo(four), "a")))
                .contains("or of any one zone");

        assertThat(catchThrowable(() -> add(four, "a")))
                .withFailMessage("the fifth node was not refused")
                .isNotNull();
        assertThatThrownBy(() -> add(four, "a")).isInstanceOf(Refusal.class).hasMessageContaining("zone a");
    }

    @Test
    void theReplicasFollowTheNodesAfterTheAdvisedCommand() {
        Roster six = withThreeReplicasNotChosen("abcdef");
        assertThat(survives(six)).endsWith("run: clickledger nodes replicas 5");

        Roster seven = add(new RosterChange.SetReplicas(5).applyTo(six), "g");

        assertThat(seven.replicas()).as("the replicas on seven nodes").isEqualTo(7);
    }

    /** From five nodes on, this is a cluster that grew under an earlier release. */
    private static Roster withThreeReplicasNotChosen(String zones) {
        Roster first = Roster.founding(define(zones, Map.of("replicas", "3")));
        return new Roster(
                first.version(),
                3,
                first.lastId(),
                first.seats(),
                first.targets(),
                first.formatVersion(),
                new Sizing(false, 3, 3, false));
    }

    private static Roster add(Roster roster, String zone) {
        return Plans.make(new RosterChange.Add("host" + (roster.lastId() + 1) + ":1", "", zone), roster);
    }

    private static String survives(Roster roster) {
        return Tolerance.of(roster.targets().stream().map(Roster.Target::nodes).toList(), roster.members())
                .inWords();
    }

    private static String survives(String zones, int replicas) {
        ClusterDefinition cluster = define(zones, Map.of("replicas", "" + replicas));
        return Tolerance.of(cluster.spec(), cluster.founders(), replicas).inWords();
    }

    private static void assertSurvives(int nodes) {
        ClusterDefinition cluster = define("abcdefghij".substring(0, nodes));
        int minority = (nodes - 1) / 2;
        for (ShardId shard : cluster.spec().initialMap().allShards()) {
            assertThat(cluster.placement().nodes(shard))
                    .withFailMessage("a minority of the nodes stops %s", shard)
                    .hasSizeGreaterThan(2 * minority);
        }
    }

    /** One node for each letter, which is its zone. */
    private static ClusterDefinition define(String zones) {
        return define(zones, Map.of());
    }

    private static ClusterDefinition define(String zones, Map<String, String> settings) {
        List<Member> members = IntStream.rangeClosed(1, zones.length())
                .mapToObj(id -> new Member(id, "host" + id + ":1", "", zones.substring(id - 1, id)))
                .toList();
        return ClusterDefinition.create(new Settings(settings, Setting.OF_CLUSTER), members, null, new byte[0], true);
    }
}
