package clickledger.server.recount;

import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.ledger.WindowKey;
import clickledger.core.mending.Judged;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Birth;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Recounting.Result;
import clickledger.core.sealing.Recounting.Windows;
import clickledger.core.sealing.Seal;
import clickledger.recount.BrokenArchiveException;
import clickledger.recount.CarriedRows;
import clickledger.recount.Counts;
import clickledger.recount.Hashing;
import clickledger.recount.IndexLenders;
import clickledger.recount.KeyTransfer;
import clickledger.recount.Limits;
import clickledger.recount.Notes;
import clickledger.recount.OldRows;
import clickledger.recount.PeriodBorders;
import clickledger.recount.PeriodRecount;
import clickledger.recount.SegmentFiles;
import clickledger.recount.ServiceDays;
import clickledger.recount.ShardShare;
import clickledger.recount.SourceSums;
import clickledger.recount.SourceTable;
import clickledger.recount.Totals;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's recount of one period, in the cluster's terms. The recount module knows none of them. */
final class ShardRecount implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRecount.class);
    private static final long MINUTE_MS = 60_000;
    static final String INDEXES = "index";

    private final ShardId id;
    private final LocalArchives archives;
    private final int period;
    private final PeriodRecount recount;

    /** Of the rows from before its birth. They bill nothing here, but its replicas check and mend their copies of those decisions too. */
    private final @Nullable PeriodRecount inherited;

    private final int firstShards;
    private final ManifestWindow window;
    private final LongFunction<List<SegmentFiles>> manifest;
    private final long firstStampMs;
    private final long cutMs;
    private final SourceSums sources;
    private final ServiceDays days;
    private @Nullable Written written;
    private @Nullable String doneWithout;

    private record Written(
            List<CarriedFile> carried, @Nullable List<CarriedFile> sources) {
        Stream<CarriedFile> all() {
            return sources == null ? carried.stream() : Stream.concat(carried.stream(), sources.stream());
        }
    }

    /** With the files that its seal has {@code carried} it needs no other old rows, and is only fit to give the findings. */
    ShardRecount(
            ClusterSpec spec,
            ShardId id,
            int period,
            @Nullable List<CarriedFile> carried,
            LocalArchives archives,
            Limits limits,
            Path scratch) {
        this.id = id;
        this.archives = archives;
        this.period = period;
        BillingCalendar calendar = spec.calendar();
        firstShards = spec.clickShards();
        PeriodBorders borders =
                new PeriodBorders(calendar.startMs(period), calendar.startMs(period + 1), calendar.graceMs());

        this.cutMs = borders.cutMs();
        this.window = new ManifestWindow(archives, id, spec, period);
        if (id.index() >= firstShards) {
            var _ = window.refresh();
        }
        this.firstStampMs = Math.max(borders.firstStampMs(), share().fromMs());
        Function<ShardShare, PeriodRecount> start = share -> new PeriodRecount(
                borders,
                share,
                name -> archives.fileToRead(id, name),
                limits,
                scratch,
                carried == null
                        ? new OldRows.Indexed(scratch.resolve(INDEXES), this::lendersOf)
                        : new OldRows.Carried(
                                carriedOf(SegmentFiles.Kind.ATTEMPTS, carried),
                                carriedOf(SegmentFiles.Kind.VERDICTS, carried)));
        this.recount = start.apply(share());
        this.days = new ServiceDays(
                LocalDate.ofEpochDay(period),
                IntStream.range(0, ServiceDays.COUNT)
                        .mapToObj(back -> calendar.startMs(period - back))
                        .toList());
        this.sources = new SourceSums(recount, days, limits, scratch, SourceTable.MAX_ROWS);
        if (carried == null) {
            sources.follow();
        }
        this.manifest = carried == null
                ? window::since
                : _ -> window.since(borders.wholeFromMs()).stream()
                        .filter(segment -> segment.lastStampMs() >= borders.wholeFromMs())
                        .toList();
        this.inherited =
                carried == null && firstStampMs > borders.firstStampMs() ? start.apply(share().withInherited()) : null;
    }

    /** Makes it a quick recount. Call it before it advances. */
    void withNotes(Path folder, Notes.Room room) {
        Notes notes = new Notes(
                folder,
                days,
                room,
                failure -> LOG.warn(
                        "A slice of the quick recount of {} for {} failed, and is counted in another way",
                        id,
                        BillingCalendar.name(period),
                        failure));
        wholeHistory().forEach(part -> part.use(notes));
    }

    int period() {
        return period;
    }

    boolean isSound() {
        return wholeHistory().allMatch(PeriodRecount::isSound);
    }

    /** A second opinion must not share the first one's indexes. */
    void requireOwnIndexes() {
        if (doneWithout != null) {
            throw new BrokenArchiveException(doneWithout, "is needed for a second recount, which borrows no index");
        }
    }

    private List<IndexLenders.Lender> lendersOf(String indexName, String brokenFile) {
        doneWithout = brokenFile;
        archives.reportDamage(id, brokenFile);
        return archives.lendersOf(id, indexName);
    }

    /** Counts as far as this replica holds the archive without a gap. */
    ShardRecount advance() {
        return reportingDamage(() -> {
            long heldThroughMs = refresh();
            recount.advance(manifest, heldThroughMs);
            if (inherited != null) {
                inherited.advance(manifest, Math.min(heldThroughMs, firstStampMs));
            }
        });
    }

    /** The same, but for one slice at most. */
    Following.Reached advanceOneSlice() {
        reportingDamage(() -> {
            long heldThroughMs = refresh();
            PeriodRecount part = firstUnfinished();
            part.advanceOneSlice(
                    manifest, part.equals(recount) ? heldThroughMs : Math.min(heldThroughMs, firstStampMs));
        });
        return new Following.Reached(
                period, firstUnfinished().throughMs(), wholeHistory().allMatch(PeriodRecount::isQuick));
    }

    private PeriodRecount firstUnfinished() {
        return inherited != null && inherited.throughMs() < Math.min(firstStampMs, cutMs) ? inherited : recount;
    }

    private long refresh() {
        long heldThroughMs = window.refresh();
        recount.update(share());
        return heldThroughMs;
    }

    /** Whether both bill and report the same. Both must be finished. */
    boolean agreesWith(ShardRecount other) {
        return figures().equals(other.figures());
    }

    private List<Object> figures() {
        Map<Integer, Totals> partitions = new HashMap<>(recount.partitions());
        partitions.values().removeIf(Totals.ZERO::equals);
        return List.of(partitions, recount.counts());
    }

    /** Work for the next period, which would otherwise do it when it has less time. */
    ShardRecount indexAhead() {
        return reportingDamage(recount::indexForNextPeriod);
    }

    /** Counts up to the cut, or fails. */
    ShardRecount finish() {
        advance();
        if (!isFinished()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this replica lacks segments from before the cut");
        }
        return this;
    }

    boolean isFinished() {
        return firstUnfinished().equals(recount) && recount.throughMs() >= cutMs;
    }

    /** It leaves the carried files and the table by source in the replica's folder. */
    Result result() {
        Written files = written();
        List<PartitionSum> partitions = new ArrayList<>();
        recount.partitions()
                .forEach((partition, sum) -> partitions.add(new PartitionSum(partition, amounts(sum), sum.digest())));
        Counts counts = recount.counts();
        List<SegmentFiles> segments = window.segments();
        long cutPosition = segments.isEmpty() ? 0 : segments.getLast().endPosition();
        // The files that 0.2.0 listed come first, and have no digests.
        long digestsFrom = segments.stream()
                .filter(segment -> segment.lastStampMs() >= firstStampMs
                        && segment.files().getFirst().rowsDigest() != null)
                .mapToLong(SegmentFiles::firstPosition)
                .findFirst()
                .orElse(cutPosition);
        List<Birth> births = window.ancestry().before(cutMs).births();
        return new Result(
                partitions,
                amounts(recount.priorPeriods()),
                counts.invalid(),
                counts.duplicates(),
                counts.conflicts(),
                counts.unmatchedVerdicts(),
                new Seal.ArchiveCut(
                        cutPosition,
                        recount.filesRead().size(),
                        Hashing.of(Hashing.list(recount.filesRead())),
                        segmentsRead(SegmentFiles.Kind.ATTEMPTS),
                        segmentsRead(SegmentFiles.Kind.VERDICTS),
                        digestsFrom,
                        recount.rowsDigest(digestsFrom),
                        files.carried(),
                        new Judged(
                                wholeHistory()
                                        .mapToLong(PeriodRecount::duplicatesDigest)
                                        .sum(),
                                wholeHistory()
                                        .mapToLong(PeriodRecount::voidsDigest)
                                        .sum()),
                        births.isEmpty() ? null : births,
                        files.sources()),
                new Amounts(counts.tooOld(), 0, counts.tooOldCostMicros()));
    }

    Recounting.Buckets buckets(Sealing.SumBuckets request) {
        List<Sealing.BucketSum> sums = new ArrayList<>();
        recount.buckets(
                scope(request.scope()),
                request.bits(),
                (bucket, sum) -> sums.add(new Sealing.BucketSum(bucket, amounts(sum), sum.digest(), 0)));
        return new Recounting.Buckets(sums);
    }

    Windows windows(Sealing.SumWindows request) {
        WindowKey after = request.after();
        List<WindowSum> sums = new ArrayList<>();
        recount.windows(
                scope(request.scope()),
                new PeriodRecount.Window(after.advertiserId(), after.adId(), after.minute() * MINUTE_MS),
                request.limit(),
                (window, sum) -> sums.add(new WindowSum(
                        new WindowKey(window.advertiserId(), window.adId(), (int) (window.startMs() / MINUTE_MS)),
                        amounts(sum))));
        return new Windows(sums);
    }

    Judged.Duplicates duplicates(Judged.ListDuplicates request) {
        return new Judged.Duplicates(wholeHistory()
                .flatMapToLong(part -> LongStream.of(part.duplicates(request.fromPosition(), request.limit())))
                .limit(request.limit())
                .toArray());
    }

    private static SegmentFiles.@Nullable File carriedOf(SegmentFiles.Kind kind, List<CarriedFile> files) {
        return files.stream()
                .filter(file -> file.ref().name().startsWith(kind.label()))
                .findAny()
                .map(file -> new SegmentFiles.File(file.ref().name(), file.sha256()))
                .orElse(null);
    }

    /** In order. */
    private Stream<PeriodRecount> wholeHistory() {
        return Stream.concat(Stream.ofNullable(inherited), Stream.of(recount));
    }

    private ShardShare share() {
        return new ShardShare(
                id.index(),
                firstShards,
                window.ancestry().births().stream()
                        .map(birth -> new KeyTransfer(
                                birth.parent().index(),
                                birth.child().index(),
                                birth.keys().from(),
                                birth.border(),
                                birth.keys().end(),
                                birth.stampMs(),
                                birth.position()))
                        .toList());
    }

    private static PeriodRecount.Scope scope(Sealing.Scope scope) {
        return new PeriodRecount.Scope(scope.partitions(), scope.bits(), scope.buckets());
    }

    boolean moveFindings(Path folder) {
        return recount.moveFindings(folder);
    }

    @Override
    public void close() {
        wholeHistory().forEach(PeriodRecount::close);
        sources.close();
    }

    private ShardRecount reportingDamage(Runnable work) {
        try {
            work.run();
        } catch (BrokenArchiveException broken) {
            archives.reportDamage(id, broken.file());
            throw broken;
        }
        return this;
    }

    /** A replica deletes a damaged file that no checkpoint names yet, and then they are written again. */
    private Written written() {
        if (written == null
                || !written.all()
                        .allMatch(file ->
                                Files.exists(archives.file(id, file.ref().name())))) {
            written = new Written(
                    recount.writeCarriedRows().stream().map(this::store).toList(),
                    sources.write().map(this::store).stream().toList());
        }
        return written;
    }

    private CarriedFile store(CarriedRows.File file) {
        return store(
                ArchiveNames.ofCarried(file.kind().label(), id, period, file.sha256()),
                file.path(),
                file.sha256(),
                file.rows());
    }

    private CarriedFile store(SourceTable table) {
        String sha256 = Hashing.of(table.path());
        return store(ArchiveNames.ofSources(id, period, sha256), table.path(), sha256, table.rows());
    }

    private CarriedFile store(String name, Path path, String sha256, long rows) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            file.force(true);
            CRC32C crc = new CRC32C();
            long sizeBytes = Channels.newInputStream(file)
                    .transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), crc));
            FileRef ref = new FileRef(name, sizeBytes, (int) crc.getValue());
            // The copies are checked by the CRC alone, so that must be of the very bytes that the seal will name.
            Hashing.check(path, sha256);
            Durable.move(path, archives.file(id, name));
            return new CarriedFile(ref, sha256, rows);
        } catch (IOException e) {
            throw new UncheckedIOException("can't store " + name, e);
        }
    }

    /** A segment without a file of the kind doesn't end a range. */
    private List<Seal.Segments> segmentsRead(SegmentFiles.Kind kind) {
        List<Seal.Segments> ranges = new ArrayList<>();
        boolean open = false;
        for (SegmentFiles segment : window.segments()) {
            SegmentFiles.File file = segment.file(kind);
            if (file != null) {
                boolean read = recount.filesRead().containsKey(file.name());
                if (read) {
                    long first = open ? ranges.removeLast().first() : segment.number();
                    ranges.add(new Seal.Segments(first, segment.number()));
                }
                open = read;
            }
        }
        return ranges;
    }

    private static Amounts amounts(Totals totals) {
        return new Amounts(totals.clicks(), totals.voided(), totals.costMicros());
    }
}
