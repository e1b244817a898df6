package clickledger.storage.ids;

import static clickledger.core.clicks.ids.Decision.CLICK;
import static clickledger.core.clicks.ids.Decision.DUPLICATE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SegmentedIdIndexTest {
    private CheckedIndex checked = new CheckedIndex(CheckedIndex.settings(1000, 1 << 30));
    private int nextId;

    @AfterEach
    void close() {
        checked.close();
    }

    @Test
    void theHorizonIncludesItsBorder() throws Exception {
        checked.append(List.of(checked.attempt("a"), checked.attempt("b")));
        checked.reopen();
        checked.advance(ClickRules.HORIZON_MS);
        assertEquals(List.of(DUPLICATE), checked.append(List.of(checked.attempt("a"))));
        checked.advance(1);
        assertEquals(List.of(CLICK), checked.append(List.of(checked.attempt("b"))));
    }

    @Test
    void idsAreComparedExactly() {
        String uuid = "0194f6c2-aaaa-4bbb-8ccc-0123456789ab";
        List<String> ids = List.of(uuid, uuid.replace('a', 'A'), uuid.replace("-", ""), uuid + " ", "c1", "C1", "c1 ");
        assertEquals(
                Collections.nCopies(ids.size(), CLICK),
                checked.append(ids.stream().map(checked::attempt).toList()));
    }

    @Test
    void duplicatesLeadBackToTheirClickAndOutliveIt() throws Exception {
        long clickMs = checked.nowMs;
        checked.append(List.of(new Attempt("a", 1, 2, clickMs - 5, 3, null)));
        for (int day = 1; day <= 70; day++) {
            checked.advance(ClickRules.HORIZON_MS);
            assertEquals(List.of(DUPLICATE), checked.append(List.of(checked.attempt("a"))));
            checked.reopen();
            if (day == 61) {
                assertEquals(new KnownClick(1, 2, clickMs - 5, 3, clickMs), checked.index.find("a", checked.nowMs));
            }
        }
        assertFalse(checked.files.list().contains(Formats.locatorName(0)));
        assertEquals(null, checked.index.find("a", checked.nowMs));
    }

    @Test
    void aMendedLocatorLastsAndReplacesTheOldOnceCheckpointed() throws Exception {
        checked.append(List.of(new Attempt("a", 1, 2, checked.nowMs, 3, null)));
        checked.checkpoint();
        // The leader misses that "a" is a duplicate, and takes "b" for one.
        AttemptRows attempts = new AttemptRows(AttemptRows.pack(List.of(checked.attempt("a"), checked.attempt("b"))));
        checked.index.appendAttempts(
                attempts, checked.nowMs, new Repeats(new int[] {1}, new int[] {-1}, new int[0]), (_, _) -> {});
        checked.archive.add(checked.index.roll());
        IdCheckpoint before = checked.index.checkpoint().get();
        BitSet duplicates = BitSet.valueOf(new long[] {1});

        checked.index.segments(0, Long.MAX_VALUE).getLast().mend(duplicates).run();
        checked.index.checkpointSaved(before);
        assertEquals(3, checked.files.list().size());
        IdCheckpoint after = checked.index.checkpoint().get();
        checked.index.checkpointSaved(after);
        assertEquals(List.of(Formats.locatorName(0), Formats.locatorName(1, 1)), checked.files.list());

        checked.reopen(after);
        assertEquals(
                duplicates, checked.index.segments(0, Long.MAX_VALUE).getLast().duplicateRows());
        assertEquals(new KnownClick(1, 2, checked.nowMs, 3, checked.nowMs), checked.index.find("a", checked.nowMs));
        assertEquals(
                new KnownClick(17, 4211, checked.nowMs, 250_000, checked.nowMs),
                checked.index.find("b", checked.nowMs));
        checked.advance(IdIndex.HISTORY_MS + 1);
        checked.index.checkpointSaved(checked.index.checkpoint().get());
        assertEquals(List.of(), checked.files.list());
    }

    @Test
    void aLocatorGoesOnlyOnceExpiredAndCheckpointed() throws Exception {
        List<Attempt> attempts = appendNew(10);
        checked.checkpoint();
        checked.advance(ClickRules.HORIZON_MS + 1);
        checked.checkpoint();
        checked.checkClicks(attempts);

        Callable<IdCheckpoint> capturedBefore = checked.index.checkpoint()::get;
        checked.advance(IdIndex.HISTORY_MS);
        checked.index.checkpointSaved(capturedBefore.call());
        assertEquals(List.of(Formats.locatorName(0)), checked.files.list());

        checked.reopen();
        assertEquals(List.of(), checked.files.list());
        assertEquals(10, checked.index.nextPosition());
    }

    @Test
    void aCheckpointIsAsItWasCapturedAndLaterFilesAreOrphans() throws Exception {
        appendNew(1000);
        Callable<IdCheckpoint> captured = checked.index.checkpoint()::get;
        appendNew(1000);
        IdCheckpoint first = captured.call();
        var _ = checked.index.checkpoint().get();

        checked.archive();
        checked.reopen(first);

        assertEquals(1000, checked.index.nextPosition());
        assertEquals(List.of(Formats.locatorName(0)), checked.files.list());
        assertEquals(null, checked.index.find("id-1000", checked.nowMs));
        checked.checkFind("id-999");
    }

    @Test
    void segmentsThatNobodyWritesTakeBoundedMemory() {
        checked.close();
        checked = new CheckedIndex(CheckedIndex.settings(1000, 1 << 20));
        for (int segment = 0; segment < 50; segment++) {
            appendNew(1000);
        }
        checked.checkAllIds();
        assertTrue(checked.index.memoryBytes() - checked.index.tableBytes() < 600_000);
    }

    @Test
    void aPreparedRollAllocatesLittleAndKeepsEveryAnswer() {
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        checked.close();
        checked = new CheckedIndex(CheckedIndex.settings(1_000_000, 1L << 30));
        List<Long> allocated = new ArrayList<>();
        for (int thousands : new int[] {40, 40, 40, 32, 32, 60}) {
            for (int i = 0; i < thousands; i++) {
                appendNew(1000);
                Optional.ofNullable(checked.index.prepareRoll()).ifPresent(Runnable::run);
            }
            long before = thread.getCurrentThreadAllocatedBytes();
            checked.index.roll();
            allocated.add(thread.getCurrentThreadAllocatedBytes() - before);
        }

        checked.checkAllIds();
        assertTrue(allocated.get(2) < 50_000 && allocated.get(3) > 400_000, allocated::toString);
    }

    @Test
    void segmentsThatFullRequestsOverfillKeepToTheBudget() {
        int budgetBytes = 24 << 20;
        checked.close();
        checked = new CheckedIndex(CheckedIndex.settings(1_000_000, 8L * budgetBytes));
        String source = "https://news.example/" + "sport/".repeat(17);
        for (int request = 0; request < 8; request++) {
            checked.append(IntStream.range(0, 30_000)
                    .mapToObj(_ -> new Attempt("%0128d".formatted(nextId++), 17, 4211, checked.nowMs, 250_000, source))
                    .toList());

            assertTrue(checked.index.memoryBytes() - checked.index.tableBytes() <= budgetBytes, "request " + request);
        }
    }

    @Test
    void lookupsAreExactWhileAnotherThreadUpdatesTheTable() throws Exception {
        RandomTraffic traffic = new RandomTraffic(new Random(1));
        List<Future<IdCheckpoint>> checkpoints = new ArrayList<>();
        try (ExecutorService background = Executors.newFixedThreadPool(2)) {
            for (int segment = 0; segment < 300; segment++) {
                checked.advance(600_000);
                for (int entry = 0; entry < 10; entry++) {
                    checked.append(traffic.batch(100, checked.nowMs));
                }
                checkpoints.add(background.submit(checked.index.checkpoint()::get));
            }
        }
        for (Future<IdCheckpoint> checkpoint : checkpoints) {
            checkpoint.get();
        }
        checked.checkAllIds();
    }

    @Test
    void aFollowerStoresTheSameWithoutReadingItsArchive() throws Exception {
        RandomTraffic traffic = new RandomTraffic(new Random(1));
        try (CheckedIndex follower = new CheckedIndex(checked.settings)) {
            for (int segment = 0; segment < 20; segment++) {
                checked.advance(600_000);
                List<Attempt> attempts = traffic.batch(500, checked.nowMs);
                byte[] packed = AttemptRows.pack(attempts);
                Repeats repeats = checked.index
                        .lookUp(new AttemptRows(packed), checked.nowMs)
                        .repeats();
                checked.append(attempts);
                follower.index.appendAttempts(new AttemptRows(packed), checked.nowMs, repeats, (_, _) -> {});
                follower.archive.add(follower.index.roll());
                IdCheckpoint followers = follower.index.checkpoint().get();
                follower.index.checkpointSaved(followers);

                assertEquals(checked.checkpoint().files(), followers.files());
                assertTrue(follower.index.memoryBytes() < checked.index.memoryBytes());
            }
            assertEquals(0, follower.archive.reads.get());
            assertTrue(checked.archive.reads.get() > 0);
        }
    }

    @Test
    void theTableTakesFourBytesAnIdOnceItStopsGrowingAndShrinksAgain() throws Exception {
        assertTrue(checked.index.memoryBytes() < 2000);
        for (int segment = 0; segment < 200; segment++) {
            appendNew(1000);
        }
        checked.checkpoint();
        assertTrue(checked.index.tableBytes() <= 2 * 4L * nextId, checked.index.tableBytes() + " bytes");
        checked.advance(61_000);
        checked.checkpoint();
        assertTrue(checked.index.tableBytes() <= 4L * nextId, checked.index.tableBytes() + " bytes");
        checked.advance(ClickRules.HORIZON_MS + 1);
        checked.checkpoint();
        assertTrue(checked.index.tableBytes() < nextId, checked.index.tableBytes() + " bytes");
    }

    @Test
    void aTableThatGrowsFastReadsNoOldLocator() throws Exception {
        for (int segment = 0; segment < 8; segment++) {
            appendNew(1000);
            checked.checkpoint();
        }
        long tableBytes = checked.index.tableBytes();
        byte[] first = checked.files.bytes(Formats.locatorName(0));
        first[first.length / 2] ^= 1;
        for (int segment = 0; segment < 60; segment++) {
            appendNew(1000);
            checked.checkpoint();
        }
        first[first.length / 2] ^= 1;
        assertTrue(checked.index.tableBytes() > 4 * tableBytes);
        checked.checkAllIds();
    }

    @Test
    void idsThatAreRepeatedInEverySegmentKeepOneEntryEach() throws Exception {
        List<Attempt> attempts = appendNew(1000);
        checked.checkpoint();
        long tableBytes = checked.index.tableBytes();
        for (int segment = 0; segment < 100; segment++) {
            checked.append(attempts);
        }
        assertEquals(tableBytes, checked.index.tableBytes());
        checked.reopen();
        assertTrue(checked.index.tableBytes() < 2 * tableBytes);
        checked.checkAllIds();
    }

    @Test
    void aSmallBudgetSpillsTheTableAndSurvivesDamageToTheSpill() {
        checked.close();
        checked = new CheckedIndex(new SegmentedIdIndex.Settings(5000, 87_500, 12_500, new IdHash(7), 1024));
        for (int segment = 0; segment < 30; segment++) {
            appendNew(5000);
        }
        assertTrue(checked.index.tableBytes() < 130_000, checked.index.tableBytes() + " bytes");
        assertFalse(checked.names(".spill").isEmpty());
        checked.names(".spill").forEach(name -> checked.files.bytes(name)[100] ^= 1);
        checked.checkAllIds();
    }

    @Test
    void aTableGivesMemoryBackWhenItsBudgetFalls() throws Exception {
        AtomicLong budgetBytes = new AtomicLong(1 << 20);
        checked.close();
        checked = new CheckedIndex(new SegmentedIdIndex.Settings(
                5000, budgetBytes::get, () -> 12_500, new IdHash(7), new TableShape(1024, 2, 2)));
        for (int segment = 0; segment < 30; segment++) {
            appendNew(5000);
        }
        checked.checkpoint();
        assertTrue(checked.index.tableBytes() > 400_000, checked.index.tableBytes() + " bytes");

        budgetBytes.set(87_500);
        checked.checkpoint();

        assertTrue(checked.index.tableBytes() < 130_000, checked.index.tableBytes() + " bytes");
        checked.checkAllIds();
    }

    @Test
    void aFlippedBitIsReportedAndNeverGivesAWrongAnswer() throws Exception {
        appendNew(1000);
        appendNew(1000);
        IdCheckpoint checkpoint = checked.checkpoint();
        Random random = new Random(1);
        for (int round = 0; round < 60; round++) {
            FileRef file = checkpoint.files().get(round % checkpoint.files().size());
            byte[] bytes = checked.files.bytes(file.name());
            int bit = random.nextInt(bytes.length * Byte.SIZE);
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            DamagedFileException damage = assertThrows(DamagedFileException.class, () -> {
                checked.reopen(checkpoint);
                checked.checkAllIds();
                IntStream.range(0, nextId).forEach(id -> checked.checkStory("id-" + id, 0, Long.MAX_VALUE, 5));
            });
            assertEquals(file.name(), damage.file());
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }
    }

    /** Short pages look their rows up in the locator, and long ones read it whole. */
    @Test
    void aSearchOfArchivedRowsKnowsTheirDecisions() throws Exception {
        RandomTraffic traffic = new RandomTraffic(new Random(2));
        for (int segment = 0; segment < 3; segment++) {
            checked.append(traffic.batch(300, checked.nowMs));
            checked.append(traffic.verdict());
            checked.append(traffic.batch(900, checked.nowMs));
            checked.advance(1000);
        }
        checked.reopen();

        checked.checkSearch(1);
        checked.checkSearch(700);
    }

    @Test
    void aNewerFormatIsRefused() throws Exception {
        IdCheckpoint checkpoint = checked.checkpoint();
        checkpoint.state()[0] = 3;
        Exception refusal = assertThrows(IllegalStateException.class, () -> checked.reopen(checkpoint));
        assertTrue(refusal.getMessage().contains("has format 3, and this release reads 2"), refusal.getMessage());
    }

    /** Replicas of different releases exchange these files by checksum, so version 1 must stay as it is. */
    @Test
    void theFormatsHaveNotChanged() throws Exception {
        RandomTraffic traffic = new RandomTraffic(new Random(1));
        checked.append(traffic.batch(1000, checked.nowMs));
        checked.advance(1000);
        checked.append(traffic.batch(300, checked.nowMs));
        checked.append(new FraudVerdict("v1", "c1", FraudVerdict.Action.VOID, "farm", 5L, "admin"));
        assertEquals(
                List.of(1481844787, 1564336593),
                checked.checkpoint().files().stream().map(FileRef::crc32c).toList());
    }

    private List<Attempt> appendNew(int count) {
        List<Attempt> attempts = IntStream.range(0, count)
                .mapToObj(_ -> checked.attempt("id-" + nextId++))
                .toList();
        checked.append(attempts);
        return attempts;
    }
}
