package clickledger.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.WatchedCalls;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** One shard's nightly backups and their pruning, with the calls to the backup's disk counted. */
class AgedBackupTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final String ARCHIVE = FileStore.ARCHIVE_SUFFIX;
    private static final int FILES_A_DAY = 6;
    private static final int SICK_NODE = 2;

    private final MemoryFileStore replica = new MemoryFileStore();
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private final BackedUpFiles files = new BackupFolder(WatchedCalls.of(Disk.class, disk, this::count)).files(SHARD);
    private final List<FileRef> parts = new ArrayList<>();
    private final List<FileRef> today = new ArrayList<>();
    private Checkpoint last;
    private int written;
    private int nights;
    private int calls;
    private List<Integer> nodes = List.of(1);
    private List<Integer> voters = List.of(1);
    private Map<Integer, String> lostOn = Map.of();
    private int triesAtTheSickNode;

    @Test
    void aNightCostsTheSameAfterAMonthAndAfterFiveYears() throws IOException {
        int afterAMonth = callsOfANightAfter(30);
        int afterFiveYears = callsOfANightAfter(5 * 365 - 30);

        assertThat(afterFiveYears).isEqualTo(afterAMonth);
        assertExactlyTheLastIsThere();
    }

    @Test
    void aFileThatWasDeletedFromAnOldDayComesBackInItsTurnOrAtARecheck() throws IOException {
        age(64);
        backUp(false);
        disk.delete(disk.paths(".*-file-3.parquet").getFirst());
        disk.delete(disk.paths(".*-file-300.parquet").getFirst());
        for (int night = 0; night < 4; night++) {
            backUp(false);
        }
        assertExactlyTheLastIsThere();

        String damaged = disk.paths(".*-file-200.parquet").getFirst();
        byte[] sound = disk.peek(damaged);
        disk.flipBit(damaged);
        disk.flipBit(disk.paths(".*-day-5.part").getFirst());
        backUp(true);
        assertThat(disk.peek(damaged)).isEqualTo(sound);
        assertExactlyTheLastIsThere();
    }

    @Test
    void eachBackupReadsAShareOfTheOldFilesUntilAllRotIsGone() throws IOException {
        age(100);
        backUp(false);
        Map<String, byte[]> sound = new HashMap<>();
        for (String path : disk.paths(".*(parquet|part)")) {
            sound.put(path, disk.peek(path));
            disk.flipBit(path);
        }

        List<Long> rotten = new ArrayList<>();
        for (int night = 0; night < 3; night++) {
            assertThat(scrub()).isEmpty();
            rotten.add(sound.entrySet().stream()
                    .filter(file -> !Arrays.equals(disk.peek(file.getKey()), file.getValue()))
                    .count());
        }

        assertThat(rotten).as("of 703, at 256 small files a night").containsExactly(447L, 192L, 0L);
    }

    @Test
    void aFileThatIsLostEverywhereStopsNoBackupAndIsNamedUntilItIsBack() throws IOException {
        age(100);
        String name = "file-3" + ARCHIVE;
        lostOn = Map.of(1, name);

        ShardBackup first = backUp(false);
        new BackupScrub(files, first).run(last, false);
        for (int night = 0; night < 3; night++) {
            assertThat(scrub()).containsExactly(name);
        }

        lostOn = Map.of();
        assertThat(scrub()).isEmpty();
        assertThat(disk.paths(".*-" + name)).hasSize(1);
    }

    @Test
    void aFileIsNotLostWhileAVoterThatIsAwayMayHaveIt() {
        age(3);
        lostOn = Map.of(1, "file-3" + ARCHIVE);
        voters = List.of(1, 3);

        assertThat(new ShardBackup(source(), files, false).copy(checkpoint()))
                .get()
                .asString()
                .contains("gives file-3");
    }

    /** Returns what is still lacking. */
    private List<String> scrub() throws IOException {
        ShardBackup backup = new ShardBackup(source(), files, false);
        new BackupScrub(files, backup).run(last, true);
        return backup.lacking().stream().map(named -> named.file().name()).toList();
    }

    @Test
    void anotherReplicasPartOfADayTakesOverItsFiles() throws IOException {
        age(40);
        backUp(false);
        List<FileRef> named = CheckpointPart.namedBy(replica, parts.get(7));
        parts.set(7, CheckpointPart.write(replica, parts.get(7).name(), new byte[] {1}, named));

        backUp(false);

        assertExactlyTheLastIsThere();
    }

    @Test
    void whatAnInterruptedBackupCopiedGoesIfTheNextDoesNotNeedIt() throws IOException {
        age(3);
        backUp(false);
        age(1);
        new ShardBackup(source(), files, false).copy(checkpoint());
        age(1);

        backUp(false);

        assertExactlyTheLastIsThere();
    }

    /** Each try at such a node costs a timeout. */
    @Test
    void aNodeThatGivesNothingIsAskedOnce() throws IOException {
        nodes = List.of(SICK_NODE, 1);
        age(3);

        backUp(false);

        assertThat(triesAtTheSickNode).isOne();
        assertExactlyTheLastIsThere();
    }

    /** As locators are, these files are listed by the checkpoint itself, and by no day's part. */
    @Test
    void aNightCostsLittleMoreForOldFilesOutsideTheDaysParts() throws IOException {
        backUp(false);
        calls = 0;
        backUp(false);
        int withoutThem = calls;
        while (today.size() < 1000) {
            today.add(write(".locator"));
        }
        backUp(false);

        calls = 0;
        backUp(false);

        assertThat(calls - withoutThem)
                .as("the calls that a thousand old files add")
                .isLessThan(500);
    }

    @Test
    void oneOfThemThatIsGoneMakesItLookForAllOfItsKind() throws IOException {
        while (today.size() < 1000) {
            today.add(write(".locator"));
        }
        backUp(false);
        for (String path : disk.paths(".*0\\.locator")) {
            disk.delete(path);
        }

        backUp(false);

        assertExactlyTheLastIsThere();
    }

    private byte[] piece(int node, FileRef file) throws IOException {
        if (node == SICK_NODE) {
            triesAtTheSickNode++;
            throw new IOException("its disk hangs");
        }
        if (file.name().equals(lostOn.get(node))) {
            throw new FileNotFoundException(file.name());
        }
        return replica.bytes(file.name());
    }

    private int callsOfANightAfter(int days) throws IOException {
        age(days);
        backUp(false);
        age(1);
        calls = 0;
        backUp(false);
        return calls;
    }

    /** Half of a day's files are in a checkpoint before its part is. */
    private void age(int days) {
        for (int day = 0; day < days; day++) {
            while (today.size() < FILES_A_DAY) {
                today.add(write(ARCHIVE));
            }
            parts.add(CheckpointPart.write(replica, "day-" + parts.size() + ".part", new byte[0], today));
            today.clear();
            while (today.size() < FILES_A_DAY / 2) {
                today.add(write(ARCHIVE));
            }
        }
    }

    private Checkpoint checkpoint() {
        List<FileRef> listed = new ArrayList<>(List.of(write(".run")));
        listed.addAll(parts);
        listed.addAll(today);
        return new Checkpoint(1, new byte[0], listed);
    }

    /** It keeps one snapshot. */
    private ShardBackup backUp(boolean recheck) throws IOException {
        ShardBackup backup = new ShardBackup(source(), files, recheck);
        if (last != null && !recheck) {
            backup.buildOn(last, nights++);
        }
        assertThat(backup.copy(checkpoint())).isEmpty();
        Checkpoint taken = checkpoint();
        assertThat(backup.copy(taken)).isEmpty();
        if (last != null) {
            files.mayBecomeUnneeded(last.files());
        }
        files.prune(new HashSet<>(taken.files()), 1);
        last = taken;
        return backup;
    }

    private void assertExactlyTheLastIsThere() {
        Set<String> needed = new TreeSet<>();
        CheckpointPart.expand(replica, last.files()).forEach(file -> needed.add(BackupAudit.pathOf(SHARD, file)));
        assertThat(new TreeSet<>(disk.paths(".*"))).isEqualTo(needed);
    }

    private FileRef write(String suffix) {
        try (FileStore.Sink sink = replica.create("file-" + written++ + suffix)) {
            sink.write(new byte[] {1, 2, 3});
            return sink.finish();
        }
    }

    private void count(String method, Object[] arguments) {
        assertThat(method + " " + arguments[0]).isNotEqualTo("list " + SHARD);
        calls++;
    }

    private BackupSource source() {
        return (BackupSource) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BackupSource.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "nodes" -> nodes;
                    case "witnesses" -> voters;
                    case "checkpoint" -> Optional.of(checkpoint());
                    case "piece" -> piece((int) arguments[1], (FileRef) arguments[2]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
