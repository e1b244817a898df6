package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.StarvedCore;
import clickledger.faults.rig.TrialCluster;
import java.time.LocalDate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The other tests wait for free cores. This one takes them away, and demands no service until they are back. */
@Tag("faults")
class StarvedCoresTest {
    private static final int BUSY_LOOPS = 8;
    private static final long PHASE_MS = 12_000;

    @Test
    void allNodesShareOneBusyCoreThroughASealAndACrash() throws Exception {
        StarvedCore.assumeAvailable();
        new TrialCluster("starved-cores", 111).atFullSpeed().check(trial -> {
            LocalDate period;
            try (StarvedCore core = new StarvedCore(trial, BUSY_LOOPS)) {
                period = trial.cut();
                core.confine(trial.machines.all());
                RecoveryWait.hold(PHASE_MS);

                core.crashAndRestart(1);
                RecoveryWait.hold(PHASE_MS);
            }
            trial.recover();
            trial.clients.awaitSealed(period);
        });
    }
}
