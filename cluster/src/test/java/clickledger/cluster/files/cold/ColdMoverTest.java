package clickledger.cluster.files.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.files.ColdProgress;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.net.ReplicaHost;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.ledger.ListSealedFiles;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.time.GetClusterTime;
import clickledger.raft.Base;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdMoverTest {
    private static final ShardId CLICKS = ShardId.click(0);
    private static final ShardId LEDGER = ShardId.ledger(0);
    private static final int DAYS = 10;

    private static final ClusterDefinition CLUSTER = ClusterDefinition.create(
            new Settings(Map.of("shards", "1", "replicas", "1"), Setting.OF_CLUSTER),
            List.of(new Member(1, "127.0.0.1:1", "", "")),
            Instant.EPOCH,
            new byte[32],
            false);

    private final Host host = new Host();
    private final Set<String> lookedAt = new TreeSet<>();
    private final List<String> damaged = new ArrayList<>();
    private final List<FileRef> statements = new ArrayList<>();

    private boolean serves = true;

    @TempDir
    Path data;

    @Test
    void itLooksOnlyAtTheDayThatHasBecomeOldEvenAfterARestart() throws Exception {
        for (int day = 0; day < DAYS; day++) {
            writeDay(day);
        }
        assertThat(started().move(CLICKS, DAYS - 2)).isEqualTo(DAYS - 1);
        lookedAt.clear();

        ColdMover mover = started();
        assertThat(mover.move(CLICKS, DAYS - 2)).isZero();
        // The oldest file shows whether the cold folder is still the same.
        assertThat(lookedAt).containsExactly(attempts(0), ArchiveNames.ofDay(0));
        lookedAt.clear();

        assertThat(mover.move(CLICKS, DAYS - 1)).isOne();
        assertThat(lookedAt).containsExactly(attempts(DAYS - 1), ArchiveNames.ofDay(DAYS - 1));
    }

    @Test
    void aDamagedFileHoldsUpNoOtherAndMovesOnceItsRepairHasArrived() throws Exception {
        writeDay(0);
        writeDay(1);
        writeDay(2);
        Files.write(host.file(CLICKS, attempts(0)), new byte[] {9});
        assertThat(started().move(CLICKS, 1)).isOne();
        assertThat(damaged).containsExactly(attempts(0));

        arrive(CLICKS, write(CLICKS, attempts(0)));
        arrive(CLICKS, write(CLICKS, attempts(2)));
        lookedAt.clear();

        assertThat(started().move(CLICKS, 1)).isOne();
        // The oldest link is the second day's.
        assertThat(lookedAt).containsExactly(attempts(0), attempts(1), ArchiveNames.ofDay(0), ArchiveNames.ofDay(1));
        assertThat(progress(CLICKS).arrivals()).isEmpty();
        assertThat(started().move(CLICKS, 2)).isOne();
    }

    @Test
    void aDayWhoseManifestArrivesLateIsMovedThen() throws Exception {
        writeDay(1);
        assertThat(started().move(CLICKS, 1)).isOne();

        arrive(CLICKS, writeDay(0));

        assertThat(started().move(CLICKS, 1)).isOne();
        assertThat(host.file(CLICKS, attempts(0))).isSymbolicLink();
    }

    @Test
    void aFileOfAPeriodMovesWithItsDayAndAgainAfterARepair() throws Exception {
        String carried = "attempts_carried-click-0-1970-01-01-0123456789abcdef.parquet";
        try (DiskFileStore store = store(CLICKS)) {
            List<FileRef> files = List.of(write(CLICKS, attempts(0)), write(CLICKS, carried));
            CheckpointPart.write(store, ArchiveNames.ofDay(1), new byte[0], files);
        }
        assertThat(started().move(CLICKS, 1)).isEqualTo(2);

        arrive(CLICKS, write(CLICKS, carried));
        arrive(CLICKS, write(CLICKS, carried.replace("01-01", "01-03")));

        assertThat(started().move(CLICKS, 1)).isOne();
        assertThat(host.file(CLICKS, carried)).isSymbolicLink();
    }

    @Test
    void aLedgersFileIsLookedAtOnceAndAgainAfterARepair() throws Exception {
        ColdMover mover = started();
        addStatement("statement-0");
        addStatement("statement-1");
        assertThat(mover.move(LEDGER, 1)).isEqualTo(2);
        lookedAt.clear();

        addStatement("statement-2");
        arrive(LEDGER, write(LEDGER, "statement-0"));

        assertThat(mover.move(LEDGER, 2)).isEqualTo(2);
        assertThat(lookedAt).containsExactly("statement-0", "statement-2");
    }

    @Test
    void filesThatAreColdAlreadyMoveToANewColdFolderOnce() throws Exception {
        writeDay(1);
        writeDay(2);
        addStatement("statement-0");
        started().move(CLICKS, 2);
        started().move(LEDGER, 2);

        assertThat(startedWith("new").move(CLICKS, 2)).isEqualTo(2);
        assertThat(startedWith("new").move(LEDGER, 2)).isOne();

        assertThat(host.file(CLICKS, attempts(2)).toRealPath())
                .hasParent(config("new").coldDir().resolve("click-0"));
        assertThat(config("cold").coldDir().resolve("click-0")).isEmptyDirectory();
        assertThat(startedWith("new").move(CLICKS, 2)).isZero();
    }

    @Test
    void aNewColdFolderIsNoticedThoughTheOldestFileIsNoLink() throws Exception {
        writeDay(0);
        writeDay(1);
        started().move(CLICKS, 1);
        Files.delete(host.file(CLICKS, attempts(0)));
        arrive(CLICKS, write(CLICKS, attempts(0)));

        ColdMover mover = startedWith("new");
        mover.move(CLICKS, 1);
        mover.move(CLICKS, 1);

        assertThat(host.file(CLICKS, attempts(1)).toRealPath())
                .hasParent(config("new").coldDir().resolve("click-0"));
    }

    @Test
    void aLinkWhoseTargetIsAwayHoldsUpNoOtherFileAndMovesAtALaterStart() throws Exception {
        writeDay(0);
        writeDay(1);
        started().move(CLICKS, 1);
        writeDay(2);
        Path target = host.file(CLICKS, attempts(1)).toRealPath();
        Files.move(target, data.resolve("away"));

        assertThat(startedWith("new").move(CLICKS, 2)).isEqualTo(2);

        Files.move(data.resolve("away"), target);
        assertThat(startedWith("new").move(CLICKS, 2)).isOne();
    }

    @Test
    void nothingMovesIntoABareMountPoint() throws Exception {
        writeDay(0);
        started().move(CLICKS, 0);
        writeDay(1);
        Files.move(data.resolve("cold"), data.resolve("unmounted"));
        ColdMover mover = started();

        assertThatIOException().isThrownBy(() -> mover.move(CLICKS, 1)).withMessageContaining("Mount the disk");

        Files.move(data.resolve("unmounted"), data.resolve("cold"));
        assertThat(mover.move(CLICKS, 1)).isOne();
    }

    /** The other replicas have their disks, and give the node its cold files again. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nothingMovesIntoABareMountPointOnceTheLinksAreRepaired(boolean wasLabelled) throws Exception {
        writeDay(0);
        started().move(CLICKS, 0);
        if (!wasLabelled) {
            Files.delete(data.resolve("cold.label"));
        }
        unmount();
        started();
        arrive(CLICKS, write(CLICKS, attempts(0)));
        writeDay(1);
        addStatement("statement-0");

        ColdMover mover = started();
        assertThatIOException().isThrownBy(() -> mover.move(LEDGER, 1));
        assertThatIOException().isThrownBy(() -> mover.move(CLICKS, 1));
        assertThat(data.resolve("cold")).isEmptyDirectory();

        mount();
        assertThat(mover.move(CLICKS, 1)).isEqualTo(2);
    }

    @Test
    void aLabelThatWasCopiedOntoADiskDoesNotVouchForTheMountPoint() throws Exception {
        Path cold = Files.createDirectory(data.resolve("cold"));
        started().checkDisk();
        Path beneath = Files.move(cold, data.resolve("beneath"));
        try (Stream<Path> folders = Files.walk(beneath)) {
            for (Path folder : folders.toList()) {
                Files.createDirectory(cold.resolve(beneath.relativize(folder)));
            }
        }
        started().checkDisk();

        Files.move(cold, data.resolve("unmounted"));
        Files.move(beneath, cold);

        assertThatIOException().isThrownBy(started()::checkDisk);
    }

    @Test
    void theDiskIsKnownBeforeItsFirstFile() throws Exception {
        Files.createDirectory(data.resolve("cold"));
        started().checkDisk();
        unmount();
        writeDay(0);

        assertThatIOException().isThrownBy(() -> started().move(CLICKS, 0));
    }

    @Test
    void aNewDiskIsUsedOnceItHasTheNodesFolderAndTheOldOneIsThenNot() throws Exception {
        writeDay(0);
        started().move(CLICKS, 0);
        unmount();
        writeDay(1);
        Path folder = config("cold").coldDir();
        assertThatIOException().isThrownBy(started()::checkDisk).withMessageEndingWith("create the folder " + folder);

        Files.createDirectories(folder);
        assertThat(started().move(CLICKS, 1)).isOne();

        mount();
        assertThatIOException().isThrownBy(started()::checkDisk);
    }

    /** A host has no report of a replica that has moved to it, until that serves. */
    @Test
    void aReplicaThatIsStillBeingCopiedShedsItsOldFiles() throws Exception {
        NodeConfig config = config("cold");
        writeDay(0);

        try (Retention retention = new Retention(config, ColdLabel.open(config), null, host)) {
            retention.moveThrough(0);
        }

        assertThat(host.file(CLICKS, attempts(0))).isSymbolicLink();
    }

    @Test
    void sealedDaysMoveWhileALaterOldOneAwaitsItsSeal() throws Exception {
        writeDay(0);
        writeDay(1);

        pollOnce("cold", 100, 1);

        assertThat(host.file(CLICKS, attempts(0))).isSymbolicLink();
        assertThat(Files.isSymbolicLink(host.file(CLICKS, attempts(1)))).isFalse();
    }

    /** As after {@code retention.hot} was raised. */
    @Test
    void aColdDayMovesToANewColdFolderThoughItIsNotOld() throws Exception {
        writeDay(0);
        writeDay(1);
        started().move(CLICKS, 0);

        pollOnce("new", 5, 4);

        assertThat(host.file(CLICKS, attempts(0)).toRealPath()).startsWith(data.resolve("new"));
        assertThat(Files.isSymbolicLink(host.file(CLICKS, attempts(1)))).isFalse();
    }

    private void pollOnce(String coldDir, int today, int firstUnsealed) throws IOException {
        Shards control = (Shards) Proxy.newProxyInstance(
                Shards.class.getClassLoader(),
                new Class<?>[] {Shards.class},
                (_, _, arguments) -> CompletableFuture.completedFuture(
                        arguments[1] instanceof GetClusterTime
                                ? new GetClusterTime.Now(Duration.ofDays(today).toMillis())
                                : new PeriodStatus(firstUnsealed, PeriodStatus.State.CLOSING, List.of(), null)));
        NodeConfig config = config(coldDir);
        try (Retention retention = new Retention(config, ColdLabel.open(config), control, host)) {
            retention.poll();
        }
    }

    @Test
    void aLedgerThatIsStillBeingCopiedShedsItsOldFiles() throws Exception {
        serves = false;
        ColdMover mover = started();
        mover.move(LEDGER, 0);
        statements.add(write(LEDGER, "statement-0"));
        arrive(LEDGER, statements.getFirst());
        arrive(LEDGER, write(LEDGER, "statement-1"));

        assertThat(mover.move(LEDGER, 0)).isOne();
        assertThat(host.file(LEDGER, "statement-0")).isSymbolicLink();
    }

    @Test
    void aStatementMovesOnlyOnceACheckpointNamesItAndOneIsAskedFor() throws Exception {
        statements.add(write(LEDGER, "statement-0"));
        ColdMover mover = started();

        assertThat(mover.move(LEDGER, 0)).isZero();
        assertThat(mover.move(LEDGER, 0)).isOne();
    }

    private void addStatement(String name) {
        statements.add(write(LEDGER, name));
        askLeader(LEDGER, new SaveCheckpoint()).join();
    }

    private CompletableFuture<?> askLeader(ShardId shard, Request<?> request) {
        if (request instanceof SaveCheckpoint) {
            StoredCheckpoint checkpoint = new StoredCheckpoint(Base.EMPTY, new byte[0], List.copyOf(statements));
            assertThatNoException().isThrownBy(() -> StoredCheckpoint.write(new LocalDisk(data), shard, checkpoint));
        }
        return CompletableFuture.completedFuture(new ListSealedFiles.Found(List.copyOf(statements)));
    }

    private void unmount() throws IOException {
        Files.move(data.resolve("cold"), data.resolve("unmounted"));
        Files.createDirectory(data.resolve("cold"));
    }

    private void mount() throws IOException {
        Files.move(data.resolve("cold"), data.resolve("hidden"));
        Files.move(data.resolve("unmounted"), data.resolve("cold"));
    }

    private ColdMover started() throws IOException {
        return startedWith("cold");
    }

    private ColdMover startedWith(String coldDir) throws IOException {
        NodeConfig config = config(coldDir);
        return new ColdMover(host, this::askLeader, data, config.coldDir(), ColdLabel.open(config), 0);
    }

    private NodeConfig config(String coldDir) {
        Map<String, String> settings = Map.of("node.id", "1", "data.dir", data.toString(), "cold.dir", coldDir);
        return new NodeConfig(data, CLUSTER, new Settings(settings, Setting.OF_NODE));
    }

    private ColdProgress progress(ShardId shard) {
        return new ColdProgress(new LocalDisk(data), shard);
    }

    private void arrive(ShardId shard, FileRef file) throws Exception {
        progress(shard).noteArrival(file);
    }

    private static String attempts(int segment) {
        return ArchiveNames.of("attempts", CLICKS, segment, "0".repeat(16));
    }

    private FileRef writeDay(int day) {
        try (DiskFileStore store = store(CLICKS)) {
            return CheckpointPart.write(
                    store, ArchiveNames.ofDay(day), new byte[0], List.of(write(CLICKS, attempts(day))));
        }
    }

    private FileRef write(ShardId shard, String name) {
        try (DiskFileStore store = store(shard);
                FileStore.Sink sink = store.create(name)) {
            sink.write(new byte[] {1, 2, 3});
            return sink.finish();
        }
    }

    private DiskFileStore store(ShardId shard) {
        return new DiskFileStore(data.resolve(shard + "/files"));
    }

    private final class Host implements ReplicaHost {
        @Override
        public CompletableFuture<?> handle(ShardId shard, Request<?> request) {
            return serves ? askLeader(shard, request) : CompletableFuture.failedFuture(new IOException("catching up"));
        }

        @Override
        public Path file(ShardId shard, String name) {
            lookedAt.add(name);
            return data.resolve(shard + "/files/" + name);
        }

        @Override
        public void reportDamage(ShardId shard, String name) {
            damaged.add(name);
        }

        @Override
        public List<ReplicaReport> reports() {
            return List.of();
        }

        @Override
        public CompletableFuture<?> handOverLeadership() {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> stop() {
            throw new UnsupportedOperationException();
        }
    }
}
