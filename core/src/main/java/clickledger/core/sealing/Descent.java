package clickledger.core.sealing;

import clickledger.core.ledger.Sealing.BucketSum;
import clickledger.core.ledger.Sealing.Scope;
import clickledger.core.ledger.Sealing.SumBuckets;
import clickledger.core.ledger.Sealing.SumWindows;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Differences.Sides;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds windows in which one ledger shard differs from the recount. It narrows the difference down by ever finer hash
 * buckets, so no answer grows with the number of ads or windows, and a few scans find thousands of scattered ones.
 *
 * @param basedOn how many adjustments the ledger's compared sums held
 */
record Descent(
        ReplicaContext context, int period, List<Recounter> recounters, ShardId ledger, long basedOn, long timeoutMs) {
    /** A step compares at most 2^15 buckets. */
    private static final int STEP_BITS = 15;

    /** So each step splits a bucket in eight or more. The other differences are left to the next round. */
    private static final int MAX_FOLLOWED_BUCKETS = 1 << (STEP_BITS - 3);

    private static final int PAGE_WINDOWS = 1 << 15;

    /** Some of the differing windows of these partitions, which are sorted. */
    CompletableFuture<SortedMap<WindowKey, Sides>> differingWindows(List<Integer> partitions) {
        return narrow(Scope.all(partitions)).thenCompose(scope -> compareWindows(scope, WindowKey.START));
    }

    private CompletableFuture<Scope> narrow(Scope scope) {
        int listedBits =
                Integer.SIZE - Integer.numberOfLeadingZeros(scope.buckets().size() - 1);
        int bits = Math.min(scope.bits() + STEP_BITS - listedBits, WindowDigest.MAX_BUCKET_BITS);
        SumBuckets sum = new SumBuckets(period, scope, bits);
        Differences<Integer> buckets = new Differences<>(Comparator.<Integer>naturalOrder());
        CompletableFuture<?> recounted = Futures.each(
                recounters,
                recounter -> recounter
                        .call(new Recounting.RecountBuckets(recounter.shard(), sum), timeoutMs)
                        .thenAccept(answer -> answer.buckets()
                                .forEach(each -> buckets.addRecount(each.bucket(), each.total(), each.digest()))));
        return context.shards()
                .callLeader(ledger, sum, timeoutMs)
                .thenCombine(recounted, (billed, _) -> billed)
                .thenCompose(billed -> {
                    requireUnchanged(billed.adjustments());
                    billed.buckets().forEach(each -> buckets.addLedger(each.bucket(), each.total(), each.digest()));
                    List<Integer> differing = buckets.differing().keySet().stream()
                            .limit(MAX_FOLLOWED_BUCKETS)
                            .toList();
                    if (differing.isEmpty()) {
                        throw new Refusal(Refusal.Code.CONFLICT, "their partitions differed, but no part of them does");
                    }
                    long entries = billed.buckets().stream()
                            .filter(each -> Collections.binarySearch(differing, each.bucket()) >= 0)
                            .mapToLong(BucketSum::entries)
                            .sum();
                    Scope narrower = new Scope(scope.partitions(), bits, differing);
                    return entries < PAGE_WINDOWS || bits == WindowDigest.MAX_BUCKET_BITS
                            ? CompletableFuture.completedFuture(narrower)
                            : narrow(narrower);
                });
    }

    /** Compares page after page until one differs. Only ids that were chosen to share a bucket need a second. */
    private CompletableFuture<SortedMap<WindowKey, Sides>> compareWindows(Scope scope, WindowKey after) {
        SumWindows sum = new SumWindows(period, scope, after, PAGE_WINDOWS);
        Differences<WindowKey> windows = new Differences<>(Comparator.<WindowKey>naturalOrder());
        CompletableFuture<?> recounted = Futures.each(
                recounters,
                recounter -> recounter
                        .call(new Recounting.RecountWindows(recounter.shard(), sum), timeoutMs)
                        .thenAccept(answer -> {
                            answer.windows().forEach(each -> windows.addRecount(each.window(), each.total(), 0));
                            windows.keepFirst(PAGE_WINDOWS);
                        }));
        return context.shards()
                .callLeader(ledger, sum, timeoutMs)
                .thenCombine(recounted, (billed, _) -> billed)
                .thenCompose(billed -> {
                    requireUnchanged(billed.adjustments());
                    billed.windows().forEach(each -> windows.addLedger(each.window(), each.total(), 0));
                    // Every side's page reaches at least as far as the first so many of them all, so those are
                    // complete.
                    Optional<WindowKey> last = windows.keepFirst(PAGE_WINDOWS);
                    SortedMap<WindowKey, Sides> differing = windows.differing();
                    if (!differing.isEmpty()) {
                        return CompletableFuture.completedFuture(differing);
                    }
                    return compareWindows(
                            scope,
                            last.orElseThrow(() ->
                                    new Refusal(Refusal.Code.CONFLICT, "their sums differed, but no window does")));
                });
    }

    private void requireUnchanged(long adjustments) {
        if (adjustments != basedOn) {
            throw new Refusal(Refusal.Code.CONFLICT, ledger + " was adjusted meanwhile");
        }
    }
}
