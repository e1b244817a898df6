package clickledger.core.sealing;

import static clickledger.core.replica.Futures.each;

import clickledger.core.backup.GapKeeper;
import clickledger.core.clicks.archive.DropInherited;
import clickledger.core.credits.CreditKeeper;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.Sealing.HashPeriod;
import clickledger.core.ledger.Sealing.HashedPeriod;
import clickledger.core.ledger.Sealing.PartitionSums;
import clickledger.core.ledger.Sealing.SumPartitions;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.TermScope;
import clickledger.core.sealing.Recounting.Result;
import clickledger.core.time.ClusterClock;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one period from its grace time to its seal, on the control shard's leader. It works in rounds. A round
 * compares the recount with the ledger, and then either adjusts some of what differs or closes and seals. A round may
 * fail anywhere, and two leaders may run rounds at once: a ledger shard takes an adjustment or a close only in the very
 * state that was compared. Quick recounts seal a period that the ledger has right. On any difference the SQL recounts it alone, and decides.
 */
final class Sealer {
    private static final long LEDGER_TIMEOUT_MS = 10_000;
    private static final long CLOCK_POLL_MS = 200;

    private static final long PREPARE_EVERY_MS = 2000;

    private final ControlContext control;
    private final ReplicaContext context;
    private final ClusterClock clock;
    private final GapKeeper gaps;
    private final int period;
    private final SealChain chain;
    private final TermScope term;
    private final SealWaits waits;
    private final List<ShardId> ledgers;
    private final SealBasis basis;
    private final CreditBilling credits;
    private ShardMap map;
    private List<Recounter> recounters = List.of();
    private Adjuster adjuster;
    private long nextPrepareMs;

    /** Whether the recounters give quick recounts, which may only confirm the ledger. */
    private boolean quick;

    /** The quick recounts that did not, until the SQL has had its say. */
    private @Nullable ByShard<Result> doubted;

    Sealer(
            ControlContext control,
            ClusterClock clock,
            GapKeeper gaps,
            CreditKeeper credits,
            int period,
            SealChain chain) {
        this.gaps = gaps;
        this.control = control;
        this.context = control.replica();
        this.clock = clock;
        this.period = period;
        this.chain = chain;
        this.term = new TermScope(context.loop());
        this.waits = new SealWaits(context.loop(), term);
        this.ledgers = context.shardMap().ledgerShards();

        this.basis = new SealBasis(control);
        this.credits = new CreditBilling(context, credits, period, chain.last(), waits);
        ask(context.shardMap().before(context.spec().calendar().cutMs(period)));
    }

    /** The shards that it has asked so far keep their recounters, and so the work that is done. */
    private void ask(ShardMap shards) {
        map = shards;
        List<Recounter> known = recounters;
        RecountNodes nodes = new RecountNodes(context.shards(), map.clickShards());
        recounters = map.clickShards().stream()
                .map(shard -> shard.index() < known.size()
                        ? known.get(shard.index())
                        : new Recounter(context, shard, period, nodes, quick, null))
                .toList();
        adjuster = new Adjuster(context, period, waits, recounters);
    }

    private void askAnew(boolean quickly) {
        quick = quickly;
        recounters = List.of();
        ask(map);
    }

    /** A node's map only saves a round, and tells of a birth that both its shards have lost. */
    private void askThoseHeardOf() {
        askIfMore(map.with(context.shardMap()
                .before(context.spec().calendar().cutMs(period))
                .births()));
    }

    private void askIfMore(ShardMap shards) {
        if (shards.version() > map.version()) {
            ask(shards);
        }
    }

    void start() {
        term.execute(this::awaitCut);
        term.execute(this::dropInherited);
        // A lost history mostly comes with a new leader here. Its day is then sealed anew before the next cut.
        SealWaits check = new SealWaits(context.loop(), term);
        term.execute(() -> context.loop().orStop(check.until("the last seal", () -> basis.requireKept(chain))));
    }

    /** A child that misses it catches up with the next period. */
    private void dropInherited() {
        map.births()
                .forEach(birth -> Futures.mayBeRefused(
                        context.shards().callLeader(birth.child(), new DropInherited(period), LEDGER_TIMEOUT_MS)));
    }

    /** The clock only says when to begin asking. Each shard's own log decides what lies before the cut. */
    private void awaitCut() {
        BillingCalendar calendar = context.spec().calendar();
        long leftMs = calendar.cutMs(period) - clock.nowMs().orElse(0);
        if (!quick && context.allows(FormatGate.QUICK_RECOUNT)) {
            askAnew(true);
        }
        if (leftMs <= 0 && gaps.hindrance().isEmpty()) {
            context.loop()
                    .orStop(credits.agree()
                            .thenCompose(_ -> waits.until("the recount and the ledger to agree", this::round)));
            return;
        }
        if (quick && clock.nowMs().isPresent() && context.loop().elapsedMs() >= nextPrepareMs) {
            nextPrepareMs = context.loop().elapsedMs() + PREPARE_EVERY_MS;
            askThoseHeardOf();
            recounters.forEach(Recounter::prepare);
        }
        term.schedule(CLOCK_POLL_MS, this::awaitCut);
    }

