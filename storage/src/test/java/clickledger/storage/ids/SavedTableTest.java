package clickledger.storage.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdTable;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickRules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However the fingerprint table comes to be, and whatever its files hold, it names every id. */
class SavedTableTest {
    private static final int STRIPES = 4;
    private static final int SEGMENT_IDS = 1000;
    private static final int IDS = 12 * SEGMENT_IDS;
    private static final String FIRST = "ids-table-0.cache";
    private static final String SECOND = "ids-table-1.cache";

    private final CheckedIndex checked = newIndex();

    @AfterEach
    void close() {
        checked.close();
    }

    @Test
    void aRestartLoadsItAndTakesInWhatCameSince() throws Exception {
        appendAndSave(checked, "a");
        append(checked, "a", IDS - SEGMENT_IDS / 2, IDS + 2 * SEGMENT_IDS);
        checked.reopen();

        assertThat(loadedStripes()).isEqualTo(STRIPES);
        checked.checkAllIds();
    }

    /** A later release loads what 0.5.0 saved. So if these bytes change, {@link StripeFile} needs another version. */
    @Test
    void itsFilesKeepTheirBytes() throws Exception {
        appendAndSave(checked, "a");

        assertThat(Arrays.hashCode(checked.files.bytes(FIRST))).isEqualTo(686_495_369);
    }

    @Test
    void aStripeIsWrittenAgainOnlyOnceItLacksAnEighthOfItsIds() throws Exception {
        appendAndSave(checked, "a");
        append(checked, "a", IDS, IDS + SEGMENT_IDS);
        assertThat(save(checked)).isZero();

        append(checked, "a", IDS + SEGMENT_IDS, IDS + 2 * SEGMENT_IDS);
        assertThat(save(checked)).isBetween(3L * IDS, 10L * IDS);
    }

    @Test
    void aSmallTableIsNotSavedAndItsOldFilesGo() throws Exception {
        appendAndSave(checked, "a");
        assertThat(checked.index.table().isWorthSaving()).isTrue();
        checked.advance(ClickRules.HORIZON_MS + 1);
        append(checked, "b", 0, SEGMENT_IDS);
        assertThat(checked.index.table().isWorthSaving()).isFalse();

        checked.reopen();
        assertThat(checked.names(FileStore.CACHE_SUFFIX)).isEmpty();
    }

    @Test
    void oneThatIsAheadOfTheCheckpointIsNotLoaded() throws Exception {
        IdCheckpoint older = append(checked, "a", 0, IDS);
        append(checked, "a", 0, SEGMENT_IDS);
        save(checked);
        checked.reopen(older);

        assertThat(duplicatesAmong("a")).isEqualTo(IDS);
    }

    @Test
    void oneThatHasDroppedSegmentsWhichTheCheckpointStillHasIsNotLoaded() throws Exception {
        append(checked, "a", 0, IDS);
        checked.advance(ClickRules.HORIZON_MS);
        IdCheckpoint older = append(checked, "b", 0, IDS);
        checked.advance(1);
        checked.reopen();
        checked.index.table().finishBuild();
        save(checked);
        checked.nowMs--;
        checked.reopen(older);

        assertThat(duplicatesAmong("a")).isEqualTo(IDS);
    }

    @Test
    void oneOfAnotherHistoryWithTheSameEndIsNotLoaded() throws Exception {
        append(checked, "a", 0, IDS);
        append(checked, "end", 0, SEGMENT_IDS);
        try (CheckedIndex fork = newIndex()) {
            append(fork, "b", 0, IDS);
            append(fork, "end", 0, SEGMENT_IDS);
            save(fork);
            fork.names(FileStore.CACHE_SUFFIX).forEach(name -> put(name, fork.files.bytes(name)));
        }
        checked.reopen();

        assertThat(duplicatesAmong("a")).isEqualTo(IDS);
    }

    /** A mend follows a wrong decision, which a wrong table may have caused. */
    @Test
    void aMendMakesItUselessUntilItIsSavedAgain() throws Exception {
        appendAndSave(checked, "a");
        checked.index.segments(0, Long.MAX_VALUE).getFirst().mend(new BitSet()).run();
        checked.reopen();
        assertThat(loadedStripes()).isZero();

        save(checked);
        checked.reopen();
        assertThat(loadedStripes()).isEqualTo(STRIPES);
        checked.checkAllIds();
    }

    @Test
    void aStripeUnderAnothersNameIsNotLoaded() throws Exception {
        appendAndSave(checked, "a");
        byte[] first = checked.files.bytes(FIRST);
        put(FIRST, checked.files.bytes(SECOND));
        put(SECOND, first);
        checked.reopen();

        assertThat(loadedStripes()).isEqualTo(STRIPES - 2);
        checked.checkAllIds();
    }

