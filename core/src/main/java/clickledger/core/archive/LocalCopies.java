package clickledger.core.archive;

import clickledger.core.ids.ArchivedRows;
import clickledger.core.ids.RawSegment;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The archive files on this replica's disk. Which ones it has is not replicated and not checkpointed: the folder says.
 * A file stays until another is listed for its segment, so one that this replica reported survives any restart.
 */
final class LocalCopies implements ArchivedRows {
    private final ReplicaContext context;
    private final ArchiveFormat format;
    private final Catalog catalog;
    private final LongFunction<RawSegment> rawSegments;

    /** Other threads read this and then the closed days, in that order, since a segment moves from here to there. */
    private final NavigableMap<Long, ArchivedSegment> held = new ConcurrentSkipListMap<>();

    private final NavigableSet<Long> missing = new TreeSet<>();
    private final Map<Long, Set<String>> looseFiles = new HashMap<>();
    private final Map<Long, CompletableFuture<ArchivedSegment>> writing = new HashMap<>();
    private final Map<ArchivedSegment, CompletableFuture<Done>> copying = new HashMap<>();

    LocalCopies(ReplicaContext context, ArchiveFormat format, Catalog catalog, LongFunction<RawSegment> rawSegments) {
        this.context = context;
        this.format = format;
        this.catalog = catalog;
        this.rawSegments = rawSegments;
        for (String name : context.files().list()) {
            ArchiveNames.segmentOf(name).ifPresent(number -> found(number, name));
        }
        catalog.recent().forEach(this::settle);
    }

    /** Decides whether a listed segment is held, and deletes the files that lost to the listed ones. */
    void settle(ArchivedSegment listed) {
        long number = listed.number();
        List<String> wanted = names(listed);
        Set<String> present = loose(number);
        present.stream().filter(name -> !wanted.contains(name)).forEach(context.files()::delete);
        present.retainAll(wanted);
        if (holds(number) || present.size() == wanted.size()) {
            held.put(number, listed);
            missing.remove(number);
            looseFiles.remove(number);
        } else {
            missing.add(number);
        }
    }

    /** Writes the files of a rolled segment that is not held. */
    CompletableFuture<ArchivedSegment> write(long number) {
        return shared(writing, number, () -> {
            RawSegment rows = rawSegments.apply(number);
            return context.loop()
                    .background(() -> writeUnlessOvertaken(number, rows))
                    .thenApply(written -> {
                        written.files().forEach(file -> arrived(number, file.ref()));
                        return written;
                    });
        });
    }

    /** Another writer's files may be listed and copied meanwhile, and then the raw rows are let go. */
    private ArchivedSegment writeUnlessOvertaken(long number, RawSegment rows) {
        try {
            return format.write(context.files(), context.shard(), rows);
        } catch (RuntimeException e) {
            throw holds(number) ? listedAlready(number) : e;
        }
    }

    /** Copies even files that are here already, since nothing has checked an unlisted file after it was written. */
    CompletableFuture<Done> copy(ArchivedSegment segment, int fromNode) {
        if (holds(segment.number())) {
            return CompletableFuture.failedFuture(listedAlready(segment.number()));
        }
        return shared(copying, segment, () -> {
            CompletableFuture<Done> all = CompletableFuture.completedFuture(Done.DONE);
            for (ArchiveFile file : segment.files()) {
                all = all.thenCompose(_ -> context.fetch(fromNode, file.ref())).thenApply(done -> {
                    arrived(segment.number(), file.ref());
                    return done;
                });
            }
            return all;
        });
    }

    /** The listed segments that are not held. */
    NavigableSet<Long> missing() {
        return missing;
    }

    void forgetClosedDays() {
        held.headMap(catalog.days().endSegment()).clear();
    }

    List<FileRef> files() {
        List<FileRef> files = new ArrayList<>();
        catalog.days().all().forEach(day -> files.add(day.part()));
        held.values().forEach(segment -> segment.files().forEach(file -> files.add(file.ref())));
        return files;
    }

    @Override
    public boolean holds(long segment) {
        return held.containsKey(segment) || segment < catalog.days().endSegment();
    }

    @Override
    public List<Row> attemptsAt(long segment, long[] positions) {
        return format.attemptsAt(context.files(), heldSegment(segment), positions);
    }

    @Override
    public void scan(long segment, RawSegment.Visitor visitor) {
        format.scan(context.files(), heldSegment(segment), visitor);
    }

    @Override
    public Search search(long segment) {
        return format.search(context.files(), heldSegment(segment));
    }

    private ArchivedSegment heldSegment(long number) {
        ArchivedSegment segment = held.get(number);
        if (segment != null) {
            return segment;
        }
        if (number < catalog.days().endSegment()) {
            return catalog.days().segment(number);
        }
        throw new Refusal(Refusal.Code.UNAVAILABLE, "archive segment " + number + " is not on this replica yet");
    }

    private void arrived(long number, FileRef file) {
        found(number, file.name());
        ArchivedSegment listed = catalog.listed(number);
        if (listed != null) {
            settle(listed);
        }
    }

    private void found(long number, String name) {
        if (number >= catalog.days().endSegment()) {
            loose(number).add(name);
        }
    }

    Refusal listedAlready(long number) {
        return new Refusal(Refusal.Code.CONFLICT, context.shard() + " has listed segment " + number + " already");
    }

    private Set<String> loose(long number) {
        return looseFiles.computeIfAbsent(number, _ -> new TreeSet<>());
    }

    private static List<String> names(ArchivedSegment segment) {
        return segment.files().stream().map(file -> file.ref().name()).toList();
    }

    /** Joins the work that is under way for the key, or starts it. */
    private static <K, T> CompletableFuture<T> shared(
            Map<K, CompletableFuture<T>> running, K key, Supplier<CompletableFuture<T>> start) {
        CompletableFuture<T> work = running.get(key);
        if (work == null) {
            CompletableFuture<T> started = start.get();
            running.put(key, started);
            started.whenComplete((_, _) -> running.remove(key));
            return started;
        }
        return work;
    }
}
