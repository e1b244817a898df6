package clickledger.server.billing;

import clickledger.core.credits.CreditRequests;
import clickledger.core.io.FormatGate;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.PeriodReads.Bills;
import clickledger.core.ledger.PeriodReads.Tally;
import clickledger.core.ledger.PeriodReads.TallyPeriod;
import clickledger.core.ledger.TallySum;
import clickledger.core.ledger.budgets.BudgetRequests.TallyOverdelivery;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.tokens.Role;
import clickledger.server.budgets.CampaignRoutes;
import clickledger.server.http.Call;
import clickledger.server.http.Caller;
import clickledger.server.http.Id;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Parameter;
import clickledger.server.http.Problem;
import clickledger.server.http.RenderPool;
import clickledger.server.http.Route;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a period bills so far, and whose bills differ most from the day before. */
public record RunningTotalRoute(NodeServices node) {
    private static final int DEFAULT_TOP = 10;
    private static final int MAX_TOP = 1000;
    private static final int CREDITS_A_PAGE = 10_000;
    private static final Parameter TOP =
            Parameter.optional("top", "How many rises to list, and how many falls: 10 by default, 1,000 at most.");

    /**
     * The figures that the period's seal would have, if nothing more came.
     *
     * @param watermark they include everything that was received before it
     * @param overdeliveryMicros the cost beyond campaigns' budgets. It is left out until the period of the first campaign
     * @param dayBefore all that the period before bills
     */
    record RunningTotal(
            LocalDate period,
            Instant watermark,
            String currency,
            long clicks,
            long voided,
            BigInteger costMicros,
            long creditCount,
            BigInteger creditsMicros,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            BigInteger overdeliveryMicros,

            Amounts dayBefore,
            List<AdvertiserChange> rises,
            List<AdvertiserChange> falls) {}

    record AdvertiserChange(
            Id advertiserId,
            long clicks,
            long voided,
            BigInteger costMicros,
            Amounts dayBefore,
            BigInteger changeMicros) {
        static AdvertiserChange of(Bills bills) {
            return new AdvertiserChange(
                    new Id(bills.advertiserId()),
                    bills.billed().clicks(),
                    bills.billed().voided(),
                    bills.billed().costMicros(),
                    bills.before(),
                    bills.changeMicros());
        }
    }

    public Route route() {
        return Route.get(
                        "/v1/periods/{period}/running",
                        "What a period bills so far, and its largest changes against the day before")
                .allow(Role.FRAUD, Role.FINANCE)
                .query(TOP)
                .costly()
                .json(RunningTotal.class, this::read);
    }

    private CompletableFuture<RunningTotal> read(Call call) {
        int period = call.period("period");
        long top = Objects.requireNonNullElse(call.optionalId(TOP.name()), (long) DEFAULT_TOP);
        if (top > MAX_TOP) {
            throw Problem.invalid("top is " + top + "; it may be at most " + MAX_TOP);
        }
        NodeServices reader = node.forCall(call);
        TallyPeriod first = new TallyPeriod(period, (int) top, null);
        // The control shard refuses a period that doesn't exist.
        return reader.ask(ShardId.CONTROL, new GetPeriod(period))
                .thenCompose(_ -> Futures.each(
                        node.shardMap().ledgerShards(),
                        shard -> tally(reader, shard, first, new TallySum(first.top()))))
                .thenCompose(tallies -> credits(reader, call.caller(), period)
                        .thenCombine(
                                overdelivery(reader, period, tallies),
                                (credits, overdelivery) -> view(first, tallies, credits, overdelivery.orElse(null))));
    }

    /** Each shard's is of the same moment as its cost. */
    private static CompletableFuture<Optional<BigInteger>> overdelivery(
            NodeServices reader, int period, List<Tally> tallies) {
        return Futures.each(
                        reader.allows(FormatGate.BUDGETS) ? reader.shardMap().ledgerShards() : List.<ShardId>of(),
                        shard -> overdelivery(
                                reader,
                                shard,
                                new TallyOverdelivery(
                                        period, tallies.get(shard.index()).watermarkMs(), 0),
                                BigInteger.ZERO))
                .thenApply(sums -> sums.stream().flatMap(Optional::stream).reduce(BigInteger::add));
    }

    private static CompletableFuture<Optional<BigInteger>> overdelivery(
            NodeServices reader, ShardId shard, TallyOverdelivery step, BigInteger soFar) {
        return CampaignRoutes.askMetered(reader, shard, step).thenCompose(part -> {
            Optional<BigInteger> sum = Optional.ofNullable(part.micros()).map(soFar::add);
            return part.lastAdvertiserId() == null
                    ? CompletableFuture.completedFuture(sum)
                    : overdelivery(
                            reader,
                            shard,
                            new TallyOverdelivery(step.period(), step.watermarkMs(), part.lastAdvertiserId()),
                            sum.orElseThrow());
        });
    }

    private static CompletableFuture<Tally> tally(NodeServices reader, ShardId shard, TallyPeriod step, TallySum sum) {
        return reader.ask(shard, step)
                .thenComposeAsync(
                        part -> {
                            sum.add(part);
                            return part.next() == null
                                    ? CompletableFuture.completedFuture(sum.tally(part.watermarkMs(), null))
                                    : tally(
                                            reader,
                                            shard,
                                            new TallyPeriod(step.period(), step.top(), part.next()),
                                            sum);
                        },
                        RenderPool.EXECUTOR);
    }

    private static CompletableFuture<CreditSum> credits(NodeServices reader, Caller caller, int period) {
        AtomicReference<CreditSum> sum = new AtomicReference<>(CreditSum.ZERO);
        return CreditPage.forEach(
                        reader,
                        new CreditRequests.ListEntries(caller.name(), null, period, 0, CREDITS_A_PAGE),
                        entry ->
                                sum.accumulateAndGet(CreditSum.of(entry.credit().amountMicros()), CreditSum::plus))
                .thenApply(_ -> sum.get());
    }

    private RunningTotal view(
            TallyPeriod asked, List<Tally> ofShards, CreditSum credits, @Nullable BigInteger overdeliveryMicros) {
        TallySum sum = new TallySum(asked.top());
        ofShards.forEach(sum::add);
        Tally all =
                sum.tally(ofShards.stream().mapToLong(Tally::watermarkMs).min().orElseThrow(), null);
        return new RunningTotal(
                LocalDate.ofEpochDay(asked.period()),
                Instant.ofEpochMilli(all.watermarkMs()),
                node.spec().currency(),
                all.billed().clicks(),
                all.billed().voided(),
                all.billed().costMicros(),
                credits.count(),
                credits.micros(),
                overdeliveryMicros,
                all.before(),
                all.rises().stream().map(AdvertiserChange::of).toList(),
                all.falls().stream().map(AdvertiserChange::of).toList());
    }
}
