package clickledger.core.ledger.budgets;

import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.BillingCalendar;
import java.util.List;

/**
 * What a close of budgets, or a read of them, starts from. Safe for any thread.
 *
 * @param runs those that may bill a period after the closed ones
 * @param closedThrough the last period whose statement is written
 * @param statements those of the periods through it that have budgets, oldest first
 * @param mostHeld how many ads of one advertiser may be held in memory, and how many campaigns
 */
public record BudgetBasis(
        BillingCalendar periods,
        List<SortedRun> runs,
        ChangeView changes,
        int closedThrough,
        List<BudgetStatement> statements,
        int mostHeld) {
    /** How many changes the closed periods have. */
    long closedChanges() {
        return statements.isEmpty() ? 0 : statements.getLast().close().changes();
    }
}
