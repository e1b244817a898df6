package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.clients.WallTime;
import clickledger.faults.history.Aftermath.Statement;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class ClockTest {
    private static final long PAST_THE_HORIZON_MS = Duration.ofHours(25).toMillis();

    /** If a wrong clock stamped anything, it would expire every id, reject good clicks and cut a period early. */
    @Test
    void oneWrongClockStampsNothing() throws Exception {
        new TrialCluster("clock-jumps", 501).onTheRealClock().check(trial -> {
            int node = 0;
            for (long shiftMs : new long[] {PAST_THE_HORIZON_MS, -PAST_THE_HORIZON_MS, 5000, -5000}) {
                node = node % 3 + 1;
                trial.machines.shiftClocks(shiftMs, node);
                RecoveryWait.hold(3000);
                trial.expectService(trial.machines.allBut(node));
                trial.machines.shiftClocks(0, node);
                trial.recover();
            }
            trial.machines.kill(1);
            trial.machines.shiftClocks(PAST_THE_HORIZON_MS, 1);
            trial.machines.start(1);
            trial.shards(1);
            RecoveryWait.hold(5000);
            trial.expectService(2, 3);
            trial.machines.shiftClocks(0, 1);
        });
    }

    /** One bad time server. Some clicks are dated a day ahead too, and a node restarts meanwhile. */
    @Test
    void allClocksLeapAndTheStampsStayTrue() throws Exception {
        new TrialCluster("clocks-leap", 504).onTheRealClock().asInProduction().check(trial -> {
            trial.machines.shiftClocks(PAST_THE_HORIZON_MS, 1, 2, 3);
            RecoveryWait.hold(3000);
            trial.expectService(1, 2, 3);
            trial.machines.kill(1);
            trial.recover(1);
            trial.machines.shiftClocks(0, 1, 2, 3);
        });
    }

    @Test
    void noTwoClocksAgreeAndThenAllStepBack() throws Exception {
        new TrialCluster("clocks-apart", 502).onTheRealClock().check(trial -> {
            trial.machines.shiftClocks(PAST_THE_HORIZON_MS, 1);
            trial.machines.shiftClocks(-PAST_THE_HORIZON_MS, 2);
            trial.clients.awaitRefusals(1, 2, 3);
            trial.machines.shiftClocks(0, 1, 2);
            trial.recover();

            ((WallTime) trial.time).shift(-10_000);
            RecoveryWait.hold(3000);
            trial.recover();
        });
    }

    @Test
    void newYorksLongDayIsBilledAsOnePeriod() throws Exception {
        Trial.Result result = new TrialCluster("daylight-saving", 503)
                .set("billing.zone", "America/New_York")
                .startingAt("2027-11-07T03:58:00Z")
                .check(trial -> {
                    // Midnight, both times 01:30, and 23:00 and midnight at the day's end, by which UTC-4 has become
                    // UTC-5.
                    for (String time : new String[] {"07T04:00", "07T05:30", "07T06:30", "08T04:00", "08T05:00"}) {
                        long timeMs = Instant.parse("2027-11-" + time + ":00Z").toEpochMilli();
                        trial.time.moveTo(timeMs - 3000);
                        RecoveryWait.until("the clock passes " + time, () -> trial.time.earliestMs() > timeMs);
                        trial.expectService(1, 2, 3);
                    }
                });

        assertThat(result.aftermath().statements())
                .filteredOn(statement -> statement.invoiced().clicks() > 0)
                .extracting(Statement::period)
                .containsExactly(LocalDate.of(2027, 11, 6), LocalDate.of(2027, 11, 7), LocalDate.of(2027, 11, 8));
    }
}
