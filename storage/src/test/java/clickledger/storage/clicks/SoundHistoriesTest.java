package clickledger.storage.clicks;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.mending.AfterCheck;
import clickledger.core.mending.Judged;
import clickledger.core.mending.StoreHistories;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.model.Verdict.Action;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.testkit.BorderTraffic;
import clickledger.testkit.ModelDigests;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The check after a seal changes no history of a shard that made no mistake, however old or long the histories are. */
class SoundHistoriesTest {
    private static final long START_MS = LoneShard.START_MS;

    private record Row(Object item, long stampMs) {}

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 50));
    private final List<Row> rows = new ArrayList<>();
    private final List<String> replaced = new ArrayList<>();
    private long nowMs = START_MS;
    private int sealedThrough;

    /** Then no digest agrees, and so every id with a recent verdict is judged again. */
    private boolean recountErrs;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 24));
    }

    @Test
    void anUntoldVoidOnAClickThatHasLeftTheIndexStillStands() {
        store(click("c", 1));
        voidAndRetract("c", 100);
        advanceTo(START_MS + 10 * DAY_MS);
        store(verdict("stands", "c", Action.VOID, START_MS));
        advanceTo(START_MS + 63 * DAY_MS);
        store(click("c", 2));
        store(verdict("new", "c", Action.VOID, nowMs));
        advanceTo(nowMs + DAY_MS);

        check();

        assertThat(replaced).isEmpty();
        assertThat(shard.mends()).isEmpty();
        assertThat(store(verdict("stands", "c", Action.RETRACT, null))).isEqualTo(ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(1);
    }

    @Test
    void aLongHistoryDoesNotGetAnOldVoidThatWaitedMended() {
        store(verdict("early", "c", Action.VOID, null));
        advanceTo(START_MS + 1000);
        store(click("c", 1));
        advanceTo(START_MS + 30 * DAY_MS);
        store(verdict("early", "c", Action.VOID, null));
        advanceTo(START_MS + 64 * DAY_MS);
        store(verdict("early", "c", Action.VOID, null));
        store(click("long", 1));
        voidAndRetract("long", 101);
        store(verdict("stands", "long", Action.VOID, nowMs));
        advanceTo(nowMs + DAY_MS);

        check();

        assertThat(replaced).isEmpty();
        assertThat(shard.mends()).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noRandomHistoryIsMended(int seed) {
        Random random = new Random(seed * 7919L);
        BorderTraffic traffic = new BorderTraffic(random, shard.spec().calendar(), 2 + random.nextInt(20), true);
        recountErrs = seed % 2 == 1;
        for (int step = 0; step < 600; step++) {
            int kind = random.nextInt(150);
            if (kind == 0 && seed % 4 >= 2) {
                voidAndRetract(traffic.verdict().clickId(), 45 + random.nextInt(60));
            } else if (kind < 10) {
                check();
                assertThat(replaced).as("at step %d", step).isEmpty();
            } else if (kind < 45) {
                advanceTo(traffic.nextTimeMs(nowMs));
            } else if (kind < 95) {
                store(traffic.attempt(nowMs));
            } else {
                store(traffic.verdict());
            }
        }
        assertThat(recountErrs ? List.of() : shard.mends()).isEmpty();
    }

    /** Seals all that is past its cut, and waits until the shard has checked it. */
    private void check() {
        shard.leaders = this::answer;
        sealedThrough = shard.spec().calendar().firstUncutPeriod(nowMs) - 1;
        for (int tries = 0;
                shard.send(new AfterCheck<>(sealedThrough, new ReadClickStatus()))
                        .isCompletedExceptionally();
                tries++) {
            assertThat(tries).as("waited for the check").isLessThan(1000);
            shard.settle();
        }
    }

    private CompletableFuture<?> answer(Request<?> request) {
        if (!(request instanceof Judged.Get(var _, int period))) {
            ((StoreHistories) request).histories().forEach(history -> replaced.add(history.clickId()));
            return shard.send(request);
        }
        if (period > sealedThrough) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.CONFLICT, "it is not sealed"));
        }
        ModelDigests digests = new ModelDigests(shard.spec().calendar(), period);
        rows.forEach(row -> digests.add(row.item(), row.stampMs()));
        Judged right = digests.judged();
        return CompletableFuture.completedFuture(
                new Judged.Sealed(new Judged(right.duplicates(), right.voids() + (recountErrs ? 1 : 0))));
    }

    private void voidAndRetract(String clickId, int times) {
        for (int i = 0; i < times; i++) {
            String verdictId = "rule-" + rows.size();
            store(verdict(verdictId, clickId, Action.VOID, nowMs));
            store(verdict(verdictId, clickId, Action.RETRACT, null));
        }
    }

    private Attempt click(String clickId, long adId) {
        return new Attempt(clickId, 17, adId, nowMs, 250_000, null);
    }

    private static Verdict verdict(String verdictId, String clickId, Action action, Long eventTimeMs) {
        return new Verdict(verdictId, clickId, action, null, eventTimeMs, "analyst");
    }

    private ItemStatus store(Object item) {
        rows.add(new Row(item, nowMs));
        return (item instanceof Attempt attempt ? shard.store(attempt) : shard.store((Verdict) item)).getFirst();
    }

    private void advanceTo(long timeMs) {
        nowMs = timeMs;
        shard.advanceTo(timeMs);
    }
}
