package clickledger.cluster.members;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.members.Roster.Duty;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterChangeTest {
    @Test
    void growsFromThreeNodesToNineAndFiveReplicasAndBack() {
        Roster roster = founded(3);
        for (int id = 4; id <= 9; id++) {
            Roster before = roster;
            roster = Plans.make(add(id), roster);
            assertThat(moves(before, roster)).isLessThanOrEqualTo(Math.ceilDiv(21, id) + 1);
        }
        assertThat(clickReplicasByNode(roster))
                .hasSize(9)
                .allSatisfy((_, held) -> assertThat(held).isOne());
        assertNoZoneHoldsAMajority(roster);

        roster = Plans.make(new RosterChange.SetReplicas(5), roster);
        assertThat(clickReplicasByNode(roster))
                .hasSize(9)
                .allSatisfy((_, held) -> assertThat(held).isBetween(1L, 2L));
        assertNoZoneHoldsAMajority(roster);

        roster = Plans.make(new RosterChange.SetReplicas(3), roster);
        for (int id = 1; id <= 6; id++) {
            roster = Plans.make(new RosterChange.Assign(id, Duty.LEAVING), roster);
        }
        assertThat(roster.targets()).allMatch(target -> target.nodes().equals(List.of(7, 8, 9)));
    }

    @Test
    void aHundredNodesLoseOnlyTheReplicasOfTheOneThatLeaves() {
        Roster roster = Plans.make(add(100), founded(99));
        Roster drained = Plans.make(new RosterChange.Assign(7, Duty.DRAINED), roster);
        assertThat(moves(roster, drained)).isBetween(9L, 14L);
        assertNoZoneHoldsAMajority(drained);
    }

    @Test
    void aRepeatedChangeChangesNothingAndAnIdIsNeverReused() {
        Roster four = Plans.make(add(4), founded(3));
        assertThat(Plans.make(add(4), four)).isEqualTo(four);
        Roster leaving = Plans.make(new RosterChange.Assign(4, Duty.LEAVING), four);
        assertThat(Plans.make(new RosterChange.Dismiss(four.version()), leaving))
                .isEqualTo(leaving);
        Roster three = Plans.make(new RosterChange.Dismiss(leaving.version()), leaving);
        assertThat(Plans.make(new RosterChange.Assign(4, Duty.LEAVING), three)).isEqualTo(three);
        assertThat(Plans.make(add(4), three).members()).extracting(Member::id).containsExactly(1, 2, 3, 5);
    }

    @Test
    void addingTheAddressOfADrainedOrLeavingNodeIsNoRepeat() {
        for (Duty duty : new Duty[] {Duty.DRAINED, Duty.LEAVING}) {
            Roster idle = Plans.make(new RosterChange.Assign(4, duty), Plans.make(add(4), founded(3)));
            assertThatThrownBy(() -> Plans.make(add(4), idle)).hasMessageContaining("another node has that address");
        }
    }

    @Test
    void aDrainedNodeKeepsItsReplicasUntilAnotherCanTakeThem() {
        Roster drained = Plans.make(new RosterChange.Assign(1, Duty.DRAINED), founded(3));
        assertThat(drained.targets())
                .allSatisfy(target -> assertThat(target.nodes()).containsExactly(1, 2, 3));
        assertThatThrownBy(() -> Plans.make(new RosterChange.Assign(2, Duty.DRAINED), drained))
                .hasMessageContaining("a majority of the 3 replicas must be on active nodes");
        assertThatThrownBy(() -> Plans.make(new RosterChange.Assign(1, Duty.LEAVING), drained))
                .hasMessageContaining("3 replicas need as many active nodes");

        Roster grown = Plans.make(add(4), drained);
        assertThat(grown.targets())
                .allSatisfy(target -> assertThat(target.nodes()).containsExactly(2, 3, 4));
        assertThat(Plans.make(new RosterChange.Assign(3, Duty.DRAINED), grown).targets())
                .isEqualTo(grown.targets());
    }

    @Test
    void refusesToLeaveTooFewNodesOrToShareAnAddress() {
        assertThatThrownBy(() -> Plans.make(new RosterChange.Assign(1, Duty.LEAVING), founded(3)))
                .hasMessageContaining("3 replicas need as many active nodes");
        assertThatThrownBy(
                        () -> Plans.make(new RosterChange.Readdress(1, "host2:1", "http://x", null, null), founded(3)))
                .hasMessageContaining("another node has that address");
    }

    @Test
    void aReplacementRaisesTheGenerationOnceAndTwoCannotShareIt() {
        RosterChange replace = new RosterChange.Readdress(1, "host1:1", "http://host1", null, 1);
        Roster replaced = Plans.make(replace, founded(3));

        assertThat(replaced.seat(1).member().generation()).isEqualTo(1);
        assertThat(Plans.make(replace, replaced)).isEqualTo(replaced);
        assertThatThrownBy(
                        () -> Plans.make(new RosterChange.Readdress(1, "other:1", "http://other", null, 1), replaced))
                .hasMessageContaining("the next generation of node 1 is 2");
        Roster moved = Plans.make(new RosterChange.Readdress(1, "other:1", "http://other", null, null), replaced);
        assertThat(moved.seat(1).member().generation()).isEqualTo(1);
    }

    private static RosterChange add(int id) {
        return new RosterChange.Add("host" + id + ":1", "http://host" + id, "zone-" + id % 3);
    }

    private static Roster founded(int nodes) {
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> new Member(id, "host" + id + ":1", "http://host" + id, "zone-" + id % 3))
                .toList();
        return Roster.founding(ClusterDefinition.create(
                new Settings(Map.of("replicas", "" + Math.min(nodes, 5)), Setting.OF_CLUSTER),
                members,
                null,
                new byte[0],
                true));
    }

    private static long moves(Roster before, Roster after) {
        return IntStream.range(0, after.targets().size())
                .mapToLong(i -> after.targets().get(i).nodes().stream()
                        .filter(node -> !before.targets().get(i).nodes().contains(node))
                        .count())
                .sum();
    }

    private static Map<Integer, Long> clickReplicasByNode(Roster roster) {
        return roster.targets().stream()
                .filter(target -> target.shard().kind() == ShardId.Kind.CLICK)
                .flatMap(target -> target.nodes().stream())
                .collect(groupingBy(node -> node, counting()));
    }

    private static void assertNoZoneHoldsAMajority(Roster roster) {
        for (Roster.Target target : roster.targets()) {
            assertThat(target.nodes()).hasSize(roster.replicas()).doesNotHaveDuplicates();
            assertThat(target.nodes().stream()
                            .collect(groupingBy(node -> node % 3, counting()))
                            .values())
                    .allMatch(inZone -> inZone <= roster.replicas() / 2);
        }
    }
}
