package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.LoneShard.statuses;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two shards take the same attempts of one id. In one, each search for a void's click outlasts hours of them. The other searches at once. */
@Tag("slow")
class ResumedSearchTest {
    private static final long HOUR_MS = 3_600_000;
    private static final ClusterSpec SPEC = LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000);

    private final LoneShard slow = new LoneShard(SPEC);
    private final LoneShard quick = new LoneShard(SPEC);
    private long nowMs = START_MS;
    private long ads;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("resumed.seeds", 200));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theVoidTakesTheSameClickInBoth(int seed) {
        Random random = new Random(new Random(seed).nextLong());
        for (int step = 0; step < 8; step++) {
            goOn(random, 20);
        }
        long timeMs = nowMs + random.nextInt(-40, 25) * HOUR_MS;
        Long advertiserId = random.nextBoolean() ? null : 1L;
        FraudVerdict verdict = new FraudVerdict(
                "v", "id", FraudVerdict.Action.VOID, null, timeMs, "ann", advertiserId, null, ClickRules.VERSION);
        slow.loop().delaySearches(5_000);

        int busyRepeats = random.nextInt(20);
        CompletableFuture<Stored> answer = ask(verdict);
        for (int repeat = 0; answer.state() != Future.State.SUCCESS; repeat++) {
            assertThat(repeat).as("repeats").isLessThan(busyRepeats + 10);
            if (repeat < busyRepeats) {
                goOn(random, 2);
            }
            answer = ask(verdict);
        }

        assertThat(statuses(answer.resultNow())).isEqualTo(quick.store(verdict));
        assertThat(voidedAds(slow)).isEqualTo(voidedAds(quick));
    }

    /** Times are whole hours, so that there are ties. */
    private void goOn(Random random, int mostHours) {
        nowMs += (2 + random.nextInt(mostHours)) * HOUR_MS;
        Attempt attempt =
                new Attempt("id", 1 + random.nextInt(2), ++ads, nowMs - random.nextInt(25) * HOUR_MS, 5, null);
        boolean isSent = random.nextInt(3) > 0;
        for (LoneShard shard : List.of(slow, quick)) {
            shard.advanceTo(nowMs);
            if (isSent) {
                shard.store(attempt);
            }
        }
    }

    private CompletableFuture<Stored> ask(FraudVerdict verdict) {
        CompletableFuture<Stored> answer = slow.send(new StoreVerdicts(List.of(verdict)));
        slow.loop().run(4_000);
        return answer;
    }

    private static List<Long> voidedAds(LoneShard shard) {
        shard.advanceTo(shard.status().stampMs() + 1000);
        shard.settle();
        return shard.ledgers.stream()
                .flatMap(ledger -> ledger.sumsThrough(Long.MAX_VALUE).keySet().stream())
                .filter(slice -> slice.kind() == DeltaRows.VOID)
                .map(RecordingLedger.Slice::adId)
                .toList();
    }
}
