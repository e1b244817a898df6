package clickledger.cluster.log;

import static clickledger.cluster.log.TestLog.OTHER;
import static clickledger.cluster.log.TestLog.SELF;
import static clickledger.cluster.log.TestLog.command;
import static clickledger.cluster.log.TestLog.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.replica.Done;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.Voters;
import clickledger.raft.Write;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class PhysicalLogTest {
    private static final int SEGMENT_BYTES = 2500;
    private static final Voters VOTERS = TestLog.FOUNDING.voters();

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    private long runs;

    /** No cache reads ahead for a direct read, so a follower that got one entry for each would never catch up. */
    @Test
    void entriesThatAreReadInOrderShareTheirReads() throws IOException {
        AtomicInteger reads = new AtomicInteger();
        Disk counting = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    reads.addAndGet(method.getName().equals("readUncached") ? 1 : 0);
                    return method.invoke(disk, arguments);
                });
        TestLog log = new TestLog(counting, Base.EMPTY, 1, LogFolder.SEGMENT_BYTES);
        // The second half is written after a read has met the end of the first.
        for (int first : List.of(0, 1000)) {
            Entry[] entries = IntStream.range(first, first + 1000)
                    .mapToObj(i -> command(1, 1 + i % 700))
                    .toArray(Entry[]::new);
            List<String> written = Arrays.stream(entries).map(TestLog::describe).toList();
            log.append(first, entries);
            Arrays.stream(entries).forEach(entry -> ((LogPayload) ((Entry.Command) entry).payload()).release());

            assertThat(Arrays.stream(entries).map(TestLog::describe)).isEqualTo(written);
        }
        assertThat(reads.get()).isBetween(2, 20);
    }

    @Test
    void aRealDiskKeepsTheLargestEntryAndRecoveryKeepsNoPayload(@TempDir Path root) throws IOException {
        Disk real = new LocalDisk(root);
        Entry[] entries = {command(1, 10), command(1, 16 << 20), command(1, 0), command(1, 5000)};
        TestLog first = new TestLog(real, Base.EMPTY, 1, LogFolder.SEGMENT_BYTES);
        first.append(0, entries[0], entries[1]);
        first.append(2, entries[2], entries[3]);

        // The first is still open, as after a kill.
        TestLog second = new TestLog(real, Base.EMPTY, 2, LogFolder.SEGMENT_BYTES);

        assertThat(describe(second.stored))
                .isEqualTo(describe(new DurableState(Write.Ballot.NONE, TestLog.FOUNDING, List.of(entries))));
        assertThat(second.stored.entries()).allMatch(entry -> payloadOf(entry).cached() == null);
        assertThat(real.list("log")).containsExactly("log_1", "log_2", "log_inprogress_3", "raft-meta");
        first.close();
    }

    /** With full-size segments, and with reads of released entries between the writes. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void holdsWhatAListWouldThroughTruncationsTrimsAndRestarts(long seed, boolean recycles, @TempDir Path root)
            throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Disk real = new LocalDisk(root);
        LogLayout layout = new LogLayout(LogFolder.SEGMENT_BYTES, recycles);
        TestLog log = new TestLog(real, Base.EMPTY, ++runs, layout);
        List<String> model = new ArrayList<>();
        List<Entry> held = new ArrayList<>();
        long term = 1;
        for (int step = 1; step <= 400; step++) {
            int first = model.size() - held.size();
            int place = random.nextInt(held.size() + 1);
            int action = step == 400 ? 4 : place == held.size() ? -1 : random.nextInt(16);
            switch (action) {
                case 1 ->
                    held.subList(0, place + 1).forEach(entry -> payloadOf(entry).release());
                case 2 -> {
                    log.store();
                    long index = log.log.trimPoint(first + place).orElse(-1);
                    if (index >= 0) {
                        log.log.trim(
                                new Base(index, held.get((int) index - first).term(), VOTERS));
                        held.subList(0, (int) index - first + 1).clear();
                        log.loop.runFor(10);
                    }
                }
                case 3, 4 -> {
                    log.store();
                    if (action == 4) {
                        log.close();
                        assertThat(log.failure).isNull();
                        log = new TestLog(real, Base.EMPTY, ++runs, layout);
                        held = new ArrayList<>(log.stored.entries());
                    }
                    assertThat(held.stream().map(TestLog::describe)).isEqualTo(model.subList(first, model.size()));
                }
                default -> {
                    if (action == 0) {
                        held.subList(Math.max(place, held.size() - 30), held.size())
                                .clear();
                        model.subList(first + held.size(), model.size()).clear();
                        term++;
                    }
                    held.add(command(term, 10 + random.nextInt(random.nextInt(8) == 0 ? 3 << 20 : 9000)));
                    model.add(describe(held.getLast()));
                    log.write(new Write.Entries(model.size() - 1, List.of(held.getLast())));
                }
            }
        }
        log.close();
        assertThat(log.stored.base().index()).isPositive();
    }

    @Test
    void anEntryThatCannotBeWrittenIsNeverReportedAsSynced() throws IOException {
        TestLog log = open();
        Mark before = log.mark;
        disk.setFull(true);

        log.append(0, command(1, 100));
        log.close();

        assertThat(log.failure).isInstanceOf(IOException.class);
        assertThat(log.synced).isZero();
        assertThat(log.mark).isEqualTo(before);
    }

    @Test
    void aSectorThatNeverReachedTheDiskIsAnUnfinishedWrite() throws IOException {
        open().append(0, command(1, 40), command(1, 2000));
        SimulatedDisk whole = disk.copy();
        byte[] written = disk.peek("log/log_inprogress_1");
        for (int from = Disk.SECTOR_BYTES; from < 2040; from += Disk.SECTOR_BYTES) {
            byte[] holed = written.clone();
            Arrays.fill(holed, from, from + Disk.SECTOR_BYTES, (byte) 0);
            disk.putBack(whole);
            disk.replace("log/log_inprogress_1", holed);

            assertThat(open().stored.entries()).as("a hole at %d", from).hasSize(1);
        }
    }

    @Test
    void allThatWaitsSharesOneSync() throws IOException {
        TestLog log = open();
        log.append(0, command(1, 1));
        List<String> steps = new ArrayList<>();
        disk.onStep(steps::add);

        for (int index = 1; index <= 20; index++) {
            log.write(new Write.Entries(index, List.of(command(1, 10))));
        }
        log.loop.runFor(0);
        assertThat(log.synced).isEqualTo(1);
        log.loop.runFor(1);

        assertThat(log.synced).isEqualTo(21);
        assertThat(log.mark.count()).isEqualTo(21);
        assertThat(steps).containsExactly("syncs log/log_inprogress_1", "syncs log/log_inprogress_1, and is done");
        assertThat(log.log.unsyncedForMs()).isZero();
    }

    @Test
    void aPayloadLeavesMemoryOnlyOnceItIsDurableAndComesBackFromARolledSegment() throws IOException {
        TestLog log = open();
        Entry entry = command(1, 1000);
        String content = describe(entry);
        payloadOf(entry).release();
        log.write(new Write.Entries(0, List.of(entry)));
        assertThat(payloadOf(entry).cached()).isNotNull();

        log.append(1, command(1, 2000));

        assertThat(payloadOf(entry).cached()).isNull();
        assertThat(describe(entry)).isEqualTo(content);
    }

    @Test
    void aTrimFreesWholeSegments() throws IOException {
        TestLog log = filled();

        assertThat(log.log.trimPoint(0)).isEmpty();
        assertThat(log.log.trimPoint(4)).hasValue(3);
        assertThat(log.log.trimPoint(99)).hasValue(3);
        log.log.trim(new Base(3, 1, VOTERS));
        assertThat(log.log.trimPoint(99)).isEmpty();
        log.loop.runFor(10);

        assertThat(disk.list("log")).containsExactly("log_inprogress_3", "raft-meta");
        assertThat(log.synced).isEqualTo(log.writes);
        DurableState stored = open().stored;
        assertThat(stored.base().index()).isEqualTo(3);
        assertThat(stored.entries()).hasSize(2);
        assertThat(stored.ballot()).isEqualTo(new Write.Ballot(1, OTHER));
    }

    @Test
    void everyFlippedBitIsDamageAndNeverAnUnfinishedWrite() throws IOException {
        TestLog log = open();
        log.store(new Write.Ballot(1, OTHER));
        log.append(0, command(1, 340), command(1, 20));
        open().append(1, command(2, 360), command(2, 30));
        for (String path : disk.paths(".*")) {
            int sizeBytes = (int) disk.sizeBytes(path);
            if (path.contains("inprogress")) {
                disk.replace(path, Arrays.copyOf(disk.peek(path), 4096));
            }
            for (int bit = 0; bit < Byte.SIZE * sizeBytes; bit++) {
                disk.flipBit(path, bit / Byte.SIZE, bit % Byte.SIZE);
                assertThatThrownBy(this::open, "bit %d of %s", bit, path).isInstanceOf(UnreadableException.class);
                disk.flipBit(path, bit / Byte.SIZE, bit % Byte.SIZE);
            }
        }
    }

    @Test
    void aFlippedBitIsDamageInARecordThatHasSectorsOfZerosToo() throws IOException {
        byte[] payload = new byte[3 * Disk.SECTOR_BYTES];
        open().append(0, new Entry.Command(1, new LogPayload(payload)));
        String path = "log/log_inprogress_1";
        int sizeBytes = (int) disk.sizeBytes(path);
        disk.replace(path, Arrays.copyOf(disk.peek(path), 4096));
        for (int bit = 0; bit < Byte.SIZE * sizeBytes; bit++) {
            disk.flipBit(path, bit / Byte.SIZE, bit % Byte.SIZE);
            assertThatThrownBy(this::open, "bit %d", bit).isInstanceOf(UnreadableException.class);
            disk.flipBit(path, bit / Byte.SIZE, bit % Byte.SIZE);
        }
    }

    @Test
    void aRecordThatHasLostTheOnlyBitOfASectorIsKeptAndPutRight() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        String path = "log/log_inprogress_1";
        SimulatedDisk blank = disk.copy();
        for (int run = 0; run < 200; run++) {
            disk.putBack(blank);
            byte[] payload = new byte[random.nextInt(3, 9) * Disk.SECTOR_BYTES];
            int inPayload = random.nextInt(Disk.SECTOR_BYTES, payload.length - Disk.SECTOR_BYTES);
            int bit = random.nextInt(Byte.SIZE);
            payload[inPayload] = (byte) (1 << bit);
            TestLog log = open();
            log.append(0, new Entry.Command(1, new LogPayload(payload)));
            byte[] sound = disk.peek(path);
            int start = SegmentScan.of(sound).starts().getLast();
            disk.flipBit(path, start + RecordFormat.PAYLOAD_OFFSET + inPayload, bit);

            assertThat(open().log.runs().covers(log.mark)).isTrue();

            disk.cutPower();
            assertThat(disk.peek(path)).isEqualTo(sound);
        }
    }

    @Test
    void everyCutOfTheLastSegmentIsAnUnfinishedWriteThatMissesTheMark() throws IOException {
        TestLog log = filled();
        SimulatedDisk whole = disk.copy();
        byte[] last = disk.peek("log/log_inprogress_3");
        for (int sizeBytes = 0; sizeBytes < last.length; sizeBytes++) {
            disk.putBack(whole);
            disk.replace("log/log_inprogress_3", Arrays.copyOf(last, sizeBytes));

            assertThat(open().log.runs().covers(log.mark)).isFalse();
        }
    }

    @Test
    void aLostSegmentIsDamageUnlessTheCheckpointCoversIt() throws IOException {
        filled();
        SimulatedDisk whole = disk.copy();
        for (String path : List.of("log/log_1", "log/log_2")) {
            for (int fault = 0; fault < 3; fault++) {
                disk.putBack(whole);
                switch (fault) {
                    case 0 -> disk.delete(path);
                    case 1 -> disk.makeUnreadable(path);
                    default -> disk.flipBit(path);
                }
                for (Base useless : List.of(Base.EMPTY, new Base(0, 1, VOTERS), new Base(4, 2, VOTERS))) {
                    assertThatThrownBy(() -> open(useless)).isInstanceOf(UnreadableException.class);
                }

                TestLog log = open(new Base(4, 1, VOTERS));
                log.append(6, command(1, 10));
                log.loop.await(log.log.scrub(_ -> CompletableFuture.completedFuture(Done.DONE)));
                log.close();

                DurableState stored = open().stored;
                assertThat(stored.base().index()).isEqualTo(4);
                assertThat(stored.entries()).hasSize(2);
                assertThat(stored.ballot()).isEqualTo(new Write.Ballot(1, OTHER));
            }
        }
    }

    /** The lost file held a truncation, so it seems to reach past the checkpoint. */
    @Test
    void theScrubberPassesOverAFileThatTheStartDidWithoutAndNoOther() throws IOException {
        TestLog first = open();
        first.append(0, command(1, 10), command(1, 11), command(1, 12), command(1, 13), command(1, 14));
        first.close();
        TestLog second = open();
        second.append(1, command(2, 21));
        second.close();
        TestLog third = open();
        third.append(2, command(2, 22), command(2, 23));
        third.close();
        disk.makeUnreadable("log/log_2");
        assertThatThrownBy(this::open).isInstanceOf(UnreadableException.class);

        TestLog log = open(new Base(2, 2, VOTERS));
        log.append(4, command(2, 24));
        Runnable scrub = () -> log.loop.await(log.log.scrub(_ -> CompletableFuture.completedFuture(Done.DONE)));
        scrub.run();

        assertThat(log.failure).isNull();
        assertThat(log.stored.entries().stream().map(TestLog::describe)).containsExactly(describe(command(2, 23)));
        disk.makeUnreadable("log/log_3");
        assertThatThrownBy(scrub::run)
                .hasCauseInstanceOf(UnreadableException.class)
                .hasMessageContaining("log_3");
    }

    @Test
    void theScrubberAndAReaderBothFailALogThatRotsWhileItRuns() throws IOException {
        TestLog scrubbed = filled();
        List<Integer> pieces = new ArrayList<>();
        scrubbed.loop.await(scrubbed.log.scrub(bytes -> {
            pieces.add(bytes);
            return CompletableFuture.completedFuture(Done.DONE);
        }));
        assertThat(pieces).hasSize(3);
        TestLog read = open();

        disk.flipBit("log/log_2", 700, 3);

        assertThatThrownBy(() ->
                        scrubbed.loop.await(scrubbed.log.scrub(_ -> CompletableFuture.completedFuture(Done.DONE))))
                .hasCauseInstanceOf(UnreadableException.class);
        assertThatThrownBy(payloadOf(read.stored.entries().get(2))::load).isInstanceOf(UnreadableException.class);
        for (TestLog log : List.of(scrubbed, read)) {
            log.loop.runFor(1);
            assertThat(log.failure).hasMessageContaining("log_2 is damaged");
        }
    }

    @Test
    void readingATrimmedEntryIsNoDamage() throws IOException {
        filled();
        TestLog log = open();
        log.log.trim(new Base(1, 1, VOTERS));
        log.loop.runFor(10);

        assertThatThrownBy(payloadOf(log.stored.entries().getFirst())::load).isExactlyInstanceOf(IOException.class);
        log.loop.runFor(10);
        assertThat(log.failure).isNull();
    }

    @Test
    void theListOfRunsIsBoundedAndStillCoversTheOldestMark() throws IOException {
        LogEpochs listed = LogEpochs.NONE;
        for (int run = 1; run <= LogEpochs.MAX_LISTED + 10; run++) {
            listed = listed.extendedTo(new Mark(run, 2L * run));
        }

        assertThat(listed.ends()).hasSize(LogEpochs.MAX_LISTED);
        assertThat(listed.covers(new Mark(1, 2))).isTrue();
        assertThat(listed.covers(new Mark(500, 1000))).isTrue();
        assertThat(listed.covers(new Mark(500, 1001))).isFalse();
        assertThat(listed.covers(new Mark(-1, 21))).isFalse();
        assertThat(listed.since(new Mark(1009, 1)).ends()).hasSize(2);
    }

    @Test
    void theBytesAreThoseOfTheGoldenFile() throws IOException {
        open().store(new Write.Ballot(1, null));
        TestLog log = open();
        Voters joint = new Voters(List.of(SELF), List.of(SELF, OTHER));
        log.store(
                new Write.Ballot(2, OTHER),
                new Write.Entries(0, List.of(command(2, 3))),
                new Write.Reset(new Base(7, 2, VOTERS)),
                new Write.Entries(8, List.of(command(2, 4), command(2, 5))),
                new Write.Entries(9, List.of(new Entry.Change(3, joint), command(3, 6))));
        log.log.trim(new Base(8, 2, VOTERS));
        log.loop.runFor(10);
        byte[] written = disk.peek("log/log_inprogress_2");
        StringBuilder records = new StringBuilder();
        for (int start : SegmentScan.of(written).starts()) {
            records.append(HexFormat.of().formatHex(written, start, (int) RecordFormat.end(written, start)))
                    .append('\n');
        }

        try (InputStream golden = getClass().getResourceAsStream("segment-1.hex")) {
            assertThat(records.toString()).isEqualTo(new String(golden.readAllBytes(), StandardCharsets.US_ASCII));
        }
        assertThat(describe(open().stored))
                .isEqualTo(describe(new DurableState(
                        new Write.Ballot(2, OTHER),
                        new Base(8, 2, VOTERS),
                        List.of(new Entry.Change(3, joint), command(3, 6)))));
    }

    @Test
    void aNewerFormatIsRefusedByNameAndIsNoDamage() throws IOException {
        open();
        ByteBuffer origin = ByteBuffer.wrap(disk.peek("log/raft-meta"));
        int checksum = origin.capacity() - Integer.BYTES - 1;
        origin.putInt(RecordFormat.HEAD_BYTES + Integer.BYTES, 99);
        CRC32C crc = new CRC32C();
        crc.update(origin.array(), 0, checksum);
        disk.replace(
                "log/raft-meta", origin.putInt(checksum, (int) crc.getValue()).array());

        assertThatThrownBy(this::open)
                .isExactlyInstanceOf(IOException.class)
                .hasMessage("log/raft-meta has format 99, which needs a newer clickledger");
    }

    /** A vote, and three segments of two entries each. */
    private TestLog filled() throws IOException {
        TestLog log = open();
        log.store(new Write.Ballot(1, OTHER));
        for (int index = 0; index < 6; index++) {
            log.append(index, command(1, 1000 + index));
        }
        return log;
    }

    private TestLog open() throws IOException {
        return open(Base.EMPTY);
    }

    private TestLog open(Base checkpoint) throws IOException {
        return new TestLog(disk, checkpoint, ++runs, SEGMENT_BYTES);
    }

    private static LogPayload payloadOf(Entry entry) {
        return (LogPayload) ((Entry.Command) entry).payload();
    }
}
