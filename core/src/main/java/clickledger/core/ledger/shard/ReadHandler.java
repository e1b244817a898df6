package clickledger.core.ledger.shard;

import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.PeriodReads;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.SpendReads;
import clickledger.core.ledger.read.AdStepsQuery;
import clickledger.core.ledger.read.CountsQuery;
import clickledger.core.ledger.read.EntryQueries;
import clickledger.core.ledger.read.InvoiceQueries;
import clickledger.core.ledger.read.LaterChangesQuery;
import clickledger.core.ledger.read.PeriodExport;
import clickledger.core.ledger.read.PeriodSums;
import clickledger.core.ledger.read.PriorChanges;
import clickledger.core.ledger.read.TallyStep;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.spend.SpendCache;
import clickledger.core.ledger.store.Statement;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Done;
import clickledger.core.replica.FairQueue;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers users' reads: as a confirmed leader, from an immutable view, off the loop and in their caller's turn. */
final class ReadHandler {
    /** A read that has waited this long would reach its gateway too late. */
    private static final FairQueue.Limits TURNS = new FairQueue.Limits(12, 4, 1024, 3500);

    private final ReplicaContext context;
    private final Positions positions;
    private final LedgerWriter writer;
    private final FairQueue queries;
    private final Rankings rankings;
    private final SpendCache spend;
    private final int stepRows;
    private RecentAnswers recent = new RecentAnswers();

    /** Present while it leads. */
    private @Nullable ShownView shown;

    ReadHandler(ReplicaContext context, Positions positions, LedgerWriter writer, LedgerLimits limits) {
        this.context = context;
        this.positions = positions;
        this.writer = writer;
        queries = new FairQueue(context.loop(), TURNS);
        spend = new SpendCache(context.spec().calendar(), limits.spendAds(), limits.stepRows());
        stepRows = limits.stepRows();
        writer.runSet().onNewView(() -> {
            spend.forgetUnread(context.loop().elapsedMs());
            if (shown != null) {
                shown.offer();
            }
        });
        rankings = new Rankings(context, writer.runSet(), queries, limits);
    }

    CompletableFuture<?> handle(String caller, Request<?> request) {
        return switch (request) {
            case Request<?> read
            when read.mayBeWitnessed() -> current().thenCompose(lease -> dashboard(caller, lease, read));
            case PeriodReads.TallyPeriod read -> tally(caller, read);
            case PeriodReads.ReadLaterChanges read -> current().thenCompose(lease -> laterChanges(caller, lease, read));
            case CountReads.ReadStatus _ -> current().thenApply(lease -> status(lease.view()));
            case EntryReads.ReadEntries read -> query(caller, view -> EntryQueries.entries(view, read));
            case EntryReads.ReadFeed read -> query(caller, view -> EntryQueries.feed(view, read.page()));
            case EntryReads.FindFeedStart find -> query(caller, view -> EntryQueries.feedStart(view, find.sinceMs()));
            case EntryReads.ReadPublish read -> query(caller, view -> EntryQueries.publish(view, read.number()));
            case EntryReads.ReadEntry read -> query(caller, view -> EntryQueries.entry(view, read));
            case EntryReads.ReadEntriesAt read -> query(caller, view -> EntryQueries.entriesAt(view, read));
            case InvoiceReads.ReadPriorChanges read ->
                queryClosed(
                        caller,
                        read.period(),
                        view -> PriorChanges.read(view, context.spec().calendar(), read));
            case InvoiceReads.ReadLineWindows read ->
                queryClosed(
                        caller,
                        read.period(),
                        view -> PeriodSums.ofLine(view, context.spec().calendar(), read));
            case InvoiceReads.ReadInvoice read -> invoices(caller, read.period(), invoices -> invoices.invoice(read));
            case InvoiceReads.ListInvoices read -> invoices(caller, read.period(), invoices -> invoices.invoices(read));
            case InvoiceReads.ListInvoicesOf read -> invoicesOf(caller, read);
            case InvoiceReads.ListLines read ->
                invoices(caller, read.period(), invoices -> invoices.allLines(read.page()));
            case Sealing.ExportEntries read ->
                export(caller, read.period(), view -> PeriodExport.entries(view, read.period(), read.page()));
            case Sealing.SumEntries read ->
                export(caller, read.period(), view -> PeriodExport.sums(view, read.period(), read.page()));
            case Sealing.ExportChain read ->
                export(caller, read.period(), view -> PeriodExport.chain(view, read.period(), read.page()));
            default -> throw unknown(request);
        };
    }

