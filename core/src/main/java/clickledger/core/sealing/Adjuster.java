package clickledger.core.sealing;

import static clickledger.core.replica.Futures.each;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.Adjust;
import clickledger.core.ledger.Sealing.Adjusted;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.PartitionSums;
import clickledger.core.ledger.Sealing.SumPartitions;
import clickledger.core.ledger.WindowKey;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Differences.Sides;
import clickledger.core.sealing.Recounting.Result;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a difference between the recount and the ledger into {@code recount} entries. It first has both sides
 * confirmed by other replicas, and then has a {@link Descent} find the windows. One call mends a bounded part of
 * one ledger shard.
 */
final class Adjuster {
    private static final Logger LOG = LoggerFactory.getLogger(Adjuster.class);

    private static final int MAX_WINDOWS = 20_000;

    /** A round is one log entry, and each window's evidence names a node or two for each click shard. */
    private static final int MAX_BYTES = 12 << 20;

    private static final int BYTES_A_WINDOW = 450;

    private static final long FIRST_TIMEOUT_MS = 10_000;
    private static final long LAST_TIMEOUT_MS = 1_800_000;

    private final ReplicaContext context;
    private final int period;
    private final SealWaits waits;
    private final List<Recounter> recounters;
    private final List<Recounter> secondOpinions;

    /** Those of {@link #secondOpinions} that this round has asked. */
    private List<Recounter> asked = List.of();

    /** The recounts that another node's contradicted. */
    private final Set<Opinion> disputed = new LinkedHashSet<>();

    private record Opinion(ShardId shard, int node, Set<PartitionSum> figures) {}

    /** A scan of a large period takes minutes, but a lost message shouldn't: it doubles whenever it runs out. */
    private long timeoutMs = FIRST_TIMEOUT_MS;

    Adjuster(ReplicaContext context, int period, SealWaits waits, List<Recounter> recounters) {
        this.context = context;
        this.period = period;
        this.waits = waits;
        this.recounters = recounters;
        this.secondOpinions = recounters.stream().map(Recounter::secondOpinion).toList();
    }

    CompletableFuture<Adjusted> adjust(
            List<Integer> differing, ByShard<Result> recounts, ByShard<PartitionSums> billed) {
        ShardId ledger = ledgerOf(differing.getFirst());
        List<Integer> partitions = differing.stream()
                .filter(partition -> ledgerOf(partition).equals(ledger))
                .toList();
        PartitionSums compared = billed.get(ledger);
        return confirmRecounts(recounts).thenCompose(_ -> descend(ledger, partitions, compared));
    }

    /** The ledger agrees with these recounts, so a node that gave another has erred, and must not build on that. */
    void overruleAllBut(ByShard<Result> right) {
        for (Opinion opinion : disputed) {
            if (!opinion.figures().equals(figures(right.get(opinion.shard())))) {
                Futures.mayBeRefused(context.shards()
                        .callNode(opinion.node(), new Recounting.Forget(opinion.shard()), FIRST_TIMEOUT_MS));
            }
        }
        disputed.clear();
    }

    private CompletableFuture<Adjusted> descend(ShardId ledger, List<Integer> partitions, PartitionSums compared) {
        long startMs = context.loop().elapsedMs();
        return confirmLedger(ledger, compared)
                .thenCompose(_ -> new Descent(context, period, recounters, ledger, compared.adjustments(), timeoutMs)
                        .differingWindows(partitions))
                .thenCompose(windows -> write(ledger, windows, compared.adjustments()))
                .whenComplete((_, failure) -> {
                    if (failure != null && context.loop().elapsedMs() - startMs >= timeoutMs) {
                        timeoutMs = Math.min(2 * timeoutMs, LAST_TIMEOUT_MS);
                    }
                });
    }

