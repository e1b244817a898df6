package clickledger.core.clicks.archive;

import clickledger.core.clicks.archive.ArchiveState.Carried;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each {@link CarriedFile} as long as the archive. A recount leaves it in one replica's folder. The leader has a
 * majority copy it and then logs it, and the other replicas fetch it when they apply that. Call it on the loop.
 */
public final class RecountEvidence {
    /** Asks the leader to make files of one replica part of the archive. It is safe to repeat. */
    @Format(value = "archive.keep-carried", since = 1)
    public record Keep(List<FileRef> files, int fromNode) implements Request<Done> {}

    /** The files are on the replica's disk when it answers. */
    @Format(value = "archive.copy-carried", since = 1)
    record Copy(List<FileRef> files, int fromNode) implements Request<Done> {}

    /**
     * Whether the archive names the files that a period's seal carries. With {@code current}, only the leader answers, after a
     * read barrier.
     */
    @Format(value = "archive.ask-carried", since = 2)
    public record AskKept(int period, List<FileRef> files, boolean current) implements Request<IsKept> {}

    @Format(value = "archive.is-carried", since = 2)
    public record IsKept(boolean kept) {}

    /** The log entry. A majority of the voters holds the files. */
    @Format(value = "click.log.carried", since = 1)
    public record Kept(List<FileRef> files) {}

    private static final Logger LOG = LoggerFactory.getLogger(RecountEvidence.class);
    private static final long COPY_TIMEOUT_MS = 8000;
    private static final long PAUSE_MS = 500;

    /** A file may be lost for good. Waiting longer would only keep the log from being trimmed. */
    private static final long PATIENCE_MS = 600_000;

    /** After so many failed tries, operators are told. */
    private static final int TRIES_UNTIL_OVERDUE = 20;

    private final ReplicaContext context;
    private final Runnable afterEach;

    /** Those that no day's part names yet. */
    private final List<Carried> listed;

    private final Set<FileRef> held = new HashSet<>();
    private final Map<FileRef, CompletableFuture<Done>> copying = new HashMap<>();
    private final Map<FileRef, CompletableFuture<Done>> awaited = new ConcurrentHashMap<>();

    private final Set<FileRef> overdue = ConcurrentHashMap.newKeySet();

    /** @param afterEach runs whenever a listed file has arrived */
    RecountEvidence(ReplicaContext context, ArchiveState state, Runnable afterEach) {
        this.context = context;
        this.afterEach = afterEach;
        listed = new ArrayList<>(state.carriedOrNone());
        listed.forEach(carried -> held.add(carried.file()));
    }

    CompletableFuture<Done> keep(Keep request) {
        Copy copy = new Copy(request.files(), request.fromNode());
        return Majority.of(context, node -> context.shards().callReplica(node, context.shard(), copy, COPY_TIMEOUT_MS))
                .thenCompose(_ -> context.log(new Kept(request.files())))
                .thenApply(_ -> Done.DONE);
    }

    CompletableFuture<Done> copy(Copy request) {
        return Futures.each(request.files(), file -> copy(file, request.fromNode()))
                .thenApply(_ -> Done.DONE);
    }

    /** The files were logged after their period's cut, so only the parts of later days can name them. */
    CompletableFuture<IsKept> areKept(AskKept request, Days closed) {
        CompletableFuture<?> current =
                request.current() ? context.readBarrier() : CompletableFuture.completedFuture(Done.DONE);
        return current.thenCompose(_ -> {
            Set<FileRef> sought = new HashSet<>(request.files());
            listed.forEach(carried -> sought.remove(carried.file()));
            List<ArchiveState.Day> days = closed.all();
            return context.loop().query(() -> {
                for (ArchiveState.Day day : days) {
                    if (day.period() > request.period() && !sought.isEmpty()) {
                        CheckpointPart.namedBy(context.files(), day.part()).forEach(sought::remove);
                    }
                }
                return new IsKept(sought.isEmpty());
            });
        });
    }

