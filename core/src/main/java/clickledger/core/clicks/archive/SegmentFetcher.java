package clickledger.core.clicks.archive;

import clickledger.core.replica.ReplicaContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gets the listed files that this replica lacks, one segment at a time. */
final class SegmentFetcher {
    /** Also the head start of a copy that the leader has asked for. */
    private static final long PAUSE_MS = 500;

    private final ReplicaContext context;
    private final Catalog catalog;
    private final LocalCopies copies;
    private final Runnable afterEach;
    private boolean running;
    private long lastTried = -1;

    SegmentFetcher(ReplicaContext context, Catalog catalog, LocalCopies copies, Runnable afterEach) {
        this.afterEach = afterEach;
        this.context = context;
        this.catalog = catalog;
        this.copies = copies;
    }

    void wake() {
        if (!running && !copies.missing().isEmpty()) {
            running = true;
            context.loop().schedule(PAUSE_MS, this::next);
        }
    }

    private void next() {
        afterEach.run();
        if (copies.missing().isEmpty()) {
            running = false;
            return;
        }
        // Going round keeps one segment that can't be had from holding up the others.
        Long after = copies.missing().higher(lastTried);
        long number = after == null ? copies.missing().first() : after;
        lastTried = number;
        context.loop()
                .whenDone(
                        obtain(Objects.requireNonNull(catalog.listed(number)), peers(context)),
                        (_, _) -> context.loop().schedule(copies.holdsListed(number) ? 0 : PAUSE_MS, this::next));
    }

    /** If no peer has the files, the raw rows give the same bytes again. */
    private CompletableFuture<?> obtain(ArchivedSegment segment, List<Integer> peers) {
        if (copies.holdsListed(segment.number())) {
            return CompletableFuture.completedFuture(segment);
        }
        if (peers.isEmpty()) {
            return CompletableFuture.completedFuture(segment.number()).thenCompose(copies::write);
        }
        return copies.copy(segment, peers.getFirst())
                .handle((_, _) -> peers.subList(1, peers.size()))
                .thenCompose(rest -> obtain(segment, rest));
    }

    static List<Integer> peers(ReplicaContext context) {
        return Stream.concat(context.shards().servingNodes(context.shard()).stream(), context.voters().stream())
                .filter(node -> node != context.node())
                .distinct()
                .toList();
    }
}
