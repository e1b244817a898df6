package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.DroppedRows;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.LookUpClicks;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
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
        SetAsideOperator operator = loseAClickAnd(seed, () -> {
            retryMs = time.nowMs();
            assertThat(store(retryMs)).isEqualTo(ItemStatus.DUPLICATE);
        });
        assertApartFromTheClick(operator, row -> isAttemptOf(retryMs, row));

        for (int resends = 0; resends < 2; resends++) {
            long leftOut = operator.resend().leftOut();

            assertThat(timesOfClicks()).containsExactly(clickMs);
            assertThat(leftOut).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aVoidInTheLogGetsItsClickAndBothFoldersAreDeleted(long seed) {
        FraudVerdict untimed = new FraudVerdict("v", ID, FraudVerdict.Action.VOID, null, null, "ann");
        SetAsideOperator operator =
                loseAClickAnd(seed, () -> inspector.ask(SHARD, new StoreVerdicts(List.of(untimed))));
        assertApartFromTheClick(operator, row -> untimed.equals(row.verdict()));

        operator.resendAll();

        assertThat(inspector
                        .ask(SHARD, new ChangeReads.ReadChanges(ID, clickMs))
                        .changes())
                .as("the click and its void")
                .hasSize(2);
        assertThat(schedule.world().nodes())
                .flatMap(node -> node.dataDisk().paths(SHARD + "/log\\.aside/.+"))
                .isEmpty();
    }

    private void assertApartFromTheClick(SetAsideOperator operator, Predicate<StampedRow> isLaterRow) {
        DroppedRows reader = new DroppedRows(Product.clicks(0, new ParquetArchive()));
        List<List<StampedRow>> folders = operator.listByNode().entrySet().stream()
                .flatMap(listed -> listed.getValue().stream()
                        .filter(item -> item.shard().equals(SHARD.toString()))
                        .map(item -> reader.of(listed.getKey().dataDisk(), SHARD, item.id())))
                .toList();
        Predicate<List<StampedRow>> hasClick = rows -> rows.stream().anyMatch(row -> isAttemptOf(clickMs, row));
        Predicate<List<StampedRow>> hasLaterRow = rows -> rows.stream().anyMatch(isLaterRow);

        assertThat(folders).anyMatch(hasClick).anyMatch(hasLaterRow).noneMatch(hasClick.and(hasLaterRow));
    }

    private static boolean isAttemptOf(long timeMs, StampedRow row) {
        Attempt attempt = row.attempt();
        return attempt != null && attempt.clickId().equals(ID) && attempt.eventTimeMs() == timeMs;
    }

    private SetAsideOperator loseAClickAnd(long seed, Runnable laterRow) {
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
            laterRow.run();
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
