package clickledger.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ByteWriter;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveFormat;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.io.Sha256;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import clickledger.testkit.MiswritingArchive;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The way from a rolled segment to a listed one, on three simulated nodes, one situation at a time. */
class ArchiveProtocolTest {
    private static final long START_MS = 1_799_150_400_000L;
    private static final ShardId SHARD = ShardId.click(0);
    private static final int SEGMENT_ROWS = 4;
    private static final ReadManifest WHOLE = new ReadManifest(Long.MIN_VALUE, Long.MAX_VALUE);

    private final Scheduler scheduler = new Scheduler(1);
    private final Set<Integer> cannotFetch = new HashSet<>();
    private final Set<Integer> cannotWrite = new HashSet<>();
    private final List<Integer> writers = new ArrayList<>();
    private final List<Integer> restarted = new ArrayList<>();
    private final List<Integer> checkers = new ArrayList<>();
    private int wrongWrites;
    private byte[] digestToSpoil = {};
    private boolean stopsAreExpected;
    private boolean eachWriteDiffers;
    private boolean memoryLasts;
    private boolean firstCheckerHangs;
    private boolean backgroundIsPrompt;
    private CompletableFuture<?> backgroundResumes = CompletableFuture.completedFuture(null);
    private Integer hungChecker;
    private int clicks;
    private final World world = new World(scheduler, spec(), 3, this::open);
    private final Inspector inspector = new Inspector(world);

    @Test
    void eachSegmentIsWrittenOnceAndByTheLeader() {
        // Slowly, since a node that is short of memory writes its own copy when the archive falls behind.
        for (int segment = 0; segment < 6; segment++) {
            fill(1);
            scheduler.runFor(500);
        }

        assertEveryNodeHoldsExactlyTheListedFiles(6);
        assertThat(writers).hasSize(6).containsOnly(leader().id());
    }

    @Test
    void aBurstOfSegmentsIsWrittenOnceIfMemoryLasts() {
        memoryLasts = true;
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);
        fill(6);

