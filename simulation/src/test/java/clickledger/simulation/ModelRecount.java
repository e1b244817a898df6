package clickledger.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.io.FileRef;
import clickledger.core.io.Sha256;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.mending.Judged;
import clickledger.core.model.Ancestry;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Birth;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.ReplicaDisk;
import clickledger.simulation.world.World;
import clickledger.testkit.CountingModel;
import clickledger.testkit.CountingModel.Change;
import clickledger.testkit.ModelDigests;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Stands in for DuckDB: recounts the Parquet files of the asked node with the simple model. It gives what is billed,
 * and leaves the counts that a seal only reports at zero.
 */
final class ModelRecount implements World.NodeService {
    private record Billed(List<Change> changes, ModelDigests digests, Seal.ArchiveCut cut) {
        Billed within(Sealing.Scope scope) {
            return new Billed(
                    changes.stream()
                            .filter(change -> scope.partitions().contains(partitionOf(change))
                                    && scope.buckets().contains(bucketOf(change, scope.bits())))
                            .toList(),
                    digests,
                    cut);
        }
    }

    private static final long TIMEOUT_MS = 1000;
    private static final int LOOK_BACK_DAYS = 190;

    private final World world;
    private final ArchiveRows archive;
    private final BillingCalendar calendar;

    ModelRecount(World world, ArchiveRows archive) {
        this.world = world;
        this.archive = archive;
        calendar = world.spec().calendar();
    }

    @Override
    public CompletableFuture<?> answer(int node, Request<?> request) {
        return switch (request) {
            case Recounting.Prepare _, Recounting.Forget _ -> CompletableFuture.completedFuture(Done.DONE);
            case Recounting.Recount(ShardId shard, int period, boolean _, boolean _, boolean _) ->
                billed(node, shard, period).thenApply(billed -> new Recounting.Progress(result(billed, period)));
            case Recounting.RecountBuckets(ShardId shard, Sealing.SumBuckets sum) ->
                billed(node, shard, sum.period()).thenApply(billed -> buckets(billed.within(sum.scope()), sum.bits()));
            case Recounting.RecountWindows(ShardId shard, Sealing.SumWindows sum) ->
                billed(node, shard, sum.period()).thenApply(billed -> windows(billed.within(sum.scope()), sum));
            case Judged.ListDuplicates(ShardId shard, int period, long from, int limit) ->
                billed(node, shard, period)
                        .thenApply(billed -> new Judged.Duplicates(billed.digests()
                                .duplicates()
                                .filter(position -> position >= from)
                                .limit(limit)
                                .toArray()));
            default -> throw new IllegalArgumentException("the simulation has no service for " + request);
        };
    }

    private CompletableFuture<Billed> billed(int node, ShardId shard, int period) {
        return new ReadManifest(Long.MIN_VALUE, calendar.cutMs(period))
                .allPages(page -> world.outside().callReplica(node, shard, page, TIMEOUT_MS))
                .thenApply(manifest -> count(manifest, shard, node, period));
    }

    private Billed count(ArchiveManifest manifest, ShardId shard, int node, int period) {
        ReplicaDisk disk = world.group(shard).on(node).disk();
        var files = manifest.segments().stream()
                .flatMap(segment -> segment.files().stream())
                .toList();
        if (manifest.archivedThroughMs() < calendar.cutMs(period)
                || !files.stream().allMatch(file -> disk.has(file.ref()))) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the archive has not reached the cut here");
        }
        Ancestry ancestry = manifest.ancestryOf(shard);
        // The model counts positions from 0. It gets no row from elsewhere that the real recount might need.
        List<ArchiveRows.Row> rows = new ArrayList<>(archive.droppedBefore(manifest.segments(), ancestry));
        rows.removeIf(row -> row.stampMs() >= calendar.startMs(period - LOOK_BACK_DAYS));
        for (ArchivedSegment segment : manifest.segments()) {
            rows.addAll(archive.of(segment, disk.files()));
        }

