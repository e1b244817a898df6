package clickledger.cluster.members;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.machine.LocalMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RosterCopyTest {
    private static final ClusterDefinition CLUSTER = ClusterDefinition.create(
            new Settings(Map.of("shards", "1"), Setting.OF_CLUSTER), members(3), null, new byte[32], false);

    @ParameterizedTest
    @CsvSource({"3, 0, 3, true", "3, 1, 3, false", "4, 0, 4, false", "3, 0, 4, false"})
    void aNewMachineWaitsForARosterUnlessItsComingChangedNone(
            String node, String generation, int nodes, boolean starts, @TempDir Path folder) throws IOException {
        List<Roster.Seat> seats = members(nodes).stream()
                .map(member -> new Roster.Seat(member, Roster.Duty.ACTIVE))
                .toList();
        RosterCopy.write(folder, Roster.forNewNode(3, seats));
        Settings settings = new Settings(Map.of("node.id", node, "node.generation", generation), Setting.OF_NODE);

        try (LocalMachine machine = new LocalMachine(folder, folder, folder, InstantSource.system())) {
            RosterCopy copy = new RosterCopy(new NodeConfig(folder, CLUSTER, settings), machine);

            assertThat(copy.assigned().isDone()).isEqualTo(starts);
        }
    }

    private static List<Member> members(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Member(id, "node" + id + ":1", "", Member.ownZone(id)))
                .toList();
    }
}