        assertEveryNodeHoldsExactlyTheListedFiles(6);
        assertThat(writers).hasSize(6).containsOnly(leader().id());
    }

    @Test
    void aLeaderThatWritesSegmentsToFreeMemoryDoesNotWriteThemAgain() {
        SimulatedNode leader = leader();
        backgroundResumes = new CompletableFuture<>();
        fill(12);
        assertThat(writers).as("with no background, so on the loop").contains(leader.id());
        backgroundResumes.complete(null);

        assertEveryNodeHoldsExactlyTheListedFiles(12);
        assertThat(writers).filteredOn(node -> node == leader.id()).hasSize(12);
    }

    @Test
    void filesThatWereWrittenToFreeMemoryAreStillChecked() {
        world.group(SHARD).members().forEach(member -> inspector.await(SHARD, member, WHOLE, _ -> true));
        stopsAreExpected = true;
        wrongWrites = 3;
        backgroundResumes = new CompletableFuture<>();
        fill(12);
        backgroundResumes.complete(null);

        assertEveryNodeHoldsExactlyTheListedFiles(12);
        assertEveryClickCostsOne();
        assertThat(restarted).isNotEmpty();
    }

    @Test
    void aLeaderThatCannotWriteHasAnotherNodeDoItAndCopiesTheFile() {
        SimulatedNode leader = leader();
        cannotWrite.add(leader.id());
        fill(1);

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertThat(leader()).isSameAs(leader);
        assertThat(writers).startsWith(leader.id()).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void anIdleShardIsArchivedThroughThePresent() {
        scheduler.runFor(10_000);

        ArchiveManifest manifest = inspector.ask(SHARD, WHOLE);
        assertThat(manifest.segments()).isEmpty();
        assertThat(manifest.archivedThroughMs()).isBetween(world.wallClockMs() - 2000, world.wallClockMs());
    }

    @Test
    void nothingIsListedWhileNoCopySucceeds() {
        cannotFetch.addAll(List.of(1, 2, 3));
        long stampMs = inspector.ask(SHARD, segmentOfClicks()).stampMs();
        scheduler.runFor(30_000);

        assertThat(inspector.ask(SHARD, WHOLE))
                .isEqualTo(new ArchiveManifest(List.of(), List.of(), stampMs, false, null));
    }

    @Test
    void theLogIsKeptUntilTheRowsAreListedAndHeld() {
        cannotFetch.addAll(List.of(1, 2, 3));
        fill(2);
        scheduler.runFor(5000);
        assertThat(world.group(SHARD).members())
                .allMatch(member -> member.disk().checkpoint() == null);

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);
        cannotFetch.clear();

        assertEveryNodeHoldsExactlyTheListedFiles(2);
        assertThat(world.group(SHARD).members())
                .allMatch(member -> member.disk().checkpoint() != null);
    }

    @Test
    void aReplicaThatCannotCopyWritesTheListedFileItself() {
        cannotFetch.add(3);
        fill(3);

        assertEveryNodeHoldsExactlyTheListedFiles(3);
        assertThat(writers).filteredOn(node -> node == 3).hasSize(3);
    }

    @Test
    void pagesOfUuidsPassTheCheckAndAreWrittenAgainAlike() {
        SplittableRandom random = new SplittableRandom(1);
        List<Attempt> attempts = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
                .limit(600)
                .map(id -> new Attempt(id.toString(), 1, 1, START_MS, 1, "pub-" + random.nextInt(9)))
                .toList();
        cannotFetch.add(leader().id() % 3 + 1);

        inspector.ask(SHARD, new StoreAttempts(AttemptRows.pack(attempts), attempts.size()));

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        ArchivedSegment listed = inspector.ask(SHARD, WHOLE).segments().getFirst();
        for (SimulatedMember member : world.group(SHARD).members()) {
            assertThat(IntStream.range(0, attempts.size())
                            .mapToObj(row -> new ParquetArchive()
                                    .open(member.disk().files(), listed)
                                    .attemptAt(row)
                                    .attempt()))
                    .isEqualTo(attempts);
        }
    }

    @Test
    void ofCompetingWritersOnlyTheListedOnesFileRemains() {
        eachWriteDiffers = true;
        cannotFetch.addAll(List.of(1, 2, 3));
        fill(1);
        scheduler.runUntil(() -> Set.copyOf(writers).size() == 3, 10_000);
        assertThat(writers).contains(1, 2, 3);
        cannotFetch.clear();

        assertEveryNodeHoldsExactlyTheListedFiles(1);
    }

    @Test
    void aListedFileSurvivesARestartBeforeAnyCheckpointNamesIt() {
        fill(1);
        assertEveryNodeHoldsExactlyTheListedFiles(1);
        cannotFetch.addAll(List.of(1, 2, 3));

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertThat(writers).hasSize(1);
    }

    @Test
    void anotherNodeWritesWhenTheWriterDies() {
        world.group(SHARD).members().forEach(member -> inspector.await(SHARD, member, WHOLE, _ -> true));

        archiveThoughTheWriterDies();

        assertThat(writers).hasSize(2);
    }

    /** A replica that has yet to serve refuses to copy, and the next try is another writer's. */
    @Test
    void eachNodeWritesAtMostOnceWhenTheWriterDiesBeforeTheOthersServe() {
        archiveThoughTheWriterDies();

        assertThat(writers).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    @Test
    void aLongBacklogRefusesClicksUntilItIsListed() {
        cannotFetch.addAll(List.of(1, 2, 3));
        fill(33);

        CompletableFuture<Stored> refused = world.outside().callLeader(SHARD, segmentOfClicks(), 1000);
        scheduler.runFor(1000);
        assertThat(Refusal.of(refused.exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);

        cannotFetch.clear();
        fill(1);
        assertEveryNodeHoldsExactlyTheListedFiles(34);
    }

    @Test
    void aCheckThatHangsIsAlsoAskedOfAnotherNode() {
        firstCheckerHangs = true;
        backgroundIsPrompt = true;
        fill(1);
        scheduler.runFor(3000);

        assertThat(hungChecker).isNotNull();
        assertThat(inspector.ask(SHARD, WHOLE).segments()).hasSize(1);
        assertThat(checkers).hasSize(1).doesNotContainAnyElementsOf(writers);
    }

    @Test
    void eachSegmentIsCheckedOnceAndNotByItsWriter() {
        fill(1);

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertThat(checkers).hasSize(1).doesNotContainAnyElementsOf(writers);
    }

    @Test
    void aWrongRowIsCaughtAndItsWriterStartsAgainFromTheLog() {
        // Until the others serve, no copy succeeds, and the wrong file would be passed over without a check.
        world.group(SHARD).members().forEach(member -> inspector.await(SHARD, member, WHOLE, _ -> true));
        SimulatedNode first = leader();
        stopsAreExpected = true;
        wrongWrites = 1;
        fill(1);

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertEveryClickCostsOne();
        assertThat(restarted).containsExactly(first.id());
    }

    @Test
    void theLogIsKeptWhileEveryWriterIsWrong() {
        stopsAreExpected = true;
        wrongWrites = Integer.MAX_VALUE;
        fill(1);
        scheduler.runFor(60_000);
        assertThat(inspector.ask(SHARD, WHOLE).segments()).isEmpty();
        assertThat(world.group(SHARD).members())
                .allMatch(member -> member.disk().checkpoint() == null);
        assertThat(restarted).as("each node at once, and then twice a minute").hasSizeLessThanOrEqualTo(9);

        wrongWrites = 0;
        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertEveryClickCostsOne();
    }

    @Test
    void aWrongDigestInTheLogIsOutgrown() {
        StoreAttempts segment = segmentOfClicks();
        ByteWriter logged = new ByteWriter(16);
        logged.writeSigned(EntryDigest.of(new AttemptRows(segment.rows())).sum());
        stopsAreExpected = true;
        digestToSpoil = logged.toArray();
        inspector.ask(SHARD, segment);

        assertEveryNodeHoldsExactlyTheListedFiles(1);
        assertEveryClickCostsOne();
        assertThat(restarted).isNotEmpty();
    }

    @Test
    void aCarriedFileIsKeptOnlyOnceAMajorityHasIt() {
        SimulatedMember writer = world.group(SHARD).on(leader().id() % 3 + 1);
        FileRef file = carriedBy(writer);
        world.nodes().forEach(node -> cannotFetch.add(node.id()));

        CompletableFuture<?> kept = world.outside().callLeader(SHARD, keep(file, writer), 5000);
        scheduler.runFor(6000);

        assertThat(kept).isCompletedExceptionally();
    }

    @Test
    void aCarriedFileReachesTheCheckpointOfEveryReplica() {
        SimulatedMember writer = world.group(SHARD).on(leader().id() % 3 + 1);
        SimulatedMember late = world.group(SHARD).on(writer.node().id() % 3 + 1);
        FileRef file = carriedBy(writer);
        cannotFetch.add(late.node().id());
        inspector.ask(SHARD, keep(file, writer));
        inspector.ask(SHARD, keep(file, writer));
        fill(1);
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::start);
        cannotFetch.clear();

        List<SimulatedMember> members = world.group(SHARD).members();
        assertThat(scheduler.runUntil(() -> members.stream().allMatch(member -> names(member, file)), 60_000))
                .isTrue();
        assertThat(members).allMatch(member -> member.disk().has(file));
    }

    /** An operator who saw it serve could take the next holder's disk away, and the log can't give the file again. */
    @Test
    void aReplicaThatStartsServesOnlyOnceItHasTheCarriedFiles() {
        SimulatedMember writer = world.group(SHARD).on(leader().id() % 3 + 1);
        SimulatedMember late = world.group(SHARD).on(writer.node().id() % 3 + 1);
        FileRef file = carriedBy(writer);
        cannotFetch.add(late.node().id());
        inspector.ask(SHARD, keep(file, writer));

        late.node().crash();
        late.node().start();
        assertThat(scheduler.runUntil(late::serving, 20_000)).isFalse();

        cannotFetch.clear();
        assertThat(scheduler.runUntil(late::serving, 20_000)).isTrue();
        assertThat(late.disk().has(file)).isTrue();
    }

    @Test
    void aReplicaThatHasStoppedWaitingForACarriedFileNamesItAndGetsItLater() {
        SimulatedMember writer = world.group(SHARD).on(leader().id() % 3 + 1);
        SimulatedMember late = world.group(SHARD).on(writer.node().id() % 3 + 1);
        FileRef file = carriedBy(writer);
        cannotFetch.add(late.node().id());
        inspector.ask(SHARD, keep(file, writer));
        late.node().expectDamagedFiles();
        late.node().crash();
        late.node().start();

        assertThat(scheduler.runUntil(late::serving, 700_000)).isTrue();
        assertThat(late.node().report().damagedFiles()).containsExactly(SHARD + "/" + file.name());

        cannotFetch.clear();
        assertThat(scheduler.runUntil(() -> DiskFaults.isHealthy(late.node()), 20_000))
                .isTrue();
        assertThat(late.disk().has(file)).isTrue();
    }

    @Test
    void aReplicaThatMovesAwayKeepsItsCarriedFilesUntilItsSuccessorHasThem() {
        Scheduler time = new Scheduler(1);
        World four = new World(time, spec(), 4, Product.withRoster(this::open, World.founding(spec(), 4)));
        Inspector asking = new Inspector(four);
        List<SimulatedMember> members = four.group(SHARD).members();
        SimulatedMember leaving = members.getFirst();
        SimulatedMember successor = four.nodes().stream()
                .map(node -> four.group(SHARD).on(node.id()))
                .filter(member -> !members.contains(member))
                .findAny()
                .orElseThrow();
        FileRef file = carriedBy(leaving);
        asking.ask(SHARD, keep(file, leaving));
        cannotFetch.add(successor.node().id());

        asking.ask(ShardId.CONTROL, new RosterChange.Assign(leaving.node().id(), Roster.Duty.DRAINED));
        assertThat(time.runUntil(() -> !leaving.disk().has(file), 90_000)).isFalse();

        cannotFetch.clear();
        assertThat(time.runUntil(() -> !leaving.disk().has(file), 90_000)).isTrue();
        assertThat(successor.disk().has(file)).isTrue();
    }

    private void archiveThoughTheWriterDies() {
        SimulatedNode first = leader();
        first.crashWhen(step -> step.contains("wrote attempts-"));
        fill(1);

        inspector.await(SHARD, WHOLE, manifest -> manifest.segments().size() == 1);
        assertThat(first.running()).isFalse();
        assertThat(writers).startsWith(first.id());
    }

    private static boolean names(SimulatedMember member, FileRef file) {
        Checkpoint checkpoint = member.disk().checkpoint();
        return checkpoint != null && checkpoint.files().contains(file);
    }

    private static FileRef carriedBy(SimulatedMember member) {
        return member.disk().put(ArchiveNames.ofCarried("attempts", SHARD, 20_000, "0".repeat(64)), new byte[] {1, 2});
    }

    private static RecountEvidence.Keep keep(FileRef file, SimulatedMember from) {
        return new RecountEvidence.Keep(List.of(file), from.node().id());
    }

    private byte[] spoilDigest(byte[] entry) {
        int at = new String(entry, ISO_8859_1).indexOf(new String(digestToSpoil, ISO_8859_1));
        if (at > 0) {
            entry[at] ^= 2;
        }
        return entry;
    }

    private void assertEveryClickCostsOne() {
        ArchivedSegment listed = inspector.ask(SHARD, WHOLE).segments().getFirst();
        for (SimulatedMember member : world.group(SHARD).members()) {
            ArchivedRows.Reader rows = new ParquetArchive().open(member.disk().files(), listed);
            assertThat(IntStream.range(0, SEGMENT_ROWS)
                            .mapToLong(row -> rows.clickAt(row).costMicros()))
                    .containsOnly(1L);
        }
    }

    private SimulatedNode leader() {
        List<SimulatedMember> members = world.group(SHARD).members();
        scheduler.runUntil(() -> members.stream().anyMatch(SimulatedMember::believesItLeads), 10_000);
        return members.stream()
                .filter(SimulatedMember::believesItLeads)
                .findFirst()
                .orElseThrow()
                .node();
    }

    private void fill(int segments) {
        for (int i = 0; i < segments; i++) {
            inspector.ask(SHARD, segmentOfClicks());
        }
    }

    private StoreAttempts segmentOfClicks() {
        List<Attempt> attempts = IntStream.range(0, SEGMENT_ROWS)
                .mapToObj(_ -> new Attempt("c" + clicks++, 1, 1, START_MS, 1, null))
                .toList();
        return new StoreAttempts(AttemptRows.pack(attempts), SEGMENT_ROWS);
    }

    private void assertEveryNodeHoldsExactlyTheListedFiles(int segments) {
        for (SimulatedMember member : world.group(SHARD).members()) {
            ArchiveManifest manifest = inspector.await(
                    SHARD,
                    member,
                    WHOLE,
                    found -> found.segments().size() == segments
                            && found.missing().isEmpty());
            scheduler.runFor(3000);
            List<ArchiveFile> listed =
                    manifest.segments().stream().map(ArchivedSegment::attempts).toList();
            assertThat(listed).allMatch(file -> member.disk().has(file.ref()));
            assertThat(member.disk().files().list())
                    .filteredOn(name -> name.endsWith(".parquet"))
                    .hasSize(segments);
        }
    }

    private Replica open(ReplicaContext context, Checkpoint checkpoint) {
        ArchiveFormat miswriting =
                new MiswritingArchive(new ParquetArchive(), () -> wrongWrites > 0 && wrongWrites-- > 0);
        ArchiveFormat checking = Interposer.wrap(ArchiveFormat.class, miswriting, "digest", (store, digest) -> {
            checkers.add(context.node());
            return digest.apply(store);
        });
        ArchiveFormat format = Interposer.wrap(ArchiveFormat.class, checking, "write", (store, write) -> {
            writers.add(context.node());
            if (cannotWrite.contains(context.node())) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "no writing");
            }
            return eachWriteDiffers ? unrepeatable((FileStore) store, write) : write.apply(store);
        });
        ReplicaContext flaky = Interposer.wrap(
                ReplicaContext.class,
                restartingOnStop(promptIfAsked(context)),
                "fetch",
                (from, fetch) -> cannotFetch.contains(context.node())
                        ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no copying"))
                        : fetch.apply(from));
        Replica.Factory replicas = memoryLasts && context.shard().equals(SHARD)
                ? Product.clicks(Product.ROOMY_NODE, format)
                : Product.replicas(format);
        ReplicaContext spoiling = Interposer.wrap(
                ReplicaContext.class, flaky, "propose", (entry, propose) -> propose.apply(spoilDigest((byte[]) entry)));
        return Interposer.wrap(Replica.class, replicas.open(spoiling, checkpoint), "handle", (request, handle) -> {
            if (firstCheckerHangs && request.getClass().getSimpleName().equals("CheckSegment")) {
                hungChecker = hungChecker == null ? context.node() : hungChecker;
                if (hungChecker == context.node()) {
                    return new CompletableFuture<>();
                }
            }
            return handle.apply(request);
        });
    }

    /** The simulation lets one piece of background work in twenty take up to 2 s, which would hide a timer's length. */
    private ReplicaContext promptIfAsked(ReplicaContext context) {
        Loop loop = Interposer.wrapBackground(context.loop(), (work, background) -> {
            if (!backgroundResumes.isDone()) {
                return backgroundResumes.thenCompose(_ -> (CompletableFuture<?>) background.apply(work));
            }
            if (!backgroundIsPrompt) {
                return background.apply(work);
            }
            FutureTask<?> task = new FutureTask<>((Callable<?>) work);
            return CompletableFuture.runAsync(task, context.loop()).thenApply(_ -> task.resultNow());
        });
        return Interposer.wrap(ReplicaContext.class, context, "loop", (_, _) -> loop);
    }

    /** The simulation takes a replica that stops itself for a bug, unless a test expects it. */
    private ReplicaContext restartingOnStop(ReplicaContext context) {
        Loop loop = Interposer.wrap(Loop.class, context.loop(), "orStop", (work, orStop) -> {
            if (!stopsAreExpected || !((CompletableFuture<?>) work).isCompletedExceptionally()) {
                return orStop.apply(work);
            }
            restarted.add(context.node());
            SimulatedNode node = world.nodes().get(context.node() - 1);
            scheduler.after(0, () -> {
                node.crash();
                node.start();
            });
            return null;
        });
        return Interposer.wrap(ReplicaContext.class, context, "loop", (_, _) -> loop);
    }

    /** Segment 0 as a node with another version of the compressor might write it: never the same bytes twice. */
    private ArchivedSegment unrepeatable(FileStore store, Function<Object, Object> write) {
        FileStore aside = new MemoryFileStore();
        ArchiveFile plain = ((ArchivedSegment) write.apply(aside)).attempts();
        byte[] bytes = new byte[(int) plain.ref().sizeBytes()];
        aside.read(plain.ref().name(), 0, bytes, 0, bytes.length);
        // Nothing points at what lies just before the footer.
        int footer = bytes.length
                - 8
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        List<byte[]> parts = List.of(
                Arrays.copyOf(bytes, footer),
                new byte[writers.size()],
                Arrays.copyOfRange(bytes, footer, bytes.length));
        String hash = Sha256.hex(parts);
        long stampMs = new ParquetArchive()
                .open(aside, new ArchivedSegment(0, 0, 0, 0, plain, null))
                .stampAt(0);
        try (FileStore.Sink sink = store.create(ArchiveNames.of("attempts", SHARD, 0, hash))) {
            parts.forEach(sink::write);
            ArchiveFile file = new ArchiveFile(sink.finish(), hash, SEGMENT_ROWS, START_MS, START_MS);
            return new ArchivedSegment(0, 0, stampMs, stampMs, file, null);
        }
    }

    private static ClusterSpec spec() {
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, START_MS);
        return new ClusterSpec(
                "test", START_MS, false, calendar, "USD", 2, 1, 1, ClusterSpec.Salting.HOT, 1, SEGMENT_ROWS);
    }
}
