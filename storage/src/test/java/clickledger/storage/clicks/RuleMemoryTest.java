package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.control.ControlReplica;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.testkit.LoneControl;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules with a limit on a leader whose heap has room for the buckets of two, and about 2,500 bursts. */
class RuleMemoryTest {
    private static final long HEAP_BYTES = 4 * ((8 << 20) + 2500 * 88);

    private final LoneShard shard = LoneShard.onManualClock();
    private CompletableFuture<Done> lastStepOfPreviews = CompletableFuture.completedFuture(Done.DONE);

    private final LoneControl control = new LoneControl(shard.spec(), ControlReplica.factory(Map.of(), HEAP_BYTES)) {
        @Override
        public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
            if (to.kind() != ShardId.Kind.CLICK) {
                return noPeer();
            }
            return request instanceof Search.SumClicks sum && sum.voidApart()
                    ? lastStepOfPreviews.thenApply(_ -> shard.call(request))
                    : CompletableFuture.completedFuture(shard.call(request));
        }
    };

    @Test
    void aRuleThatDoesNotFitBesideTheOthersFailsAndTheyGoOn() {
        bursts(1, 1500, 2);
        bursts(2, 1500, 2);

        create(1);
        create(2);

        assertThat(outcome(1).state()).isEqualTo(State.WATCHING);
        assertThat(outcome(2).state()).isEqualTo(State.FAILED);
        assertThat(outcome(2).problem()).contains("memory.heap");
        assertThat(shard.netClicks()).isEqualTo(3000);
        assertThatThrownBy(() -> control.ask(new RuleRequests.Preview(terms(2))))
                .hasMessageContaining("memory.heap");
    }

    @Test
    void aRuleThatHasEndedLeavesItsRoom() {
        bursts(1, 1500, 2);
        bursts(2, 1500, 2);
        create(1);
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(2000);

        create(2);

        assertThat(outcome(2).voidedClicks()).isEqualTo(3000);
    }

    @Test
    void aPreviewOnlyDelaysARule() {
        bursts(1, 1500, 2);
        lastStepOfPreviews = new CompletableFuture<>();
        CompletableFuture<?> preview = control.send(new RuleRequests.Preview(terms(1)));
        create(1);
        assertThat(outcome(1).state()).isEqualTo(State.APPLYING);

        lastStepOfPreviews.complete(Done.DONE);
        control.loop().run(2000);

        assertThat(preview).isCompleted();
        assertThat(outcome(1).voidedClicks()).isEqualTo(3000);
    }

    @Test
    void harmlessClicksTakeNoRoom() {
        bursts(1, 9000, 1);
        bursts(1, 10, 2);

        create(1);

        assertThat(outcome(1).voidedClicks()).isEqualTo(30);
    }

    private void bursts(long advertiserId, int bursts, int clicksEach) {
        shard.store(IntStream.range(0, bursts * clicksEach)
                .mapToObj(i -> new Attempt(
                        advertiserId + "-" + clicksEach + "-" + i,
                        advertiserId,
                        1,
                        START_MS,
                        5,
                        "https://news.example/2027/01/05/a-long-title?placement=sidebar&slot=" + i / clicksEach))
                .toArray(Attempt[]::new));
    }

    private static RuleTerms terms(long advertiserId) {
        return new RuleTerms(new ClickFilter(advertiserId, null, null, START_MS, START_MS + DAY_MS), 1, null, null);
    }

    private void create(long advertiserId) {
        control.ask(new RuleRequests.Create("key" + advertiserId, terms(advertiserId), "ann"));
        control.loop().run(2000);
    }

    private Rule.Outcome outcome(long id) {
        return control.ask(new RuleRequests.GetRule(id)).outcome();
    }
}