        long bornMs = ancestry.birth().map(Birth::stampMs).orElse(0L);
        List<Birth> births = ancestry.before(calendar.cutMs(period)).births();
        List<Change> changes = Truth.of(calendar, rows).changes().stream()
                .filter(change -> change.billingPeriod() == period && change.stampMs() >= bornMs)
                .toList();
        ModelDigests digests = new ModelDigests(calendar, period);
        rows.forEach(row -> digests.add(row.item(), row.stampMs()));
        long cutPosition = manifest.segments().isEmpty()
                ? 0
                : manifest.segments().getLast().endPosition();
        List<ArchivedSegment> own = manifest.segments().stream()
                .filter(segment -> segment.lastStampMs() >= calendar.startMs(period))
                .toList();
        return new Billed(
                changes,
                digests,
                new Seal.ArchiveCut(
                        cutPosition,
                        files.size(),
                        "0".repeat(64),
                        List.of(),
                        List.of(),
                        own.isEmpty() ? cutPosition : own.getFirst().firstPosition(),
                        own.stream()
                                .mapToLong(segment -> segment.digest().attempts()
                                        + segment.digest().verdicts())
                                .sum(),
                        carried(shard, node, period, changes),
                        digests.judged(),
                        births.isEmpty() ? null : births,
                        null));
    }

    /** A stand-in for the old rows, whose bytes differ from node to node as DuckDB's may. */
    private List<CarriedFile> carried(ShardId shard, int node, int period, List<Change> changes) {
        if (changes.isEmpty()) {
            return List.of();
        }
        byte[] content = (changes.size() + " changes, as node " + node + " found").getBytes(UTF_8);
        String sha256 = Sha256.hex(List.of(content));
        FileRef file = world.group(shard)
                .on(node)
                .disk()
                .put(ArchiveNames.ofCarried("attempts", shard, period, sha256), content);
        return List.of(new CarriedFile(file, sha256, changes.size()));
    }

    private Recounting.Result result(Billed billed, int period) {
        List<PartitionSum> partitions = new ArrayList<>();
        group(billed, ModelRecount::partitionOf)
                .forEach((partition, changes) ->
                        partitions.add(new PartitionSum(partition, Truth.sum(changes), digest(changes))));
        Amounts prior = Truth.sum(billed.changes().stream()
                .filter(change -> calendar.periodOf(change.click().eventTimeMs()) < period)
                .toList());
        return new Recounting.Result(partitions, prior, 0, 0, 0, 0, billed.cut(), null);
    }

    private static Recounting.Buckets buckets(Billed billed, int bits) {
        List<Sealing.BucketSum> buckets = new ArrayList<>();
        group(billed, change -> bucketOf(change, bits))
                .forEach((bucket, changes) ->
                        buckets.add(new Sealing.BucketSum(bucket, Truth.sum(changes), digest(changes), 0)));
        return new Recounting.Buckets(buckets);
    }

    private static Recounting.Windows windows(Billed billed, Sealing.SumWindows sum) {
        return new Recounting.Windows(new TreeMap<>(group(billed, ModelRecount::windowOf))
                .tailMap(sum.after(), false).entrySet().stream()
                        .limit(sum.limit())
                        .map(window -> new WindowSum(window.getKey(), Truth.sum(window.getValue())))
                        .toList());
    }

    private static WindowKey windowOf(Change change) {
        return new WindowKey(change.click().advertiserId(), change.click().adId(), (int)
                (change.windowStartMs() / CountingModel.MINUTE_MS));
    }

    private static int bucketOf(Change change, int bits) {
        WindowKey window = windowOf(change);
        return WindowDigest.bucket(window.advertiserId(), window.adId(), window.minute(), bits);
    }

    private static <K> Map<K, List<Change>> group(Billed billed, Function<Change, K> key) {
        return billed.changes().stream().collect(groupingBy(key, LinkedHashMap::new, toList()));
    }

    private static int partitionOf(Change change) {
        return Partitions.ofAdvertiser(change.click().advertiserId());
    }

    private static long digest(List<Change> changes) {
        long digest = 0;
        for (Change change : changes) {
            Amounts delta = Truth.delta(change);
            digest += WindowDigest.of(
                    change.click().advertiserId(),
                    change.click().adId(),
                    change.windowStartMs(),
                    delta.clicks(),
                    delta.voided(),
                    delta.costMicros().longValueExact());
        }
        return digest;
    }
}
