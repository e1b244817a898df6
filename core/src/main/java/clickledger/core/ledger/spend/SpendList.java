package clickledger.core.ledger.spend;

import clickledger.core.ledger.SpendReads.AdSpend;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.store.Sum;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ads' sums in the order of their {@link Place}s, as a compacted log. An ad that changes is appended, and its earlier item
 * is stale from then on. So a change and a page each cost what they hold, however many ads there are.
 */
final class SpendList {
    private final AdSums sums = new AdSums();

    /** The log's items. Those past the end of {@link #publishes} wait for {@link #order}. */
    private final IntArrayList slots = new IntArrayList();

    private final LongArrayList publishes = new LongArrayList();
    private long throughPublish;

    /** The advertiser whose changes are being added, and its first item. */
    private long lastAdvertiserId;

    private int advertisersFirstItem;

    int ads() {
        return sums.size();
    }

    /** The last publish that has been put in order. */
    long throughPublish() {
        return throughPublish;
    }

    /** Takes a change of later publishes, in the order of advertisers. No page may be read until {@link #order} has been called. */
    void add(long advertiserId, long adId, Sum change) {
        if (advertiserId != lastAdvertiserId) {
            orderAds();
            lastAdvertiserId = advertiserId;
        }
        int slot = sums.slotOf(advertiserId, adId);
        if (sums.publish(slot) <= throughPublish) {
            slots.add(slot);
        }
        sums.add(slot, change);
    }

    /** All changes up to this publish have been added. */
    void order(long publish) {
        orderAds();
        int first = publishes.size();
        int[] byIds = Arrays.copyOfRange(slots.elements(), first, slots.size());
        long[] keys = new long[byIds.length];
        Arrays.setAll(keys, rank -> (sums.publish(byIds[rank]) - throughPublish) << Integer.SIZE | rank);
        Arrays.sort(keys);
        for (long key : keys) {
            slots.set(publishes.size(), byIds[(int) key]);
            publishes.add(throughPublish + (key >>> Integer.SIZE));
        }
        throughPublish = publish;
        if (slots.size() > ads() + ads() / 2) {
            dropStale();
        }
        advertisersFirstItem = slots.size();
    }

    /** While their slots are still in the processor's cache. */
    private void orderAds() {
        IntArrays.quickSort(slots.elements(), advertisersFirstItem, slots.size(), sums::compareIds);
        advertisersFirstItem = slots.size();
    }

    List<AdSpend> after(Place place, int limit) {
        List<AdSpend> found = new ArrayList<>();
        for (int item = firstAfter(place); item < slots.size() && found.size() < limit; item++) {
            if (isCurrent(item)) {
                found.add(sums.spend(slots.getInt(item)));
            }
        }
        return found;
    }

    private int firstAfter(Place place) {
        int low = 0;
        int high = slots.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = Long.compare(publishes.getLong(middle), place.publish());
            if (order == 0) {
                order = sums.compareIds(slots.getInt(middle), place.advertiserId(), place.adId());
            }
            if (order > 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private boolean isCurrent(int item) {
        return publishes.getLong(item) == sums.publish(slots.getInt(item));
    }

    private void dropStale() {
        int kept = 0;
        for (int item = 0; item < slots.size(); item++) {
            if (isCurrent(item)) {
                slots.set(kept, slots.getInt(item));
                publishes.set(kept++, publishes.getLong(item));
            }
        }
        slots.size(kept);
        publishes.size(kept);
    }
}
