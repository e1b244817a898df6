package clickledger.core.clicks.salting;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds hot ads in 12 KB. Each of two rows hashes an ad to a cell, and each cell runs a Boyer-Moore majority vote. An
 * ad is hot while it leads a cell by {@value #HOT_LEAD} votes, which takes about 1/256 of the traffic. The second row
 * keeps two viral ads from hiding each other. A wrong answer costs speed and never a count.
 */
public final class HeavyHitters {
    static final int HOT_LEAD = 16;

    private static final int ROW_BITS = 8;
    private static final int ROW_CELLS = 1 << ROW_BITS;
    private static final int CELLS = 2 * ROW_CELLS;

    /** A cell is three longs. */
    private static final int ADVERTISER = 0;

    private static final int AD = 1;
    private static final int LEAD = 2;
    private static final int CELL_LONGS = 3;

    /** A hot ad, and a lower bound on its share of recent changes. */
    public record HotAd(long advertiserId, long adId, double share) {}

    /** The sketch, for a checkpoint. */
    public record State(long[] cells, long votes) {
        public static State empty() {
            return new State(new long[CELLS * CELL_LONGS], 0);
        }
    }

    private final long[] cells;
    private long votes;

    public HeavyHitters(State state) {
        cells = state.cells().clone();
        votes = state.votes();
    }

    /** Counts one change of the ad, and returns its lead. It is hot from {@link #HOT_LEAD} on. */
    long vote(long advertiserId, long adId) {
        votes++;
        long hash = HashCommon.murmurHash3(HashCommon.mix(advertiserId) + adId);
        long first = vote((int) hash & (ROW_CELLS - 1), advertiserId, adId);
        long second = vote(ROW_CELLS + ((int) (hash >>> ROW_BITS) & (ROW_CELLS - 1)), advertiserId, adId);
        return first - ((first - second) & ((first - second) >> (Long.SIZE - 1)));
    }

    /** Halves the past, so that an ad cools within a few ticks. */
    public void decay() {
        votes /= 2;
        for (int at = 0; at < cells.length; at += CELL_LONGS) {
            cells[at + LEAD] /= 2;
        }
    }

    /** Hottest first. */
    public List<HotAd> hotAds() {
        List<HotAd> hot = new ArrayList<>();
        for (int at = 0; at < cells.length; at += CELL_LONGS) {
            if (cells[at + LEAD] >= HOT_LEAD) {
                hot.add(new HotAd(cells[at + ADVERTISER], cells[at + AD], (double) cells[at + LEAD] / votes));
            }
        }
        hot.sort(Comparator.comparingDouble(HotAd::share).reversed());
        List<HotAd> distinct = new ArrayList<>();
        for (HotAd ad : hot) {
            if (distinct.stream().noneMatch(seen -> seen.adId == ad.adId && seen.advertiserId == ad.advertiserId)) {
                distinct.add(ad);
            }
        }
        return distinct;
    }

    public State state() {
        return new State(cells.clone(), votes);
    }

    /**
     * Returns the ad's lead in the cell, or 0 if another ad holds it. The holder gains a vote, and any other ad takes one
     * away, or takes the cell if none is left. Which it is can't be predicted, so it is done with masks.
     */
    private long vote(int cell, long advertiserId, long adId) {
        int at = cell * CELL_LONGS;
        long lead = cells[at + LEAD];
        long otherAdvertiser = cells[at + ADVERTISER] ^ advertiserId;
        long otherAd = cells[at + AD] ^ adId;
        long holds = ifZero(otherAdvertiser | otherAd) | ifZero(lead);
        cells[at + ADVERTISER] ^= otherAdvertiser & holds;
        cells[at + AD] ^= otherAd & holds;
        cells[at + LEAD] = lead - 1 + (2 & holds);
        return (lead + 1) & holds;
    }

    /** All ones for zero, and zero for any other value. */
    private static long ifZero(long value) {
        return (~value & (value - 1)) >> (Long.SIZE - 1);
    }
}
