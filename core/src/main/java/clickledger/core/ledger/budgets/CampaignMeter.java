package clickledger.core.ledger.budgets;

import clickledger.core.io.Bisection;
import clickledger.core.ledger.budgets.BudgetChange.Kind;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.SortedRun;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sums some entries by campaign and day, an advertiser at a time. One pass finds the ads and how far back each reaches, and a second
 * adds the costs. An advertiser with more ads or campaigns than it may hold takes further passes. It belongs to one thread.
 */
final class CampaignMeter {
    private final ChangeView changes;
    private final int most;
    private final AdvertiserEntries firstPass;
    private final AdvertiserEntries secondPass;
    private final ChangeCursor newOfAds;
    private final ChangeCursor newOfCampaigns;
    private final ChangeCursor ads;
    private final ChangeCursor campaigns;
    private long latestWindowMs;

    private static final class Ad {
        long earliestMs = Long.MAX_VALUE;

        /** Newest first. */
        List<BudgetChange> moves = List.of();

        /** An ad starts in campaign 0. */
        long campaignBefore(long timeMs) {
            int at = (int) Bisection.first(
                    0, moves.size(), place -> moves.get((int) place).stampMs() < timeMs);
            return at < moves.size() ? moves.get(at).campaignId() : 0;
        }
    }

    /**
     * @param endMs the windows from it on are not needed
     * @param afterNumber the changes that follow it are new, and touch their days
     * @param most how many ads it holds, and how many campaigns
     */
    CampaignMeter(
            List<SortedRun> runs, Predicate<Row> wanted, long endMs, ChangeView changes, long afterNumber, int most) {
        this.changes = changes;
        this.most = most;
        firstPass = new AdvertiserEntries(runs, wanted, endMs);
        secondPass = new AdvertiserEntries(runs, wanted, endMs);
        newOfAds = changes.open(Kind.AD, afterNumber);
        newOfCampaigns = changes.open(Kind.CAMPAIGN, afterNumber);
        ads = changes.open(Kind.AD, 0);
        campaigns = changes.open(Kind.CAMPAIGN, 0);
    }

    /**
     * Gives the campaigns that are touched, in order.
     *
     * @param usedMoves takes the ads' changes that are new or that the entries rest on, in the order of a table
     * @return when the latest of its windows begins, or 0
     */
    long measure(long advertiserId, Consumer<BudgetChange> usedMoves, Consumer<DayCosts> touched) {
        return measure(advertiserId, 0, Long.MAX_VALUE, usedMoves, touched);
    }

    /** The same for the campaigns from one id through another. */
    long measure(
            long advertiserId,
            long firstId,
            long lastId,
            Consumer<BudgetChange> usedMoves,
            Consumer<DayCosts> touched) {
        latestWindowMs = 0;
        Consumer<BudgetChange> untold = usedMoves;
        for (LowestIds<DayCosts> slice = new LowestIds<>(firstId, lastId, most); slice != null; slice = slice.next()) {
            fill(advertiserId, slice, untold);
            untold = _ -> {};
            for (long id : slice.ids()) {
                DayCosts costs = Objects.requireNonNull(slice.get(id));
                if (costs.isTouched()) {
                    touched.accept(costs);
                }
            }
        }
        return latestWindowMs;
    }

    private void fill(long advertiserId, LowestIds<DayCosts> costs, Consumer<BudgetChange> usedMoves) {
        for (LowestIds<Ad> slice = new LowestIds<>(0, Long.MAX_VALUE, most); slice != null; slice = slice.next()) {
            findAds(advertiserId, slice);
            addCosts(advertiserId, slice, costs, usedMoves);
        }
        newOfCampaigns.forEach(advertiserId, change -> {
            DayCosts days = costsOf(change, costs);
            if (days != null) {
                days.touch(days.calendar().periodOf(change.stampMs()));
            }
        });
    }

    private void findAds(long advertiserId, LowestIds<Ad> slice) {
        newOfAds.forEach(advertiserId, move -> reach(slice, move.id(), move.stampMs()));
        firstPass.forEach(advertiserId, entry -> {
            reach(slice, entry.adId, entry.windowStartMs());
            latestWindowMs = Math.max(latestWindowMs, entry.windowStartMs());
        });
    }

    private static void reach(LowestIds<Ad> slice, long adId, long timeMs) {
        Ad ad = slice.get(adId);
        if (ad == null && slice.covers(adId)) {
            ad = new Ad();
            slice.put(adId, ad);
        }
        if (ad != null) {
            ad.earliestMs = Math.min(ad.earliestMs, timeMs);
        }
    }

    private void addCosts(
            long advertiserId, LowestIds<Ad> slice, LowestIds<DayCosts> costs, Consumer<BudgetChange> usedMoves) {
        long[] adIds = slice.ids();
        if (adIds.length == 0) {
            return;
        }
        LongSortedSet campaignIds = new LongAVLTreeSet();
        campaignIds.add(0);
        for (long adId : adIds) {
            Ad ad = Objects.requireNonNull(slice.get(adId));
            ad.moves = ads.since(advertiserId, adId, ad.earliestMs);
            for (BudgetChange move : ad.moves) {
                usedMoves.accept(move);
                campaignIds.add(move.campaignId());
            }
        }
        for (long campaignId : campaignIds.toLongArray()) {
            BudgetChange campaign = costs.covers(campaignId) ? campaigns.newest(advertiserId, campaignId) : null;
            if (campaign != null) {
                var _ = costsOf(campaign, costs);
            }
        }
        secondPass.forEach(advertiserId, entry -> {
            Ad ad = slice.get(entry.adId);
            DayCosts days = ad == null ? null : costs.get(ad.campaignBefore(entry.windowStartMs()));
            if (days != null) {
                days.add(entry);
            }
        });
    }

    /** Null if the campaign is left to another slice. */
    private @Nullable DayCosts costsOf(BudgetChange campaign, LowestIds<DayCosts> costs) {
        if (costs.covers(campaign.id()) && costs.get(campaign.id()) == null) {
            costs.put(campaign.id(), new DayCosts(campaign, changes.calendarOf(campaign)));
        }
        return costs.get(campaign.id());
    }
}
