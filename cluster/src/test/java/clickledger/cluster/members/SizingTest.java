package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.config.Tolerance;
import clickledger.cluster.members.Roster.Duty;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With default settings a cluster survives any minority of its nodes, however it got its size. */
class SizingTest {
    private Roster roster;

    @Test
    void afterAnyChanges() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            found("abcde".substring(0, 1 + random.nextInt(5)), false);
            for (int step = 0; step < 40; step++) {
                int node = roster.members()
                        .get(random.nextInt(roster.seats().size()))
                        .id();
                try {
                    switch (random.nextInt(6)) {
                        case 0, 1 -> add("" + random.nextInt(6));
                        case 2 -> make(new RosterChange.Dismiss(roster.version()));
                        default ->
                            make(new RosterChange.Assign(
                                    node, List.of(Duty.values()).get(random.nextInt(3))));
                    }
                } catch (Refusal refusal) {
                    assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT);
                }
                long active = roster.seats().stream()
                        .filter(seat -> seat.duty() == Duty.ACTIVE)
                        .count();
                assertThat(tolerance().anyNodes()).as("seed %d", seed).isGreaterThanOrEqualTo((int) (active - 1) / 2);
                if (active == roster.seats().size()) {
                    assertThat(tolerance().anyZones()).as("seed %d", seed).isGreaterThanOrEqualTo(minorityOfZones());
                }
            }
        }
    }

    @Test
    void aRemovalUndoesWhatGrowthHasRaisedAndADrainDoesNot() {
        found("abcd", false);
        add("e");
        assertThat(roster.replicas()).isEqualTo(5);
        make(new RosterChange.Assign(1, Duty.DRAINED));
        assertThat(roster.replicas()).isEqualTo(5);
        assertThat(roster.fewestNodes()).isEqualTo(3);

        make(new RosterChange.Assign(1, Duty.LEAVING));

        assertThat(roster.replicas()).isEqualTo(3);
    }

    @Test
    void aRemovalOfSeveralIsJudgedByItsEnd() {
        found("abc", false);
        List.of("a", "b", "c", "a").forEach(this::add);
        assertThatThrownBy(() -> make(new RosterChange.Remove(List.of(5, 6)))).hasMessageContaining("zone a");
        assertThatThrownBy(() -> make(new RosterChange.Remove(List.of(7, 8)))).hasMessageContaining("no node 8");

        make(new RosterChange.Remove(List.of(5, 6, 7)));
        make(new RosterChange.Dismiss(roster.version()));
        make(new RosterChange.Remove(List.of(5, 6, 7)));

        assertThat(roster.members()).extracting(Member::id).containsExactly(1, 2, 3, 4);
        assertThat(roster.replicas()).isEqualTo(3);
        assertThat(tolerance().vitalZones()).isEmpty();
    }

    @Test
    void aNumberThatWasChosenStays() {
        found("abcd", true);
        add("e");
        assertThat(roster.replicas()).isEqualTo(3);

        found("abcde", false);
        make(new RosterChange.SetReplicas(3));
        make(new RosterChange.Assign(1, Duty.LEAVING));
        add("f");
        assertThat(roster.replicas()).isEqualTo(3);

        make(new RosterChange.SetReplicas(5));
        add("g");
        add("h");
        assertThat(roster.replicas()).isEqualTo(7);
    }

    @Test
    void growthNeedsAChoiceWhereCreationDoes() {
        found("aaabcd", false);
        assertThatThrownBy(() -> add("a")).hasMessageContainingAll("zone a", "nodes replicas 5");
        make(new RosterChange.SetReplicas(5));
        add("a");
        assertThat(tolerance().vitalZones()).isEmpty();

        found("abcdefghij", false);
        assertThatThrownBy(() -> add("k")).hasMessageContainingAll("11 nodes", "nodes replicas 9");
        make(new RosterChange.SetReplicas(9));
        add("k");
        assertThat(tolerance().anyZones()).isEqualTo(4);
    }

    @Test
    void soDoesARemovalOrAChangeOfZone() {
        found("aabbc", false);
        assertThatThrownBy(() -> make(new RosterChange.Readdress(3, "host3:1", "", "a", null)))
                .hasMessageContaining("not survive zone a");
        add("a");
        assertThatThrownBy(() -> make(new RosterChange.Assign(3, Duty.LEAVING)))
                .hasMessageContainingAll("not survive zone a", "With 3", "nodes replicas 5");

        make(new RosterChange.SetReplicas(5));
        make(new RosterChange.Assign(3, Duty.LEAVING));
        assertThat(tolerance().vitalZones()).containsExactly("a");
    }

    @Test
    void theAdvisedNumberFollowsTheNodesThoughItIsRepeatedAndStaysWhereAChoiceIsNeeded() {
        for (String seventh : List.of("b", "a")) {
            found("aaabcd", false);
            make(new RosterChange.SetReplicas(3));
            make(new RosterChange.SetReplicas(5));
            add(seventh);
            assertThat(roster.replicas()).isEqualTo(seventh.equals("b") ? 7 : 5);
            assertThat(tolerance().vitalZones()).isEmpty();
        }
    }

    /** It is refused only if no number of replicas survives both. */
    @Test
    void aNewClusterSurvivesAnyMinorityOfItsZonesToo() {
        Random random = new Random(1);
        for (int turn = 0; turn < 1000; turn++) {
            String zones = random.ints(3 + random.nextInt(8), 'a', 'b' + random.nextInt(10))
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining());
            try {
                found(zones, false);
                assertThat(tolerance().anyZones()).as(zones).isGreaterThanOrEqualTo(minorityOfZones());
            } catch (ConfigException _) {
                found("abcdefghij".substring(0, zones.length()), true);
                for (int id = 1; id <= zones.length(); id++) {
                    make(new RosterChange.Readdress(id, "host" + id + ":1", "", zones.substring(id - 1, id), null));
                }
                for (int replicas = roster.replicas(); replicas <= zones.length(); replicas++) {
                    make(new RosterChange.SetReplicas(replicas));
                    assertThat(tolerance().anyZones()).as(zones).isLessThan(minorityOfZones());
                }
            }
        }
    }

    private int minorityOfZones() {
        return (int) (roster.members().stream().map(Member::zone).distinct().count() - 1) / 2;
    }

    private void found(String zones, boolean chosen) {
        List<Member> members = IntStream.rangeClosed(1, zones.length())
                .mapToObj(id -> new Member(id, "host" + id + ":1", "", zones.substring(id - 1, id)))
                .toList();
        Settings settings = new Settings(Map.of("shards", "2"), Setting.OF_CLUSTER);
        roster = Roster.founding(ClusterDefinition.create(settings, members, null, new byte[0], true))
                .withFirstSizing(chosen);
    }

    private void add(String zone) {
        make(new RosterChange.Add("host" + (roster.lastId() + 1) + ":1", "", zone));
    }

    private void make(RosterChange change) {
        roster = Plans.make(change, roster);
        assertThat(change.applyTo(roster)).as("a repeat").isEqualTo(roster);
    }

    private Tolerance tolerance() {
        return Tolerance.of(roster.targets().stream().map(Roster.Target::nodes).toList(), roster.members());
    }
}
