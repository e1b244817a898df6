package clickledger.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.Shards;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which node takes a backup when the lead moves. No replica ever saves a checkpoint, so each backup stays under way. */
@Tag("slow")
class ContinuousBackupTest {
    private static final ClusterDefinition CLUSTER = ClusterDefinition.create(
            new Settings(Map.of("shards", "1"), Setting.OF_CLUSTER),
            List.of(new Member(1, "node1:1", "", Member.ownZone(1))),
            null,
            new byte[32],
            false);

    @TempDir
    Path folder;

    private final Map<Integer, TakingNode> nodes = new ConcurrentHashMap<>();

    /** Of those to the first node. */
    private final AtomicInteger unansweredQuestions = new AtomicInteger();

    private volatile int leader = 1;
    private int mostTurnsWaited = Integer.MAX_VALUE;
    private TakingNode first;
    private TakingNode second;

    @Test
    void aBackupGoesOnWhenTheLeadMovesAndTheNextLeaderWaitsForItsEnd() {
        moveTheLeadAmidABackup();

        await().until(() -> second.questions.get() > 1 || second.backups.get() > 0);
        assertThat(second.backups).hasValue(0);
        int polls = first.polls.get();
        await().until(() -> first.polls.get() > polls + 1);
        assertThat(first.backups).hasValue(1);

        first.backup.close();
        await().until(() -> second.backups.get() > 0);
    }

    @Test
    void soItDoesIfTheLastLeaderIsSilentAtFirst() {
        unansweredQuestions.set(2);
        moveTheLeadAmidABackup();

        await().until(() -> second.questions.get() > 3 || second.backups.get() > 0);
        assertThat(second.backups).hasValue(0);
    }

    @Test
    void butNotIfItStaysSilent() {
        unansweredQuestions.set(Integer.MAX_VALUE);
        moveTheLeadAmidABackup();

        await().until(() -> second.backups.get() > 0);
    }

    @Test
    void norForLongIfItsBackupDoesNotEnd() {
        mostTurnsWaited = 2;
        moveTheLeadAmidABackup();

        await().until(() -> second.backups.get() > 0 || second.questions.get() > 10);
        assertThat(second.backups).hasValue(1);
        assertThat(second.questions).hasValueGreaterThan(2);
        assertThat(first.backup.report().isTaking()).isTrue();
    }

    private void moveTheLeadAmidABackup() {
        second = new TakingNode(2);
        first = new TakingNode(1);
        await().until(() -> first.backups.get() > 0);
        leader = 2;
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(Duration.ofMinutes(1));
    }

    @AfterEach
    void stop() throws InterruptedException {
        first.backup.close();
        second.backup.close();
        first.thread.join();
        second.thread.join();
    }

    private final class TakingNode {
        final AtomicInteger backups = new AtomicInteger();
        final AtomicInteger polls = new AtomicInteger();
        final AtomicInteger questions = new AtomicInteger();
        final ContinuousBackup backup;
        final Thread thread;

        TakingNode(int id) {
            Settings settings = new Settings(Map.of("node.id", "" + id, "backup.interval", "1s"), Setting.OF_NODE);
            Shards shards = (Shards) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Shards.class},
                    (_, method, arguments) -> answer(method.getName(), arguments[0]));
            backup = new ContinuousBackup(
                    new NodeConfig(folder, CLUSTER, settings),
                    new BackupLocation.Local(folder.resolve("of-" + id)),
                    shards,
                    new ContinuousBackup.Duty(() -> leader == id, () -> List.of(3 - id), mostTurnsWaited));
            nodes.put(id, this);
            thread = Thread.ofPlatform().start(backup::run);
        }

        private Object answer(String method, Object target) {
            return switch (method) {
                case "servingNodes" -> {
                    polls.incrementAndGet();
                    yield List.of();
                }
                case "callLeader" ->
                    CompletableFuture.completedFuture(new SaveCheckpoint.Logged(backups.incrementAndGet()));
                case "callNode" -> {
                    questions.incrementAndGet();
                    yield target.equals(1) && unansweredQuestions.getAndDecrement() > 0
                            ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no answer"))
                            : CompletableFuture.completedFuture(
                                    nodes.get((Integer) target).backup.report());
                }
                default -> throw new UnsupportedOperationException(method);
            };
        }
    }
}
