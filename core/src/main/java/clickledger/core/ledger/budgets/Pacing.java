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
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

    private static final class Campaign {
        DayCosts unsealed;

        @Nullable
        CampaignSpend spend;

        long changedAt;

        Campaign(DayCosts unsealed) {
            this.unsealed = unsealed;
        }
    }

    private static final class Advertiser {
        final Long2ObjectSortedMap<Campaign> campaigns = new Long2ObjectAVLTreeMap<>();
        long latestWindowMs;
        long firstDayEndMs;
        long changedAt;

        /** The last closed period that its sums leave out. */
        int closedThrough = Integer.MIN_VALUE;
    }

    private final int mostCampaigns;
    private final int stepSize;
    private final Long2ObjectSortedMap<Advertiser> advertisers = new Long2ObjectAVLTreeMap<>();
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
            advertisers.clear();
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
            done = target;
        }
        isSound = true;
        return target.equals(done) ? page(read) : Spending.UNFINISHED;
    }

    private Spending page(ReadSpending read) {
        long since = read.sinceMoment() > done.moment() ? 0 : read.sinceMoment();
        ByteWriter rows = new ByteWriter(256);
        int count = 0;
        for (Long2ObjectMap.Entry<Advertiser> advertiser :
                advertisers.tailMap(read.afterAdvertiserId()).long2ObjectEntrySet()) {
            if (advertiser.getValue().changedAt <= since) {
                continue;
            }
            long afterId =
                    advertiser.getLongKey() == read.afterAdvertiserId() ? read.afterCampaignId() : ChangeCursor.NONE;
            for (Campaign campaign :
                    advertiser.getValue().campaigns.tailMap(afterId).values()) {
                if (campaign.changedAt > since && campaign.unsealed.campaignId() > afterId) {
                    if (count++ == read.limit()) {
                        return new Spending(done.moment(), done.watermarkMs(), rows.toArray(), true);
                    }
                    Objects.requireNonNull(campaign.spend).write(rows);
                }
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
        private boolean hasNewEntries = true;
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
                Advertiser advertiser = newCampaigns.advertiserAfter(lastSummed) == id
                        ? advertisers.computeIfAbsent(id, _ -> new Advertiser())
                        : advertisers.get(id);
                if (advertiser != null) {
                    update(id, advertiser);
                    firstMidnightMs = Math.min(firstMidnightMs, advertiser.firstDayEndMs);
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
                Long2ObjectSortedMap<Advertiser> rest = advertisers.tailMap(lastSummed + 1);
                return rest.isEmpty() ? next : ChangeCursor.lower(next, rest.firstLongKey());
            }
            next = ChangeCursor.lower(next, newMoves.advertiserAfter(lastSummed));
            hasNewEntries = hasNewEntries && newEntries.seek(lastSummed + 1, 0, 0, 0);
            return hasNewEntries ? ChangeCursor.lower(next, newEntries.row().advertiserId) : next;
        }

        private void update(long id, Advertiser advertiser) {
            boolean anew = advertiser.closedThrough != closedThrough || movesSummedWindows(id, advertiser);
            if (anew) {
                advertiser.closedThrough = closedThrough;
                advertiser.latestWindowMs = 0;
                for (long campaignId = allCampaigns.idAfter(id, ChangeCursor.NONE); campaignId != ChangeCursor.NONE; ) {
                    BudgetChange change = allCampaigns.newest(id, campaignId);
                    if (change != null) {
                        DayCosts none = new DayCosts(change, changes.calendarOf(change));
                        campaignOf(advertiser, none).unsealed = none;
                    }
                    campaignId = allCampaigns.idAfter(id, campaignId);
                }
            }
            boolean billsAll = anew || advertiser.firstDayEndMs <= target.watermarkMs();
            long latestMs = (anew ? whole : news).measure(id, _ -> {}, touched -> {
                Campaign campaign = campaignOf(advertiser, touched);
                if (campaign.spend != null || anew) {
                    campaign.unsealed.addAll(touched);
                }
                if (!billsAll) {
                    bill(advertiser, campaign);
                }
            });
            advertiser.latestWindowMs = Math.max(advertiser.latestWindowMs, latestMs);
            if (billsAll) {
                advertiser.firstDayEndMs = Long.MAX_VALUE;
                advertiser.campaigns.values().forEach(campaign -> bill(advertiser, campaign));
            }
        }

        /** A click may be ahead of the clock, so a change can come before a window that has been summed already. */
        private boolean movesSummedWindows(long id, Advertiser advertiser) {
            long[] earliestMs = {Long.MAX_VALUE};
            newMoves.forEach(id, move -> earliestMs[0] = Math.min(earliestMs[0], move.stampMs()));
            newCampaigns.forEach(id, change -> {
                if (change.stampMs() == change.firstStampMs()) {
                    earliestMs[0] = Math.min(earliestMs[0], change.stampMs());
                }
            });
            return earliestMs[0] < advertiser.latestWindowMs;
        }

        /** A new one starts with these costs. */
        private Campaign campaignOf(Advertiser advertiser, DayCosts costs) {
            return advertiser.campaigns.computeIfAbsent(costs.campaignId(), _ -> {
                if (++campaigns > mostCampaigns) {
                    throw new Refusal(
                            Refusal.Code.OVERLOADED,
                            "no room to pace campaigns: a ledger shard holds " + mostCampaigns + "; raise memory.heap");
                }
                return new Campaign(costs);
            });
        }

        private void bill(Advertiser advertiser, Campaign campaign) {
            BillingCalendar calendar = campaign.unsealed.calendar();
            CampaignSpend spend = billing.bill(campaign.unsealed, calendar.periodOf(target.watermarkMs()))
                    .spendAt(calendar, target.watermarkMs());
            advertiser.firstDayEndMs = Math.min(advertiser.firstDayEndMs, spend.dayEndsAtMs());
            work += CampaignBilling.WORK;
            if (!spend.equals(campaign.spend)) {
                campaign.spend = spend;
                campaign.changedAt = target.moment();
                advertiser.changedAt = target.moment();
            }
        }
    }
}
