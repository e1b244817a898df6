package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.TokenRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Each schedule here is another founding with the same cluster id. */
class BackupContinuityTest {
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
    private final BackupFolder folder = new BackupFolder(disk);
    private final FaultSchedule first = found(1);
    private final FaultSchedule second = found(2);

    @Test
    void aClusterThatLacksTheSnapshotsSealIsRefusedBeforeAnythingIsPruned() throws IOException {
        first.work(20, 1);
        seal(first);
        backUp(first, 3);
        backUp(first, 3);

        assertRefused(second, "lacks the seal");
        second.work(200, 1);
        seal(second);
        assertRefused(second, "lacks the seal");

        backUp(first, 1);
        assertThat(folder.snapshots()).containsExactly("000003");
    }

    @Test
    void soIsOneWhoseLogIsShorter() throws IOException {
        first.work(200, 0);
        backUp(first, 1);

        assertRefused(second, "has only reached entry");
    }

    @Test
    void soIsOneWithLongerLogsAndFewerClicks() throws IOException {
        first.work(200, 0);
        backUp(first, 1);
        outgrowTheSnapshotsLogs();

        assertRefused(second, "has only stored");
    }

    @Test
    void soIsOneWithMoreClicksThatAreAllNewer() throws IOException {
        first.work(20, 0);
        backUp(first, 1);
        clickAnHourLater();
        outgrowTheSnapshotsLogs();

        assertRefused(second, "has other rows in place of");
    }

    @Test
    void alsoOnceItsOwnFirstDayIsClosed() throws IOException {
        first.work(20, 0);
        backUp(first, 1);
        clickAnHourLater();
        seal(second);
        outgrowTheSnapshotsLogs();
        second.work(50, 0);
        outgrowTheSnapshotsLogs();
        second.work(20, 0);

        assertRefused(second, "doesn't continue");
    }

    @Test
    void alsoIfTheSnapshotHoldsOnlyTokens() throws IOException {
        new Inspector(first.world())
                .ask(ShardId.CONTROL, new TokenRequests.Create("edge", Role.INGEST, null, "hash", "test"));
        Runnable idle = () -> first.world().scheduler().runFor(100);
        new Backup(new SimulatedBackupSource(first, idle), folder, _ -> {}).take(1, false);
        outgrowTheSnapshotsLogs();

        assertRefused(second, "doesn't continue");
    }

    @Test
    void orOnlyBudgetChanges() throws IOException {
        moveAd(first, 1);
        backUpIdle(first);
        outgrowTheSnapshotsLogs();
        assertRefused(second, "lacks a budget change");

        moveAd(second, 2);
        assertRefused(second, "lacks a budget change");

        moveAd(first, 2);
        backUpIdle(first);
    }

    private static void moveAd(FaultSchedule schedule, long version) {
        BudgetChange move = new BudgetChange(7, 1, version, new BudgetChange.Membership(3));
        new Inspector(schedule.world())
                .ask(
                        schedule.world().spec().initialMap().ledgerShardOf(7),
                        BudgetRequests.Store.of("test", List.of(move), false));
    }

    @Test
    void orOnlyRules() throws IOException {
        createRule(first, "first");
        backUpIdle(first);
        outgrowTheSnapshotsLogs();
        assertRefused(second, "lacks a rule");

        createRule(second, "second");
        assertRefused(second, "lacks a rule");

        createRule(first, "later");
        backUpIdle(first);
        assertThat(folder.snapshots()).containsExactly("000002");
    }

    @Test
    void theRetractionOfAnotherRuleDoesNotStandInForTheSnapshots() throws IOException {
        FaultSchedule putBack = found(1);
        for (FaultSchedule schedule : List.of(first, putBack)) {
            createRule(schedule, "one");
            createRule(schedule, "two");
        }
        new Inspector(first.world()).ask(ShardId.CONTROL, new RuleRequests.Retract(1, "test"));
        backUpIdle(first);
        new Inspector(putBack.world()).ask(ShardId.CONTROL, new RuleRequests.Retract(2, "test"));
        outgrowTheSnapshotsLogs(putBack);
        assertRefused(putBack, "lacks a rule or a retraction");

        new Inspector(putBack.world()).ask(ShardId.CONTROL, new RuleRequests.Retract(1, "test"));
        backUpIdle(putBack);
        assertThat(folder.snapshots()).containsExactly("000002");
    }

