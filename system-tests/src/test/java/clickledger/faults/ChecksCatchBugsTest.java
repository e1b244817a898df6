package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.faults.checks.Rule;
import clickledger.faults.clients.Patience;
import clickledger.faults.rig.Scenario;
import clickledger.faults.rig.Trial;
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
                new Scenario("planted-bugs", 801).withPlantedBugs().observe(ChecksCatchBugsTest::calmDay);

        assertThat(result.findings().broken())
                .contains(
                        Rule.CONFIRMED_IS_ARCHIVED,
                        Rule.NO_ADJUSTMENT_IS_NEEDED,
                        Rule.INVOICES_ARE_GAPLESS,
                        Rule.ENTRY_NEVER_CHANGES,
                        Rule.ENTRIES_EQUAL_RECOUNT,
                        Rule.REVISION_NEVER_GOES_BACK,
                        Rule.WATERMARK_NEVER_GOES_BACK,
                        Rule.DUPLICATE_NEVER_SHOWS,
                        Rule.REFUSED_IS_NOT_STORED);
    }

    @Test
    void oneForgeryInASoundHistoryBreaksEachRule() throws Exception {
        Trial.Result sound = new Scenario("forgeries", 802).check(ChecksCatchBugsTest::calmDay);

        Set<Rule> missed = EnumSet.allOf(Rule.class);
        missed.removeIf(
                rule -> new Forger(sound).breaking(rule).findings().broken().contains(rule));
        assertThat(missed).isEmpty();
    }

    private static void calmDay(Trial trial) {
        Patience.hold(8000);
        trial.clients.awaitSealed(trial.cut());
    }
}
