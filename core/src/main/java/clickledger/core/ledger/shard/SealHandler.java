package clickledger.core.ledger.shard;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.PartitionSums;
import clickledger.core.ledger.read.InvoiceQueries;
import clickledger.core.ledger.read.PeriodExport;
import clickledger.core.ledger.read.PeriodSums;
import clickledger.core.ledger.read.View;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link Sealing} requests. Its reads need no barrier: a drained period changes only by adjustments, and
 * each answer says how many it includes.
 */
final class SealHandler {
    private final ReplicaContext context;
    private final Positions positions;
    private final LedgerWriter writer;
    private @Nullable Scan lastScan;
    private @Nullable Hashes lastHashes;

    private record Hashes(Sealing.HashPeriod request, CompletableFuture<Sealing.HashedPeriod> hashed) {}

    private record Scan(int period, long adjustments, CompletableFuture<PartitionSums> sums) {}

    SealHandler(ReplicaContext context, Positions positions, LedgerWriter writer) {
        this.context = context;
        this.positions = positions;
        this.writer = writer;
    }

    CompletableFuture<PartitionSums> sumPartitions(Sealing.SumPartitions request) {
        int period = request.period();
        long adjustments = positions.adjustments(period);
        if (lastScan == null
                || lastScan.period() != period
                || lastScan.adjustments() != adjustments
                || lastScan.sums().isCompletedExceptionally()) {
            lastScan = new Scan(
                    period,
                    adjustments,
                    scan(period, view -> new PartitionSums(adjustments, PeriodSums.partitions(view, period))));
        }
        // A copy, because a caller that times out may complete what it was given.
        return lastScan.sums().copy();
    }

    CompletableFuture<Sealing.BucketSums> sumBuckets(Sealing.SumBuckets request) {
        long adjustments = positions.adjustments(request.period());
        return scan(request.period(), view -> new Sealing.BucketSums(adjustments, PeriodSums.buckets(view, request)));
    }

    CompletableFuture<Sealing.WindowSums> sumWindows(Sealing.SumWindows request) {
        long adjustments = positions.adjustments(request.period());
        return scan(request.period(), view -> new Sealing.WindowSums(adjustments, PeriodSums.windows(view, request)));
    }

    CompletableFuture<Sealing.Adjusted> adjust(Sealing.Adjust request) {
        requireDrained(request.period());
        requireWellFormed(request.adjustments());
        LedgerCommand command =
                new LedgerCommand.Correct(request.period(), request.round(), request.basedOn(), request.adjustments());
        return context.log(command).thenCompose(_ -> {
            Sealing.Adjusted adjusted = new Sealing.Adjusted(positions.adjustments(request.period()));
            return writer.settled().thenApply(_ -> adjusted);
        });
    }

    CompletableFuture<Sealing.ClosedPeriod> close(Sealing.ClosePeriod request) {
        int period = request.period();
        requireDrained(period);
        CompletableFuture<?> logged = period <= positions.closedThrough()
                ? CompletableFuture.completedFuture(null)
                : context.log(new LedgerCommand.Close(period, request.adjustments()));
        return logged.thenCompose(_ -> {
                    if (positions.adjustments(period) != request.adjustments()) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                context.shard() + " has " + positions.adjustments(period) + " adjustments to "
                                        + BillingCalendar.name(period) + ", not " + request.adjustments());
                    }
                    ReadHandler.requireClosed(context, positions, period);
                    return writer.settled();
                })
                .thenCompose(_ -> writer.statements().of(period))
                .thenApply(Statements.Written::totals);
    }

    CompletableFuture<Sealing.HashedPeriod> hash(Sealing.HashPeriod request) {
        int period = request.period();
        ReadHandler.requireClosed(context, positions, period);
        if (lastHashes == null
                || !lastHashes.request().equals(request)
                || lastHashes.hashed().isCompletedExceptionally()) {
            ClusterSpec spec = context.spec();
            lastHashes = new Hashes(
                    request,
                    writer.settled()
                            .thenCompose(_ -> writer.statements().of(period))
                            .thenCompose(written -> scan(
                                    period,
                                    view -> new Sealing.HashedPeriod(
                                            written.totals(),
                                            new InvoiceQueries(written.statement(), spec.currencyDigits())
                                                    .root(spec, period, request.firstInvoiceNumber()),
                                            PeriodExport.evidenceHash(view, period)))));
        }
        return lastHashes.hashed().copy();
    }

    /** Reads the view as it stands after the entries applied so far, and before any later one. */
    private <T> CompletableFuture<T> scan(int period, Function<View, T> read) {
        requireDrained(period);
        return writer.settled().thenCompose(_ -> writer.runSet().read(context.loop()::background, read));
    }

    private void requireDrained(int period) {
        if (!positions.isDrained(period)) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    context.shard() + "'s watermark has not reached the cut of " + BillingCalendar.name(period));
        }
    }

    private void requireWellFormed(List<Adjustment> adjustments) {
        Set<List<Long>> windows = new HashSet<>();
        for (Adjustment adjustment : adjustments) {
            List<Long> window = List.of(adjustment.advertiserId(), adjustment.adId(), (long) adjustment.minute());
            if (window.stream().anyMatch(part -> part <= 0)
                    || !context.spec().ledgerShardOf(adjustment.advertiserId()).equals(context.shard())
                    || !windows.add(window)) {
                throw new Refusal(
                        Refusal.Code.INVALID, "window " + window + " is not this shard's, or is adjusted twice");
            }
        }
    }
}
