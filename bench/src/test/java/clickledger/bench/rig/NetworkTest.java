package clickledger.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.bench.rig.LinkFaults.Way;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NetworkTest {
    private static final Zones THREE = new Zones(List.of(2, 2, 1), List.of(0.0));

    @Test
    void roundTripsAreListedPairByPair() {
        Zones zones = new Zones(List.of(1, 3, 1, 2), List.of(1.0, 2.0, 3.0, 4.0, 5.0, 6.0));
        double expected = 1;
        for (int one = 0; one < 4; one++) {
            for (int other = one + 1; other < 4; other++) {
                assertThat(zones.roundTripMs(one, other))
                        .isEqualTo(zones.roundTripMs(other, one))
                        .isEqualTo(expected++);
            }
        }
        assertThat(zones.nodesOf(1)).containsExactly(2, 3, 4);
        assertThat(zones.names()).containsExactly("a", "b", "b", "b", "c", "d", "d");
    }

    @Test
    void aFaultStrikesTheWaysThatItNames() {
        assertThat(faults("--cut b:a")).isEqualTo(Map.of(new Way(1, 0), LinkQuality.losing(1)));
        assertThat(faults("--cut c")).containsOnlyKeys(new Way(2, 0), new Way(0, 2), new Way(2, 1), new Way(1, 2));
        assertThat(faults("--loss a-b=25 --cap a:b=8"))
                .isEqualTo(Map.of(
                        new Way(0, 1), new LinkQuality(0, 0.25, 1_000), new Way(1, 0), LinkQuality.losing(0.25)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --zones 5                            | 2 to 8 zones
            --zones 2,2,1 --round-trip 10,60     | each of the 3 pairs
            --zones 2,2,1 --round-trip NaN       | from 0 to
            --zones 2,2,1 --cut a-d              | no zone "d"
            --zones 2,2,1 --cut a-a              | two zones
            --zones 2,2,1 --loss a-b=101         | 0 to 100
            --zones 2,2,1 --cap a-b=0            | at least 1
            --zones 2,2                          | no other --nodes
            --cut a-b                            | need --zones
            """)
    void refusesByName(String options, String cause) {
        Network network = CommandLine.populateCommand(new Network(), options.split(" ", -1));
        assertThatThrownBy(() -> network.plan(5, List.of(), false)).hasMessageContaining(cause);
    }

    private static Map<Way, LinkQuality> faults(String options) {
        return CommandLine.populateCommand(new LinkFaults(), options.split(" ", -1))
                .among(THREE);
    }
}
