package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.mending.AfterCheck;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A click shard's derived files are lost on all replicas, and are made again from the archive. */
class LostEverywhereTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final int CLICKS = 30;

    private final Scheduler scheduler = new Scheduler(1);
    private final Setup setup = Setup.small(16, false, 0);
    private final World world = new World(scheduler, setup.spec(), 3, erring(setup.replicas()));
    private final Timekeeper time = new Timekeeper(world);
    private final Writers writers = new Writers(world);
    private final Inspector inspector = new Inspector(world);
    private final int day = world.spec().firstPeriod();
    private final long clickedMs = time.nowMs();
    private WrongDecision fault = WrongDecision.MISSED_DUPLICATE;
    private boolean errs;

    @BeforeEach
    void serveRecounts() {
        world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void verdictHistories(boolean absent, boolean restart) {
        for (int i = 0; i < CLICKS; i++) {
            click("c" + i);
            send("c" + i, FraudVerdict.Action.VOID, clickedMs);
        }
        assertThat(sealedClicks(day)).isZero();

        lose("histories-.*", absent, restart);

        assertThat(send("c0", FraudVerdict.Action.VOID, clickedMs)).isEqualTo(ItemStatus.DUPLICATE);
        for (int i = 0; i < 10; i++) {
            assertStored("c" + i, FraudVerdict.Action.RETRACT, null);
        }
        assertThat(sealedClicks(day + 1)).isEqualTo(10);
        awaitHealth();
        // It holds each answer to the model's for that very row of the archive.
        new ArchiveAudit(inspector, new ArchiveRows(), writers).truths(time.nowMs());
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSED_DUPLICATE", "FALSE_DUPLICATE"})
    void locatorsThatWereMendedAfter(WrongDecision mistake) {
        fault = mistake;
        errs = true;
        for (int i = 0; i < 2 * CLICKS; i++) {
            click("c" + i % CLICKS);
        }
        errs = false;
        assertThat(sealedClicks(day)).isEqualTo(CLICKS);
        for (SimulatedMember member : world.group(SHARD).members()) {
            inspector.await(SHARD, member, new AfterCheck<>(day, new ReadClickStatus()), _ -> true);
        }

        lose("ids-mended-.*", true, true);

        for (int i = 0; i < 10; i++) {
            assertStored("c" + i, FraudVerdict.Action.VOID, clickedMs);
        }
        assertThat(sealedClicks(day + 1)).isEqualTo(-10);
        awaitHealth();
        assertDuplicateVerdictsWereStoredTwice();
    }

    @Test
    void aLocatorWithAWrongDecisionThatIsNotMendedYet() {
        errs = true;
        for (int i = 0; i < 2 * CLICKS; i++) {
            click("c" + i % CLICKS);
        }
        errs = false;

        lose("ids-.*locator", true, true);

        assertStored("c0", FraudVerdict.Action.VOID, clickedMs);
        assertThat(sealedClicks(day)).isEqualTo(CLICKS - 1);
        assertDuplicateVerdictsWereStoredTwice();
    }

    @ParameterizedTest
    @CsvSource({"MISSED_DUPLICATE, true", "FALSE_DUPLICATE, true", "FALSE_DUPLICATE, false"})
    void theDayAfterSuchALossNeedsNoCorrection(WrongDecision mistake, boolean absent) {
        fault = mistake;
        errs = true;
        for (int i = 0; i < 2 * CLICKS; i++) {
            click("c" + i % CLICKS);
        }
        errs = false;

        lose("ids-.*locator", absent, true);

        for (int i = 0; i < CLICKS; i += 2) {
            assertStored("c" + i, FraudVerdict.Action.VOID, clickedMs);
        }
        assertThat(sealedClicks(day)).isEqualTo(CLICKS / 2);
        for (SimulatedMember member : world.group(SHARD).members()) {
            inspector.await(SHARD, member, new AfterCheck<>(day, new ReadClickStatus()), _ -> true);
        }
        for (int i = 0; i < CLICKS; i++) {
            assertStored(
                    "c" + i,
                    i % 2 == 0 ? FraudVerdict.Action.RETRACT : FraudVerdict.Action.VOID,
                    i % 2 == 0 ? null : clickedMs);
        }
        assertThat(sealedClicks(day + 1)).isZero();
        awaitHealth();
    }

    /** The answers to attempts are wrong here on purpose, so the whole audit of the archive doesn't apply. */
    private void assertDuplicateVerdictsWereStoredTwice() {
        List<Truth.Judged> rows = new ArchiveAudit(inspector, new ArchiveRows(), writers)
                .truthOf(SHARD, time.nowMs())
                .rows();
        for (Truth.Judged told : writers.confirmed) {
            if (told.item() instanceof FraudVerdict && told.status() == ItemStatus.DUPLICATE) {
                assertThat(rows)
                        .filteredOn(row -> row.item().equals(told.item()))
                        .hasSizeGreaterThan(1);
            }
        }
    }

    private Replica.Factory erring(Replica.Factory real) {
        return Interposer.around(Replica.Factory.class, real, (method, arguments, call) -> {
            if (method.equals("open")
                    && arguments[0] instanceof ReplicaContext context
                    && context.shard().equals(SHARD)) {
                return fault.in(Product.clicks(context.node(), new ParquetArchive()), _ -> errs)
                        .open(context, (Checkpoint) arguments[1]);
            }
            return call.get();
        });
    }

    private void lose(String names, boolean absent, boolean restart) {
        inspector.ask(SHARD, new SaveCheckpoint());
        scheduler.runFor(5000);
        for (SimulatedNode node : world.nodes()) {
            node.expectDamagedFiles();
            if (restart) {
                node.crash();
            }
            assertThat(node.dataDisk().paths(SHARD + "/files/" + names))
                    .isNotEmpty()
                    .allSatisfy(absent ? node.dataDisk()::takeTargetAway : node.dataDisk()::flipBit);
        }
        world.nodes().forEach(SimulatedNode::start);
    }

    private void click(String clickId) {
        writers.sendAttempts(List.of(new Attempt(clickId, 1, 1, clickedMs, 1000, null)));
        await(writers::allAnswered);
    }

    private void awaitHealth() {
        await(() -> world.group(SHARD).members().stream()
                .allMatch(member ->
                        DiskFaults.isHealthy(member.node()) && member.disk().isWhole()));
    }

    /** A leader that meets the damage stops, and the request is sent again. The seal shows that it took effect once. */
    private void assertStored(String clickId, FraudVerdict.Action action, Long eventTimeMs) {
        assertThat(send(clickId, action, eventTimeMs)).isIn(ItemStatus.ACCEPTED, ItemStatus.DUPLICATE);
    }

    private ItemStatus send(String clickId, FraudVerdict.Action action, Long eventTimeMs) {
        writers.sendVerdicts(List.of(new FraudVerdict("v", clickId, action, null, eventTimeMs, "t")));
        assertThat(scheduler.runUntil(writers::allAnswered, Inspector.PATIENCE_MS))
                .as("the %s is answered", action.name().toLowerCase(Locale.ROOT))
                .isTrue();
        return writers.confirmed.getLast().status();
    }

    private long sealedClicks(int period) {
        time.advanceTo(world.spec().calendar().cutMs(period));
        Seal seal = inspector
                .await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null)
                .seal();
        if (period > day) {
            assertThat(seal.recount().adjustments())
                    .as("what the fast path got wrong after the loss")
                    .isZero();
        }
        return seal.clicks();
    }

    private void await(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
    }
}
