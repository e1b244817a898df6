package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.files.DiskUse;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private static final long GB = 1L << 30;

    @ParameterizedTest
    @CsvSource({"12, 3", "12, 12", "30, 3", "30, 30"})
    void eachNewNodeCopiesTheFilesOfOneOldShardAndNoOldClickReplicaMoves(int nodes, int zones) {
        Roster three = founded(3, zones);
        Roster grown = Plans.make(add(4, nodes, zones, nodes), three);

        assertThat(grown.version()).isOne();
        assertThat(grown.targets().subList(0, 3))
                .extracting(target -> Set.copyOf(target.nodes()))
                .containsOnly(Set.of(1, 2, 3));
        List<Growth.Plan> forecast = grown.growthOrNone().forecast(ShardMap.initial(3, 12));
        for (Member member : grown.members().subList(3, nodes)) {
            List<ShardId> parents = forecast.stream()
                    .filter(plan -> grown.nodesOf(plan.child()).contains(member.id()))
                    .map(Growth.Plan::parent)
                    .toList();
            assertThat(parents).as("on node " + member.id()).hasSize(3).containsOnly(parents.getFirst());
        }
        assertThat(Plans.make(add(4, nodes, zones, nodes), grown))
                .as("a repeat")
                .isEqualTo(grown);
    }

    @Test
    void nodesThatComeTogetherTakeNoReplicaThatWouldBeCopiedBack() {
        Roster five = Plans.make(add(4, 5, 5, null), founded(3, 5).withFirstSizing(false));

        assertThat(five.version()).isOne();
        assertThat(five.targets()).allMatch(target -> target.nodes().equals(List.of(1, 2, 3, 4, 5)));
    }

    @ParameterizedTest
    @CsvSource({"13, 0", "12, 9"})
    void aRemovalStopsAGrowthThatIsTooLargeForTheNodesThatStay(int wanted, int shardsToCome) {
        Roster five = Plans.make(add(4, 5, 5, wanted), founded(3, 5));

        Roster undone = Plans.make(new RosterChange.Remove(List.of(4, 5)), five);

        assertThat(undone.growthOrNone().forecast(ShardMap.initial(3, 12))).hasSize(shardsToCome);
        assertThat(undone.version()).isEqualTo(five.version() + 1);
    }

    @Test
    void addsAllOrNone() {
        RosterChange.Add twin = new RosterChange.Add("twin:1", "", null);
        assertThatThrownBy(() -> Plans.make(new RosterChange.AddAll(List.of(twin, twin), null), founded(3, 3)))
                .hasMessageContaining("another node has that address");
        assertThatThrownBy(() -> Plans.make(add(4, 12, 12, null), founded(3, 12).withFirstSizing(false)))
                .hasMessageContaining("clickledger nodes replicas 3");
    }

    @Test
    void aLowerNumberDropsTheTargetsOfShardsThatWereNeverFounded() {
        Roster nine = Plans.make(new RosterChange.WantClickShards(9), founded(3, 3));
        Roster four = Plans.make(new RosterChange.WantClickShards(4), nine);

        assertThat(four.nodesOf(ShardId.click(3))).hasSize(3);
        assertThat(four.nodesOf(ShardId.click(4))).isEmpty();
    }

    @Test
    void aFullNodeGetsOnlyShardsWhoseFilesItHas() {
        Roster nine = Plans.make(add(4, 9, 9, null), founded(3, 9));
        for (Member full : nine.members()) {
            Roster grown =
                    Plans.plannerOf(nine).apply(new RosterChange.WantClickShards(9), nine, room(nine, full.id()));
            assertThat(grown.growthOrNone().forecast(ShardMap.initial(3, 12)))
                    .filteredOn(plan -> !nine.nodesOf(plan.parent()).contains(full.id()))
                    .hasSize(4)
                    .noneMatch(plan -> grown.nodesOf(plan.child()).contains(full.id()));
        }
    }

    @Test
    void aDrainedNodesReplicasGoToTheNodesThatHaveRoom() {
        Roster six = founded(6, 6);
        RosterChange drain = new RosterChange.Assign(1, Roster.Duty.DRAINED);

        assertThat(shardsOn(4, Plans.make(drain, six)))
                .hasSizeGreaterThan(shardsOn(4, six).size());
        assertThat(shardsOn(4, Plans.plannerOf(six).apply(drain, six, room(six, 4))))
                .isSubsetOf(shardsOn(4, six));
    }

    @Test
    void aLostNodesReplicasGoOnlyToNodesOfItsZoneThatHaveAnswered() {
        Roster before = founded(30, 3);
        Map<Integer, DiskUse> told = new HashMap<>(room(before, 0).byNode());
        told.keySet().removeAll(Set.of(1, 4, 7));

        Roster after = Plans.plannerOf(before).lose(before.seat(1).member(), before, new Room(told));

        assertThat(shardsOn(1, after)).isEmpty();
        assertThat(after.members())
                .filteredOn(member -> !shardsOn(member.id(), after).equals(shardsOn(member.id(), before)))
                .extracting(Member::id)
                .isSubsetOf(1, 10, 13, 16, 19, 22, 25, 28);
        assertThat(after.members())
                .as("no node gains two click replicas")
                .allMatch(member -> shardsOn(member.id(), after).stream()
                                .filter(shard -> shard.kind() == ShardId.Kind.CLICK)
                                .count()
                        <= 4);
    }

    @Test
    void theyLeaveATenthOfADiskFree() {
        Roster before = founded(6, 3);
        Map<Integer, DiskUse> told = new HashMap<>(room(before, 0).byNode());
        List<DiskUse.OfReplica> own = told.get(4).replicas();
        long comingBytes = 10 * GB * shardsOn(1, before).size();
        long slackBytes = (comingBytes + 10 * GB * own.size()) / 9;
        Supplier<Roster> plan =
                () -> Plans.plannerOf(before).lose(before.seat(1).member(), before, new Room(told));

        told.put(4, new DiskUse(comingBytes + slackBytes - GB, own));
        assertThatThrownBy(plan::get).hasMessageContaining("has room");

        told.put(4, new DiskUse(comingBytes + slackBytes + GB, own));
        assertThat(shardsOn(4, plan.get())).hasSameSizeAs(before.targets());
    }

    private static List<ShardId> shardsOn(int node, Roster roster) {
        return roster.targets().stream()
                .filter(target -> target.nodes().contains(node))
                .map(Roster.Target::shard)
                .toList();
    }

    private static Room room(Roster roster, int fullNode) {
        return new Room(roster.members().stream()
                .collect(Collectors.toMap(
                        Member::id,
                        member -> new DiskUse(
                                member.id() == fullNode ? GB : 1000 * GB,
                                shardsOn(member.id(), roster).stream()
                                        .map(shard -> new DiskUse.OfReplica(shard, 10 * GB))
                                        .toList()))));
    }

    private static RosterChange add(int first, int last, int zones, Integer shards) {
        return new RosterChange.AddAll(
                IntStream.rangeClosed(first, last)
                        .mapToObj(id -> new RosterChange.Add("host" + id + ":1", "", "z" + id % zones))
                        .toList(),
                shards);
    }

    private static Roster founded(int nodes, int zones) {
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> new Member(id, "host" + id + ":1", "", "z" + id % zones))
                .toList();
        Settings settings = new Settings(Map.of("replicas", "3", "ledger.shards", "12"), Setting.OF_CLUSTER);
        return Roster.founding(ClusterDefinition.create(settings, members, null, new byte[0], true));
    }
}
