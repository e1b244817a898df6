package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The random schedules of faults, with budgets that change all the time. */
class BudgetSimulationTest {
    private static final long FIRST_SEED = Long.getLong("budget.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("budget.schedules", 100);

    @Test
    void everyScheduleKeepsEveryInvariant() {
        assertThat(run(SCHEDULES, seed -> {
                    FaultSchedule schedule =
                            new FaultSchedule(seed).withBudgets().withBackfills();
                    int seals = schedule.run().seals();
                    Inspector inspector = new Inspector(schedule.world());
                    return IntStream.range(0, seals)
                            .mapToObj(day -> inspector
                                    .ask(
                                            ShardId.CONTROL,
                                            new GetPeriod(
                                                    schedule.world().spec().firstPeriod() + day))
                                    .seal())
                            .anyMatch(seal -> seal.overdelivery().count() > 0);
                }))
                .as("which schedules had overdelivery")
                .filteredOn(had -> had)
                .hasSizeGreaterThanOrEqualTo(SCHEDULES / 2);
    }

    @Test
    void soDoesEveryScheduleInWhichTheShardsGrow() {
        assertThat(run(Math.ceilDiv(SCHEDULES, 10), seed -> GrowthTest.run(seed, FaultSchedule::withBudgets)))
                .anyMatch(births -> births > 0);
    }

    @Test
    void aRestoredBackupHasEveryChangeThatWasConfirmedBeforeIt() {
        assertThat(run(
                        Math.ceilDiv(SCHEDULES, 5),
                        seed -> new RestoreTest.Run(seed, false).withBudgets().run()))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 3", "true, 25000"})
    void changesThatOnlyOneNodeStillHasAreSetAsideAndCanBeSentAgain(boolean checkpointed, int lost) {
        ForkSchedule schedule = new ForkSchedule(1);
        Inspector inspector = new Inspector(schedule.world());
        SetAsideOperator operator = new SetAsideOperator(schedule.world());
        ShardId shard = schedule.world().spec().initialMap().ledgerShardOf(7);

        schedule.loseHistory(
                shard,
                () -> inspector.ask(shard, moves("alice", 0, 1, false)),
                () -> {
                    inspector.ask(shard, moves("bob", 1, 1 + lost, false));
                    if (checkpointed) {
                        inspector.ask(shard, new SaveCheckpoint());
                    }
                },
                checkpointed);

        assertThat(inspector.ask(shard, moves("test", 0, 1 + lost, true)).notAccepted())
                .hasSize(1);
        assertThat(operator.list()).anyMatch(item -> item.shard().equals(shard.toString()));
        assertThat(operator.resend().stored()).isEqualTo(lost);
        assertThat(operator.list()).isEmpty();
        assertThat(inspector.ask(shard, moves("test", 0, 1 + lost, true)).notAccepted())
                .hasSize(1 + lost);
        assertThat(inspector
                        .ask(shard, new BudgetRequests.ListChanges(BudgetChange.Kind.AD, 7, 2, Long.MAX_VALUE, 9))
                        .unpack())
                .map(BudgetChange::author)
                .containsExactly("bob");
    }

    private static BudgetRequests.Store moves(String author, int from, int to, boolean preview) {
        return BudgetRequests.Store.of(
                author,
                IntStream.range(from, to)
                        .mapToObj(n -> new BudgetChange(7, n + 1, 1, new BudgetChange.Membership(3)))
                        .toList(),
                preview);
    }

    private static <T> List<T> run(int schedules, Function<Long, T> schedule) {
        return Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + schedules).boxed().toList(),
                seed -> "-Dbudget.seed=" + seed + " -Dbudget.schedules=1",
                schedule);
    }
}