    CompletableFuture<?> unconfirmed(String caller, Request<?> request) {
        return believed().thenCompose(lease -> dashboard(caller, lease, request));
    }

    /** Called when this replica begins to lead. An earlier leader may have shown all that it has applied. */
    void lead() {
        shown = new ShownView(context, writer, recent::forgetUnlessOf);
        catchUp();
    }

    void stopLeading() {
        ShownView ended = shown;
        shown = null;
        recent = new RecentAnswers();
        if (ended != null) {
            ended.end();
        }
    }

    /** Later reads wait for all that has been applied, as those after a seal must. */
    void catchUp() {
        if (shown != null) {
            shown.catchUp();
        }
    }

    /** Gives a view that is at least as new as any that was ever shown, for use at once. */
    CompletableFuture<RunSet.Lease> current() {
        return context.readBarrier().thenCompose(_ -> shown(this::current));
    }

    /** The same, if no other replica has led since this one began to. */
    private CompletableFuture<RunSet.Lease> believed() {
        return shown(this::believed);
    }

    private CompletableFuture<RunSet.Lease> shown(Supplier<CompletableFuture<RunSet.Lease>> again) {
        ShownView view = shown;
        if (view == null) {
            return CompletableFuture.failedFuture(new Refusal(
                    Refusal.Code.NOT_LEADER, "node " + context.node() + " does not lead " + context.shard()));
        }
        CompletableFuture<Done> caughtUp = view.caughtUp();
        return caughtUp.isDone() ? caughtUp.thenApply(_ -> view.lease()) : caughtUp.thenCompose(_ -> again.get());
    }

    private CompletableFuture<?> dashboard(String caller, RunSet.Lease lease, Request<?> request) {
        return switch (request) {
            case CountReads.ReadCounts read -> counts(caller, lease, read);
            case CountReads.ReadTopAds read -> topAds(caller, lease, read);
            case CountReads.ReadAdSteps read ->
                lease.read(
                        work -> queries.query(caller, work),
                        view -> AdStepsQuery.read(view, context.spec().calendar(), read));
            case SpendReads.ReadSpend read -> spend(caller, lease, read);
            default -> throw unknown(request);
        };
    }

    private static Refusal unknown(Request<?> request) {
        return new Refusal(
                Refusal.Code.INVALID,
                "a ledger shard does not answer " + request.getClass().getSimpleName());
    }

    private CompletableFuture<CountReads.Counts> counts(String caller, RunSet.Lease lease, CountReads.ReadCounts read) {
        BillingCalendar calendar = context.spec().calendar();
        return recent.of(
                new Query<>(caller, read),
                () -> lease.withView(view -> sum(caller, () -> new CountsQuery(view, calendar, read))),
                counts -> counts.windows().size());
    }

    /** Each share takes a turn of its own, so a read of years takes no more threads from others than four reads do. */
    private CompletableFuture<CountReads.Counts> sum(String caller, Supplier<CountsQuery> query) {
        return queries.query(caller, () -> query.get().advance()).thenCompose(advanced -> {
            CountReads.Counts page = advanced.page();
            return page != null
                    ? CompletableFuture.completedFuture(page)
                    : CompletableFuture.completedFuture(advanced.shares())
                            .thenComposeAsync(
                                    shares -> CompletableFuture.allOf(shares.stream()
                                            .map(share -> queries.query(caller, share))
                                            .toArray(CompletableFuture<?>[]::new)),
                                    context.loop())
                            .thenComposeAsync(_ -> sum(caller, () -> advanced), context.loop());
        });
    }

    private CompletableFuture<CountReads.TopAds> topAds(String caller, RunSet.Lease lease, CountReads.ReadTopAds read) {
        return recent.of(
                new Query<>(caller, read),
                () -> rankings.read(caller, lease, read),
                top -> top.isUnfinished() ? Integer.MAX_VALUE : top.ads().size());
    }

    private CompletableFuture<SpendReads.Spend> spend(String caller, RunSet.Lease lease, SpendReads.ReadSpend read) {
        long nowMs = context.loop().elapsedMs();
        return lease.read(work -> queries.query(caller, work), view -> spend.read(view, read, nowMs));
    }

