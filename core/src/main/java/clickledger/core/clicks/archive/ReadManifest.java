package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Asks any replica of a click shard for the listed segments that overlap a range of stamps. The manifest only grows,
 * so a replica that lags gives a shorter answer and never a wrong one.
 *
 * @param toMs exclusive
 * @param fromSegment where the previous page ended, or 0
 */
@Format("archive.read-manifest")
public record ReadManifest(long fromMs, long toMs, long fromSegment) implements Request<ArchiveManifest> {
    public ReadManifest(long fromMs, long toMs) {
        this(fromMs, toMs, 0);
    }

    /** Joins all pages. {@code call} sends one request, to the leader or to a given replica. */
    public CompletableFuture<ArchiveManifest> allPages(
            Function<ReadManifest, CompletableFuture<ArchiveManifest>> call) {
        return call.apply(this).thenCompose(page -> {
            if (!page.more()) {
                return CompletableFuture.completedFuture(page);
            }
            return new ReadManifest(fromMs, toMs, page.segments().getLast().number() + 1)
                    .allPages(call)
                    .thenApply(rest -> new ArchiveManifest(
                            join(page.segments(), rest.segments()),
                            join(page.missing(), rest.missing()),
                            rest.archivedThroughMs(),
                            false,
                            rest.births()));
        });
    }

    boolean wants(ArchivedSegment segment) {
        return segment.number() >= fromSegment && segment.lastStampMs() >= fromMs && segment.firstStampMs() < toMs;
    }

    private static <T> List<T> join(List<T> first, List<T> second) {
        List<T> all = new ArrayList<>(first);
        all.addAll(second);
        return all;
    }
}
