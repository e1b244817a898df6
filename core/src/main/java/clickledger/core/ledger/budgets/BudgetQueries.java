package clickledger.core.ledger.budgets;

import clickledger.core.io.Cursors;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.store.Statement;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads of one advertiser's campaigns, one ad or one period's lines. They wait for the disk. */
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
        DayCosts costs = unsealed(ledger, List.of(campaign)).getFirst();
        int today = costs.calendar().periodOf(watermarkMs);
        int fromDay = Objects.requireNonNullElse(read.fromDay(), today + 1 - USUAL_DAYS);
        CampaignBilling.Billed billed = new CampaignBilling(ledger.periods(), ledger.statements(), changes)
                .bill(costs, Math.min(fromDay, today));
        return new BudgetRequests.Days(
                watermarkMs,
                billed.spendAt(costs.calendar(), watermarkMs),
                billed.days().stream().filter(day -> day.day() >= fromDay).toList());
    }

    public static BudgetRequests.Campaigns campaigns(
            BudgetBasis ledger, long watermarkMs, BudgetRequests.ListCampaigns read) {
        ChangeCursor all = ledger.changes().open(Kind.CAMPAIGN, 0);
        List<BudgetChange> page = new ArrayList<>();
        long id = all.idAfter(read.advertiserId(), read.fromCampaignId() - 1);
        for (; id != ChangeCursor.NONE && page.size() < read.limit(); id = all.idAfter(read.advertiserId(), id)) {
            BudgetChange newest = all.newest(read.advertiserId(), id);
            if (newest != null) {
                page.add(newest);
            }
        }
        CampaignBilling billing = new CampaignBilling(ledger.periods(), ledger.statements(), ledger.changes());
        List<BudgetRequests.Standing> standings = new ArrayList<>();
        for (DayCosts costs : unsealed(ledger, page)) {
            BillingCalendar zone = costs.calendar();
            CampaignBilling.Billed billed = billing.bill(costs, zone.periodOf(watermarkMs));
            int today = billed.today(zone, watermarkMs);
            standings.add(new BudgetRequests.Standing(
                    billed.spendAt(zone, watermarkMs),
                    billed.limits().getFirst().limits().zone(),
                    today,
                    billed.micros(today, CampaignDay::billedMicros)));
        }
        return new BudgetRequests.Campaigns(watermarkMs, standings, id == ChangeCursor.NONE ? null : id);
    }

    /** What the open periods add to some of one advertiser's campaigns, which are in order. */
    private static List<DayCosts> unsealed(BudgetBasis ledger, List<BudgetChange> campaigns) {
        if (campaigns.isEmpty()) {
            return List.of();
        }
        ChangeView changes = ledger.changes();
        Map<Long, DayCosts> costs = new LinkedHashMap<>();
        campaigns.forEach(campaign -> costs.put(campaign.id(), new DayCosts(campaign, changes.calendarOf(campaign))));
        new CampaignMeter(
                        ledger.runs(),
                        entry -> entry.period > ledger.closedThrough(),
                        Long.MAX_VALUE,
                        changes,
                        ledger.closedChanges(),
                        ledger.mostHeld())
                .measure(
                        campaigns.getFirst().advertiserId(),
                        campaigns.getFirst().id(),
                        campaigns.getLast().id(),
                        _ -> {},
                        touched -> costs.put(touched.campaignId(), touched));
        return List.copyOf(costs.values());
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
