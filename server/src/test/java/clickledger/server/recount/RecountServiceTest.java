package clickledger.server.recount;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import clickledger.cluster.machine.LowPriorityThreads;
import clickledger.cluster.machine.NodeThreads;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.mending.Judged;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.recount.Hashing;
import clickledger.recount.IndexLenders;
import clickledger.recount.Limits;
import clickledger.recount.Plan;
import clickledger.recount.Scratch;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.disk.DiskFileStore;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RecountServiceTest {
    private static final ShardId SHARD = ShardId.click(0);
    private static final int PERIOD = 21_000;
    private static final long START_MS = PERIOD * DAY_MS;
    private static final long CUT_MS = START_MS + DAY_MS;
    private static final long MAX_COST = 1_000_000_000_000L;

    /** DuckDB itself fails the recount's statements under it. */
    private static final Plan FAULTY = new Plan("the faulty plan", "SET max_expression_depth = 1");

    private final List<ArchivedSegment> segments = new CopyOnWriteArrayList<>();
    private final List<Long> missing = new ArrayList<>();
    private final List<String> damaged = new CopyOnWriteArrayList<>();
    private final Set<String> offloaded = ConcurrentHashMap.newKeySet();
    private final Set<Long> described = ConcurrentHashMap.newKeySet();
    private volatile Consumer<String> onOpen = _ -> {};
    private volatile BooleanSupplier isWarming = () -> false;
    private volatile Function<String, List<IndexLenders.Lender>> lenders = _ -> List.of();
    private volatile long archivedThroughMs = CUT_MS;
    private final NodeThreads threads = new NodeThreads();
    private DiskFileStore store;
    private RecountService service;
    private Path scratch;

    @BeforeEach
    void start(@TempDir Path folder) {
        store = new DiskFileStore(folder.resolve("archive"));
        scratch = folder.resolve("scratch");
        startService(() -> new RecountService(
                spec(START_MS - 2000 * DAY_MS, 0), new Archives(), new Limits(1, 1 << 28, 1 << 28), scratch));
    }

    @AfterEach
    void stop() {
        endService();
        store.close();
    }

    private void startService(Supplier<RecountService> start) {
        assertThatCode(() -> threads.during(() -> service = start.get())).doesNotThrowAnyException();
    }

    /** As a node does. Closing only interrupts the threads, and until they end they write and delete working files. */
    private void endService() {
        service.close();
        assertThat(threads.end()).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void partitionsAndDigestsLikeTheLedgerAtTheLargestValues() {
        archive("a", Long.MAX_VALUE, START_MS + 61_000);
        Amounts one = new Amounts(1, 0, BigInteger.valueOf(MAX_COST));
        assertThat(result().partitions())
                .containsExactly(new PartitionSum(
                        Partitions.ofAdvertiser(Long.MAX_VALUE),
                        one,
                        WindowDigest.of(Long.MAX_VALUE, Long.MAX_VALUE, START_MS + 60_000, 1, 0, MAX_COST)));
        WindowKey window = new WindowKey(Long.MAX_VALUE, Long.MAX_VALUE, PERIOD * 1440 + 1);
        int bucket = WindowDigest.bucket(window.advertiserId(), window.adId(), window.minute(), 20);
        List<Integer> partition = List.of(Partitions.ofAdvertiser(Long.MAX_VALUE));
        assertThat(service.buckets(new Recounting.RecountBuckets(
                                SHARD, new Sealing.SumBuckets(PERIOD, Sealing.Scope.all(partition), 20)))
                        .join()
                        .buckets())
                .extracting(Sealing.BucketSum::bucket)
                .contains(bucket);
        Sealing.SumWindows sum =
                new Sealing.SumWindows(PERIOD, new Sealing.Scope(partition, 20, List.of(bucket)), WindowKey.START, 10);
        assertThat(service.windows(new Recounting.RecountWindows(SHARD, sum))
                        .join()
                        .windows())
                .containsExactly(new WindowSum(window, one));
    }

    @Test
    void goesOnFromWhatItPreparedAndNamesTheSegmentsThatItRead() {
        archive("long ago", 1, START_MS - 9 * DAY_MS);
        archive("a", 1, START_MS);
        archivedThroughMs = START_MS + 1000;
        service.prepare(new Recounting.Prepare(SHARD, PERIOD)).join();
        archive("a", 1, START_MS + 1000);
        archivedThroughMs = CUT_MS;
        Recounting.Result result = result();
        assertThat(result.partitions())
                .singleElement()
                .matches(sum -> sum.total().clicks() == 1);
        assertThat(result.duplicates()).isEqualTo(1);
        assertThat(result.archive().judged()).isEqualTo(new Judged(Judged.ofDuplicate(2), 0));
        assertThat(service.duplicates(new Judged.ListDuplicates(SHARD, PERIOD, 2, 10))
                        .join()
                        .positions())
                .containsExactly(2);
        assertThat(service.duplicates(new Judged.ListDuplicates(SHARD, PERIOD, 3, 10))
                        .join()
                        .positions())
                .isEmpty();
        assertThat(result.archive().cutPosition()).isEqualTo(3);
        assertThat(result.archive().attempts()).containsExactly(new Seal.Segments(1, 2));
    }

    @Test
    void aQuickRecountGivesWhatTheSqlGivesAndItsListToo() {
        archive("a", 1, START_MS - 1_000_000);
        archive("a", 1, START_MS);
        archive("b", 1, START_MS);
        archive("b", 2, START_MS + 1);

        Recounting.Result quick = quickResult();

        assertThat(scratch.resolve("notes").resolve(SHARD.toString())).isNotEmptyDirectory();
        assertThat(service.findings(new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null))
                        .join()
                        .conflicts())
                .hasSize(1);
        assertThat(quick).isEqualTo(result());
    }

    /** Each try with notes would end so, and the seal would wait for ever. */
    @Test
    void afterAQuickRecountHasFailedForNoKnownCauseTheSqlAnswersForIt() {
        archive("a", 1, START_MS);
        Path notes = scratch.resolve("notes").resolve(SHARD.toString());
        onOpen = name -> {
            if (name.startsWith("sources") && Files.exists(notes)) {
                Scratch.delete(notes);
                throw new IllegalStateException("a bug");
            }
        };
        assertThatThrownBy(this::quickResult).hasMessageContaining("a bug");

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> quickResult().partitions().size() == 1);
    }

    /** The note of one of yesterday's files is another's, so its checksums hold, and a duplicate is missed. */
    @Test
    void theSqlOverrulesAQuickRecountAndItsNotes() throws IOException {
        archive("a", 1, START_MS - 1_000_000);
        archive("b", 1, START_MS - 1_000_000);
        archive("a", 1, START_MS);
        Recounting.Result right = quickResult();
        Path notes = scratch.resolve("notes").resolve(SHARD.toString());
        Files.write(
                notes.resolve(segments.get(0).attempts().sha256() + ".note"),
                Files.readAllBytes(notes.resolve(segments.get(1).attempts().sha256() + ".note")));
        restartWith(Plan.USUAL);
        assertThat(quickResult().partitions()).isNotEqualTo(right.partitions());

        assertThat(result()).isEqualTo(right);
        assertThat(quickResult()).isEqualTo(right);
    }

    @Test
    void aReplicaThatBeginsToWarmInTheMiddleOfASliceIsAwaited() {
        archive("long ago", 1, START_MS - 9 * DAY_MS);
        archive("a", 1, START_MS);
        AtomicInteger reads = new AtomicInteger();
        isWarming = () -> reads.incrementAndGet() == 3;

        assertThat(result().partitions()).hasSize(1);
        assertThat(reads).hasValueGreaterThan(3);
    }

    @Test
    void aReplicaThatBeginsToWarmBetweenSlicesCostsNoWork() {
        archive("a", 1, START_MS);
        result();
        AtomicInteger refusals = new AtomicInteger(1);
        isWarming = () -> refusals.getAndDecrement() > 0;
        service.prepare(new Recounting.Prepare(SHARD, PERIOD)).join();
        await().atMost(Duration.ofMinutes(1)).until(() -> refusals.get() <= 0);
        AtomicInteger fileReads = new AtomicInteger();
        onOpen = _ -> fileReads.incrementAndGet();

        service.duplicates(new Judged.ListDuplicates(SHARD, PERIOD, 0, 10)).join();

        assertThat(fileReads).as("one scan, and no new recount").hasValue(1);
    }

    @Test
    void anOverruledNodeDropsItsIndexesAndCountsAgain() throws IOException {
        archive("a", 1, START_MS);
        Path index = Files.createDirectories(scratch.resolve("index")).resolve("wrong.index");
        Files.write(index, new byte[] {1});
        Recounting.Result before = result();

        service.forget(new Recounting.Forget(SHARD)).join();
        AtomicInteger reads = new AtomicInteger();
        onOpen = _ -> reads.incrementAndGet();

        assertThat(index).doesNotExist();
        assertThat(result()).isEqualTo(before).isNotSameAs(before);
        assertThat(reads).hasPositiveValue();
    }

    @Test
    void afterTwoFailuresOfTheEngineItTriesAnotherPlan() {
        archive("a", 1, START_MS);
        archive("a", 1, START_MS);
        Recounting.Result right = result();
        restartWith(FAULTY);

        assertThatThrownBy(this::result)
                .hasMessageContainingAll(Recounting.FAILED + "DuckDB: ", "it will try the faulty plan");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThatThrownBy(this::result).hasMessageContaining("it will try the plain plan"));

        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> result().equals(right));
    }

    @Test
    void aDamagedFileIsNoFailureOfTheEngine() throws IOException {
        archive("a", 1, START_MS);
        Files.write(store.directory().resolve(store.list().getFirst()), new byte[] {1});

        assertThatThrownBy(this::result).hasMessageContaining("has changed").hasMessageNotContaining("it will try");

        endService();
        assertThat(new EngineFailures(scratch).of(SHARD, PERIOD)).isZero();
    }

    /** The folder is copied in the middle of a recount, which is how a crash would leave it. */
    @Test
    void twoCrashesInARecountLeadToAnotherPlanToo() {
        archive("a", 1, START_MS);
        for (int crash = 0; crash < 2; crash++) {
            Path left = scratch.resolveSibling("after crash " + crash);
            onOpen = _ -> copyFiles(scratch, left);
            result();
            onOpen = _ -> {};
            endService();
            scratch = left;
            restartWith(crash == 0 ? Plan.USUAL : FAULTY);
        }

        assertThat(result().partitions()).hasSize(1);
    }

    @Test
    void aSecondOpinionAndAListDoNotDependOnTheUsualPlan() {
        archive("a", 1, START_MS - DAY_MS);
        archive("a", 2, START_MS - DAY_MS);
        archive("b", 1, START_MS);
        restartWith(FAULTY);

        assertThat(result(true).partitions()).hasSize(1);
        FindingLists.Read list = new FindingLists.Read(SHARD, PERIOD - 1, true, 0, 10, null);
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> service.findings(list).join().conflicts().size() == 1);
    }

    private void restartWith(Plan plan) {
        endService();
        service = new RecountService(
                spec(START_MS - 2000 * DAY_MS, 0),
                new Archives(),
                new Limits(1, 1 << 28, 1 << 28).withPlan(plan),
                scratch);
    }

    private static void copyFiles(Path from, Path to) {
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(Files.createDirectories(to).resolve(file.getFileName()), Files.readAllBytes(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void refusesUntilThisReplicaHoldsEverythingBeforeTheCut() {
        archive("a", 1, START_MS);
        archivedThroughMs = CUT_MS - 1;
        assertThatThrownBy(this::result).hasMessageContaining("archived only up to 2027-07-01T23:59:59.999Z");
        archivedThroughMs = CUT_MS;
        missing.add(0L);
        assertThatThrownBy(this::result).hasMessageContaining("still lacks 1 segments");
        missing.clear();
        assertThat(result().partitions()).hasSize(1);
    }

    @Test
    void reportsADamagedFileAndGivesNoResult() throws IOException {
        archive("a", 1, START_MS);
        String name = store.list().getFirst();
        Files.write(store.directory().resolve(name), new byte[] {1});
        assertThatThrownBy(this::result).hasMessageContaining(Recounting.FAILED + name + " has changed");
        assertThat(damaged).containsExactly(name);
    }

    @Test
    void givesNoResultFromAFileWhoseRowsAreNotThoseOfTheLog() {
        archive("a", 1, START_MS);
        archive("b", 1, START_MS);
        ArchivedSegment last = segments.removeLast();
        segments.add(listed(last, segments.getFirst().digest()));
        assertThatThrownBy(this::result)
                .hasMessageContaining(last.attempts().ref().name() + " doesn't hold the rows that the log had");
    }

    @Test
    void givesNoResultIfTheManifestHasLostItsStart() {
        archive("a", 1, START_MS);
        archive("b", 1, START_MS);
        segments.removeFirst();
        assertThatThrownBy(this::result).hasMessageContaining("is the first file of the manifest, but not of the log");
    }

    @Test
    void readsOnlyTheEndOfALongManifest() {
        for (int day = -100; day <= 0; day++) {
            archive("c" + day, 1, START_MS + day * DAY_MS);
        }
        assertThat(result().archive().cutPosition()).isEqualTo(101);
        assertThat(described).hasSizeLessThan(10);
    }

    @Test
    void findsTheCutOfAShardThatHasLongBeenIdle() {
        archive("a", 1, START_MS - 901 * DAY_MS);
        archive("b", 1, START_MS - 900 * DAY_MS);
        assertThat(result().archive().cutPosition()).isEqualTo(2);
    }

    @Test
    void listingAnOldPeriodNeitherHoldsUpTheSealNorUndoesItsWork() {
        archive("old", 1, START_MS - 9 * DAY_MS);
        archive("old", 2, START_MS - 9 * DAY_MS);
        archive("a", 1, START_MS);
        Recounting.Result before = result();
        String oldFile = segments.getFirst().attempts().ref().name();
        String newFile = segments.getLast().attempts().ref().name();
        CompletableFuture<Done> listingMayGoOn = new CompletableFuture<>();
        CompletableFuture<Done> listingWaits = new CompletableFuture<>();
        AtomicInteger newFileReads = new AtomicInteger();
        onOpen = name -> {
            if (name.equals(oldFile)) {
                listingWaits.complete(Done.DONE);
                listingMayGoOn.join();
            }
            newFileReads.addAndGet(name.equals(newFile) ? 1 : 0);
        };
        FindingLists.Read old = new FindingLists.Read(SHARD, PERIOD - 9, true, 0, 10, null);
        CompletableFuture<?> first = service.findings(old);
        listingWaits.join();

        Recounting.RecountWindows windows = new Recounting.RecountWindows(
                SHARD,
                new Sealing.SumWindows(
                        PERIOD, Sealing.Scope.all(List.of(Partitions.ofAdvertiser(1))), WindowKey.START, 10));
        assertThat(service.windows(windows))
                .succeedsWithin(Duration.ofMinutes(1))
                .matches(found -> found.windows()
                        .getFirst()
                        .total()
                        .equals(before.partitions().getFirst().total()));
        assertThat(newFileReads).as("one scan, and no new recount").hasValue(1);

        listingMayGoOn.complete(Done.DONE);
        first.exceptionally(_ -> null).join();
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> service.findings(old).join().conflicts().size() == 1);
    }

    @Test
    void aListWhoseBucketsHangHoldsUpNoOther() {
        archive("old", 1, START_MS - 90 * DAY_MS);
        archive("old", 2, START_MS - 90 * DAY_MS);
        archive("a", 1, START_MS);
        offloaded.add(segments.getFirst().attempts().ref().name());
        CompletableFuture<Done> bucketIsAsked = new CompletableFuture<>();
        CompletableFuture<Done> bucketAnswers = new CompletableFuture<>();
        onOpen = name -> {
            if (offloaded.contains(name)) {
                bucketIsAsked.complete(Done.DONE);
                bucketAnswers.join();
            }
        };
        FindingLists.Read old = new FindingLists.Read(SHARD, PERIOD - 90, true, 0, 10, null);
        FindingLists.Read recent = new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null);
        try {
            var _ = service.findings(old);
            bucketIsAsked.join();

            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> service.findings(recent).join().conflicts().isEmpty());
        } finally {
            bucketAnswers.complete(Done.DONE);
        }

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> service.findings(old).join().conflicts().size() == 1);
    }

    @Test
    void aListsFailureIsReportedUntilAnotherAttemptHasEnded() {
        archive("a", 1, START_MS);
        FindingLists.Read read = new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null);
        onOpen = _ -> {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the cache is too small");
        };
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThatThrownBy(() -> service.findings(read).join())
                                .hasMessageContaining("the cache is too small"));
        CompletableFuture<Done> goesOn = new CompletableFuture<>();
        onOpen = _ -> goesOn.join();

        try {
            assertThatThrownBy(() -> service.findings(read).join()).hasMessageContaining("the cache is too small");
        } finally {
            goesOn.complete(Done.DONE);
        }

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> service.findings(read).join().conflicts().isEmpty());
    }

    @Test
    void aRecountThatStandsStillIsRefusedAndGoesOnWhenTheDiskDoes() {
        beImpatient();
        archive("a", 1, START_MS);
        CompletableFuture<Done> diskReturns = new CompletableFuture<>();
        // It uses CPU while it waits, as some file systems do.
        onOpen = _ -> {
            while (!diskReturns.isDone()) {
                LockSupport.parkNanos(1_000_000);
            }
        };
        try {
            awaitStandstill(() -> service.recount(new Recounting.Recount(SHARD, PERIOD, true, false)));
            awaitStandstill(() -> service.findings(new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null)));
        } finally {
            diskReturns.complete(Done.DONE);
        }

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> result().partitions().size() == 1);
    }

    @Test
    void soIsOneOnADiskThatGivesAFewBlocksASecond() {
        beImpatient();
        archive("a", 1, START_MS);
        AtomicBoolean isDying = new AtomicBoolean(true);
        onOpen = name -> {
            while (isDying.get()) {
                Hashing.of(store.directory().resolve(name));
                LockSupport.parkNanos(100_000_000);
            }
        };
        try {
            awaitStandstill(() -> service.recount(new Recounting.Recount(SHARD, PERIOD, true, false)));
        } finally {
            isDying.set(false);
        }

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> result().partitions().size() == 1);
    }

    @Test
    void aSlowRecountIsLeftToFinish() {
        archive("a", 1, START_MS);
        Path file = store.directory().resolve(store.list().getFirst());
        AtomicBoolean isReading = new AtomicBoolean(true);
        try (RecountThread thread = new RecountThread("recount", 1, Duration.ofSeconds(5))) {
            CompletableFuture<Done> done = thread.submit(() -> {
                while (isReading.get() && !Thread.interrupted()) {
                    IntStream.range(0, 500).forEach(_ -> Hashing.of(file));
                    LockSupport.parkNanos(50_000_000);
                }
                return Done.DONE;
            });

            await().during(Duration.ofSeconds(7))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThatCode(thread::requireMoving).doesNotThrowAnyException());
            isReading.set(false);
            done.join();
        }
    }

    /** A nice value can't be taken back, so on a busy machine the seal would get a tenth of its share. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void noRecountIsNicerThanTheNodeThoughAQueryAsksForIt() throws InterruptedException {
        archive("a", 1, START_MS);
        Set<String> niceValues = ConcurrentHashMap.newKeySet();
        onOpen = _ -> niceValues.add(niceValue());
        Thread query = new LowPriorityThreads("query", 5).newThread(() -> {
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> service.findings(new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null))
                            .join()
                            .conflicts()
                            .isEmpty());
            result();
        });

        query.start();
        query.join();

        assertThat(niceValues).containsExactly(niceValue());
    }

    private static String niceValue() {
        try {
            String stat = Files.readString(Path.of("/proc/thread-self/stat"));
            return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void awaitStandstill(Supplier<CompletableFuture<?>> ask) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThatThrownBy(() -> ask.get().join()).hasMessageContaining("stood still"));
    }

    private void beImpatient() {
        endService();
        startService(() -> new RecountService(
                spec(START_MS - DAY_MS, 0),
                new Archives(),
                new Limits(1, 1 << 28, 1 << 28),
                store.directory().resolveSibling("scratch"),
                Duration.ofSeconds(1)));
    }

    static ClusterSpec spec(long createdAtMs, long graceMs) {
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, graceMs, createdAtMs);
        return new ClusterSpec("test", createdAtMs, false, calendar, "USD", 2, 1, 1, ClusterSpec.Salting.HOT, 1, 1000);
    }

    @Test
    void aDamagedListIsMadeAgainAndNeverServed() throws IOException {
        archive("a", 1, START_MS);
        archive("a", 2, START_MS);
        result();
        FindingLists.Read read = new FindingLists.Read(SHARD, PERIOD, true, 0, 10, null);
        FindingLists.Page sound = service.findings(read).join();
        assertThat(sound.conflicts()).hasSize(1);
        try (Stream<Path> files = Files.walk(store.directory().resolveSibling("scratch"))) {
            Path list = files.filter(file ->
                            Files.isRegularFile(file) && file.getParent().endsWith(SHARD + "-" + PERIOD))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(list);
            bytes[40] ^= 1;
            Files.write(list, bytes);
        }
        assertThatThrownBy(() -> service.findings(read).join()).hasMessageContaining("ask again soon");
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> service.findings(read).join().equals(sound));
    }

    /** As a child on a new node does, whose parent's node made the index before the file was lost. */
    @Test
    void borrowsTheIndexOfADayThatHasLostAFileButNotForASecondOpinion() throws IOException {
        archive("lost", 1, START_MS - 3 * DAY_MS);
        for (int day = -3; day <= 0; day++) {
            archive("chain", 1, START_MS + day * DAY_MS);
        }
        Recounting.Result expected = result();
        assertThat(expected.duplicates()).isOne();
        String lost = segments.getFirst().attempts().ref().name();
        Path away = Files.move(store.directory().resolve(lost), scratch.resolveSibling("away"));
        Path parents = scratch.resolve(ShardRecount.INDEXES);
        lenders = name -> List.of(
                _ -> {
                    throw new IOException("it has none");
                },
                offset -> offset == 0 ? new byte[5000] : new byte[0],
                offset -> ArchiveFiles.pieceOf(parents.resolve(name), offset, "it")
                        .bytes());

        moveToTheChildsNode();
        assertThat(result()).isEqualTo(expected);
        assertThat(damaged).contains(lost);

        lenders = _ -> List.of();
        moveToTheChildsNode();
        assertThat(result()).as("with no lender any more").isEqualTo(expected);
        assertThatThrownBy(() -> result(true)).hasMessageContaining(lost + " is needed for a second recount");

        Files.move(away, store.directory().resolve(lost));
        moveToTheChildsNode();
        assertThat(result(true)).isEqualTo(expected);
    }

    /** Nothing that the recount may trust says which ids the lost file had. */
    @Test
    @KnownIssue(failsWith = "the recount with no index of a lost file")
    void aLostFileOfOtherIdsStopsNoRecountThoughNoNodeHasItsIndex() throws IOException {
        archive("lost", 1, START_MS - 3 * DAY_MS);
        for (int day = -3; day <= 0; day++) {
            archive("chain", 1, START_MS + day * DAY_MS);
        }
        Files.delete(
                store.directory().resolve(segments.getFirst().attempts().ref().name()));

        assertThat(catchThrowable(this::result))
                .as("the recount with no index of a lost file")
                .isNull();
    }

    private void moveToTheChildsNode() {
        endService();
        startService(() -> new RecountService(
                spec(START_MS - 2000 * DAY_MS, 0),
                new Archives(),
                new Limits(1, 1 << 28, 1 << 28),
                scratch.resolveSibling("child")));
    }

    private Recounting.Result result() {
        return result(false);
    }

    /** Each request waits for the recount, for a while. */
    private Recounting.Result result(boolean ownIndexes) {
        return result(new Recounting.Recount(SHARD, PERIOD, true, ownIndexes));
    }

    private Recounting.Result quickResult() {
        return result(new Recounting.Recount(SHARD, PERIOD, true, false, true));
    }

    private Recounting.Result result(Recounting.Recount request) {
        Recounting.Result result = null;
        while (result == null) {
            result = service.recount(request).join().result();
        }
        return result;
    }

    private void archive(String clickId, long advertiserAndAd, long stampMs) {
        SegmentInfo info = new SegmentInfo(segments.size(), segments.size(), 1, 0, stampMs, stampMs);
        Attempt attempt = new Attempt(clickId, advertiserAndAd, advertiserAndAd, stampMs, MAX_COST, null);
        ArchivedSegment written = new ParquetArchive().write(store, SHARD, new OneAttempt(info, attempt), null);
        segments.add(listed(written, new ParquetArchive().digest(store, written)));
    }

    private static ArchivedSegment listed(ArchivedSegment written, RowsDigest digest) {
        return new ArchivedSegment(
                written.number(),
                written.firstPosition(),
                written.firstStampMs(),
                written.lastStampMs(),
                written.attempts(),
                null,
                digest);
    }

    private record OneAttempt(SegmentInfo info, Attempt attempt) implements RawSegment {
        @Override
        public void scan(Visitor visitor) {
            AttemptRows row = new AttemptRows(AttemptRows.pack(List.of(attempt)));
            row.next();
            visitor.attempt(info.firstPosition(), info.firstStampMs(), row);
        }
    }

    private final class Archives implements LocalArchives {
        @Override
        public CompletableFuture<ArchiveManifest> manifest(ShardId shard, ReadManifest page) {
            if (isWarming.getAsBoolean()) {
                return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "it has stopped"));
            }
            List<ArchivedSegment> wanted = segments.stream()
                    .filter(segment -> segment.lastStampMs() >= page.fromMs() && segment.firstStampMs() < page.toMs())
                    .toList();
            wanted.forEach(segment -> described.add(segment.number()));
            return CompletableFuture.completedFuture(
                    new ArchiveManifest(wanted, List.copyOf(missing), archivedThroughMs, false, null));
        }

        @Override
        public Path file(ShardId shard, String name) {
            onOpen.accept(name);
            return store.directory().resolve(name);
        }

        @Override
        public boolean isOnlyInBuckets(ShardId shard, String name) {
            return offloaded.contains(name);
        }

        @Override
        public List<IndexLenders.Lender> lendersOf(ShardId shard, String indexName) {
            return lenders.apply(indexName);
        }

        @Override
        public void reportDamage(ShardId shard, String name) {
            damaged.add(name);
        }
    }
}
