package clickledger.cluster.log;

import static clickledger.cluster.machine.Disk.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.Done;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a start makes of each fault in the last file of a random log, which lies over the records of an earlier file. */
@ParameterizedClass
@MethodSource("seeds")
class RecycledRecoveryTest {
    private static final LogLayout LAYOUT = new LogLayout(16 * SECTOR_BYTES, true);

    /** The last file after one of its syncs, and how many entries the log had ever had by then. */
    private record Version(byte[] file, int recordBytes, int entries, Mark mark) {
        /** Where the next sync begins. */
        int sectors() {
            return recordBytes / Sectors.RECORD_BYTES;
        }

        byte[] sector(int place) {
            return Arrays.copyOfRange(
                    Arrays.copyOf(file, LAYOUT.segmentBytes()), place * SECTOR_BYTES, (place + 1) * SECTOR_BYTES);
        }
    }

    private final SplittableRandom random;
    private final SimulatedDisk disk;

    /** With entries of one size, an old record begins just where a new one does. */
    private final int entryBytes;

    private final List<Entry> entries = new ArrayList<>();
    private final List<String> written = new ArrayList<>();

    /** The first is the spare. */
    private final List<Version> versions = new ArrayList<>();

    private TestLog log;
    private String path = "";
    private Version last;

    RecycledRecoveryTest(long seed) {
        random = new SplittableRandom(seed);
        disk = new SimulatedDisk(random.split());
        entryBytes = seed % 2 == 0 ? random.nextInt(1, 900) : 0;
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("log.seeds", 60));
    }

    @BeforeEach
    void writeUntilFilesAreRecycled() throws IOException {
        log = new TestLog(disk, Base.EMPTY, 1, LAYOUT);
        for (int syncs = random.nextInt(1, 8); syncs > 0; ) {
            SimulatedDisk before = disk.copy();
            boolean trimmed = appendAndTrim();
            String now =
                    "log/" + TestLog.segmentsInUse(new LogFolder(disk, "log")).getLast();
            if (!now.equals(path)) {
                path = now;
                versions.clear();
                if (before.exists(path)) {
                    versions.add(new Version(before.peek(path), 0, last.entries(), last.mark()));
                }
            }
            byte[] file = disk.peek(path);
            long number = Long.parseLong(path.replaceAll(".*_|\\..*", ""));
            last = new Version(file, Sectors.scan(file, number).recordBytes(), entries.size(), log.mark);
            versions.add(last);
            // A file goes only after its trim is durable, so that sync can no longer be torn.
            syncs -= number > 4 && !trimmed ? 1 : 0;
        }
        assertThat(versions.getFirst().recordBytes()).as("the file was a spare").isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anySubsetOfTheLastSyncsSectorsIsAnUnfinishedWriteThatNeverComesBack(boolean spoilsSome) throws IOException {
        Version before = versions.get(versions.size() - 2);
        int first = before.sectors();
        int count = last.sectors() - first;
        for (int lost = 0; lost < 1 << count; lost++) {
            byte[] torn = last.file();
            for (int i = 0; i < count; i++) {
                byte[] instead = spoilsSome && random.nextBoolean() ? garbage() : before.sector(first + i);
                torn = (lost >> i & 1) == 0 ? torn : with(torn, first + i, instead);
            }
            SimulatedDisk cut = diskWith(torn);

            TestLog next = new TestLog(cut, Base.EMPTY, 2, LAYOUT);

            assertThat(next.log.runs().covers(before.mark())).isTrue();
            int kept = assertMakesNothingUp(next, written);
            assertThat(kept).isGreaterThanOrEqualTo(before.entries());
            tearTheNextWrite(next, cut, kept);
        }
    }

    @Test
    void aFlippedBitOrAMisplacedSectorIsDamageAlsoInTheLastSync() throws IOException {
        for (int place = 0; place < last.sectors(); place++) {
            for (int from : List.of(0, Sectors.RECORD_BYTES)) {
                byte[] flipped = last.sector(place);
                flipped[random.nextInt(from, SECTOR_BYTES)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                assertDamaged(with(last.file(), place, flipped));
            }
            for (int other = 0; other < last.sectors(); other++) {
                if (other != place) {
                    assertDamaged(with(last.file(), place, last.sector(other)));
                }
            }
        }
    }

    @Test
    void aLostWriteOrGarbageIsDamageIfALaterSyncWroteBehindItAndOtherwiseMissesTheMark() throws IOException {
        int lastSyncBegan = versions.get(versions.size() - 2).sectors();
        for (int place = 0; place * Sectors.RECORD_BYTES < last.recordBytes(); place++) {
            List<byte[]> earlier = new ArrayList<>(List.of(new byte[SECTOR_BYTES], garbage()));
            for (Version version : versions) {
                earlier.add(version.sector(place));
            }
            for (byte[] sector : earlier) {
                byte[] file = with(last.file(), place, sector);
                if (Arrays.equals(file, last.file())) {
                    continue;
                }
                if (place < lastSyncBegan) {
                    assertDamaged(file);
                } else {
                    assertDamagedOrShort(file);
                }
            }
        }
    }

    @Test
    void aWholeFileThatWasNeverWrittenIsDamageIfAnotherFollows() throws IOException {
        log.append(entries.size(), TestLog.command(1, LAYOUT.segmentBytes()));

        assertDamaged(versions.getFirst().file());
    }

    @Test
    void rotBehindTheRecordsDoesNoHarmAndTheFileIsNotRecycled() throws IOException {
        SimulatedDisk rotten = diskWith(with(last.file(), last.sectors(), garbage()));
        TestLog next = new TestLog(rotten, Base.EMPTY, 2, LAYOUT);
        assertThat(assertMakesNothingUp(next, written)).isEqualTo(entries.size());
        List<String> steps = new ArrayList<>();
        rotten.onStep(steps::add);

        next.log.trim(new Base(entries.size() - 1, 1, TestLog.FOUNDING.voters()));
        next.loop.runFor(20);

        assertThat(steps).contains("deletes " + path);
    }

    @Test
    void aReaderTakesNoOldRecordForOneWhoseWriteWasLost() throws IOException {
        LogPayload payload = (LogPayload) ((Entry.Command) entries.getLast()).payload();
        payload.release();

        disk.replace(path, versions.getFirst().file());

        assertThatThrownBy(payload::load).isInstanceOf(UnreadableException.class);
    }

    @Test
    void theScrubberFindsABitThatFlipsInATrailer() {
        log.append(entries.size(), TestLog.command(1, LAYOUT.segmentBytes()));
        scrub();

        int place = random.nextInt(Math.ceilDiv(last.recordBytes(), Sectors.RECORD_BYTES));
        disk.flipBit(path, place * SECTOR_BYTES + random.nextInt(Sectors.RECORD_BYTES, SECTOR_BYTES), 0);

        assertThatThrownBy(this::scrub).hasCauseInstanceOf(UnreadableException.class);
    }

    private boolean appendAndTrim() {
        int first = entries.size();
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            entries.add(randomEntry());
            written.add(TestLog.describe(entries.getLast()));
        }
        OptionalLong trimPoint = log.log.trimPoint(first - 1);
        trimPoint.ifPresent(index -> log.log.trim(new Base(index, 1, TestLog.FOUNDING.voters())));
        log.append(first, entries.subList(first, entries.size()).toArray(Entry[]::new));
        log.loop.runFor(5);
        return trimPoint.isPresent();
    }

    private Entry randomEntry() {
        byte[] payload = new byte[entryBytes > 0 ? entryBytes : random.nextInt(random.nextBoolean() ? 100 : 1200)];
        if (random.nextInt(4) > 0) {
            random.nextBytes(payload);
        }
        return new Entry.Command(1, new LogPayload(payload));
    }

    /** What two torn writes leave must not join up. */
    private void tearTheNextWrite(TestLog next, SimulatedDisk cut, int kept) throws IOException {
        Entry entry = TestLog.command(1, random.nextInt(400, 1000));
        List<String> history = new ArrayList<>(written.subList(0, kept));
        history.add(TestLog.describe(entry));
        cut.onStep(step -> {
            if (step.startsWith("syncs")) {
                throw new SimulatedDisk.PowerCut(step);
            }
        });
        assertThatThrownBy(() -> next.append(kept, entry)).isInstanceOf(SimulatedDisk.PowerCut.class);
        cut.cutPower();
        cut.onStep(_ -> {});

        assertThat(assertMakesNothingUp(new TestLog(cut, Base.EMPTY, 3, LAYOUT), history))
                .isGreaterThanOrEqualTo(kept);
    }

    /** Gives how many entries it has had. */
    private static int assertMakesNothingUp(TestLog opened, List<String> history) {
        int first = (int) opened.stored.base().index() + 1;
        int end = first + opened.stored.entries().size();
        assertThat(opened.stored.entries().stream().map(TestLog::describe)).isEqualTo(history.subList(first, end));
        return end;
    }

    private void assertDamaged(byte[] file) throws IOException {
        LogFolder folder = new LogFolder(diskWith(file), "log");
        assertThatThrownBy(() -> folder.recover(Base.EMPTY)).isInstanceOf(UnreadableException.class);
    }

    private void assertDamagedOrShort(byte[] file) throws IOException {
        try {
            TestLog next = new TestLog(diskWith(file), Base.EMPTY, 2, LAYOUT);
            // All entries are there if only the sync's filler is lost.
            assertThat(assertMakesNothingUp(next, written))
                    .isGreaterThanOrEqualTo(versions.get(versions.size() - 2).entries());
            assertThat(next.log.runs().covers(last.mark())).isFalse();
        } catch (UnreadableException damage) {
            assertThat(damage).hasMessageContaining(path);
        }
    }

    private void scrub() {
        log.loop.await(log.log.scrub(_ -> CompletableFuture.completedFuture(Done.DONE)));
    }

    private byte[] garbage() {
        byte[] sector = new byte[SECTOR_BYTES];
        random.nextBytes(sector);
        return sector;
    }

    private SimulatedDisk diskWith(byte[] file) throws IOException {
        SimulatedDisk copy = disk.copy();
        copy.replace(path, file);
        return copy;
    }

    private static byte[] with(byte[] file, int place, byte[] sector) {
        byte[] changed = Arrays.copyOf(file, Math.max(file.length, (place + 1) * SECTOR_BYTES));
        System.arraycopy(sector, 0, changed, place * SECTOR_BYTES, SECTOR_BYTES);
        return changed;
    }
}
