package clickledger.storage.verdicts;

import static clickledger.core.clicks.verdicts.VerdictStore.NOT_WAITING;
import static clickledger.core.clicks.verdicts.VerdictStore.RETENTION_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.verdicts.Lull;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.testkit.ManualLoop;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stores in which every run is large. */
@Tag("slow")
class RunIndexTest {
    private static final long DAY_MS = 86_400_000;
    private static final StoreShape SHAPE = new StoreShape(0, 2, 22);

    private static final class Shard {
        final MemoryFileStore files = new MemoryFileStore();
        final CountingStore counted = new CountingStore(files);
        final StoreShape shape;
        ManualLoop loop;
        VerdictStore store;
        byte[] state;
        long nowMs = 20_000 * DAY_MS;

        Shard(StoreShape shape) {
            this.shape = shape;
            restart();
        }

        void restart() {
            loop = new ManualLoop();
            store = new RunVerdictStore(counted, loop, 42, state, nowMs, UnaryOperator.identity(), shape);
        }

        void put(String clickId, byte[] value) {
            store.put(clickId, value, nowMs, NOT_WAITING, NOT_WAITING);
        }

        void checkpoint() {
            CompletableFuture<VerdictStore.Flushed> flushed = store.flush(store.freeze(), nowMs);
            loop.run(0);
            state = flushed.resultNow().state();
            store.deleteObsolete(flushed.resultNow().files());
        }

        /** Each is too far from the next to merge with it, and none is dropped. */
        void addRuns(String prefix, int runs, int ids) {
            long startMs = nowMs;
            for (int run = 0; run < runs; run++) {
                for (int id = 0; id < ids; id++) {
                    store.put(prefix + run + "-" + id, new byte[] {1}, startMs + 3 * DAY_MS * run, -1, -1);
                }
                checkpoint();
            }
        }

        List<String> indexFiles() {
            return files.listWorkingFiles(IndexFile.PREFIX);
        }

        double readsForAnAbsentId() {
            counted.reads().set(0);
            IntStream.range(0, 1000)
                    .forEach(id -> assertThat(store.get("new" + id)).isNull());
            return counted.reads().get() / 1000.0;
        }

        void write(String name, byte[] bytes) {
            try (FileStore.Sink sink = files.create(name)) {
                sink.write(bytes);
                sink.finish();
            }
        }
    }

