package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.budgets.BudgetRequests.ReadSpending;
import clickledger.core.ledger.budgets.BudgetRequests.Spending;
import clickledger.core.ledger.store.MergedCursor;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Where each of a shard's campaigns stands: a close of all that is unsealed, which is not saved. Only reads fill it, and each first adds
 * what is new. It may be dropped at any time. Safe for any thread but the loop.
 */
public final class Pacing {
    /** How far a ledger has got. Each of its numbers only rises, on every replica alike. */
    public record Reached(long publish, long changes, long watermarkMs) {
        long moment() {
            return publish + changes + watermarkMs;
        }
    }

    private static final class Campaign implements PacedRows.Row {
        private static final byte[] UNBILLED = {};

        DayCosts unsealed;

        /** Its {@link CampaignStanding}, as a page has it. */
        byte[] spend = UNBILLED;

        Campaign(DayCosts unsealed) {
            this.unsealed = unsealed;
        }

        @Override
        public long id() {
            return unsealed.campaignId();
        }
    }

    private static final class Advertiser implements PacedRows.Row {
        final long id;
        final PacedRows<Campaign> campaigns = new PacedRows<>();
        long latestWindowMs;
        long firstDayEndMs;

        /** The last closed period that its sums leave out. */
        int closedThrough = Integer.MIN_VALUE;

        Advertiser(long id) {
            this.id = id;
        }

        @Override
        public long id() {
            return id;
        }
    }

    private final int mostCampaigns;
    private final int stepSize;
    private PacedRows<Advertiser> advertisers = new PacedRows<>();

    /** Those that join the others once the target is reached. */
    private List<Advertiser> newAdvertisers = new ArrayList<>();

    private int campaigns;
    private Reached done = new Reached(0, 0, 0);

    /** Unless it is {@link #done}, the advertisers through {@link #lastSummed} have got this far. */
    private Reached target = done;

    private long lastSummed;
    private int targetClosedThrough;
    private boolean isSound = true;

    /** Whether the way to the target is past all advertisers, as after a close or a midnight. Otherwise it is past those with news. */
    private boolean visitsAll;

    private int visitedClosedThrough = Integer.MIN_VALUE;
    private long firstMidnightMs;

    /** @param stepSize about how many entries one read sums, before it lets others in */
    public Pacing(int mostCampaigns, int stepSize) {
        this.mostCampaigns = mostCampaigns;
        this.stepSize = stepSize;
    }

    public synchronized Spending read(BudgetBasis ledger, Reached now, ReadSpending read) {
        if (!isSound) {
            advertisers = new PacedRows<>();
            newAdvertisers = new ArrayList<>();
            campaigns = 0;
            done = new Reached(0, 0, 0);
            target = done;
            isSound = true;
        }
        if (now.publish() < target.publish()
                || now.changes() < target.changes()
                || now.watermarkMs() < target.watermarkMs()
                || ledger.closedThrough() < targetClosedThrough) {
            // A read with a newer view has overtaken this one.
            return target.equals(done) ? page(read) : Spending.UNFINISHED;
        }
        if (target.equals(done)) {
            target = now;
            lastSummed = 0;
            visitsAll = !now.equals(done)
                    && (ledger.closedThrough() != visitedClosedThrough || firstMidnightMs <= now.watermarkMs());
            if (visitsAll) {
                visitedClosedThrough = ledger.closedThrough();
                firstMidnightMs = Long.MAX_VALUE;
            }
        }
        targetClosedThrough = ledger.closedThrough();
        // A step that fails leaves half-made sums.
        isSound = false;
        if (!target.equals(done) && new Step(ledger).take()) {
            advertisers.addAll(newAdvertisers, target.moment());
            newAdvertisers = new ArrayList<>();
            done = target;
        }
        isSound = true;
        return target.equals(done) ? page(read) : Spending.UNFINISHED;
    }

