package clickledger.recount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RisingKeysFileTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 700, 20_000})
    void givesTheKeysOfAnyRangesInAnyOrder(int count) throws IOException {
        Random random = new Random(count);
        NavigableSet<Long> keys = keys(random, count);
        List<Long> borders = new ArrayList<>(keys);
        borders.addAll(List.of(1L, Long.MAX_VALUE - 1));
        try (RisingKeysFile index = new RisingKeysFile(write(keys))) {
            for (int i = 0, at = 0; i < 3000; i++) {
                at = random.nextInt(20) == 0
                        ? random.nextInt(borders.size())
                        : (at + random.nextInt(3)) % borders.size();
                long first = borders.get(at) + random.nextInt(3) - 1;
                int span = random.nextInt(50) == 0 ? 2000 : 2;
                long last = Math.max(first, borders.get(Math.min(at + random.nextInt(span), borders.size() - 1)));
                List<Long> found = new ArrayList<>();
                index.scan(first, last, found::add);

                assertThat(found).isEqualTo(List.copyOf(keys.subSet(first, true, last, true)));
            }
        }
    }

    @Test
    void noticesAFlippedBitOrALostEnd() throws IOException {
        Random random = new Random(1);
        Path path = write(keys(random, 2000));
        byte[] sound = Files.readAllBytes(path);
        for (int i = 0; i < 200; i++) {
            byte[] bytes = Arrays.copyOf(sound, i % 4 == 0 ? random.nextInt(sound.length) : sound.length);
            if (bytes.length == sound.length) {
                bytes[sound.length - 1 - random.nextInt(i % 2 == 0 ? 40 : sound.length)] ^= 4;
            }
            Files.write(path, bytes);

            assertThatThrownBy(() -> {
                        try (RisingKeysFile index = new RisingKeysFile(path)) {
                            index.scan(0, Long.MAX_VALUE, _ -> {});
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    /** Their gaps have every width. */
    private static NavigableSet<Long> keys(Random random, int count) {
        NavigableSet<Long> keys = new TreeSet<>();
        while (keys.size() < count) {
            keys.add(1 + (random.nextLong(Long.MAX_VALUE - 2) >> random.nextInt(60)));
        }
        return keys;
    }

    private Path write(NavigableSet<Long> keys) throws IOException {
        Path path = folder.resolve("index");
        try (RisingKeysFile.Writer writer = new RisingKeysFile.Writer(path)) {
            for (long key : keys) {
                writer.add(key);
            }
            writer.finish();
        }
        return path;
    }
}
