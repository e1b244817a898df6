package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.StoreAttempts;
import clickledger.core.explain.LookUpClicks;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drained replica leaves its archive in one folder, and its trimmed log in another. Neither has all rows of an id. */
class SplitHistoryTest {
    private static final long HOUR_MS = 3_600_000;
    private static final ShardId SHARD = ShardId.click(0);
    private static final String ID = "split";

    private ForkSchedule schedule;
    private Inspector inspector;
    private Timekeeper time;

    private long clickMs;
    private long retryMs;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aRetryInTheLogIsListedAndNoSecondClickHoweverOftenItIsSent(long seed) {
        SetAsideOperator operator = loseAClickAndItsRetry(seed);

        for (int resends = 0; resends < 2; resends++) {
            long leftOut = operator.resend().leftOut();

            assertThat(timesOfClicks()).containsExactly(clickMs);
            assertThat(leftOut).isOne();
        }
    }

    private SetAsideOperator loseAClickAndItsRetry(long seed) {
        schedule = new ForkSchedule(seed);
        inspector = new Inspector(schedule.world());
        time = new Timekeeper(schedule.world());
        schedule.drainTheWitnessOf(() -> {
            // The schedule may have moved the clock by up to 14 h.
            skip(15);
            clickMs = time.nowMs() - 23 * HOUR_MS;
            assertThat(store(clickMs)).isEqualTo(ItemStatus.ACCEPTED);
            for (int hours = 0; hours < 3; hours++) {
                IntStream.range(0, 40).forEach(_ -> fillTheLog());
                skip(1);
                inspector.ask(SHARD, new SaveCheckpoint());
                skip(1);
            }
            retryMs = time.nowMs();
            assertThat(store(retryMs)).isEqualTo(ItemStatus.DUPLICATE);
            fillTheLog();
            skip(0);
        });
        skip(26);
        return new SetAsideOperator(schedule.world());
    }

    private List<Long> timesOfClicks() {
        List<LookUpClicks.Name> names = Stream.of(clickMs, retryMs)
                .map(timeMs -> new LookUpClicks.Name(ID, timeMs, null))
                .toList();
        return inspector.ask(SHARD, new LookUpClicks(names)).named().stream()
                .map(LookUpClicks.Named::click)
                .filter(Objects::nonNull)
                .map(click -> click.charge().eventTimeMs())
                .toList();
    }

    private void fillTheLog() {
        assertThat(store(1)).isEqualTo(ItemStatus.TOO_OLD);
    }

    private void skip(int hours) {
        time.advanceTo(time.nowMs() + hours * HOUR_MS);
        schedule.world().scheduler().runFor(3000);
    }

    private ItemStatus store(long timeMs) {
        Attempt click = new Attempt(ID, 1, 1, timeMs, 5, null);
        return inspector
                .ask(SHARD, new StoreAttempts(AttemptRows.pack(List.of(click)), 1))
                .status(0);
    }
}