    @Test
    void aSnapshotsTokensAreFoundOnceTheyAreInAVolume() throws IOException {
        createTokens(first, "a", 1);
        backUpIdle(first);
        createTokens(first, "b", 5001);
        createTokens(second, "c", 5002);
        outgrowTheSnapshotsLogs();
        assertRefused(second, "lacks a token");

        new Inspector(first.world()).ask(ShardId.CONTROL, new SaveCheckpoint());
        first.world().scheduler().runFor(3000);
        backUpIdle(first);
        assertThat(folder.read("000002").of(ShardId.CONTROL).files()).isNotEmpty();
        backUpIdle(first);
        assertThat(folder.snapshots()).containsExactly("000003");
    }

    @Test
    void theSameClusterIsTakenOnceTheSnapshotsDayIsClosed() throws IOException {
        first.work(20, 0);
        backUp(first, 1);
        seal(first);
        first.work(20, 0);

        backUp(first, 1);

        assertThat(folder.snapshots()).containsExactly("000002");
    }

    @Test
    void aFolderWhoseSnapshotsAreAllDamagedStillKnowsItsCluster() throws IOException {
        first.work(20, 1);
        seal(first);
        backUp(first, 1);
        disk.flipBit("000001.snapshot");

        assertRefused(second, "lacks the seal");

        backUp(first, 1);
        assertThat(folder.snapshots()).containsExactly("000002");
    }

    @Test
    void oneThatCannotTellIsLeftAlone() throws IOException {
        backUp(first, 1);
        disk.flipBit("000001.snapshot");
        disk.delete("history");

        assertRefused(second, "whose backups");
    }

    private static FaultSchedule found(long seed) {
        return new FaultSchedule(seed, Setup.small(1024, false, 100), UnaryOperator.identity());
    }

    private static void createRule(FaultSchedule schedule, String key) {
        long nowMs = schedule.world().spec().createdAtMs();
        RuleTerms terms = new RuleTerms(new ClickFilter(1L, null, null, nowMs, nowMs + 1000), null, null, null);
        new Inspector(schedule.world()).ask(ShardId.CONTROL, new RuleRequests.Create(key, terms, key));
    }

    private static void createTokens(FaultSchedule schedule, String stem, int count) {
        Inspector inspector = new Inspector(schedule.world());
        for (int i = 0; i < count; i++) {
            String sha256 =
                    stem + HexFormat.of().toHexDigits((long) i).repeat(4).substring(1);
            inspector.ask(ShardId.CONTROL, new TokenRequests.Create(stem + i, Role.INGEST, null, sha256, "test"));
        }
    }

    private void backUpIdle(FaultSchedule schedule) throws IOException {
        Runnable idle = () -> schedule.world().scheduler().runFor(100);
        new Backup(new SimulatedBackupSource(schedule, idle), folder, _ -> {}).take(1, false);
    }

    private void clickAnHourLater() {
        second.sendThenSkip(0, Duration.ofHours(1).toMillis());
        second.world().scheduler().runFor(10_000);
        second.clickAds(2000);
        second.work(200, 0);
    }

    private void outgrowTheSnapshotsLogs() throws IOException {
        outgrowTheSnapshotsLogs(second);
    }

    private void outgrowTheSnapshotsLogs(FaultSchedule schedule) throws IOException {
        Snapshot snapshot = folder.read("000001");
        Inspector inspector = new Inspector(schedule.world());
        for (ShardId shard : snapshot.spec().initialMap().allShards()) {
            long reached;
            do {
                reached = inspector.ask(shard, new SaveCheckpoint()).index();
            } while (reached < snapshot.of(shard).index());
        }
    }

    private static void seal(FaultSchedule schedule) {
        int day = schedule.world().spec().firstPeriod();
        schedule.sendThenSkip(1, Duration.ofHours(36).toMillis());
        new Inspector(schedule.world()).await(ShardId.CONTROL, new GetPeriod(day), status -> status.seal() != null);
    }

    private void backUp(FaultSchedule schedule, int keep) throws IOException {
        new Backup(new SimulatedBackupSource(schedule, 0), folder, _ -> {}).take(keep, false);
    }

    private void assertRefused(FaultSchedule schedule, String why) {
        List<String> before = disk.paths(".*");
        assertThatException().isThrownBy(() -> backUp(schedule, 1)).withMessageContaining(why);
        assertThat(disk.paths(".*")).isEqualTo(before);
    }
}
