package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.SetAside;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.SimulatedNode;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A resend lists the rows that it can't place, and bills or voids nothing by them. */
class DoubtfulRowsTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final long HOUR_MS = 3_600_000;

    private final ForkSchedule schedule = new ForkSchedule(1);
    private final Inspector inspector = new Inspector(schedule.world());
    private final SetAsideOperator operator = new SetAsideOperator(schedule.world());
    private final Timekeeper time = new Timekeeper(schedule.world());
    private final String id = IntStream.range(0, 1000)
            .mapToObj(number -> "c" + number)
            .filter(each ->
                    schedule.world().spec().initialMap().clickShardOf(each).equals(SHARD))
            .findFirst()
            .orElseThrow();

    @Test
    void anIdThatWasRepeatedWithFreshTimesForDaysIsBilledOnce() {
        schedule.loseClickHistory(this::click, () -> {
            for (int days = 0; days < 3; days++) {
                skip(23);
                assertThat(click()).isEqualTo(ItemStatus.DUPLICATE);
            }
        });

        resend();

        assertThat(inspector.ask(SHARD, new ReadClickStatus()).counters().attempts())
                .isOne();
        assertThat(operator.list()).anyMatch(item -> item.problem().contains("the attempt " + id + " of "));
    }

    @Test
    void theVoidOfAClickThatIsLeftOutSparesTheIdsOtherClick() {
        schedule.loseClickHistory(this::click, () -> {
            skip(26);
            long timeMs = time.nowMs() - 23 * HOUR_MS;
            assertThat(click(timeMs)).isEqualTo(ItemStatus.ACCEPTED);
            store(new FraudVerdict("v", id, FraudVerdict.Action.VOID, null, timeMs, "ann"));
        });

        assertThat(resend().stored()).isZero();

        assertThat(inspector.ask(SHARD, new ReadClickStatus()).counters().voided())
                .isZero();
        assertThat(operator.list())
                .anyMatch(item -> item.problem().contains("the attempt " + id + " of ")
                        && item.problem().contains("the void v of " + id));
    }

    @Test
    void anOldVoidWithNoTimeStillGetsTheClickThatItWaitedFor() {
        schedule.loseClickHistory(() -> {}, () -> {
            long timeMs = time.nowMs();
            store(new FraudVerdict("v", id, FraudVerdict.Action.VOID, null, null, "ann"));
            skip(2);
            click(timeMs);
        });
        skip(30);

        assertThat(resend().leftOut()).isZero();

        assertThat(inspector.ask(SHARD, new ReadClickStatus()).counters().voided())
                .isOne();
        assertThat(operator.list()).isEmpty();
    }

    @Test
    void aResentClickThatHidesALaterOneIsListedADayLaterThoughAllRestart() {
        resendAClickLate();
        skip(10);
        assertThat(click()).isEqualTo(ItemStatus.DUPLICATE);
        schedule.world().nodes().forEach(SimulatedNode::crash);
        schedule.world().nodes().forEach(SimulatedNode::start);
        await(() -> schedule.world().nodes().stream().allMatch(SimulatedNode::ready));

        skip(15);

        await(() -> resentFiles().isEmpty());
        assertThat(operator.list())
                .anyMatch(item -> item.problem().contains("count otherwise than with no loss")
                        && item.problem().contains("the attempt " + id + " of "));
        operator.resend();
        assertThat(operator.list()).anyMatch(item -> item.problem().contains("the attempt " + id + " of "));
    }

    @Test
    void soIsOneWhoseShardHasBeenDivided() {
        resendAClickLate();
        GrowthOperator growth = new GrowthOperator(schedule.world());
        growth.want(1);
        growth.awaitEnd();
        skip(10);
        assertThat(click()).isEqualTo(ItemStatus.DUPLICATE);

        skip(15);

        await(() -> resentFiles().isEmpty());
        assertThat(operator.list()).anyMatch(item -> item.problem().contains("the attempt " + id + " of "));
    }

    @Test
    void aResentHistoryIsDeletedOnceItsNewStampsHaveChangedNothing() {
        resendAClickLate();
        skip(24);
        assertThat(resentFiles()).isNotEmpty();

        skip(1);

        await(() -> resentFiles().isEmpty());
        assertThat(operator.list()).isEmpty();
    }

    private void resendAClickLate() {
        schedule.loseClickHistory(() -> {}, () -> {
            // A leader that is cut off must not get the click first.
            schedule.world().scheduler().runFor(10_000);
            click();
            skip(1);
        });
        skip(18);
        assertThat(resend().stored()).isOne();
        assertThat(operator.list()).isEmpty();
    }

    private List<String> resentFiles() {
        return schedule.world().nodes().stream()
                .flatMap(node -> node.dataDisk().paths(SHARD + "/log\\.dropped/\\d+-until-.*").stream())
                .toList();
    }

    private void await(BooleanSupplier condition) {
        assertThat(schedule.world().scheduler().runUntil(condition, Inspector.PATIENCE_MS))
                .isTrue();
    }

    private SetAside.Resent resend() {
        skip(1);
        return operator.resend();
    }

    private void skip(int hours) {
        time.advanceTo(time.nowMs() + hours * HOUR_MS);
        schedule.world().scheduler().runFor(3000);
    }

    private ItemStatus click() {
        return click(time.nowMs());
    }

    private ItemStatus click(long timeMs) {
        Attempt click = new Attempt(id, 1, 1, timeMs, 5, null);
        ShardId owner =
                schedule.world().roster().shardMap(schedule.world().spec()).clickShardOf(id);
        return inspector
                .ask(owner, new StoreAttempts(AttemptRows.pack(List.of(click)), 1))
                .status(0);
    }

    private void store(FraudVerdict verdict) {
        inspector.ask(SHARD, new StoreVerdicts(List.of(verdict)));
    }
}
