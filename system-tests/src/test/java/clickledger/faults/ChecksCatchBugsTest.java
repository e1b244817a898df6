package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.faults.checks.CheckedRule;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A check that can't fail proves nothing. */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class ChecksCatchBugsTest {
    @Test
    void bugsPlantedInRealNodesBreakEveryPromise() throws Exception {
        Trial.Result result =
                new TrialCluster("planted-bugs", 801).withPlantedBugs().observe(ChecksCatchBugsTest::calmDay);

        assertThat(result.findings().broken())
                .contains(
                        CheckedRule.CONFIRMED_IS_ARCHIVED,
                        CheckedRule.NO_ADJUSTMENT_IS_NEEDED,
                        CheckedRule.INVOICES_ARE_GAPLESS,
                        CheckedRule.ENTRY_NEVER_CHANGES,
                        CheckedRule.ENTRIES_EQUAL_RECOUNT,
                        CheckedRule.REVISION_NEVER_GOES_BACK,
                        CheckedRule.WATERMARK_NEVER_GOES_BACK,
                        CheckedRule.DUPLICATE_NEVER_SHOWS,
                        CheckedRule.REFUSED_IS_NOT_STORED);
    }

    @Test
    void oneForgeryInASoundHistoryBreaksEachRule() throws Exception {
        Trial.Result sound = new TrialCluster("forgeries", 802).check(ChecksCatchBugsTest::calmDay);

        Set<CheckedRule> missed = EnumSet.allOf(CheckedRule.class);
        missed.removeIf(
                rule -> new Forger(sound).breaking(rule).findings().broken().contains(rule));
        assertThat(missed).isEmpty();
    }

    private static void calmDay(Trial trial) {
        RecoveryWait.hold(8000);
        trial.clients.awaitSealed(trial.cut());
    }
}
