package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.SetAside;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.resend.RescuedAttempts;
import clickledger.core.clicks.resend.RescuedVerdicts;
import clickledger.core.io.Wire;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node starts on a folder in which release 0.3.0 has left rows that it had yet to store again. */
class RescuedFolderTest {
    private static final ShardId SHARD = ShardId.click(0);

    private record Kept(byte[] request, long notBeforeMs, boolean committed) {}

    private final Scheduler scheduler = new Scheduler(1);
    private final World world =
            new World(scheduler, Setup.oneShardOfEachKind(), 3, Product.compared(Product.replicas()));
    private final SetAsideOperator operator = new SetAsideOperator(world);
    private final SimulatedNode node = world.node(1);
    private final long nowMs = world.spec().createdAtMs();
    private int files;

    @BeforeEach
    void stopTheNode() {
        assertThat(scheduler.runUntil(node::ready, Inspector.PATIENCE_MS)).isTrue();
        stop();
    }

    @Test
    void committedRowsAreSetAsideAndNotStoredUntilTheyAreSentAgain() throws IOException {
        leaveClick("a", true);
        leaveVoid("a", "ann");
        leaveClick("b", false);
        start();

        assertThat(operator.list()).extracting(SetAside.Item::rows).containsExactly(3L);
        assertThat(counters().attempts()).isZero();
        assertThat(operator.resend()).isEqualTo(new SetAside.Resent(3, 0, 0, 0));
        assertThat(counters().clicks()).isEqualTo(2);
        assertThat(counters().voided()).isOne();
        assertThat(node.dataDisk().paths(".*/rescued/.*")).isEmpty();
    }

    @Test
    void theLastEntriesOfFailoversNeedNoOperatorAndOnlyTheLatestStay() throws IOException {
        for (int starts = 0; starts < 20; starts++) {
            leaveClick("a" + starts, false);
            leaveClick("b" + starts, false);
            start();
            assertThat(operator.list()).isEmpty();
            stop();
        }

        assertThat(node.dataDisk().paths(".*/rescued/.*")).hasSize(2 * 16);
        assertThat(counters().attempts()).isZero();
    }

    @Test
    void suchAnEntryGoesAfterTwoDays() throws IOException {
        leaveClick("a", false);
        start();

        world.skipWallClocks(47 * 3_600_000L);
        scheduler.runFor(2000);
        assertThat(node.dataDisk().paths(".*/rescued/.*")).hasSize(1);
        world.skipWallClocks(3_600_000L);
        scheduler.runFor(2000);
        assertThat(node.dataDisk().paths(".*/rescued/.*")).isEmpty();
    }

    @Test
    void aRulesVoidIsLeftOutAndKept() throws IOException {
        leaveClick("a", true);
        leaveVoid("a", "rule:1");
        start();

        assertThat(operator.resend()).isEqualTo(new SetAside.Resent(1, 0, 0, 1));
        assertThat(operator.resend()).isEqualTo(new SetAside.Resent(0, 1, 0, 1));
        assertThat(counters().attempts()).isOne();
        assertThat(counters().voided()).isZero();
        assertThat(operator.list().getFirst().problem()).contains("1 verdicts were a rule's voids");
    }

    @Test
    void aDamagedFileIsSetAsideAndTheOthersAreSentAgain() throws IOException {
        leaveClick("a", false);
        leaveClick("b", false);
        leaveClick("c", false);
        node.expectDiskErrors();
        node.dataDisk().flipBit(SHARD + "/rescued/0000000001");
        start();

        assertThat(operator.list().getFirst().problem()).contains("0000000001");
        assertThat(operator.resend().stored()).isEqualTo(2);
        assertThat(operator.list().getFirst().problem()).contains("0000000001");
        assertThat(node.dataDisk().paths(".*/rescued/.*")).hasSize(3);
    }

    private void stop() {
        node.mount(node.dataDisk().copy(), node.configDisk());
    }

    private void start() {
        node.start();
        assertThat(scheduler.runUntil(node::ready, Inspector.PATIENCE_MS)).isTrue();
        scheduler.runFor(2000);
    }

    private ClickShardStatus.Counters counters() {
        return new Inspector(world).ask(SHARD, new ReadClickStatus()).counters();
    }

    private void leaveClick(String id, boolean committed) throws IOException {
        leave(
                RescuedAttempts.of(List.of(new Attempt(id, 1, 1, nowMs, 5, null)), new long[] {nowMs}, committed),
                committed);
    }

    private void leaveVoid(String id, String author) throws IOException {
        FraudVerdict verdict = new FraudVerdict("v", id, FraudVerdict.Action.VOID, null, nowMs, author);
        leave(new RescuedVerdicts(List.of(new RescuedVerdicts.Row(verdict, nowMs)), true), true);
    }

    private void leave(Request<?> request, boolean committed) throws IOException {
        String path = String.format(Locale.ROOT, "%s/rescued/%010d", SHARD, files++);
        SmallFile.write(node.dataDisk(), path, 1, new Kept(Wire.encode(request), 0, committed));
    }
}