    @Test
    void aStripeWithSoundChecksumsThatLacksIdsIsNotLoaded() throws Exception {
        appendAndSave(checked, "a");
        HashRange stripe = new HashRange(2, 0);
        Coverage coverage = new StripeFile(checked.files, stripe).coverage();
        TablePart empty = new TablePart(stripe, new CuckooTable(2, 0, 128, 0, 0), coverage.end());
        StripeFile.write(checked.files, stripe, StripeFile.sectionsOf(stripe, coverage, List.of(empty)));
        checked.reopen();

        assertThat(duplicatesAmong("a")).isEqualTo(IDS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "short", "zeroed", "torn"})
    void aDamagedStripeIsBuiltAndSavedAgain(String harm) throws Exception {
        appendAndSave(checked, "a");
        byte[] older = checked.files.bytes(FIRST);
        IdCheckpoint checkpoint = append(checked, "a", IDS, IDS + 3 * SEGMENT_IDS);
        save(checked);
        Random random = new Random(1);
        for (int round = 0; round < 150; round++) {
            byte[] sound = checked.files.bytes(FIRST);
            int at = round < 50 ? round : random.nextInt(Math.min(older.length, sound.length) - 8);
            byte[] bytes = harm.equals("short") ? Arrays.copyOf(sound, at) : sound.clone();
            switch (harm) {
                case "flipped" -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case "zeroed" -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
                case "torn" -> System.arraycopy(older, 50 + at / 2, bytes, 50 + at / 2, older.length / 4);
                default -> {}
            }
            put(FIRST, bytes);
            checked.reopen(checkpoint);

            assertThat(loadedStripes()).as("harm at %d", at).isEqualTo(STRIPES - 1);
            assertThat(save(checked)).isPositive();
        }
        checked.checkAllIds();
    }

    @Test
    void whatDoesNotFitTheBudgetIsSpilledAndNotLoaded() throws Exception {
        appendAndSave(checked, "a");
        IdCheckpoint checkpoint = checked.checkpoint();
        checked.index.close();
        checked.index = new SegmentedIdIndex(
                CheckedIndex.settings(SEGMENT_IDS, 0), checked.files, checked.archive, checkpoint.state());

        assertThat(loadedStripes()).isZero();
        assertThat(checked.index.tableBytes()).isLessThan(IDS);
        checked.checkAllIds();
    }

    @Test
    void aBuildThatHasFailedDoesNotPassForDone() throws Exception {
        IdCheckpoint checkpoint = append(checked, "a", 0, IDS);
        checked.reopen(checkpoint);
        String locator = checkpoint.files().getFirst().name();
        byte[] bytes = checked.files.bytes(locator);
        checked.files.delete(locator);
        assertThatThrownBy(checked.index.table()::buildSome).isInstanceOf(DamagedFileException.class);
        put(locator, bytes);

        assertThat(duplicatesAmong("a")).isEqualTo(IDS);
    }

    @Test
    void threadsBuildItWhileSegmentsRollAndALookupComesTooEarly() throws Exception {
        appendAndSave(checked, "a");
        try (ExecutorService pool = Executors.newFixedThreadPool(3)) {
            for (int round = 0; round < 30; round++) {
                checked.files.delete(FIRST);
                checked.reopen();
                IdTable table = checked.index.table();
                List<Future<?>> builders = Stream.<Future<?>>generate(() -> pool.submit(table::finishBuild))
                        .limit(round % 4)
                        .toList();
                for (int rolls = 0; rolls < round % 7; rolls++) {
                    checked.appendNew(attempts(checked, "r" + round + "-" + rolls, 0, 100));
                    checked.checkpoint();
                }
                assertThat(table.isBuilt() && builders.isEmpty()).isFalse();
                assertThat(duplicatesAmong("a")).isEqualTo(IDS);
                for (Future<?> builder : builders) {
                    builder.get();
                }
                save(checked);
            }
        }
        checked.checkAllIds();
    }

    private static CheckedIndex newIndex() {
        return new CheckedIndex(CheckedIndex.settings(SEGMENT_IDS, 64 << 20));
    }

    private static List<Attempt> attempts(CheckedIndex index, String prefix, int from, int end) {
        return IntStream.range(from, end)
                .mapToObj(number -> index.attempt(prefix + "-" + number))
                .toList();
    }

    private static IdCheckpoint append(CheckedIndex index, String prefix, int from, int end) throws Exception {
        for (int first = from; first < end; first += SEGMENT_IDS) {
            index.append(attempts(index, prefix, first, Math.min(end, first + SEGMENT_IDS)));
        }
        return index.checkpoint();
    }

    private static void appendAndSave(CheckedIndex index, String prefix) throws Exception {
        append(index, prefix, 0, IDS);
        save(index);
        assertThat(index.names(FileStore.CACHE_SUFFIX)).hasSize(STRIPES);
    }

    private static long save(CheckedIndex index) {
        return LongStream.range(0, STRIPES)
                .map(_ -> index.index.table().saveSome())
                .sum();
    }

    private int loadedStripes() {
        checked.index.table().finishBuild();
        return checked.index.table().loadedStripes();
    }

    private int duplicatesAmong(String prefix) {
        AttemptRows rows = new AttemptRows(AttemptRows.pack(attempts(checked, prefix, 0, IDS)));
        return checked.index.lookUp(rows, checked.nowMs).repeats().duplicates().length;
    }

    private void put(String name, byte[] bytes) {
        try (FileStore.Sink sink = checked.files.create(name)) {
            sink.write(bytes);
            sink.finish();
        }
    }
}
