package clickledger.core.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.credits.CreditKeeper;
import clickledger.core.credits.CreditRequests;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.Sealing;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The credits' share of one seal. The leader sums them by advertiser, a quorum of the control shard recounts them, and each ledger
 * shard's invoices must hold exactly what was recounted.
 */
final class CreditBilling {
    private static final long TIMEOUT_MS = 10_000;

    private final ReplicaContext context;
    private final CreditKeeper credits;
    private final int period;
    private final long firstNumber;
    private final SealWaits waits;

    /** None for a cluster that has never had a credit. */
    private ByShard<CreditPostings> postings = ByShard.none();

    private Seal.@Nullable Credits sealed;

    CreditBilling(ReplicaContext context, CreditKeeper credits, int period, @Nullable Seal previous, SealWaits waits) {
        this.context = context;
        this.credits = credits;
        this.period = period;
        this.waits = waits;
        Seal.Credits earlier = previous == null ? null : previous.credits();
        firstNumber =
                earlier == null ? 1 : earlier.firstNumber() + earlier.sum().count();
        credits.pass(period - 1);
    }

    /** Completes once the period's credits are fixed and recounted. The other methods are for afterwards. */
    CompletableFuture<Done> agree() {
        return waits.until("the cut of the credits", () -> credits.cut(period))
                .thenCompose(any ->
                        any ? waits.until("the recount of the credits", this::recount) : completedFuture(Done.DONE));
    }

    /** Null until the cluster has billed its first credit. */
    Seal.@Nullable Credits sealed() {
        return sealed;
    }

    /** Posts the shard's credits, and closes the period there. */
    CompletableFuture<Sealing.ClosedPeriod> close(ShardId ledger, long adjustments) {
        CreditPostings.Total total =
                postings.has(ledger) ? postings.get(ledger).total().orNull() : null;
        CompletableFuture<Done> posted = completedFuture(Done.DONE);
        for (int page = 0; total != null && page < postings.get(ledger).pages().size(); page++) {
            CreditPostings.Post post = postings.get(ledger).post(period, page);
            posted = posted.thenCompose(_ -> ask(ledger, post));
        }
        return posted.thenCompose(_ -> ask(ledger, new Sealing.ClosePeriod(period, adjustments, total)))
                .thenCompose(closed ->
                        Objects.equals(closed.credits(), total) ? completedFuture(closed) : reopen(ledger, closed));
    }

    private CompletableFuture<Done> recount() {
        CreditRequests.Recount request = new CreditRequests.Recount(period, firstNumber);
        return credits.postings(period)
                .thenCompose(summed -> ReplicaPoll.of(context.shards(), ShardId.CONTROL, "credits", request, TIMEOUT_MS)
                        .confirming(recounted -> recounted.totals().equals(summed.map(CreditPostings::total)))
                        .thenCompose(recounted ->
                                recounted.repeats() == null ? completedFuture(recounted) : reverse(recounted.repeats()))
                        .thenApply(recounted -> {
                            CreditSum sum = recounted.totals().values().stream()
                                    .map(CreditPostings.Total::sum)
                                    .reduce(CreditSum.ZERO, CreditSum::plus);
                            postings = summed;
                            sealed = firstNumber + sum.count() == 1
                                    ? null
                                    : new Seal.Credits(firstNumber, sum, recounted.sha256());
                            return Done.DONE;
                        }));
    }

    /** It fails in the end, so that the period is summed and recounted again. */
    private CompletableFuture<CreditRequests.Recounted> reverse(List<Long> repeats) {
        return credits.reverse(repeats).thenApply(_ -> {
            String found = "a leader had entered credits of " + BillingCalendar.name(period) + " twice; reversed "
                    + repeats.size() + ", from entry " + repeats.getFirst() + " on";
            context.mended(Derived.DECISION, found);
            throw new Refusal(Refusal.Code.CONFLICT, found);
        });
    }

    /**
     * Such a close is from a history that the control shard has lost. The barrier shows that this replica led after it had seen the close, so
     * no seal names it.
     */
    private CompletableFuture<Sealing.ClosedPeriod> reopen(ShardId ledger, Sealing.ClosedPeriod closed) {
        return context.readBarrier()
                .thenCompose(_ -> waits.haveEnded()
                        ? completedFuture(Done.DONE)
                        : ask(ledger, new CreditPostings.Reopen(period, closed.credits())))
                .thenApply(_ -> {
                    throw new Refusal(
                            Refusal.Code.CONFLICT,
                            "its invoices had other credits than the recount, and are written again");
                });
    }

    private <R> CompletableFuture<R> ask(ShardId ledger, Request<R> request) {
        return context.shards().callLeader(ledger, request, TIMEOUT_MS);
    }
}
