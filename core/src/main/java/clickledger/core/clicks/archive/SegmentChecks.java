package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@link CheckSegment}, for a replica that was opened at {@code openedMs}. */
record SegmentChecks(
        ReplicaContext context,
        ArchiveFormat format,
        Catalog catalog,
        LocalCopies copies,
        LogDigests digests,
        long openedMs) {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentChecks.class);
    private static final long MIN_MS_BETWEEN_RESTARTS = 30_000;

    /** The segment is rolled and not listed. */
    CompletableFuture<ArchivedSegment> check(ArchivedSegment segment) {
        SegmentInfo rolled = catalog.unlisted(segment.number());
        RowsDigest logged = digests.of(segment.number());

        return context.loop()
                .background(() -> findFault(segment, rolled, logged))
                .thenApply(fault -> {
                    if (fault.isPresent()) {
                        throw reject(segment, fault.get());
                    }
                    return segment.withDigest(logged);
                });
    }

    /**
     * A name holds a file's hash, so of two files with one name and other bytes, one is wrong. This replica's lookups read those
     * that it wrote, and a listing may count on those that it copied. A wrong copy must replace neither.
     */
    CompletableFuture<Done> requireNoSoundRival(ArchivedSegment offered) {
        Optional<ArchivedSegment> rival = copies.rivalOf(offered);
        if (rival.isPresent() && offered.number() >= catalog.rolledCount()) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "node " + context.node() + " can't yet check its files of segment " + offered.number()));
        }
        return rival.map(own -> check(own).handle((_, failure) -> {
                    if (failure == null) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "node " + context.node() + " has sound files of segment " + own.number()
                                        + " under those names");
                    }
                    return Done.DONE;
                }))
                .orElseGet(() -> CompletableFuture.completedFuture(Done.DONE));
    }

    private Optional<String> findFault(ArchivedSegment segment, SegmentInfo rolled, RowsDigest logged) {
        try {
            return segment.describes(rolled)
                            && format.digest(context.files(), segment).equals(logged)
                    ? Optional.empty()
                    : Optional.of("its rows are not those of the log");
        } catch (DamagedFileException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /**
     * If this replica wrote the files, its rows in memory or the logged digests may be what is wrong, and its lookups use
     * those rows. Starting again makes both anew from the log.
     */
    private Refusal reject(ArchivedSegment segment, String fault) {
        if (segment.number() < catalog.listedCount()) {
            return copies.listedAlready(segment.number());
        }
        String problem = context.shard() + " on node " + context.node() + " rejects archive segment " + segment.number()
                + ": " + fault;
        LOG.error(problem);
        boolean justRestarted =
                digests.doubts(segment.number()) && context.loop().elapsedMs() - openedMs < MIN_MS_BETWEEN_RESTARTS;
        if (copies.wroteItself(segment) && !justRestarted) {
            context.mended(Derived.ARCHIVE_FILE, "it wrote segment " + segment.number() + " wrongly: " + fault);
            context.loop()
                    .orStop(CompletableFuture.failedFuture(
                            new DamagedFileException("segment " + segment.number(), problem)));
        }
        return new Refusal(Refusal.Code.INVALID, problem);
    }
}
