package clickledger.cluster.files;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.machine.WatchedCalls;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Days of scrubbing in a time of its own, at a rate at which the whole pass takes about five of them. */
class ScrubberTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;
    private static final int DAYS = 400;
    private static final int FILES_A_DAY = 8;
    private static final int RATE = 1024;
    private static final int LOG_BYTES = 200_000;

    private final ManualNodeLoop loop = new ManualNodeLoop();
    private final SimulatedDisk stored = new SimulatedDisk(new SplittableRandom(1));
    private final List<FileRef> listed = new ArrayList<>();
    private final List<FileRef> archive = new ArrayList<>();
    private final Map<String, List<Long>> checkedAtMs = new HashMap<>();
    private final Set<String> forbidden = new HashSet<>();
    private final List<String> copied = new ArrayList<>();
    private ShardFolder folder;
    private FileStore store;
    private SimulatedDisk peer;
    private FileSet fileSet;
    private long readBytes;
    private int partsParsed;
    private int stops;
    private Run run;

    @BeforeEach
    void writeAYear() throws IOException {
        FileStore files = stored.openStore(ShardFolder.filesOf(SHARD));
        listed.add(write(files, "an-old-run"));
        for (int day = 0; day < DAYS; day++) {
            for (int i = 0; i < FILES_A_DAY; i++) {
                archive.add(write(files, ArchiveNames.of("attempts", SHARD, archive.size(), "0".repeat(16))));
            }
            List<FileRef> ofDay = archive.subList(archive.size() - FILES_A_DAY, archive.size());
            // As large as a real day's lines are beside its files.
            listed.add(CheckpointPart.write(files, ArchiveNames.ofDay(day), new byte[20_000], ofDay));
        }
        listed.addFirst(write(files, "a-new-run"));
        peer = stored.copy();
        folder = new ShardFolder(WatchedCalls.of(Disk.class, stored, this::onDisk), SHARD);
        store = WatchedCalls.of(FileStore.class, files, (method, arguments) -> {
            assertThat(method).isEqualTo("read");
            partsParsed++;
            readBytes += (int) arguments[4];
        });
        saveCheckpoint();
    }

    @Test
    void everyByteThatItReadsCountsTowardTheRate() throws IOException {
        for (FileRef file : archive) {
            stored.delete(folder.pathOf(file.name()));
        }
        listed.replaceAll(file -> CheckpointPart.isPart(file)
                ? CheckpointPart.write(files(), file.name(), new byte[100_000], List.of())
                : file);
        folder.writeCheckpoint(new StoredCheckpoint(Base.EMPTY, new byte[2_000_000], listed));

        start();
        loop.runFor(2 * DAY_MS);

        long allowedBytes = RATE * 2 * DAY_MS / 1000;
        assertThat(readBytes).isBetween(allowedBytes * 9 / 10, allowedBytes + 2_500_000);
    }

    @Test
    void amongThousandsOfSmallFilesEachCountsAsASeek() throws IOException {
        listed.addAll(archive);
        saveCheckpoint();
        start();

        loop.runFor(DAY_MS);

        long seeks = RATE * DAY_MS / 1000 / (1 << 20);
        assertThat(checkedAtMs.values().stream().mapToLong(List::size).sum()).isBetween(seeks / 2, seeks + 5);
    }

    @Test
    void theLogAndTheNewestFilesAreCheckedDailyWhileTheWholePassTakesLonger() {
        start();
        loop.runFor(7 * DAY_MS);

        for (String name :
                List.of("log", "checkpoint", "a-new-run", archive.getLast().name())) {
            List<Long> times = new ArrayList<>(checkedAtMs.get(name));
            times.addFirst(0L);
            times.add(loop.elapsedMs());
            for (int i = 1; i < times.size(); i++) {
                assertThat(times.get(i) - times.get(i - 1)).as(name).isLessThan(DAY_MS);
            }
        }
        assertThat(archive).allMatch(file -> checkedAtMs.containsKey(file.name()));
        assertThat(checkedAtMs.get(archive.get(archive.size() / 2).name())).hasSize(1);
        assertThat(checkedAtMs.get("an-old-run")).hasSize(2);
    }

    @Test
    void theWholePassGoesOnAfterEachRestart() {
        FileRef old = archive.get(archive.size() * 3 / 4);
        stored.flipBit(folder.pathOf(old.name()));

        for (int restart = 0; restart < 5 * 24; restart++) {
            start();
            loop.runFor(HOUR_MS);
        }

        assertThat(copied).containsExactly(old.name());
        assertThat(archive.subList(0, archive.size() * 3 / 4))
                .allMatch(file -> checkedAtMs.get(file.name()).size() <= 2);
    }

    @Test
    void aFileThatExpiresCostsNoLookAtHistory() throws IOException {
        List<FileRef> expiring = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            expiring.add(write(files(), "expiring-" + i));
        }
        listed.addAll(expiring);
        saveCheckpoint();
        start();
        loop.runUntil(() -> checkedAtMs.containsKey("log"));
        loop.runFor(5 * 60_000);
        listed.removeAll(expiring);
        saveCheckpoint();
        expiring.forEach(file -> files().delete(file.name()));

        loop.runFor(10 * 60_000);

        assertThat(checkedAtMs).containsKey("a-new-run");
        assertThat(partsParsed).isLessThanOrEqualTo(2);
        assertThat(copied).isEmpty();
        assertThat(stops).isZero();
    }

    @Test
    void aStartTakesAFileThatCannotBeOpenedForDamagedAndSoFetchesIt() {
        forbidden.add("a-new-run");

        CompletableFuture<Boolean> intact = new FileCheck(loop, folder, _ -> Steps.done()).isIntact(listed.getFirst());
        loop.runFor(1000);

        assertThat(intact).isCompletedWithValue(false);
    }

    @Test
    void aFileThatCannotBeOpenedIsReportedEndsNoPassAndIsReplacedOnceAReplicaHasIt() {
        SimulatedDisk away = peer;
        peer = null;
        forbidden.add("a-new-run");

        start();
        loop.runFor(HOUR_MS);

        assertThat(checkedAtMs)
                .containsKeys(archive.getFirst().name(), archive.getLast().name());
        assertThat(fileSet.status().lacking()).containsExactly("a-new-run");
        assertThat(stops).isZero();

        peer = away;
        loop.runFor(HOUR_MS);

        assertThat(copied).containsExactly("a-new-run");
        assertThat(fileSet.status().lacking()).isEmpty();
    }

    @Test
    void anOldFileThatCouldNotBeRepairedIsStillKnownAfterARestart() {
        peer = null;
        FileRef old = archive.getFirst();
        stored.flipBit(folder.pathOf(old.name()));
        start();
        loop.runFor(DAY_MS);

        start();
        loop.runFor(HOUR_MS);

        assertThat(fileSet.status().lacking()).containsExactly(old.name());
    }

    @Test
    void aFileThatTheScanFetchesWhileItsCheckWaitsForThePaceIsNotCopiedAgain() throws IOException {
        run = new Run();

        List<FileRef> absent = List.of(archive.getFirst(), archive.getLast());
        List<CompletableFuture<?>> checks = new ArrayList<>();
        for (FileRef file : absent) {
            stored.delete(folder.pathOf(file.name()));
            checks.add(run.repairs.verify(
                    NamedFile.find(store, listed, file.name()).orElseThrow(), _ -> loop.after(5000)));
        }
        loop.runFor(1000);

        checks.add(run.repairs.fetchAbsent(
                NamedFile.find(store, listed, absent.getFirst().name())
                        .orElseThrow()
                        .listed()));
        loop.runUntil(() -> checks.stream().allMatch(CompletableFuture::isDone));

        assertThat(checks).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(copied)
                .containsExactly(absent.getFirst().name(), absent.getLast().name());
    }

    @Test
    void aSuspectIsFoundByReadingAFewPartsEvenIfOneOfThemIsDamaged() {
        int damagedDay = DAYS / 2;
        stored.flipBit(folder.pathOf(ArchiveNames.ofDay(damagedDay)));
        for (int segment = 0; segment < archive.size(); segment += 7) {
            partsParsed = 0;
            FileRef file = archive.get(segment);

            assertThat(NamedFile.find(store, listed, file.name())
                            .map(NamedFile::file)
                            .orElse(null))
                    .isEqualTo(segment / FILES_A_DAY == damagedDay ? null : file);
            assertThat(partsParsed).isLessThanOrEqualTo(10);
        }
        partsParsed = 0;
        assertThat(NamedFile.find(store, listed, "expired")).isEmpty();
        assertThat(partsParsed).isZero();

        FileRef carried = write(files(), "attempts_carried.parquet");
        listed.add(10, CheckpointPart.write(files(), "other.part", new byte[0], List.of(carried)));
        assertThat(NamedFile.find(store, listed, carried.name())).contains(new NamedFile(carried, listed.get(10)));
    }

    private void start() {
        run = new Run();
        Pacer pacer = new Pacer(loop, RATE);
        Run started = run;
        Scrubber scrubber = new Scrubber(run.scope, pacer, run.repairs, run.record, run);
        Futures.orLog(run.record.load().thenRun(() -> {
            started.repairs.start(pacer.until(started::hasEnded), scrubber.pace);
            scrubber.start();
        }));
    }

    private FileStore files() {
        return stored.openStore(ShardFolder.filesOf(SHARD));
    }

    private void saveCheckpoint() throws IOException {
        folder.writeCheckpoint(new StoredCheckpoint(Base.EMPTY, new byte[0], List.copyOf(listed)));
    }

    private FileRef write(FileStore into, String name) {
        try (FileStore.Sink sink = into.create(name)) {
            sink.write(new byte[] {1, 2, 3});
            return sink.finish();
        }
    }

    private void onDisk(String method, Object[] arguments) throws IOException {
        assertThat(method).isNotEqualTo("list");
        if (method.equals("checksum") || method.equals("read")) {
            if (forbidden.contains(nameOf(arguments[0]))) {
                throw new AccessDeniedException((String) arguments[0]);
            }
            checked(nameOf(arguments[0]), Math.max(0, stored.sizeBytes((String) arguments[0])));
        }
    }

    private void checked(String name, long bytes) {
        readBytes += bytes;
        checkedAtMs.computeIfAbsent(name, _ -> new ArrayList<>()).add(loop.elapsedMs());
    }

    private static String nameOf(Object path) {
        return ((String) path).replaceAll(".*/", "");
    }

    /** It ends when the next starts. */
    private final class Run implements FileUpkeep.Owner, RepairQueue.Cures {
        final RunScope scope;
        final ScrubRecord record;
        final RepairQueue repairs;

        Run() {
            fileSet = new FileSet(folder, null);
            scope = new RunScope(loop, fileSet, store, this::hasEnded);
            record = new ScrubRecord(scope);
            repairs = new RepairQueue(scope, this, record);
        }

        @Override
        public boolean hasEnded() {
            return !equals(run);
        }

        @Override
        public void failed(Throwable cause) {
            throw new AssertionError(cause);
        }

        @Override
        public CompletableFuture<Done> scrubLog(Pacer.Pace pace) {
            checked("log", LOG_BYTES);
            return pace.apply(LOG_BYTES);
        }

        @Override
        public CompletableFuture<Boolean> fetch(FileRef file) {
            return loop.blocking(() -> {
                if (peer != null) {
                    stored.replace(folder.pathOf(file.name()), peer.peek(folder.pathOf(file.name())));
                    forbidden.remove(file.name());
                    copied.add(file.name());
                }
                return peer != null;
            });
        }

        @Override
        public CompletableFuture<?> restartIfItMayHelp(NamedFile damaged) {
            stops++;
            return Steps.done();
        }

        @Override
        public void repairedCheckpoint() {
            throw new AssertionError("the checkpoint is sound");
        }

        @Override
        public boolean isLogWhole() {
            return true;
        }

        @Override
        public void repairedFile(String name) {}

        @Override
        public List<String> overdueFiles() {
            return List.of();
        }
    }
}