    private record Put(byte[] value, long stampMs) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 24));
    }

    @Test
    void anAbsentIdCostsFourReadsAtMostAtAnyAge() {
        Shard shard = new Shard(SHAPE);
        List<Double> reads = new ArrayList<>();
        for (int run = 0; run < 460; run++) {
            shard.store.put("c" + run, new byte[] {1}, shard.nowMs + 3 * DAY_MS * run, NOT_WAITING, NOT_WAITING);
            shard.checkpoint();
            reads.add(run % 7 == 0 ? shard.readsForAnAbsentId() : 0);
        }

        assertThat(shard.files.listWorkingFiles("histories-")).hasSizeBetween(460, 460 + 3 * SHAPE.stripes());
        assertThat(reads).allMatch(each -> each < 4.1);
    }

    /** A later release reads what 0.5.0 built. So if these bytes change, {@link IndexFile} needs another version. */
    @Test
    void itsFilesKeepTheirBytes() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 10, 50);

        assertThat(shard.indexFiles().stream()
                        .sorted()
                        .limit(1)
                        .map(name -> name + " " + Arrays.hashCode(shard.files.bytes(name))))
                .containsExactly("histories-index-0-97eb2afe5d83c63.cache -790758847");
    }

    @Test
    void aRestartBuildsNothingAndAReplicaWithNoIndexAnswersWhileItBuilds() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 100, 50);

        shard.restart();
        assertThat(shard.readsForAnAbsentId()).isLessThan(4.1);

        shard.indexFiles().forEach(shard.files::delete);
        shard.restart();
        assertThat(shard.readsForAnAbsentId()).isGreaterThan(99);
        assertThat(shard.store.get("c3-7")).isNotNull();
        shard.loop.run(0);
        assertThat(shard.readsForAnAbsentId()).isLessThan(4.1);
        assertThat(shard.store.get("c3-7")).isNotNull();
    }

    @Test
    void theIndexOfAForkWithTheSameNamesHidesNothing() {
        Shard shard = new Shard(SHAPE);
        Shard fork = new Shard(SHAPE);
        shard.addRuns("c", 10, 20);
        fork.addRuns("f", 10, 20);
        List<String> own = shard.indexFiles();
        List<String> others = fork.indexFiles();
        others.forEach(name -> shard.write(name, fork.files.bytes(name)));

        // First under a running store, which has read the headers.
        for (int round = 0; round < 2; round++) {
            for (int file = 0; file < own.size(); file++) {
                shard.write(own.get(file), fork.files.bytes(others.get(file)));
            }
            if (round > 0) {
                shard.restart();
            }
            for (int id = 0; id < 200; id++) {
                assertThat(shard.store.get("c" + id / 20 + "-" + id % 20)).isNotNull();
            }
            shard.loop.run(0);
            assertThat(shard.readsForAnAbsentId()).isLessThan(2.1);
        }
    }

    @Test
    void aBuildThatMeetsADamagedRunStopsTheReplicaForItsRepair() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 3, 500);
        shard.indexFiles().forEach(shard.files::delete);
        shard.files.bytes("histories-1-1.run")[3000] ^= 1;
        shard.restart();

        assertThatThrownBy(() -> shard.loop.run(0))
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining("histories-1-1.run");
    }

    /** A node restarts the replica whose work fails for a file that is in no checkpoint. */
    @Test
    void aBuildThatMergesADamagedIndexFileDoesNotFail() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 2, 500);
        List<String> damaged = shard.indexFiles();
        assertThat(damaged).hasSize(SHAPE.stripes());
        damaged.forEach(name -> shard.files.bytes(name)[1500] ^= 1);
        shard.nowMs += 6 * DAY_MS;

        shard.addRuns("d", 2, 500);

        assertThat(shard.loop.failuresOffLoop()).isEmpty();
        assertThat(shard.indexFiles()).hasSize(SHAPE.stripes()).doesNotContainAnyElementsOf(damaged);
        assertThat(shard.store.get("c1-7")).isNotNull();
    }

    /** As if memory had failed before the checksums were taken. */
    @Test
    void aFileThatWasWrittenWrongIsNotKept() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 2, 500);
        List<VerdictRun> runs = Wire.unpack(shard.state, RunVerdictStore.State.class).runs().stream()
                .map(info -> new VerdictRun(shard.files, info, 0))
                .toList();
        MemoryFileStore real = new MemoryFileStore();
        FileStore flipping = new FileStore() {
            @Override
            public Sink create(String name) {
                return real.create(name);
            }

            @Override
            public void read(String name, long position, byte[] into, int offset, int length) {
                byte[] right = real.bytes(name);
                byte[] content = new CheckedFile(real, new FileRef(name, right.length, 0))
                        .read(0, right.length / 1024 * IndexFile.PAGE_BYTES);
                content[IndexFile.PAGE_BYTES + 7] ^= 2;
                try (FileStore.Sink wrong = new CheckedFile.Writer(real, name)) {
                    wrong.write(content);
                    wrong.finish();
                }
                real.read(name, position, into, offset, length);
            }

            @Override
            public List<String> list() {
                return real.list();
            }

            @Override
            public void delete(String name) {
                real.delete(name);
            }
        };
        IndexBuild build = new IndexBuild(SHAPE, Hashing.komihash5_0(42), 0, runs, List.of());

        assertThatThrownBy(() -> build.write(flipping)).hasMessageContaining("lacks what was put into it");
        assertThat(real.list()).isEmpty();
    }

    @Test
    void aLullSparesTheOldRunsThoughThereIsNoIndex() {
        Shard shard = new Shard(SHAPE);
        shard.addRuns("c", 40, 10);
        Function<String, Lull> lulls = shard.store.lulls(shard.nowMs + 120 * DAY_MS);
        Lull ofNew = lulls.apply("new");
        Lull ofOld = lulls.apply("c5-5");
        shard.indexFiles().forEach(shard.files::delete);
        shard.restart();
        shard.counted.reads().set(0);

        assertThat(shard.store.get("new", ofNew)).isNull();
        assertThat(shard.counted.reads()).hasValue(0);
        assertThat(shard.store.get("c5-5", ofOld)).isNotNull();
        assertThat(shard.counted.reads()).hasValue(2);
    }

    /** With few bits in a key, pages are overfull. Lulls and readers are used long after they were made. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noStaleOrDamagedIndexChangesAnAnswer(int seed) {
        Random random = new Random(seed);
        Shard shard = new Shard(new StoreShape(
                seed % 2 * 200, 1 + seed % 3, List.of(1, 3, 9, 24).get(seed / 6 % 4)));
        Map<String, Put> expected = new HashMap<>();
        Map<String, Lull> lulls = new HashMap<>();
        Map<String, byte[]> earlierFiles = new HashMap<>();
        for (int step = 0; step < 150; step++) {
            for (int put = random.nextInt(300); put > 0; put--) {
                String clickId = "c" + random.nextInt(30_000);
                expected.put(clickId, new Put(new byte[] {(byte) step, (byte) put}, shard.nowMs));
                shard.put(clickId, expected.get(clickId).value());
                if (random.nextInt(100) == 0) {
                    findLulls(shard, random, lulls);
                    shard.nowMs += random.nextInt(2) * random.nextLong(DAY_MS);
                }
            }
            shard.loop.delaySearches(random.nextInt(3));
            shard.checkpoint();
            shard.loop.run(random.nextInt(4));
            shard.indexFiles().forEach(name -> earlierFiles.put(name, shard.files.bytes(name)));
            spoil(shard, random, earlierFiles);
            for (int read = 0; read < 300; read++) {
                String clickId = "c" + random.nextInt(30_000);
                Put put = expected.get(clickId);
                if (put == null || shard.nowMs - put.stampMs() <= RETENTION_MS) {
                    byte[] value = put == null ? null : put.value();
                    assertThat(shard.store.get(clickId)).as(clickId).isEqualTo(value);
                    assertThat(shard.store.get(clickId, lulls.getOrDefault(clickId, Lull.NONE)))
                            .as("%s, with %s", clickId, lulls.get(clickId))
                            .isEqualTo(value);
                }
            }
        }
        assertThat(earlierFiles).hasSizeGreaterThan(10);
    }

    private static void findLulls(Shard shard, Random random, Map<String, Lull> into) {
        Function<String, Lull> lulls = shard.store.lulls(shard.nowMs);
        if (lulls != null) {
            random.ints(100, 0, 30_000).mapToObj(id -> "c" + id).forEach(id -> into.put(id, lulls.apply(id)));
        }
    }

    private static void spoil(Shard shard, Random random, Map<String, byte[]> earlierFiles) {
        List<String> names = shard.indexFiles();
        if (names.isEmpty()) {
            return;
        }
        String name = names.get(random.nextInt(names.size()));
        byte[] bytes = shard.files.bytes(name);
        List<byte[]> others = List.copyOf(earlierFiles.values());
        switch (random.nextInt(8)) {
            case 0 -> shard.files.delete(name);
            case 1 -> bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            case 2 -> shard.write(name, new byte[random.nextInt(bytes.length)]);
            case 3 ->
                shard.write(name, others.get(random.nextInt(others.size())).clone());
            case 4 -> earlierFiles.forEach(shard::write);
            default -> {}
        }
        if (random.nextInt(6) == 0) {
            shard.restart();
        }
    }
}
