package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Verdict;
import clickledger.testkit.KnownIssue;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class JoinedSearchTest {
    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000));

    /** A node joins the requests of many tokens in one message. */
    @Test
    @KnownIssue(failsWith = "still searching")
    void aClickPassesARowOfItsMessageThatWaitsForALongSearch() {
        shard.store(Collections.nCopies(500, click("stuck")).toArray(Attempt[]::new));
        shard.store(new Verdict(
                "v", "stuck", Verdict.Action.VOID, null, START_MS, "analyst", 99L, null, ClickRules.VERSION));
        shard.loop().delaySearches(4000);

        assertThat(shard.store(click("fresh"), click("stuck").backfilledAs("outage")))
                .startsWith(ACCEPTED);
    }

    private static Attempt click(String clickId) {
        return new Attempt(clickId, 17, 1, START_MS, 1000, null);
    }
}