    private Spending page(ReadSpending read) {
        long since = read.sinceMoment() > done.moment() ? 0 : read.sinceMoment();
        ByteWriter rows = new ByteWriter(256);
        int count = 0;
        for (int place = advertisers.nextChanged(advertisers.from(read.afterAdvertiserId()), since);
                place < advertisers.size();
                place = advertisers.nextChanged(place + 1, since)) {
            Advertiser advertiser = advertisers.get(place);
            PacedRows<Campaign> own = advertiser.campaigns;
            int first = 0;
            if (advertiser.id == read.afterAdvertiserId()) {
                first = own.from(read.afterCampaignId());
                first += own.isAt(first, read.afterCampaignId()) ? 1 : 0;
            }
            for (int at = own.nextChanged(first, since); at < own.size(); at = own.nextChanged(at + 1, since)) {
                if (count++ == read.limit()) {
                    return new Spending(done.moment(), done.watermarkMs(), rows.toArray(), true);
                }
                byte[] spend = own.get(at).spend;
                rows.write(spend, 0, spend.length);
            }
        }
        return new Spending(done.moment(), done.watermarkMs(), rows.toArray(), false);
    }

    /** Takes some advertisers from {@link #done} to {@link #target}. */
    private final class Step {
        private final int closedThrough;
        private final ChangeView changes;
        private final ChangeCursor allCampaigns;
        private final ChangeCursor newCampaigns;
        private final ChangeCursor newMoves;
        private final CampaignMeter whole;
        private final CampaignMeter news;
        private final CampaignBilling billing;
        private final RowCursor newEntries;
        private final ByteWriter packed = new ByteWriter(64);
        private boolean hasNewEntries = true;

        /** That of the first advertiser after {@link #lastSummed}, or one before it. */
        private int place = advertisers.from(lastSummed);

        private boolean hasChanged;
        private long work;

        Step(BudgetBasis ledger) {
            closedThrough = ledger.closedThrough();
            changes = ledger.changes().through(Math.max(target.changes(), ledger.closedChanges()));
            allCampaigns = changes.open(Kind.CAMPAIGN, 0);
            newCampaigns = changes.open(Kind.CAMPAIGN, done.changes());
            newMoves = changes.open(Kind.AD, done.changes());
            whole = meter(ledger, 0, ledger.closedChanges());
            news = meter(ledger, done.publish(), done.changes());
            newEntries = MergedCursor.over(runsAfter(ledger, done.publish()));
            billing = new CampaignBilling(ledger.periods(), ledger.statements(), changes);
        }

        private List<SortedRun> runsAfter(BudgetBasis ledger, long publish) {
            return ledger.runs().stream()
                    .filter(run -> run.summary().lastPublish() > publish
                            && run.summary().firstPublish() <= target.publish())
                    .toList();
        }

        private CampaignMeter meter(BudgetBasis ledger, long afterPublish, long afterNumber) {
            long throughPublish = target.publish();
            return new CampaignMeter(
                    runsAfter(ledger, afterPublish),
                    entry -> {
                        work++;
                        return entry.period > closedThrough
                                && entry.publish > afterPublish
                                && entry.publish <= throughPublish;
                    },
                    Long.MAX_VALUE,
                    changes,
                    afterNumber,
                    ledger.mostHeld());
        }

        /** Says whether it came to the last advertiser. */
        boolean take() {
            for (long id = nextAdvertiser(); id != ChangeCursor.NONE; id = nextAdvertiser()) {
                if (work >= stepSize) {
                    return false;
                }
                if (!advertisers.isAt(place, id)) {
                    place = advertisers.from(id);
                }
                if (advertisers.isAt(place, id)) {
                    update(advertisers.get(place));
                    if (hasChanged) {
                        advertisers.mark(place, target.moment());
                    }
                } else if (newCampaigns.advertiserAfter(lastSummed) == id) {
                    newAdvertisers.add(new Advertiser(id));
                    update(newAdvertisers.getLast());
                }
                work++;
                lastSummed = id;
            }
            return true;
        }

        private long nextAdvertiser() {
            if (lastSummed == Long.MAX_VALUE) {
                return ChangeCursor.NONE;
            }
            long next = newCampaigns.advertiserAfter(lastSummed);
            if (visitsAll) {
                place += advertisers.isAt(place, lastSummed) ? 1 : 0;
                return place == advertisers.size() ? next : ChangeCursor.lower(next, advertisers.get(place).id);
            }
            next = ChangeCursor.lower(next, newMoves.advertiserAfter(lastSummed));
            hasNewEntries = hasNewEntries && newEntries.seek(lastSummed + 1, 0, 0, 0);
            return hasNewEntries ? ChangeCursor.lower(next, newEntries.row().advertiserId) : next;
        }

