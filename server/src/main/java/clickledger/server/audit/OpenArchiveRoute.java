package clickledger.server.audit;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.Cursors;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.tokens.Role;
import clickledger.server.audit.AuditRoutes.ArchiveFileView;
import clickledger.server.billing.SealCache;
import clickledger.server.http.Call;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Route;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the archive's files up to the present, shard after shard. {@code clickledger export --open} reads it. */
record OpenArchiveRoute(NodeServices node, SealCache seals) {
    /** The shard's rows that were received from {@code from} until {@code archivedThrough} are in its pages' files. */
    record OpenFiles(
            String shard,
            Instant from,
            Instant archivedThrough,
            List<ArchiveFileView> files,
            @Nullable String nextCursor) {}

    record Place(long fromMs, int shard, long segment) {}

    Route route() {
        return Route.get("/v1/archive", "The archive's files up to now, of one click shard a page")
                .audited()
                .allow(Role.FRAUD, Role.FINANCE)
                .query(Parameter.optional("period", "The first day. The default is the oldest that is not sealed."))
                .paged()
                .json(OpenFiles.class, this::files);
    }

    private CompletableFuture<OpenFiles> files(Call call) {
        // A segment has up to two files.
        int segments = Math.max(1, call.limit() / 2);
        Place given = call.cursor(Place.class);
        if (given != null) {
            return page(given, segments);
        }
        Integer period = call.optionalPeriod("period");
        return (period == null
                        ? seals.oldestUnsealed(NodeServices.READ_TIMEOUT_MS).thenApply(PeriodStatus::period)
                        : CompletableFuture.completedFuture(period))
                .thenCompose(first -> page(new Place(node.spec().calendar().startMs(first), 0, 0), segments));
    }

    private CompletableFuture<OpenFiles> page(Place place, int limit) {
        if (place.shard() < 0 || place.shard() >= shards()) {
            throw new Refusal(Refusal.Code.INVALID, "cursor names no click shard that this node knows");
        }
        ShardId shard = ShardId.click(place.shard());
        return node.ask(shard, new ReadManifest(place.fromMs(), Long.MAX_VALUE, place.segment()))
                .thenApply(manifest -> {
                    List<ArchivedSegment> listed =
                            manifest.segments().stream().limit(limit).toList();
                    return new OpenFiles(
                            shard.toString(),
                            Instant.ofEpochMilli(place.fromMs()),
                            Instant.ofEpochMilli(manifest.archivedThroughMs()),
                            listed.stream()
                                    .flatMap(segment -> segment.files().stream())
                                    .map(ArchiveFileView::of)
                                    .toList(),
                            cursorAfter(place, listed, manifest));
                });
    }

    private @Nullable String cursorAfter(Place place, List<ArchivedSegment> listed, ArchiveManifest manifest) {
        if (manifest.more() || listed.size() < manifest.segments().size()) {
            return Cursors.encode(
                    new Place(place.fromMs(), place.shard(), listed.getLast().number() + 1));
        }
        return place.shard() + 1 < shards() ? Cursors.encode(new Place(place.fromMs(), place.shard() + 1, 0)) : null;
    }

    private int shards() {
        return node.shardMap().shards(ShardId.Kind.CLICK).size();
    }
}
