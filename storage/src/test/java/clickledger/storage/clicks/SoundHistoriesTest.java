package clickledger.storage.clicks;

import static clickledger.testkit.CountingModel.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.FraudVerdict.Action;
import clickledger.core.model.ItemStatus;
import clickledger.testkit.BorderTraffic;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The check after a seal changes no history of a shard that made no mistake, however old or long the histories are. */
@Tag("slow")
class SoundHistoriesTest {
    private static final long START_MS = LoneShard.START_MS;

    private static final int FIRST_BACKFILL_SEED = 1_200_000;

    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 50));
    private final SealedShard sealed = new SealedShard(shard);

    static IntStream seeds() {
        return IntStream.concat(
                IntStream.range(0, Integer.getInteger("seeds", 24)),
                IntStream.range(FIRST_BACKFILL_SEED, FIRST_BACKFILL_SEED + Integer.getInteger("backfillSeeds", 10)));
    }

    @Test
    void anUntoldVoidOnAClickThatHasLeftTheIndexStillStands() {
        sealed.store(click("c", 1));
        voidAndRetract("c", 100);
        sealed.advanceTo(START_MS + 10 * DAY_MS);
        sealed.store(verdict("stands", "c", Action.VOID, START_MS));
        sealed.advanceTo(START_MS + 63 * DAY_MS);
        sealed.store(click("c", 2));
        sealed.store(verdict("new", "c", Action.VOID, sealed.nowMs()));
        sealed.advanceTo(sealed.nowMs() + DAY_MS);

        sealed.check();

        assertThat(sealed.replaced).isEmpty();
        assertThat(shard.mends()).isEmpty();
        assertThat(sealed.store(verdict("stands", "c", Action.RETRACT, null))).isEqualTo(ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(1);
    }

    @Test
    void aLongHistoryDoesNotGetAnOldVoidThatWaitedMended() {
        sealed.store(verdict("early", "c", Action.VOID, null));
        sealed.advanceTo(START_MS + 1000);
        sealed.store(click("c", 1));
        sealed.advanceTo(START_MS + 30 * DAY_MS);
        sealed.store(verdict("early", "c", Action.VOID, null));
        sealed.advanceTo(START_MS + 64 * DAY_MS);
        sealed.store(verdict("early", "c", Action.VOID, null));
        sealed.store(click("long", 1));
        voidAndRetract("long", 101);
        sealed.store(verdict("stands", "long", Action.VOID, sealed.nowMs()));
        sealed.advanceTo(sealed.nowMs() + DAY_MS);

        sealed.check();

        assertThat(sealed.replaced).isEmpty();
        assertThat(shard.mends()).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noRandomHistoryIsMended(int seed) {
        Random random = new Random(seed * 7919L);
        BorderTraffic traffic = new BorderTraffic(random, shard.spec().calendar(), 2 + random.nextInt(20), true);
        sealed.recountErrs = seed % 2 == 1;
        for (int step = 0; step < 600; step++) {
            int kind = random.nextInt(150);
            if (kind == 0 && seed % 4 >= 2) {
                voidAndRetract(traffic.verdict().clickId(), 45 + random.nextInt(60));
            } else if (kind < 10) {
                sealed.check();
                assertThat(sealed.replaced).as("at step %d", step).isEmpty();
            } else if (kind < 45) {
                sealed.advanceTo(traffic.nextTimeMs(sealed.nowMs()));
            } else if (kind < 95) {
                sealed.store(
                        seed >= FIRST_BACKFILL_SEED && kind < 65
                                ? traffic.backfilled(sealed.nowMs())
                                : traffic.attempt(sealed.nowMs()));
            } else {
                sealed.store(traffic.verdict());
            }
        }
        assertThat(sealed.recountErrs ? List.of() : shard.mends()).isEmpty();
    }

    private void voidAndRetract(String clickId, int times) {
        for (int i = 0; i < times; i++) {
            String verdictId = "rule-" + sealed.rows();
            sealed.store(verdict(verdictId, clickId, Action.VOID, sealed.nowMs()));
            sealed.store(verdict(verdictId, clickId, Action.RETRACT, null));
        }
    }

    private Attempt click(String clickId, long adId) {
        return new Attempt(clickId, 17, adId, sealed.nowMs(), 250_000, null);
    }

    private static FraudVerdict verdict(String verdictId, String clickId, Action action, Long eventTimeMs) {
        return new FraudVerdict(verdictId, clickId, action, null, eventTimeMs, "analyst");
    }
}