    private CompletableFuture<PeriodReads.LaterChanges> laterChanges(
            String caller, RunSet.Lease lease, PeriodReads.ReadLaterChanges read) {
        BillingCalendar calendar = context.spec().calendar();
        return recent.of(
                new Query<>(caller, read),
                () -> lease.read(
                        work -> queries.query(caller, work), view -> LaterChangesQuery.read(view, calendar, read)),
                later -> later.changes().size());
    }

    private CompletableFuture<PeriodReads.Tally> tally(String caller, PeriodReads.TallyPeriod read) {
        return current()
                .thenCompose(lease -> lease.withView(view -> {
                    PeriodReads.Progress from =
                            Objects.requireNonNullElseGet(read.from(), () -> TallyStep.start(view, lastClosedIn(view)));
                    if (from.publish() > view.lastPublish() || from.closedThrough() > positions.closedThrough()) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE, "a period was reopened while it was being summed; ask again");
                    }
                    List<Integer> periods = Stream.of(read.period() - 1, read.period())
                            .filter(period -> period >= context.spec().firstPeriod() && period <= from.closedThrough())
                            .toList();
                    return Futures.each(periods, this::closed).thenCompose(written -> {
                        Map<Integer, Statement> statements = new HashMap<>();
                        written.forEach(each -> statements.put(periods.get(statements.size()), each.statement()));
                        BillingCalendar calendar = context.spec().calendar();
                        return queries.query(
                                caller, () -> new TallyStep(view, calendar, read, from, statements).take(stepRows));
                    });
                }));
    }

    /** A period may have been closed since the view was shown, with entries that the view lacks. */
    private int lastClosedIn(View view) {
        return Math.min(positions.closedThrough(), context.spec().calendar().firstUncutPeriod(view.watermarkMs()) - 1);
    }

    private <T> CompletableFuture<T> query(String caller, Function<View, T> read) {
        return current().thenCompose(lease -> lease.read(work -> queries.query(caller, work), read));
    }

    private <T> CompletableFuture<T> inTurn(String caller, Function<View, T> read) {
        return writer.runSet().read(work -> queries.query(caller, work), read);
    }

    private <T> CompletableFuture<T> queryClosed(String caller, int period, Function<View, T> read) {
        return closed(period).thenCompose(_ -> inTurn(caller, read));
    }

    private <T> CompletableFuture<T> invoices(String caller, int period, Function<InvoiceQueries, T> read) {
        int digits = context.spec().currencyDigits();
        return closed(period)
                .thenCompose(written ->
                        queries.query(caller, () -> read.apply(new InvoiceQueries(written.statement(), digits))));
    }

    private CompletableFuture<InvoiceReads.Invoices> invoicesOf(String caller, InvoiceReads.ListInvoicesOf read) {
        return closed(read.newestPeriod()).thenCompose(_ -> {
            List<Statement> newestFirst =
                    writer.statements().through(read.newestPeriod()).reversed();
            return queries.query(
                    caller,
                    () -> InvoiceQueries.ofAdvertiser(
                            newestFirst, context.spec().currencyDigits(), read));
        });
    }

    /** A closed period never changes, so any replica answers, with no barrier. */
    private <T> CompletableFuture<T> export(String caller, int period, Function<View, T> read) {
        requireClosed(context, positions, period);
        return writer.settled().thenCompose(_ -> inTurn(caller, read));
    }

    <T> CompletableFuture<T> inTurnOf(String caller, Callable<T> read) {
        return queries.query(caller, read);
    }

    CompletableFuture<Statements.Written> closed(int period) {
        return context.readBarrier()
                .thenCompose(_ -> {
                    requireClosed(context, positions, period);
                    return writer.settled();
                })
                .thenCompose(_ -> writer.statements().of(period));
    }

    static void requireClosed(ReplicaContext context, Positions positions, int period) {
        if (period < context.spec().firstPeriod()) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND, BillingCalendar.name(period) + " is before the cluster's first period");
        }
        if (period > positions.closedThrough()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, context.shard() + " has not closed " + BillingCalendar.name(period));
        }
    }

    private CountReads.Status status(View view) {
        return new CountReads.Status(
                view.watermarkMs(),
                positions.sources(),
                positions.closedThrough(),
                view.lastPublish(),
                view.runs().stream().mapToLong(run -> run.summary().entries()).sum(),
                positions.pendingBytes(),
                positions.appliedBytes(),
                view.runs().size(),
                view.runs().stream().mapToLong(run -> run.file().sizeBytes()).sum(),
                writer.lastCheckpointMs());
    }
}
