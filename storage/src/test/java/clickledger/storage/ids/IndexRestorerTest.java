package clickledger.storage.ids;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClickRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexRestorerTest {
    private final CheckedIndex checked = new CheckedIndex(CheckedIndex.settings(150, 1 << 30));
    private long uncheckedFromMs = Long.MAX_VALUE;

    /** Past 62 days, the oldest locators and the id that is sent all along depend on segments that are gone. */
    @ParameterizedTest
    @CsvSource({"1, 3, 100", "2, 3, 10", "3, 20, 5", "4, 20, 50", "5, 90, 100", "6, 90, 10"})
    void restoresLostFilesByteForByte(long seed, int days, int lostPercent) throws Exception {
        Random random = new Random(seed);
        IdCheckpoint checkpoint = fill(random, days);
        Map<String, byte[]> before = contents();

        restore(checkpoint, lose(checkpoint, _ -> random.nextInt(100) < lostPercent));

        assertSameContents(before);
        checked.reopen(checkpoint);
        checked.checkAllIds();
    }

    @Test
    void alsoRestoresTheDamagedFilesThatItLeansOn() throws Exception {
        IdCheckpoint checkpoint = fill(new Random(9), 3);
        Map<String, byte[]> before = contents();
        before.replaceAll((_, bytes) -> bytes.clone());
        checked.files.bytes(Formats.locatorName(19))[50] ^= 1;

        restore(checkpoint, lose(checkpoint, file -> file.name().equals(Formats.locatorName(20))));

        assertSameContents(before);
    }

    @Test
    void leavesAloneWhatItHasNoSourceFor() throws Exception {
        IdCheckpoint checkpoint = fill(new Random(8), 3);
        checked.archive.lose(5);
        List<FileRef> lost = lose(checkpoint, file -> file.name().equals(Formats.locatorName(5)));
        Map<String, byte[]> rest = contents();

        restore(checkpoint, lost);

        assertSameContents(rest);
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 100", "2, 3, 30", "3, 20, 30", "4, 90, 100", "5, 90, 30"})
    void replacesLostMendedLocatorsWithOnesThatGiveTheSameAnswers(long seed, int days, int lostPercent)
            throws Exception {
        Random random = new Random(seed);
        checked.reopen(fill(random, days));
        checked.index.segments(0, Long.MAX_VALUE).stream()
                .filter(_ -> random.nextBoolean())
                .forEach(segment -> segment.mend(segment.duplicateRows()).run());
        IdCheckpoint checkpoint = checked.checkpoint();
        checked.close();
        List<FileRef> lost = lose(checkpoint, _ -> random.nextInt(100) < lostPercent);

        IdIndex.Restored restored = restore(checkpoint, lost);

        List<FileRef> named = IndexState.files(restored.state());
        assertEquals(named.stream().map(FileRef::name).sorted().toList(), checked.names(".locator"));
        assertFalse(restored.replacements().isEmpty());
        checked.reopen(new IdCheckpoint(restored.state(), named));
        checked.checkAllIds();
        checked.checkSearch(500);
        checked.append(new RandomTraffic(new Random(seed)).batch(500, checked.nowMs));
    }

    @Test
    void takesAReplayThatDiffersOnlyWhereARecountWillCheckIt() throws Exception {
        IdCheckpoint checkpoint = fill(new Random(7), 3);
        IndexState right = IndexState.decode(checkpoint.state(), checked.files, checked.archive);
        List<Segment> segments = new ArrayList<>(right.segments());
        Segment segment = segments.get(20);
        FileRef file = segment.writeLocator();
        FileRef other = new FileRef(file.name(), file.sizeBytes(), file.crc32c() + 1);
        segments.set(20, new Segment(checked.files, checked.archive, segment.info(), segment.newIds(), other));
        IdCheckpoint differing = new IndexState(right.borders(), right.nextPosition(), segments).write();
        List<FileRef> lost = lose(differing, _ -> true);

        uncheckedFromMs = segment.info().lastStampMs() + 1;
        assertEquals(Map.of(), restore(differing, lost).replacements());
        assertFalse(checked.files.exists(file.name()));

        uncheckedFromMs = segment.info().lastStampMs();
        IdIndex.Restored restored = restore(differing, lost);
        assertEquals(List.of(other), List.copyOf(restored.replacements().keySet()));
        checked.reopen(new IdCheckpoint(restored.state(), IndexState.files(restored.state())));
        checked.checkAllIds();
    }

    private IdCheckpoint fill(Random random, int days) throws Exception {
        RandomTraffic traffic = new RandomTraffic(random);
        int steps = 400;
        for (int step = 0; step < steps; step++) {
            checked.advance(random.nextLong(2L * days * ClickRules.MAX_AGE_MS / steps));
            checked.append(traffic.batch(1 + random.nextInt(40), checked.nowMs));
            checked.append(List.of(checked.attempt("probe")));
            checked.append(traffic.verdict());
            checked.archive();
        }
        IdCheckpoint checkpoint = checked.checkpoint();
        checked.close();
        return checkpoint;
    }

    private List<FileRef> lose(IdCheckpoint checkpoint, Predicate<FileRef> which) {
        List<FileRef> lost = checkpoint.files().stream().filter(which).toList();
        assertFalse(lost.isEmpty());
        lost.forEach(file -> checked.files.delete(file.name()));
        return lost;
    }

    private IdIndex.Restored restore(IdCheckpoint checkpoint, List<FileRef> lost) {
        return new IndexRestorer(
                        checked.settings, checked.files, checked.archive, checkpoint.state(), lost, uncheckedFromMs)
                .restore();
    }

    private Map<String, byte[]> contents() {
        Map<String, byte[]> contents = new HashMap<>();
        checked.files.list().forEach(name -> contents.put(name, checked.files.bytes(name)));
        return contents;
    }

    private void assertSameContents(Map<String, byte[]> expected) {
        assertEquals(expected.keySet(), contents().keySet());
        expected.forEach((name, bytes) -> assertArrayEquals(bytes, checked.files.bytes(name), name));
    }
}
