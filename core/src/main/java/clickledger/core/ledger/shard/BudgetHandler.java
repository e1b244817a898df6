package clickledger.core.ledger.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.ledger.budgets.BudgetBasis;
import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.core.ledger.budgets.BudgetQueries;
import clickledger.core.ledger.budgets.BudgetRequests;
import clickledger.core.ledger.budgets.BudgetRequests.OfBudgets;
import clickledger.core.ledger.budgets.BudgetStatement;
import clickledger.core.ledger.budgets.ChangeIntake;
import clickledger.core.ledger.budgets.OverdeliveryQueries;
import clickledger.core.ledger.budgets.Pacing;
import clickledger.core.ledger.read.View;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Answers the {@link BudgetRequests}. Its reads go as the {@link ReadHandler}'s do. */
final class BudgetHandler {
    private static final long PACING_KEPT_MS = 600_000;

    /** A paced campaign takes as much memory as this many ads of a day's spend. */
    private static final int ADS_PER_CAMPAIGN = 3;

    private final ReplicaContext context;
    private final Positions positions;
    private final LedgerWriter writer;
    private final ReadHandler reads;
    private final LedgerLimits limits;
    private final ChangeIntake intake;
    private @Nullable Pacing pacing;
    private boolean watchesPacing;
    private long pacedAtMs;
    private int pacedReopenings;

    BudgetHandler(
            ReplicaContext context, Positions positions, LedgerWriter writer, ReadHandler reads, LedgerLimits limits) {
        this.context = context;
        this.positions = positions;
        this.writer = writer;
        this.reads = reads;
        this.limits = limits;
        intake = new ChangeIntake(
                context, writer.changes(), entry -> context.log(new LedgerCommand.EnterChanges(entry)));
    }

    CompletableFuture<?> handle(String caller, OfBudgets request) {
        return switch (request) {
            case BudgetRequests.Store store -> intake.add(requireOwn(store));
            case BudgetRequests.ListChanges read ->
                context.readBarrier()
                        .thenCompose(_ -> writer.changes()
                                .read(changes -> reads.inTurnOf(caller, () -> BudgetQueries.changes(changes, read))));
            case BudgetRequests.ListDays read ->
                unsealed(caller, (view, basis) -> BudgetQueries.days(basis, view.watermarkMs(), read));
            case BudgetRequests.ListCampaigns read ->
                unsealed(caller, (view, basis) -> BudgetQueries.campaigns(basis, view.watermarkMs(), read));
            case BudgetRequests.TallyOverdelivery read ->
                unsealed(caller, (view, basis) -> OverdeliveryQueries.tally(view, basis, read, limits.stepRows()));
            case BudgetRequests.ReadLaterOverdelivery read ->
                unsealed(caller, (view, basis) -> OverdeliveryQueries.later(view, basis, read));
            case BudgetRequests.ListOverdelivery read ->
                reads.closed(read.period())
                        .thenCompose(written ->
                                reads.inTurnOf(caller, () -> BudgetQueries.overdelivery(written.statement(), read)));
            case BudgetRequests.ExportTable read ->
                reads.closed(read.period()).thenCompose(written -> {
                    BudgetStatement budgets = written.budgets();
                    return budgets == null
                            ? completedFuture(new BudgetRequests.TableText("", null))
                            : reads.inTurnOf(caller, () -> budgets.export(read.table(), read.page()));
                });
            case BudgetRequests.ReadSpending read -> {
                Pacing paced = pacing();
                yield unsealed(
                        caller,
                        (view, basis) -> paced.read(
                                basis,
                                new Pacing.Reached(
                                        view.lastPublish(), basis.changes().throughNumber(), view.watermarkMs()),
                                read));
            }
        };
    }

    private BudgetRequests.Store requireOwn(BudgetRequests.Store store) {
        KeyRange own = context.initialRange();
        for (BudgetChange change : store.unpack()) {
            if (change.advertiserId() <= 0
                    || change.id() < 0
                    || !own.contains(Partitions.keyOfAdvertiser(change.advertiserId()))) {
                throw new Refusal(
                        Refusal.Code.INVALID,
                        "a budget change of advertiser " + change.advertiserId() + " is not this shard's");
            }
        }
        return store;
    }

    private <T> CompletableFuture<T> unsealed(String caller, BiFunction<View, BudgetBasis, T> read) {
        return reads.current()
                .thenCompose(lease -> lease.withView(view -> writer.changes().read(changes -> {
                    BudgetBasis basis = writer.statements().basis(view, changes);
                    return reads.inTurnOf(caller, () -> read.apply(view, basis));
                })));
    }

    /** Another leader may have told readers of figures that this one's have never had. */
    void forgetPacing() {
        pacing = null;
    }

    private Pacing pacing() {
        if (!watchesPacing) {
            watchesPacing = true;
            context.loop().schedule(PACING_KEPT_MS, this::forgetUnread);
        }
        if (pacing == null || pacedReopenings != positions.reopenings()) {
            pacing = new Pacing(limits.spendAds() / ADS_PER_CAMPAIGN, limits.stepRows());
            pacedReopenings = positions.reopenings();
        }
        pacedAtMs = context.loop().elapsedMs();
        return pacing;
    }

    private void forgetUnread() {
        long leftMs = pacedAtMs + PACING_KEPT_MS - context.loop().elapsedMs();
        if (leftMs > 0) {
            context.loop().schedule(leftMs, this::forgetUnread);
        } else {
            pacing = null;
            watchesPacing = false;
        }
    }
}
