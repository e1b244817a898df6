package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlabsTest {
    private final Slabs slabs = new Slabs();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void partsThatAreBuiltAgainAndAgainNeverOverlapWasteLittleAndAreAllGivenBack(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<MemorySegment> parts = new ArrayList<>();
        int most = TableShape.PART_LINES;
        for (int step = 0; step < 1000; step++) {
            parts.add(allocate(random.nextInt(most / 2, most)));
            if (parts.size() > 200) {
                free(parts.remove(random.nextInt(parts.size())));
            }
        }
        long used = parts.stream().mapToLong(MemorySegment::byteSize).sum();
        assertThat(slabs.heldBytes()).isBetween(used, used + used / 4);
        parts.add(allocate(20 * most));
        parts.forEach(this::free);
        assertThat(slabs.heldBytes()).isZero();
    }

    private MemorySegment allocate(int lines) {
        MemorySegment part = slabs.allocate(lines);
        assertThat(part.address() % Line.BYTES).isZero();
        assertThat(lineStarts(part).allMatch(at -> part.get(JAVA_LONG, at) == 0))
                .isTrue();
        lineStarts(part).forEach(at -> part.set(JAVA_LONG, at, part.address()));
        return part;
    }

    private void free(MemorySegment part) {
        assertThat(lineStarts(part).allMatch(at -> part.get(JAVA_LONG, at) == part.address()))
                .isTrue();
        slabs.free(part);
    }

    private static LongStream lineStarts(MemorySegment part) {
        return LongStream.iterate(0, at -> at < part.byteSize(), at -> at + Line.BYTES);
    }
}
