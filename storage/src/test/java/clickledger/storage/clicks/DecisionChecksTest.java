package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.mending.DecisionChecks;
import clickledger.core.mending.Judged;
import clickledger.core.mending.Mendable;
import clickledger.core.model.Ancestry;
import clickledger.core.replica.Request;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DecisionChecksTest {
    /** The control shard fails on a request for such a seal. */
    @Test
    void aCheckpointThatNamesAPeriodBeforeTheFirstHasTheFirstChecked() {
        LoneShard context = LoneShard.onManualClock();
        List<Request<?>> asked = new ArrayList<>();
        context.leaders = request -> {
            asked.add(request);
            return new CompletableFuture<>();
        };
        Mendable twoDaysOld = (Mendable) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Mendable.class},
                (_, method, _) -> method.getName().equals("stampMs")
                        ? START_MS + 2 * DAY_MS
                        : new Ancestry(context.shard(), List.of()));
        int first = context.spec().firstPeriod();

        new DecisionChecks(context, twoDaysOld, new DecisionChecks.Saved(first - 4, context.node(), 0)).startIfDue();
        context.loop().run(0);

        assertThat(asked).containsOnlyOnce(new Judged.Get(context.shard(), first));
    }
}