    void apply(Kept entry, long openSegment) {
        for (FileRef file : entry.files()) {
            Carried carried = new Carried(openSegment, file);
            if (!listed.contains(carried)) {
                listed.add(carried);
            }
            if (!held.contains(file)
                    && !overdue.contains(file)
                    && awaited.putIfAbsent(file, new CompletableFuture<>()) == null) {
                long endMs = context.loop().elapsedMs() + PATIENCE_MS;
                context.loop().execute(() -> obtain(file, context.node(), 0, endMs));
            }
        }
    }

    /** For any thread. */
    boolean isAwaiting() {
        return !awaited.isEmpty();
    }

    /** For any thread. */
    List<String> overdue() {
        return overdue.stream().map(FileRef::name).toList();
    }

    /** All that are listed by now, once they are on this disk or given up. */
    CompletableFuture<List<Carried>> onceHeld() {
        List<Carried> now = List.copyOf(listed);
        return Futures.each(
                        now,
                        carried -> awaited.getOrDefault(carried.file(), CompletableFuture.completedFuture(Done.DONE)))
                .thenApply(_ -> now);
    }

    /** Those that belong in the part of the day that ends before a segment. */
    List<FileRef> before(long endSegment) {
        return listed.stream()
                .filter(carried -> carried.segment() < endSegment)
                .map(Carried::file)
                .distinct()
                .toList();
    }

    boolean holds(List<FileRef> files) {
        return files.stream().noneMatch(awaited::containsKey);
    }

    void forgetBefore(long endSegment) {
        before(endSegment).forEach(held::remove);
        listed.removeIf(carried -> carried.segment() < endSegment);
    }

    /** It looks on its own disk first, where a replay finds the file, and then asks the voters in turn until one has it. */
    private void obtain(FileRef file, int node, int tries, long endMs) {
        context.loop().whenDone(copy(file, node), (_, failure) -> {
            if (failure == null) {
                overdue.remove(file);
                stopAwaiting(file);
                return;
            }
            boolean late = context.loop().elapsedMs() >= endMs;
            if (late || tries >= TRIES_UNTIL_OVERDUE) {
                overdue.add(file);
            }
            if (late && awaited.containsKey(file)) {
                LOG.error("{}: no replica gives {}, so it goes on without it for now", context.shard(), file.name());
                stopAwaiting(file);
            }
            // The scrubber or an operator may have brought it here meanwhile.
            List<Integer> nodes = Stream.concat(SegmentFetcher.peers(context).stream(), Stream.of(context.node()))
                    .toList();
            context.loop()
                    .schedule(
                            tries == 0 ? 0 : PAUSE_MS,
                            () -> obtain(file, nodes.get(tries % nodes.size()), tries + 1, endMs));
        });
    }

    private void stopAwaiting(FileRef file) {
        CompletableFuture<Done> arrival = awaited.remove(file);
        if (arrival != null) {
            arrival.complete(Done.DONE);
        }
        afterEach.run();
    }

    /** A copy that outlasts its request goes on, and the next request joins it. */
    private CompletableFuture<Done> copy(FileRef file, int fromNode) {
        if (held.contains(file)) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        return LocalCopies.shared(
                copying,
                file,
                () -> (fromNode == context.node() ? findHere(file) : context.fetch(fromNode, file, () -> true))
                        .thenApply(done -> {
                            held.add(file);
                            return done;
                        }));
    }

    private CompletableFuture<Done> findHere(FileRef file) {
        return context.loop().background(() -> {
            if (!isSoundHere(file)) {
                throw new Refusal(
                        Refusal.Code.NOT_FOUND, "node " + context.node() + " has no sound copy of " + file.name());
            }
            return Done.DONE;
        });
    }

    private boolean isSoundHere(FileRef file) {
        try {
            return context.files().holds(file);
        } catch (DamagedFileException _) {
            return false;
        }
    }
}
