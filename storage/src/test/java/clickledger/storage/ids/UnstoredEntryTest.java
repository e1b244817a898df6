package clickledger.storage.ids;

import static org.junit.jupiter.api.Assertions.assertEquals;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnstoredEntryTest {
    private static final int IDS = 8;

    private record Entry(byte[] packed, Repeats repeats) {}

    @Test
    void aClickInFlightIsTheOneThatIsStoredWhateverRowTheLeaderSaysItRepeats() {
        for (int seed = 0; seed < 300; seed++) {
            try (CheckedIndex checked = new CheckedIndex(CheckedIndex.settings(1000, 1 << 20))) {
                check(checked, new Random(seed), "seed " + seed);
            }
        }
    }

    private static void check(CheckedIndex checked, Random random, String name) {
        IdIndex index = checked.index;
        long nowMs = checked.nowMs;
        checked.append(attempts(random, nowMs));
        List<Entry> entries = new ArrayList<>();
        List<IdIndex.Unstored> ahead = new ArrayList<>();
        for (int entry = 0; entry < 3; entry++) {
            byte[] packed = AttemptRows.pack(attempts(random, nowMs));
            Repeats found = index.lookUp(
                            new AttemptRows(packed), List.of(index.probe(new AttemptRows(packed))), nowMs, ahead)
                    .repeats();
            Repeats logged = withFalseFirst(found, random.nextBoolean() ? random.nextInt(16) : -1 - random.nextInt(2));
            entries.add(new Entry(packed, logged));
            ahead.add(index.unstored(new AttemptRows(packed), 0, nowMs, logged));
        }
        IdIndex.Lookup next = index.lookUp(new AttemptRows(new byte[0]), List.of(), nowMs, ahead);
        List<KnownClick> foreseen = IntStream.range(0, IDS)
                .mapToObj(id -> next.clickOf("c" + id, null))
                .toList();

        for (Entry entry : entries) {
            index.appendAttempts(new AttemptRows(entry.packed()), nowMs, entry.repeats(), (_, _) -> {});
        }
        assertEquals(
                IntStream.range(0, IDS)
                        .mapToObj(id -> index.find("c" + id, nowMs))
                        .toList(),
                foreseen,
                name);
    }

    /** Their costs tell them apart, and some are too old to be valid. */
    private static List<Attempt> attempts(Random random, long nowMs) {
        return IntStream.range(0, 3)
                .mapToObj(_ -> new Attempt(
                        "c" + random.nextInt(IDS),
                        1,
                        2,
                        random.nextInt(5) == 0 ? 1 : nowMs,
                        random.nextInt(1_000_000),
                        null))
                .toList();
    }

    private static Repeats withFalseFirst(Repeats found, int previous) {
        if (found.duplicates().length > 0 && found.duplicates()[0] == 0) {
            return found;
        }
        return new Repeats(
                IntStream.concat(IntStream.of(0), IntStream.of(found.duplicates()))
                        .toArray(),
                IntStream.concat(IntStream.of(previous), IntStream.of(found.previous()))
                        .toArray(),
                found.outlived());
    }
}
