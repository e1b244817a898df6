package clickledger.server.admin.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.members.ReleaseReport;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private static final int SILENT = 0;

    @Test
    void finishingTakesTheLowestVersionThatAllSpeak() {
        assertThat(of(3, 2, 3).state()).isEqualTo(Upgrade.State.READY);
        assertThat(UpgradeRoutes.commonFormat(of(3, 2, 3), 1)).isEqualTo(2);
        assertThat(of(1, 1, 1).state()).isEqualTo(Upgrade.State.NONE);
        assertThat(UpgradeRoutes.commonFormat(of(1, 1, 1), 1)).isEqualTo(1);
    }

    @Test
    void anOldOrSilentNodeHoldsItUp() {
        assertThat(of(2, 2, SILENT).state()).isEqualTo(Upgrade.State.ROLLING);
        assertThatThrownBy(() -> UpgradeRoutes.commonFormat(of(2, 2, SILENT), 1))
                .hasMessageContaining("node 3 doesn't answer");
        assertThatThrownBy(() -> UpgradeRoutes.commonFormat(of(2, 1, 2), 1)).hasMessageContaining("node 2 still runs");
    }

    @Test
    void theVersionNeverFallsAndRisesOnlyForTheNodesThatWereAsked() {
        Roster roster = new Roster(5, 3, 3, List.of(), List.of(), 2, null);

        assertThat(new RosterChange.RaiseFormat(1, 5).applyTo(roster)).isSameAs(roster);
        assertThat(new RosterChange.RaiseFormat(3, 5).applyTo(roster))
                .isEqualTo(new Roster(6, 3, 3, List.of(), List.of(), 3, null));
        assertThatThrownBy(() -> new RosterChange.RaiseFormat(3, 4).applyTo(roster))
                .hasMessageContaining("just changed");
    }

    /** A cluster that writes version 1, with the newest version of each node. */
    private static Upgrade of(int... newest) {
        Map<Integer, ReleaseReport> reports = new HashMap<>();
        for (int node = 1; node <= newest.length; node++) {
            if (newest[node - 1] != SILENT) {
                reports.put(node, new ReleaseReport("any", newest[node - 1], 1));
            }
        }
        return Upgrade.of(List.of(1, 2, 3), reports);
    }
}