        private void update(Advertiser advertiser) {
            hasChanged = false;
            boolean anew = advertiser.closedThrough != closedThrough || movesSummedWindows(advertiser);
            if (anew) {
                empty(advertiser);
            }
            boolean billsAll = anew || advertiser.firstDayEndMs <= target.watermarkMs();
            PacedRows<Campaign> own = advertiser.campaigns;
            List<Campaign> added = new ArrayList<>();
            long latestMs = (anew ? whole : news).measure(advertiser.id, _ -> {}, touched -> {
                int at = own.from(touched.campaignId());
                if (own.isAt(at, touched.campaignId())) {
                    own.get(at).unsealed.addAll(touched);
                    if (!billsAll && bill(advertiser, own.get(at))) {
                        own.mark(at, target.moment());
                    }
                } else {
                    added.add(newCampaign(touched));
                    bill(advertiser, added.getLast());
                }
            });
            own.addAll(added, target.moment());
            advertiser.latestWindowMs = Math.max(advertiser.latestWindowMs, latestMs);
            if (billsAll) {
                advertiser.firstDayEndMs = Long.MAX_VALUE;
                for (int at = 0; at < own.size(); at++) {
                    if (bill(advertiser, own.get(at))) {
                        own.mark(at, target.moment());
                    }
                }
            }
            firstMidnightMs = Math.min(firstMidnightMs, advertiser.firstDayEndMs);
        }

        /** Gives it all its campaigns, with no unsealed costs. */
        private void empty(Advertiser advertiser) {
            advertiser.closedThrough = closedThrough;
            advertiser.latestWindowMs = 0;
            PacedRows<Campaign> own = advertiser.campaigns;
            List<Campaign> added = new ArrayList<>();
            for (long id = allCampaigns.idAfter(advertiser.id, ChangeCursor.NONE);
                    id != ChangeCursor.NONE;
                    id = allCampaigns.idAfter(advertiser.id, id)) {
                BudgetChange change = allCampaigns.newest(advertiser.id, id);
                if (change != null) {
                    DayCosts none = new DayCosts(change, changes.calendarOf(change));
                    int at = own.from(id);
                    if (own.isAt(at, id)) {
                        own.get(at).unsealed = none;
                    } else {
                        added.add(newCampaign(none));
                    }
                }
            }
            own.addAll(added, target.moment());
        }

        /** A click may be ahead of the clock, so a change can come before a window that has been summed already. */
        private boolean movesSummedWindows(Advertiser advertiser) {
            long[] earliestMs = {Long.MAX_VALUE};
            newMoves.forEach(advertiser.id, move -> earliestMs[0] = Math.min(earliestMs[0], move.stampMs()));
            newCampaigns.forEach(advertiser.id, change -> {
                if (change.stampMs() == change.firstStampMs()) {
                    earliestMs[0] = Math.min(earliestMs[0], change.stampMs());
                }
            });
            return earliestMs[0] < advertiser.latestWindowMs;
        }

        private Campaign newCampaign(DayCosts costs) {
            if (++campaigns > mostCampaigns) {
                throw new Refusal(
                        Refusal.Code.OVERLOADED,
                        "no room to pace campaigns: a ledger shard holds " + mostCampaigns + "; raise memory.heap");
            }
            return new Campaign(costs);
        }

        /** Says whether its figures have changed. */
        private boolean bill(Advertiser advertiser, Campaign campaign) {
            BillingCalendar calendar = campaign.unsealed.calendar();
            CampaignStanding spend = billing.bill(campaign.unsealed, calendar.periodOf(target.watermarkMs()))
                    .spendAt(calendar, target.watermarkMs());
            advertiser.firstDayEndMs = Math.min(advertiser.firstDayEndMs, spend.dayEndsAtMs());
            work += CampaignBilling.WORK;
            packed.truncate(0);
            spend.write(packed);
            if (Arrays.equals(campaign.spend, 0, campaign.spend.length, packed.array(), 0, packed.size())) {
                return false;
            }
            campaign.spend = packed.toArray();
            hasChanged = true;
            return true;
        }
    }
}