    void stop() {
        term.end();
    }

    List<String> waitingFor() {
        List<String> steps = waits.describe();
        return steps.isEmpty() ? List.of(gaps.hindrance().orElse("the recount to start")) : steps;
    }

    private CompletableFuture<Object> round() {
        askThoseHeardOf();
        CompletableFuture<List<Result>> recounts =
                each(recounters, recounter -> waits.until("the recount of " + recounter.shard(), recounter::result));
        CompletableFuture<List<PartitionSums>> sums = each(
                ledgers,
                ledger -> waits.until(
                        ledger + " to publish and sum all that is stamped before the cut",
                        () -> context.shards().callLeader(ledger, new SumPartitions(period), LEDGER_TIMEOUT_MS)));
        return recounts.thenCompose(
                results -> sums.thenCompose(billed -> compare(ByShard.inIdOrder(results), ByShard.inIdOrder(billed))));
    }

    private CompletableFuture<Object> compare(ByShard<Result> recounts, ByShard<PartitionSums> billed) {
        askIfMore(Cover.toldBy(map, recounts));
        Cover.require(map, recounts);
        Differences<Integer> partitions = new Differences<>(Comparator.<Integer>naturalOrder());
        recounts.values()
                .forEach(result -> result.partitions()
                        .forEach(sum -> partitions.addRecount(sum.partition(), sum.total(), sum.digest())));
        billed.values()
                .forEach(sums -> sums.partitions()
                        .forEach(sum -> partitions.addLedger(sum.partition(), sum.total(), sum.digest())));
        List<Integer> differing = List.copyOf(partitions.differing().keySet());
        if (!differing.isEmpty() && quick) {
            doubted = recounts;
            askAnew(false);
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "recounting by the SQL alone, after " + differing.size() + " partitions differed");
        }
        reportOverruled(recounts);
        if (!differing.isEmpty()) {
            return adjuster.adjust(differing, recounts, billed).thenApply(_ -> {
                throw new Refusal(
                        Refusal.Code.CONFLICT, "comparing again, after " + differing.size() + " partitions differed");
            });
        }
        adjuster.overruleAllBut(recounts);
        return basis.requireKept(chain)
                .thenCompose(_ -> each(recounters, recounter -> {
                    Result result = recounts.get(recounter.shard());
                    return basis.requireCurrent(recounter, period, result.archive())
                            .thenCompose(_ -> recounter.keepCarried(result));
                }))
                .thenCompose(_ -> each(ledgers, ledger -> close(ledger, billed.get(ledger))))
                .thenCompose(closes -> hash(ByShard.inIdOrder(closes)))
                .thenCompose(hashed -> control.propose(Seals.of(
                        context.spec(),
                        period,
                        recounts,
                        ByShard.inIdOrder(hashed),
                        gaps.gapsOf(period),
                        credits.sealed(),
                        chain.last())));
    }

    private void reportOverruled(ByShard<Result> bySql) {
        for (ShardId shard : map.clickShards()) {
            if (doubted != null
                    && doubted.has(shard)
                    && !Adjuster.figures(doubted.get(shard)).equals(Adjuster.figures(bySql.get(shard)))) {
                context.mended(
                        Derived.RECOUNT,
                        "the quick recount of " + BillingCalendar.name(period) + " of " + shard
                                + " differed from the SQL's, which counts");
            }
        }
        doubted = null;
    }

    /** A seal is for good, so no hash in it rests on one replica. */
    private CompletableFuture<List<HashedPeriod>> hash(ByShard<ClosedPeriod> closes) {
        ByShard<Long> firstNumbers = Seals.firstInvoiceNumbers(closes, chain.last());
        return each(ledgers, ledger -> {
            HashPeriod request = new HashPeriod(period, firstNumbers.get(ledger));
            return ReplicaPoll.of(context.shards(), ledger, "invoices", request, LEDGER_TIMEOUT_MS)
                    .confirming(hashed -> hashed.closed().equals(closes.get(ledger)));
        });
    }

    private CompletableFuture<ClosedPeriod> close(ShardId ledger, PartitionSums compared) {
        return credits.close(ledger, compared.adjustments())
                .thenApply(closed -> {
                    Amounts recounted = compared.partitions().stream()
                            .map(Sealing.PartitionSum::total)
                            .reduce(Amounts.ZERO, Amounts::plus);
                    if (!closed.total().equals(recounted)) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "its invoices add up to " + closed.total() + ", and the recount to " + recounted);
                    }
                    return closed;
                })
                .exceptionally(failure -> {
                    Refusal refusal = Refusal.of(failure);
                    throw new Refusal(refusal.code(), "closing " + ledger + ": " + refusal.getMessage());
                });
    }
}
