package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.FileRef;
import clickledger.core.model.Ancestry;
import clickledger.core.model.Birth;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A click replica's archive: the replicated manifest, the files on this disk, and the work that gets from a rolled
 * segment to a listed one. Call it on the loop. It owns the files that {@link ArchiveNames} names.
 */
public final class Archive {
    /** What the archive needs of the replica around it. None of it is called before the constructor returns. */
    public interface Owner {
        /** A rolled segment that {@link #rows} doesn't hold. */
        RawSegment segment(long number);

        /** The stamp of the open segment's first row, or the shard's present stamp if that segment is empty. */
        long rolledThroughMs();

        /** Those of its {@link Ancestry}. */
        default List<Birth> births() {
            return List.of();
        }

        /** Proposes an entry that, on every replica, calls {@link #apply}. */
        CompletableFuture<?> propose(Listing listing);

        /** One that sees no rolls can't tell to which day a carried file belongs. It takes days from checkpoints instead. */
        default boolean closesDays() {
            return true;
        }
    }

    private static final int MAX_UNLISTED_SEGMENTS = 32;

    /** Writes that are under way can roll a few segments past that limit. */
    private static final int MAX_REPEATED_SEGMENTS = 2 * MAX_UNLISTED_SEGMENTS;

    private static final int MANIFEST_PAGE_SEGMENTS = 4096;
    private static final long ROLL_POLL_MS = 20;
    private static final int ROLL_POLLS = 100;

    private final ReplicaContext context;
    private final Owner owner;
    private final Catalog catalog;
    private final LocalCopies copies;
    private final LogDigests digests;
    private final SegmentChecks checks;
    private final SegmentFetcher fetcher;
    private final RecountEvidence carried;
    private final DayCloser dayCloser;
    private final long listedAtStart;

    /** Listed before this replica served, and not here then. Later ones are a moment late on a sound replica too. */
    private final Queue<ArchivedSegment> owed = new ConcurrentLinkedQueue<>();

    private @Nullable Lister lister;

    /** Whether the log has shown that it has the listings which the checkpoint had. */
    private boolean logHasListings;

    public Archive(ReplicaContext context, ArchiveFormat format, ArchiveState state, Owner owner) {
        this.context = context;
        this.owner = owner;
        catalog = new Catalog(context, state);
        listedAtStart = catalog.listedCount();
        copies = new LocalCopies(context, format, catalog, owner::segment);
        digests = new LogDigests(catalog.rolledCount(), copies.unsettled());
        checks = new SegmentChecks(
                context, format, catalog, copies, digests, context.loop().elapsedMs());
        carried = new RecountEvidence(context, state, this::closeDayIfDue);
        dayCloser = new DayCloser(
                context, catalog, copies, carried, () -> owner.closesDays() ? archivedThroughMs() : Long.MIN_VALUE);
        fetcher = new SegmentFetcher(context, catalog, copies, dayCloser::closeIfDue);
        fetcher.wake();
    }

    /** Call it while applying the entry that rolled the segment. */
    public void rolled(SegmentInfo segment) {
        catalog.rolled(segment);
        digests.roll();
        wakeLister();
    }

    public void apply(Listing listing) {
        for (ArchivedSegment segment : listing.segments()) {
            logHasListings |= segment.number() >= listedAtStart - 1;
            if (catalog.list(segment)) {
                copies.settle(segment);
                if (!copies.holdsListed(segment.number())
                        && !context.shards().servingNodes(context.shard()).contains(context.node())) {
                    owed.add(segment);
                }
            }
        }
        digests.forgetBefore(catalog.listedCount());
        fetcher.wake();
        context.loop().execute(dayCloser::closeIfDue);
        wakeLister();
    }

    /** For a replica that only stores, and so learns of each roll from its listing. */
    public void applyWithoutRows(Listing listing) {
        for (ArchivedSegment segment : listing.segments()) {
            if (segment.number() == catalog.rolledCount()) {
                rolled(segment.info());
            }
        }
        apply(listing);
    }

