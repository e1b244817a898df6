package clickledger.storage.verdicts;

import static clickledger.core.clicks.verdicts.VerdictStore.NOT_WAITING;
import static clickledger.core.clicks.verdicts.VerdictStore.RETENTION_MS;
import static clickledger.testkit.CountingModel.DAY_MS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.StateDigest;
import clickledger.testkit.ManualLoop;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunVerdictStoreTest {
    private static final long KEY = 42;

    private final MemoryFileStore files = new MemoryFileStore();
    private ManualLoop loop = new ManualLoop();
    private VerdictStore store = new RunVerdictStore(files, loop, KEY, null, 0);
    private long nowMs = 20_000 * DAY_MS;
    private byte[] state;

    @ParameterizedTest
    @CsvSource({"histories-0-3.run, 3", "histories-0-0-rebuilt.run, 0"})
    void aRunThatNoOtherReplicaVouchesForMustComeOutTheSameTwice(String name, long lastGeneration) {
        byte[] value = {0};
        Iterable<Item> onceWrong =
                () -> List.of(Items.of(1, ClickIds.pack("a"), VerdictStore.NOT_WAITING, new byte[] {value[0]++}))
                        .iterator();

        assertThatThrownBy(() -> VerdictRunWriter.write(
                        new MemoryFileStore(), name, new RunInfo.Span(0, lastGeneration, 0, 0), onceWrong, 1))
                .hasMessage(name + " came out otherwise the second time");
    }

    @Test
    void theNewestValueSurvivesFlushesMergesAndRestarts() {
        Random random = new Random(1);
        Map<String, byte[]> expected = new HashMap<>();
        for (int generation = 0; generation < 150; generation++) {
            for (int put = random.nextInt(60); put > 0; put--) {
                String clickId = "c" + random.nextInt(2000);
                byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 3000 : 80)];
                random.nextBytes(value);
                store.put(clickId, value, nowMs, NOT_WAITING, NOT_WAITING);
                expected.put(clickId, value);
            }
            checkpoint();
            if (random.nextInt(4) == 0) {
                restart();
            }
            for (int i = 0; i < 100; i++) {
                String clickId = "c" + random.nextInt(2500);
                assertThat(store.get(clickId)).as(clickId).isEqualTo(expected.get(clickId));
            }
        }
        assertThat(files.list()).hasSizeLessThan(16);
    }

    @Test
    void aFlushHoldsNothingThatWasPutAfterItsFreeze() {
        store.put("c1", new byte[] {1}, nowMs, NOT_WAITING, NOT_WAITING);
        long generation = store.freeze();
        store.put("c1", new byte[] {2}, nowMs, NOT_WAITING, NOT_WAITING);
        store.freeze();
        save(generation);
        assertThat(store.get("c1")).containsExactly(2);
        restart();
        assertThat(store.get("c1")).containsExactly(1);
    }

    @Test
    void filesStayFewAsMonthsPass() {
        for (int day = 0; day < 200; day++, nowMs += DAY_MS) {
            store.put("c" + day, new byte[] {1}, nowMs, NOT_WAITING, NOT_WAITING);
            checkpoint();
            assertThat(store.get("c" + Math.max(0, day - RETENTION_MS / DAY_MS)))
                    .isNotNull();
            assertThat(files.list()).hasSizeLessThan(25);
        }
        assertThat(store.get("c100")).isNull();
    }

    @Test
    void waitingIdsAreRememberedThroughMergesAndRestartsAndThenForgotten() {
        long sinceMs = nowMs;
        store.put("waits", new byte[0], nowMs, NOT_WAITING, sinceMs);
        for (int generation = 0; generation < 6; generation++, nowMs += DAY_MS / 6) {
            store.put("c" + generation, new byte[0], nowMs, NOT_WAITING, NOT_WAITING);
            checkpoint();
        }
        restart();
        assertThat(store.anyWaiting(sinceMs + DAY_MS)).isTrue();
        assertThat(store.mayBeWaiting(ClickIds.pack("waits"), 0)).isTrue();
        assertThat(store.mayBeWaiting(ClickIds.pack("c1"), 0)).isFalse();
        assertThat(store.anyWaiting(sinceMs + 2 * DAY_MS)).isFalse();
    }

    @Test
    void anIdStopsWaitingWithoutTakingAnotherWithTheSameFingerprint() {
        Hasher64 hasher = Hashing.komihash5_0(KEY);
        Map<Integer, String> seen = new HashMap<>();
        String second = "";
        String first = null;
        for (int i = 0; first == null; i++) {
            second = "c" + i;
            first = seen.put(WaitingIds.fingerprint(hasher.hashBytesToLong(ClickIds.pack(second))), second);
        }
        store.put(first, new byte[0], nowMs, NOT_WAITING, nowMs);
        store.put(second, new byte[0], nowMs, NOT_WAITING, nowMs);

        store.put(first, new byte[0], nowMs + DAY_MS, nowMs, NOT_WAITING);
        assertThat(store.anyWaiting(nowMs + DAY_MS)).isTrue();
        assertThat(store.mayBeWaiting(ClickIds.pack(second), 0)).isTrue();

        store.put(second, new byte[0], nowMs + DAY_MS, nowMs, NOT_WAITING);
        assertThat(store.anyWaiting(nowMs + DAY_MS)).isFalse();
    }

    @Test
    void aGenerationKeepsTheLatestValuesOfIdsThatShareAHash() {
        Generation generation = new Generation(0, Hashing.komihash5_0(KEY));
        for (int size = 1; size <= 1000; size++) {
            for (int id = 0; id < 3; id++) {
                generation.put(7 + id / 2, ClickIds.pack("c" + id), NOT_WAITING, new byte[size + id], nowMs);
            }
        }

        assertThat(generation.get(7, ClickIds.pack("c0"))).hasSize(1000);
        assertThat(generation.get(7, ClickIds.pack("c1"))).hasSize(1001);
        assertThat(generation.get(8, ClickIds.pack("c2"))).hasSize(1002);
        assertThat(generation.get(7, ClickIds.pack("c3"))).isNull();
        assertThat(generation.bytes()).isEqualTo(3603);
    }

    @Test
    void noWaitingIdIsLostOnceThereAreTooManyToCount() {
        WaitingDay day = new WaitingDay();
        int[] fingerprints = new Random(1)
                .ints()
                .distinct()
                .limit(WaitingDay.MAX_COUNTED + 1000)
                .toArray();
        Arrays.stream(fingerprints).forEach(day::add);
        day.add(fingerprints[0]);
        day.remove(fingerprints[0]);

        assertThat(Arrays.stream(fingerprints).allMatch(day::contains)).isTrue();
        assertThat(new Random(2).ints(10_000).filter(day::contains).count()).isLessThan(200);
    }

    @Test
    void aRunAnswersTheSameWithItsDirectoryLeftInTheFile() {
        Hasher64 hasher = Hashing.komihash5_0(KEY);
        List<Item> items = IntStream.range(0, 1000)
                .mapToObj(i -> ClickIds.pack("c" + i))
                .map(id -> Items.of(hasher.hashBytesToLong(id), id, NOT_WAITING, id))
                .sorted(Item.ORDER)
                .toList();
        RunInfo info = VerdictRunWriter.write(
                files, "histories-0-0.run", new RunInfo.Span(0, 0, nowMs, nowMs), items, items.size());
        VerdictRun run = new VerdictRun(files, info, 0);
        assertThat(items)
                .allSatisfy(
                        item -> assertThat(run.get(item.hash(), item.value())).isEqualTo(item.value()));
        assertThat(run.get(items.getFirst().hash(), ClickIds.pack("same hash"))).isNull();
    }

    /** The other replicas would outvote it, since a rebuilt run may hold more than theirs. */
    @Test
    void noClaimIsMadeOfARunThatWasMergedFromARebuiltOne() {
        store.put("c0", new byte[] {1}, nowMs, NOT_WAITING, NOT_WAITING);
        checkpoint();
        RunVerdictStore.State saved = Wire.unpack(state, RunVerdictStore.State.class);
        try (RunRebuild rebuild = new RunRebuild(files, KEY, saved, saved.runs())) {
            rebuild.scratch().put("c0", new byte[] {1}, nowMs, NOT_WAITING, NOT_WAITING);
            state = rebuild.finish().state();
        }
        restart();

        for (int generation = 1; generation <= 4; generation++) {
            store.put("c" + generation, new byte[] {1}, nowMs, NOT_WAITING, NOT_WAITING);
            checkpoint();
        }
        restart();

        assertThat(store.get("c0")).containsExactly(1);
        assertThat(RunVerdictStore.FACTORY.digests(state))
                .map(StateDigest::name)
                .containsExactly("histories-4-4.run");
    }

    /** Two days of a real shard in which 15% of the clicks are voided. The runs are sized for that, and left empty. */
    @Test
    void anIdWithNoVerdictCostsFewReadsHoweverManyOthersHaveOne() {
        List<RunInfo> runs = IntStream.range(0, 16)
                .mapToObj(run -> new RunInfo.Span(run, run, nowMs, nowMs))
                .map(span -> VerdictRunWriter.write(files, span.fileName(), span, List.of(), 2_200_000))
                .toList();
        CountingStore counted = new CountingStore(files);
        store = new RunVerdictStore(counted, loop, KEY, Wire.pack(new RunVerdictStore.State(16, runs)), nowMs);
        loop.run(0);
        counted.reads().set(0);

        assertThat(store.get("new")).isNull();

        assertThat(counted.reads().get()).as("the reads for a new id").isLessThanOrEqualTo(8);
    }

    @Test
    void aFlippedBitIsDamageAndNeverAnAnswer() {
        store.put("c1", "value".getBytes(US_ASCII), nowMs, NOT_WAITING, NOT_WAITING);
        checkpoint();
        files.bytes(files.list().getFirst())[8] ^= 1;
        assertThatThrownBy(() -> store.get("c1")).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void aNewerFormatIsRefused() {
        try (CheckedFile.Writer out = new CheckedFile.Writer(files, "histories-0-0.run")) {
            out.write(VerdictRunWriter.VERSION + 1);
            RunInfo info = new RunInfo(out.finish(), new RunInfo.Span(0, 0, nowMs, nowMs), 0, 1, 1, 0);
            assertThatThrownBy(() -> new VerdictRun(files, info, 0))
                    .hasMessageContaining("has format 2, and this release reads 1");
        }
    }

    private void checkpoint() {
        save(store.freeze());
    }

    private void save(long generation) {
        CompletableFuture<VerdictStore.Flushed> flushed = store.flush(generation, nowMs);
        loop.run(0);
        state = flushed.resultNow().state();
        store.deleteObsolete(flushed.resultNow().files());
    }

    private void restart() {
        loop = new ManualLoop();
        store = new RunVerdictStore(files, loop, KEY, state, nowMs);
    }
}