    private CompletableFuture<?> confirmRecounts(ByShard<Result> recounts) {
        // A shard of one replica has no second to ask.
        asked = secondOpinions.stream()
                .filter(second -> context.shards().votingNodes(second.shard()).size() != 1)
                .toList();
        return each(
                asked,
                second -> waits.until("a second recount of " + second.shard(), second::result)
                        .thenAccept(again -> {
                            Result result = recounts.get(second.shard());
                            if (!figures(again).equals(figures(result))) {
                                Recounter first = recounters.get(second.shard().index());
                                String nodes = first.node() + " and " + second.node();
                                disputed.add(new Opinion(first.shard(), first.node(), figures(result)));
                                disputed.add(new Opinion(second.shard(), second.node(), figures(again)));
                                first.moveOn();
                                second.moveOn();
                                context.mended(
                                        Derived.RECOUNT,
                                        "nodes " + nodes + " recounted " + BillingCalendar.name(period) + " of "
                                                + second.shard() + " differently, so others are asked");
                                throw conflict("nodes " + nodes + " recount " + second.shard() + " differently");
                            }
                        }));
    }

    /** Which sums of zero a recount lists depends on how it was sliced. */
    static Set<PartitionSum> figures(Result recount) {
        return recount.partitions().stream()
                .filter(sum -> !sum.total().equals(Amounts.ZERO) || sum.digest() != 0)
                .collect(Collectors.toSet());
    }

    /** An adjustment reaches every replica, so it must not answer a miscount that only one of them has. */
    private CompletableFuture<?> confirmLedger(ShardId ledger, PartitionSums compared) {
        return ReplicaPoll.of(context.shards(), ledger, "sums", new SumPartitions(period), timeoutMs)
                .confirming(compared::equals);
    }

    private CompletableFuture<Adjusted> write(ShardId ledger, SortedMap<WindowKey, Sides> windows, long basedOn) {
        String where = "; recounted on nodes "
                + recounters.stream().map(Recounter::node).toList()
                + (asked.isEmpty()
                        ? ""
                        : " and " + asked.stream().map(Recounter::node).toList());
        List<Adjustment> adjustments = windows.entrySet().stream()
                .limit(Math.min(MAX_WINDOWS, MAX_BYTES / (BYTES_A_WINDOW + where.length())))
                .map(window -> adjustment(window.getKey(), window.getValue(), where))
                .toList();
        LOG.warn(
                "The recount corrects {} windows of {}, among them {}",
                adjustments.size(),
                ledger,
                adjustments.getFirst());
        // A round is named after its first adjustment, which needs no state of its own to stay unique.
        int round = Math.toIntExact(basedOn + 1);
        return mustReopen(ledger)
                .thenCompose(reopens -> context.shards()
                        .callLeader(ledger, new Adjust(period, round, basedOn, adjustments, reopens), timeoutMs));
    }

    /** The barrier shows that this is no deposed leader, whose successor has sealed the period. */
    private CompletableFuture<Boolean> mustReopen(ShardId ledger) {

        return context.shards()
                .callLeader(ledger, new Sealing.AskClosed(period, true), FIRST_TIMEOUT_MS)
                .thenCompose(answer -> answer.closed()
                        ? context.readBarrier().thenApply(_ -> !waits.haveEnded())
                        : CompletableFuture.completedFuture(false));
    }

    private static Adjustment adjustment(WindowKey window, Sides sides, String where) {
        return new Adjustment(
                window.advertiserId(),
                window.adId(),
                window.minute(),
                sides.recount().minus(sides.ledger()),
                "the archive bills " + describe(sides.recount()) + "; the ledger billed " + describe(sides.ledger())
                        + where);
    }

    private static String describe(Amounts amounts) {
        return amounts.clicks() + " clicks, " + amounts.voided() + " voided, " + amounts.costMicros() + " micros";
    }

    private ShardId ledgerOf(int partition) {
        return context.shardMap().ledgerShardOfKey(Partitions.firstKey(partition));
    }

    private static Refusal conflict(String message) {
        return new Refusal(Refusal.Code.CONFLICT, message);
    }
}
