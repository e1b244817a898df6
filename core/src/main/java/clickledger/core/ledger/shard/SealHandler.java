package clickledger.core.ledger.shard;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.PartitionSums;
import clickledger.core.ledger.read.InvoiceQueries;
import clickledger.core.ledger.read.PeriodExport;
import clickledger.core.ledger.read.PeriodSums;
import clickledger.core.ledger.read.View;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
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

    private record Hashes(Sealing.HashPeriod request, int reopenings, CompletableFuture<Sealing.HashedPeriod> hashed) {}

    private record Scan(int period, long adjustments, String head, CompletableFuture<PartitionSums> sums) {}

    SealHandler(ReplicaContext context, Positions positions, LedgerWriter writer) {
        this.context = context;
        this.positions = positions;
        this.writer = writer;
    }

    /** A click shard that has lost its history may still add to a period that is drained, so the chain says whether a scan holds. */
    CompletableFuture<PartitionSums> sumPartitions(Sealing.SumPartitions request) {
        int period = request.period();
        long adjustments = positions.adjustments(period);
        requireDrained(period);
        return writer.settled().thenCompose(_ -> {
            String head = writer.headOf(period);
            if (lastScan == null
                    || lastScan.period() != period
                    || lastScan.adjustments() != adjustments
                    || !lastScan.head().equals(head)
                    || lastScan.sums().isCompletedExceptionally()) {
                lastScan = new Scan(
                        period,
                        adjustments,
                        head,
                        read(view -> new PartitionSums(adjustments, PeriodSums.partitions(view, period))));
            }
            return lastScan.sums();
        });
    }

    CompletableFuture<Sealing.IsClosed> isClosed(Sealing.AskClosed request) {
        CompletableFuture<?> current =
                request.current() ? context.readBarrier() : CompletableFuture.completedFuture(null);
        return current.thenApply(_ -> new Sealing.IsClosed(request.period() <= positions.closedThrough()));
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
        LedgerCommand command = new LedgerCommand.Correct(
                request.period(), request.round(), request.basedOn(), request.adjustments(), request.reopens());
        return context.log(command).thenCompose(_ -> {
            Sealing.Adjusted adjusted = new Sealing.Adjusted(positions.adjustments(request.period()));
            return writer.settled().thenApply(_ -> adjusted);
        });
    }

    CompletableFuture<Done> post(CreditPostings.Post post) {
        if (!positions.wants(post)) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        long previous = 0;
        KeyRange own = context.initialRange();
        for (CreditPostings.Posting posting : CreditPostings.unpack(post.rows())) {
            if (posting.advertiserId() <= previous
                    || !own.contains(Partitions.keyOfAdvertiser(posting.advertiserId()))) {
                throw new Refusal(
                        Refusal.Code.INVALID,
                        "advertiser " + posting.advertiserId() + " is not this shard's, or is out of order");
            }
            previous = posting.advertiserId();
        }
        return context.log(new LedgerCommand.PostCredits(post)).thenApply(_ -> Done.DONE);
    }

    CompletableFuture<Done> reopen(CreditPostings.Reopen request) {
        ReadHandler.requireClosed(context, positions, request.period());
        LedgerCommand command = new LedgerCommand.Reopen(request.period(), positions.reopenings());
        return writer.settled()
                .thenCompose(_ -> writer.statements().of(request.period()))
                .thenCompose(written -> Objects.equals(written.totals().credits(), request.billed())
                        ? context.log(command).thenApply(_ -> Done.DONE)
                        : CompletableFuture.completedFuture(Done.DONE));
    }

    CompletableFuture<Sealing.ClosedPeriod> close(Sealing.ClosePeriod request) {
        int period = request.period();
        requireDrained(period);
        CompletableFuture<?> logged = period <= positions.closedThrough()
                ? CompletableFuture.completedFuture(null)
                : context.log(new LedgerCommand.Close(period, request.adjustments(), request.credits()));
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
                || lastHashes.reopenings() != positions.reopenings()
                || lastHashes.hashed().isCompletedExceptionally()) {
            ClusterSpec spec = context.spec();
            lastHashes = new Hashes(
                    request,
                    positions.reopenings(),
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
        return writer.settled().thenCompose(_ -> read(read));
    }

    private <T> CompletableFuture<T> read(Function<View, T> read) {
        return writer.runSet().read(context.loop()::longPass, read);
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
                    || !context.initialRange().contains(Partitions.keyOfAdvertiser(adjustment.advertiserId()))
                    || !windows.add(window)) {
                throw new Refusal(
                        Refusal.Code.INVALID, "window " + window + " is not this shard's, or is adjusted twice");
            }
        }
    }
}
