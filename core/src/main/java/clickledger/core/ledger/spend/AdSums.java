package clickledger.core.ledger.spend;

import clickledger.core.ledger.SpendReads.AdSpend;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.Sums;
import clickledger.core.ledger.store.Sum;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** Millions of ads' sums, with no object an ad. Each ad has a slot, numbered from 0, in pages that are never copied. */
final class AdSums {
    /** Pages are small because room is counted in ads, and each day that is read takes at least one page. */
    private static final int PAGE_BITS = 6;

    private static final int PAGE_SLOTS = 1 << PAGE_BITS;

    /** A slot is seven longs. */
    private static final int ADVERTISER = 0;

    private static final int AD = 1;
    private static final int PUBLISH = 2;
    private static final int CLICKS = 3;
    private static final int VOIDED = 4;
    private static final int COST_HIGH = 5;
    private static final int COST_LOW = 6;
    private static final int SLOT_LONGS = 7;

    private final List<long[]> pages = new ArrayList<>();
    private final Sum loaded = new Sum();

    /** Open addressing, at most half full. A cell holds a slot's number plus one. */
    private int[] index = new int[16];

    private int size;

    int size() {
        return size;
    }

    /** An ad that is new gets a slot with a sum of zero. */
    int slotOf(long advertiserId, long adId) {
        int cell = firstCell(advertiserId, adId);
        for (; index[cell] != 0; cell = nextCell(cell)) {
            int slot = index[cell] - 1;
            if (get(slot, AD) == adId && get(slot, ADVERTISER) == advertiserId) {
                return slot;
            }
        }
        int slot = size++;
        if (slot % PAGE_SLOTS == 0) {
            pages.add(new long[PAGE_SLOTS * SLOT_LONGS]);
        }
        set(slot, ADVERTISER, advertiserId);
        set(slot, AD, adId);
        index[cell] = slot + 1;
        if (size > index.length / 2) {
            grow();
        }
        return slot;
    }

    void add(int slot, Sum change) {
        load(slot).add(change);
        set(slot, PUBLISH, loaded.publish);
        set(slot, CLICKS, loaded.clicks);
        set(slot, VOIDED, loaded.voided);
        set(slot, COST_HIGH, loaded.costHigh);
        set(slot, COST_LOW, loaded.costLow);
    }

    /** The newest that has been added, or 0. */
    long publish(int slot) {
        return get(slot, PUBLISH);
    }

    AdSpend spend(int slot) {
        return new AdSpend(
                new Place(publish(slot), get(slot, ADVERTISER), get(slot, AD)),
                load(slot).amounts());
    }

    int compareIds(int slot, int other) {
        return compareIds(slot, get(other, ADVERTISER), get(other, AD));
    }

    int compareIds(int slot, long advertiserId, long adId) {
        int order = Long.compare(get(slot, ADVERTISER), advertiserId);
        return order != 0 ? order : Long.compare(get(slot, AD), adId);
    }

    private Sum load(int slot) {
        loaded.publish = get(slot, PUBLISH);
        loaded.clicks = get(slot, CLICKS);
        loaded.voided = get(slot, VOIDED);
        loaded.costHigh = get(slot, COST_HIGH);
        loaded.costLow = get(slot, COST_LOW);
        return loaded;
    }

    private void grow() {
        index = new int[2 * index.length];
        for (int slot = 0; slot < size; slot++) {
            int cell = firstCell(get(slot, ADVERTISER), get(slot, AD));
            while (index[cell] != 0) {
                cell = nextCell(cell);
            }
            index[cell] = slot + 1;
        }
    }

    private int firstCell(long advertiserId, long adId) {
        return (int) HashCommon.mix(Sums.hash(advertiserId, adId, 0)) & (index.length - 1);
    }

    private int nextCell(int cell) {
        return (cell + 1) & (index.length - 1);
    }

    private long get(int slot, int field) {
        return pages.get(slot >>> PAGE_BITS)[(slot & (PAGE_SLOTS - 1)) * SLOT_LONGS + field];
    }

    private void set(int slot, int field, long value) {
        pages.get(slot >>> PAGE_BITS)[(slot & (PAGE_SLOTS - 1)) * SLOT_LONGS + field] = value;
    }
}
