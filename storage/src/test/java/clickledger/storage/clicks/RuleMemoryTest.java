package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.control.ControlReplica;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.testkit.KnownIssue;
import clickledger.testkit.LoneControl;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules with a limit on a leader whose heap has room for the buckets of two, and about 2,500 bursts. */
class RuleMemoryTest {
    private static final long HEAP_BYTES = 4 * ((8 << 20) + 2500 * 88);

    private final LoneShard shard = LoneShard.onManualClock();
    private CompletableFuture<Done> lastStepOfPreviews = CompletableFuture.completedFuture(Done.DONE);

    private final List<Search.SumClicks> sums = new ArrayList<>();

    private final LoneControl control =
            new LoneControl(shard.spec(), ControlReplica.factory(Map.of(), HEAP_BYTES, null)) {
                @Override
                public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
                    if (to.kind() != ShardId.Kind.CLICK) {
                        return noPeer();
                    }
                    if (request instanceof Search.SumClicks sum) {
                        sums.add(sum);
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

    /** Each of the two clicks takes its burst past the limit, and the second comes an hour late. */
    @Test
    @KnownIssue(failsWith = "the searches that read the clicks between")
    void aLateClickDoesNotHaveAllClicksSinceItsMinuteReadAgain() {
        shard.store(new Attempt("old", 1, 1, START_MS - 3_600_000, 5, null));
        bursts(1, 100, 1);
        shard.store(new Attempt("new", 1, 2, START_MS + 60_000, 5, null));
        create(1);
        sums.clear();

        shard.store(
                new Attempt("timely", 1, 2, START_MS + 60_000, 5, null),
                new Attempt("late", 1, 1, START_MS - 3_600_000, 5, null));
        control.loop().run(2000);

        assertThat(outcome(1).voidedClicks()).isEqualTo(4);
        assertThat(sums)
                .as("the searches that read the clicks between")
                .noneMatch(sum -> sum.fromPosition() <= 1 && sum.filter().matchesTime(START_MS));
    }

    /** Each round has more harmless bursts in crowded buckets than fit, and takes some of the earlier ones past the limit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 37})
    void harmlessBurstsThatShareBucketsFailNoRuleAndNoPreview(int minutes) {
        Random random = new Random(minutes);
        Map<Search.Burst, Integer> model = new HashMap<>();
        List<Attempt> all = new ArrayList<>();
        create(2);
        for (int round = 0; round < 6; round++) {
            int first = all.size();
            for (int pair = 0; pair < (round % 2 == 0 ? 2000 : 20); pair++) {
                long timeMs = START_MS - random.nextInt(minutes) * 60_000L;
                long ad = all.size() + 1L;
                // These two sources have one hash code.
                all.add(new Attempt("c" + all.size(), 1, ad, timeMs, 5, "Aa"));
                all.add(new Attempt("c" + all.size(), 1, ad, timeMs, 5, "BB"));
            }
            for (int again = 0; again < 150; again++) {
                Attempt like = all.get(random.nextInt(all.size()));
                all.add(new Attempt("c" + all.size(), 1, like.adId(), like.eventTimeMs(), 5, like.source()));
            }
            List<Attempt> fresh = all.subList(first, all.size());
            shard.store(fresh.toArray(Attempt[]::new));
            fresh.forEach(click -> model.merge(Search.Burst.of(click), 1, Integer::sum));
            long over = model.values().stream()
                    .filter(clicks -> clicks > 1)
                    .mapToLong(clicks -> clicks)
                    .sum();

            if (round == 0) {
                assertThat(control.ask(new RuleRequests.Preview(terms(1)))
                                .periods()
                                .getFirst()
                                .clicks())
                        .isEqualTo(over);
                create(1);
            } else if (round == 4) {
                control.restart();
            }
            control.loop().run(4000);

            assertThat(outcome(2).problem()).isNull();
            assertThat(outcome(2).voidedClicks()).isEqualTo(over);
            assertThat(shard.netClicks()).isEqualTo(all.size() - over);
        }
    }

    @Test
    void aRuleWhoseSearchesHangLeavesATurnForOthers() {
        assertThat(previewBesideHungRules(1, 100)).isCompleted();
    }

    @Test
    void soDoTwoSuchRules() {
        assertThat(previewBesideHungRules(2, 100).isDone())
                .as("the preview has had its turn")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 103000", "5, 305000"})
    void alsoAfterTheirSearchesHaveTimedOut(int rules, long afterMs) {
        assertThat(previewBesideHungRules(rules, afterMs)).isCompleted();
    }

    private CompletableFuture<?> previewBesideHungRules(int rules, long afterMs) {
        ClusterSpec one = shard.spec();
        ClusterSpec wide =
                new ClusterSpec("test", START_MS, true, one.calendar(), "USD", 2, 4, 2, one.salting(), 42, 1000);
        LoneControl leader = new LoneControl(wide, ControlReplica.factory(Map.of(), 512L << 20, null)) {
            @Override
            public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
                if (to.kind() != ShardId.Kind.CLICK) {
                    return noPeer();
                }
                if (!(request instanceof Search.SelectClicks)) {
                    return CompletableFuture.completedFuture(shard.call(request));
                }
                CompletableFuture<R> hung = new CompletableFuture<>();
                loop().schedule(
                                timeoutMs,
                                () -> hung.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "no answer")));
                return hung;
            }
        };
        bursts(1, 3, 2);
        for (int rule = 1; rule <= rules; rule++) {
            leader.ask(new RuleRequests.Create(
                    "hangs" + rule, new RuleTerms(terms(rule).filter(), null, null, null), "ann"));
        }
        leader.loop().run(afterMs);

        CompletableFuture<?> preview = leader.send(new RuleRequests.Preview(terms(1)));
        leader.loop().run(100);
        return preview;
    }

    @ParameterizedTest
    @CsvSource({"512, 2", "4096, 16"})
    void searchesInFlightFollowTheHeapAndNotTheShardsOrRules(long heapMib, int atOnce) {
        ClusterSpec one = shard.spec();
        ClusterSpec wide =
                new ClusterSpec("test", START_MS, true, one.calendar(), "USD", 2, 20, 2, one.salting(), 42, 1000);
        Queue<Runnable> inFlight = new ArrayDeque<>();
        LoneControl leader = new LoneControl(wide, ControlReplica.factory(Map.of(), heapMib << 20, null)) {
            @Override
            public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
                if (to.kind() != ShardId.Kind.CLICK) {
                    return noPeer();
                }
                boolean readsRows = request instanceof Search.SelectBuckets
                        || request instanceof Search.SumClicks
                        || request instanceof Search.SelectClicks;
                return CompletableFuture.supplyAsync(
                        () -> shard.call(request), readsRows ? inFlight::add : Runnable::run);
            }
        };
        bursts(1, 3, 2);
        leader.ask(new RuleRequests.Create("limit", terms(1), "ann"));
        leader.ask(new RuleRequests.Create("plain", new RuleTerms(terms(1).filter(), null, null, null), "ann"));
        CompletableFuture<?> preview = leader.send(new RuleRequests.Preview(terms(1)));

        int most = 0;
        for (leader.loop().run(0); !inFlight.isEmpty(); leader.loop().run(0)) {
            most = Math.max(most, inFlight.size());
            inFlight.remove().run();
        }

        assertThat(most).isEqualTo(atOnce);
        assertThat(preview).isCompleted();
        for (long id = 1; id <= 2; id++) {
            assertThat(leader.ask(new RuleRequests.GetRule(id)).outcome().voidedClicks())
                    .isEqualTo(20 * 6);
        }
    }

    @Test
    void aStepOfTheLongestSourcesLeavesRoomForItsCopies() {
        for (int first = 0; first < 30_000; first += 1000) {
            shard.store(IntStream.range(first, first + 1000)
                    .mapToObj(i -> new Attempt("c" + i, 1, 1 + i, START_MS, 5, "😀".repeat(128)))
                    .toArray(Attempt[]::new));
            shard.settle();
        }
        int[] buckets = IntStream.rangeClosed(1, 30_000)
                .map(ad -> Search.Burst.of(new Attempt("c", 1, ad, START_MS, 5, "😀".repeat(128)))
                        .bucket())
                .sorted()
                .toArray();

        Search.ClickSums step =
                shard.call(new Search.SumClicks(terms(1).filter(), buckets, false, 0, 30_000, false, false));

        assertThat(step.sums()).isNotEmpty().hasSize((int) step.nextPosition());
        assertThat(Wire.encode(step).length).isLessThan(Search.STEP_BYTES / 3);
    }

    @Test
    void aSearchOfVerdictsCarriesNoReasons() {
        shard.store(new FraudVerdict("v", "c", FraudVerdict.Action.VOID, "r".repeat(1024), START_MS, "ann"));

        assertThat(shard.call(new Search.SelectVerdicts("ann", 0, 1, 10)).verdicts())
                .extracting(VerdictRow::verdict)
                .containsExactly(new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, START_MS, "ann"));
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
        return new RuleTerms(
                new ClickFilter(advertiserId, null, null, START_MS - DAY_MS, START_MS + DAY_MS), 1, null, null);
    }

    private void create(long advertiserId) {
        control.ask(new RuleRequests.Create("key" + advertiserId, terms(advertiserId), "ann"));
        control.loop().run(2000);
    }

    private Rule.Outcome outcome(long id) {
        return control.ask(new RuleRequests.GetRule(id)).outcome();
    }
}
