package clickledger.core.ledger.budgets;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.store.Statement;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Reads of one campaign, one ad or one period's lines. They wait for the disk. */
public final class BudgetQueries {
    private static final int USUAL_DAYS = 31;

    private BudgetQueries() {}

    public static BudgetRequests.Changes changes(ChangeView view, BudgetRequests.ListChanges read) {
        return new BudgetRequests.Changes(BudgetChange.pack(view.open(read.kind(), 0)
                .back(read.advertiserId(), read.id(), read.fromNumber(), found -> found.size() >= read.limit())));
    }

    public static BudgetRequests.Days days(BudgetBasis ledger, long watermarkMs, BudgetRequests.ListDays read) {
        ChangeView changes = ledger.changes();
        BudgetChange campaign = changes.open(Kind.CAMPAIGN, 0).newest(read.advertiserId(), read.campaignId());
        if (campaign == null) {
            throw new Refusal(
                    Refusal.Code.NOT_FOUND,
                    "advertiser " + read.advertiserId() + " has no campaign " + read.campaignId());
        }
        DayCosts costs = new DayCosts(campaign, changes.calendarOf(campaign));
        new CampaignMeter(
                        ledger.runs(),
                        entry -> entry.period > ledger.closedThrough(),
                        changes,
                        ledger.closedChanges(),
                        ledger.mostHeld())
                .measure(read.advertiserId(), _ -> {}, touched -> {
                    if (touched.campaignId() == read.campaignId()) {
                        costs.addAll(touched);
                    }
                });
        int today = costs.calendar().periodOf(watermarkMs);
        int fromDay = Objects.requireNonNullElse(read.fromDay(), today + 1 - USUAL_DAYS);
        CampaignBilling.Billed billed = new CampaignBilling(ledger.periods(), ledger.statements(), changes)
                .bill(costs, Math.min(fromDay, today));
        return new BudgetRequests.Days(
                watermarkMs,
                billed.spendAt(costs.calendar(), watermarkMs),
                billed.days().stream().filter(day -> day.day() >= fromDay).toList());
    }

    public static BudgetRequests.OverdeliveryLines overdelivery(
            Statement statement, BudgetRequests.ListOverdelivery read) {
        KeyPlace from = KeyPlace.of(read.page());
        Long only = read.advertiserId();
        if (only != null && only != from.advertiserId()) {
            from = new KeyPlace(only, 0, 0);
        }
        List<Overdelivery> lines = new ArrayList<>();
        for (Iterator<Overdelivery> stored = statement.overdelivery(from.advertiserId(), from.id(), (int) from.order());
                stored.hasNext(); ) {
            Overdelivery line = stored.next();
            if (only != null && only != line.advertiserId()) {
                break;
            }
            if (lines.size() == read.page().limit()) {
                return new BudgetRequests.OverdeliveryLines(
                        lines, Cursors.encode(new KeyPlace(line.advertiserId(), line.campaignId(), line.day())));
            }
            lines.add(line);
        }
        return new BudgetRequests.OverdeliveryLines(lines, null);
    }
}