    /** For such a replica, once it has stored another's checkpoint. */
    public void follow(ArchiveState confirmed) {
        for (ArchivedSegment segment : confirmed.listed()) {
            if (segment.number() >= catalog.days().endSegment() && !segment.equals(catalog.listed(segment.number()))) {
                throw new IllegalStateException("the other replicas list segment " + segment.number() + " otherwise");
            }
        }
        confirmed.days().stream()
                .filter(day -> day.endSegment() > catalog.days().endSegment())
                .forEach(dayCloser::close);
        confirmed.days().stream().findFirst().ifPresent(oldest -> catalog.days().dropThrough(oldest.period()));
    }

    /** Whether a segment's file is listed, and on this disk. For any thread. */
    public boolean holds(FileRef file) {
        return copies.holdsListed(file);
    }

    /** Whether a replica that only stores can {@link #handle} the request. */
    public static boolean needsNoRows(Request<?> request) {
        return request instanceof ReadManifest
                || request instanceof CopySegment
                || request instanceof RecountEvidence.Copy;
    }

    /** The host deletes their files once it has stored a checkpoint without them. */
    public void apply(DropInherited entry, Birth own) {
        catalog.days().dropThrough(entry.throughPeriod(context.spec().calendar(), own.stampMs()));
    }

    public void apply(RecountEvidence.Kept entry) {
        carried.apply(entry, catalog.rolledCount());
    }

    /** For any thread. */
    public boolean awaitsCarriedFiles() {
        return carried.isAwaiting();
    }

    /** For any thread. */
    public List<String> overdueCarriedFiles() {
        owed.removeIf(segment -> copies.holdsListed(segment.number()));
        return Stream.concat(
                        carried.overdue().stream(),
                        owed.stream()
                                .flatMap(segment -> segment.files().stream())
                                .map(file -> file.ref().name()))
                .toList();
    }

    public void leadershipChanged(boolean leading) {
        if (lister != null) {
            lister.stop();
        }
        lister = leading ? new Lister(context, catalog, listing -> owner.propose(withRepeats(listing))) : null;
        wakeLister();
    }

