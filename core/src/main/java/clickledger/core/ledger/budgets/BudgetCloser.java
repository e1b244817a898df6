package clickledger.core.ledger.budgets;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetStatement.Table;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Writes a closed period's {@link BudgetStatement}, a campaign at a time. */
public final class BudgetCloser {
    private final KeyedFile.Writer file;
    private final CampaignBilling billing;
    private final Iterator<CampaignTotal> oldTotals;
    private @Nullable CampaignTotal oldTotal;

    private BudgetCloser(KeyedFile.Writer file, CampaignBilling billing, @Nullable BudgetStatement previous) {
        this.file = file;
        this.billing = billing;
        oldTotals = previous == null
                ? Collections.emptyIterator()
                : previous.open(Table.CAMPAIGN_TOTALS).rowsFrom(0, 0, 0, CampaignTotal::at);
        nextOldTotal();
    }

    /**
     * Null if no change is stamped before the cut.
     *
     * @param ledger as it stands with the period before closed
     * @param name begins the file's
     * @throws IllegalStateException if it reads back wrong
     */
    public static @Nullable BudgetStatement close(BudgetBasis ledger, int period, String name) {
        ChangeView changes = ledger.changes().before(ledger.periods().cutMs(period));
        if (changes.isEmpty()) {
            return null;
        }
        BudgetStatement previous =
                ledger.statements().isEmpty() ? null : ledger.statements().getLast();
        CampaignMeter meter = new CampaignMeter(
                ledger.runs().stream()
                        .filter(run -> run.summary().mayBill(period))
                        .toList(),
                entry -> entry.period == period,
                Long.MAX_VALUE,
                changes,
                ledger.closedChanges(),
                ledger.mostHeld());
        ChangeCursor campaigns = changes.open(Kind.CAMPAIGN, 0);
        ChangeCursor ads = changes.open(Kind.AD, 0);
        try (KeyedFile.Writer file = new KeyedFile.Writer(changes.store(), name + ".budgets", Table.values().length)) {
            BudgetCloser closer = new BudgetCloser(
                    file, new CampaignBilling(ledger.periods(), ledger.statements(), changes), previous);
            long advertiserId = 0;
            while ((advertiserId = ChangeCursor.lower(
                            campaigns.advertiserAfter(advertiserId), ads.advertiserAfter(advertiserId)))
                    != ChangeCursor.NONE) {
                meter.measure(advertiserId, move -> move.addTo(closer.table(Table.CAMPAIGN_ADS)), closer::write);
            }
            closer.carryThrough(Long.MAX_VALUE, Long.MAX_VALUE);
            FileRef written = file.finish();
            return new BudgetStatement(
                    period,
                    changes.store(),
                    written,
                    BudgetStatementCheck.of(new KeyedFile(changes.store(), written), previous));
        }
    }

    private void write(DayCosts costs) {
        CampaignBilling.Billed billed = billing.bill(costs, costs.firstDay());
        billed.limits().forEach(change -> change.addTo(table(Table.CAMPAIGNS)));
        if (!billed.days().isEmpty()) {
            billed.days().forEach(day -> day.addTo(table(Table.CAMPAIGN_DAYS)));
            carryThrough(costs.advertiserId(), costs.campaignId() - 1);
            if (oldTotal != null
                    && oldTotal.advertiserId() == costs.advertiserId()
                    && oldTotal.campaignId() == costs.campaignId()) {
                nextOldTotal();
            }
            billed.total().addTo(table(Table.CAMPAIGN_TOTALS));
        }
    }

    private void carryThrough(long advertiserId, long campaignId) {
        while (oldTotal != null
                && KeyedCursor.compare(oldTotal.advertiserId(), oldTotal.campaignId(), 0, advertiserId, campaignId, 0)
                        <= 0) {
            oldTotal.carried().addTo(table(Table.CAMPAIGN_TOTALS));
            nextOldTotal();
        }
    }

    private void nextOldTotal() {
        oldTotal = oldTotals.hasNext() ? oldTotals.next() : null;
    }

    private KeyedFile.TableWriter table(Table table) {
        return file.table(table.stored);
    }
}