    /** Answers the archive's own requests, on leader and followers alike, and refuses any other as invalid. */
    public CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case ReadManifest read -> manifest(read);
            case WriteSegment(long number) -> onceRolled(number, ROLL_POLLS, () -> copies.write(number));
            case CheckSegment(ArchivedSegment segment) ->
                onceRolled(segment.number(), ROLL_POLLS, () -> checks.check(segment));
            case CopySegment(ArchivedSegment segment, int fromNode) ->
                checks.requireNoSoundRival(segment).thenCompose(_ -> copies.copy(segment, fromNode));
            case RecountEvidence.Keep keep -> carried.keep(keep);
            case RecountEvidence.Copy copy -> carried.copy(copy);
            case RecountEvidence.AskKept ask -> carried.areKept(ask, catalog.days());
            default ->
                refuse(
                        Refusal.Code.INVALID,
                        "doesn't know the request " + request.getClass().getName());
        };
    }

    /** Tell it of every row that an entry stores. */
    public LogDigests digests() {
        return digests;
    }

    public ArchivedRows rows() {
        return copies;
    }

    /** Every row stamped before this time is in a listed file. */
    public long archivedThroughMs() {
        return catalog.firstUnlistedStampMs(owner.rolledThroughMs());
    }

    public long unlistedSegments() {
        return catalog.rolledCount() - catalog.listedCount();
    }

    /** Whether the leader must refuse writes until the archive has caught up. */
    public boolean backlogged() {
        return unlistedSegments() > MAX_UNLISTED_SEGMENTS;
    }

    /**
     * For a checkpoint: the segments that are rolled by now, once they are all listed and on this disk. Until then the
     * log has their only durable copy. The state thus runs ahead of the checkpoint's entry by some committed listings,
     * which a replay takes for repeats.
     */
    public CompletableFuture<ArchiveState> stateOnceHeld() {
        // An idle shard lists nothing, but it still takes checkpoints.
        context.loop().execute(dayCloser::closeIfDue);
        List<ArchiveState.Day> days = catalog.days().all();
        List<CompletableFuture<ArchivedSegment>> segments = LongStream.range(
                        catalog.days().endSegment(), catalog.rolledCount())
                .mapToObj(this::whenSafeToName)
                .toList();
        return CompletableFuture.allOf(segments.toArray(CompletableFuture<?>[]::new))
                .thenCombine(
                        carried.onceHeld(),
                        (_, files) -> new ArchiveState(
                                days,
                                segments.stream().map(CompletableFuture::join).toList(),
                                files.isEmpty() ? null : files));
    }

    /** A file that the last checkpoint named may be lost for good. Waiting for it would only keep the log from being trimmed. */
    private CompletableFuture<ArchivedSegment> whenSafeToName(long number) {
        return number < listedAtStart
                ? CompletableFuture.completedFuture(Objects.requireNonNull(catalog.listed(number)))
                : copies.whenHeld(number);
    }

    /** A checkpoint runs ahead of its entry by some listings. If a fork took those from the log, the other replicas could list no more. */
    private Listing withRepeats(Listing listing) {
        if (logHasListings) {
            return listing;
        }
        Stream<ArchivedSegment> repeats = LongStream.range(
                        Math.max(catalog.days().endSegment(), listedAtStart - MAX_REPEATED_SEGMENTS), listedAtStart)
                .mapToObj(number -> Objects.requireNonNull(catalog.listed(number)));
        return new Listing(Stream.concat(repeats, listing.segments().stream()).toList());
    }

    private void closeDayIfDue() {
        dayCloser.closeIfDue();
    }

    /** Later, so that nothing is sent or proposed from within the apply of an entry. */
    private void wakeLister() {
        if (lister != null) {
            context.loop().execute(lister::advance);
        }
    }

    private CompletableFuture<ArchiveManifest> manifest(ReadManifest read) {
        ArchiveState state = catalog.state();
        Set<Long> lacking = Set.copyOf(copies.missing());
        long throughMs = archivedThroughMs();
        List<Birth> births = owner.births();
        return context.loop().query(() -> {
            List<ArchivedSegment> segments = Stream.concat(
                            catalog.days().near(read, state.days()), state.listed().stream())
                    .filter(read::wants)
                    .limit(MANIFEST_PAGE_SEGMENTS)
                    .toList();
            List<Long> missing = segments.stream()
                    .map(ArchivedSegment::number)
                    .filter(lacking::contains)
                    .toList();
            return new ArchiveManifest(
                    segments,
                    missing,
                    throughMs,
                    segments.size() == MANIFEST_PAGE_SEGMENTS,
                    births.isEmpty() ? null : births);
        });
    }

    /** A follower learns of the roll a little after the leader, who may ask it at once. */
    private CompletableFuture<ArchivedSegment> onceRolled(
            long number, int pollsLeft, Supplier<CompletableFuture<ArchivedSegment>> work) {
        if (number < catalog.listedCount()) {
            return CompletableFuture.failedFuture(copies.listedAlready(number));
        }
        if (number < catalog.rolledCount()) {
            return work.get();
        }
        if (pollsLeft == 0) {
            return refuse(Refusal.Code.UNAVAILABLE, "has not reached segment " + number + " on this replica");
        }
        CompletableFuture<Integer> later = new CompletableFuture<>();
        context.loop().schedule(ROLL_POLL_MS, () -> later.complete(pollsLeft - 1));
        return later.thenCompose(left -> onceRolled(number, left, work));
    }

    private <T> CompletableFuture<T> refuse(Refusal.Code code, String problem) {
        return CompletableFuture.failedFuture(new Refusal(code, context.shard() + " " + problem));
    }
}
