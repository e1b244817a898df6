package clickledger.bench.traffic;

import java.util.List;

/**
 * All that a run sends, as a pure function of the seed and an attempt's index.
 *
 * <p>Each attempt is either a new click, which is then known by that index, or an unchanged retry of an earlier one.
 * Nothing is stored per click, so any thread or process can send any part, and the totals can be worked out afterwards.
 */
public final class Traffic {
    /** A seed owns a block of advertiser ids, so that runs with different seeds can share a cluster. */
    public static final long ADVERTISER_IDS_PER_SEED = 1_000_000;

    public static final long MAX_SEED = 1_000_000_000_000L;

    private static final long QUICK_RETRY_MS = 5_000;
    private static final long OLD_RETRY_MS = 12 * 3_600_000;
    private static final long USUAL_DELAY_MS = 1_000;

    private final long seed;
    private final long startMs;
    private final Population population;
    private final Schedule schedule;
    private final Fraud fraud;
    private final Zipf ordinaryAds;
    private final Zipf hugeAdvertiserAds;
    private final Dice retry;
    private final Dice retryAge;
    private final Dice retryTarget;
    private final Dice adKind;
    private final Dice adRank;
    private final Dice late;
    private final Dice delay;
    private final Dice bid;
    private final Dice price;

    /** The fields of the click that was first sent as attempt {@code index}. */
    public record Click(long index, int ad, long eventTimeMs, long costMicros) {}

    /** The schedule begins at the event time {@code startMs}. */
    public Traffic(long seed, long startMs, Population population, Schedule schedule, List<Long> voidDelaysMs) {
        if (seed < 1 || seed > MAX_SEED) {
            throw new IllegalArgumentException("the seed must be from 1 to " + MAX_SEED);
        }
        this.seed = seed;
        this.startMs = startMs;
        this.population = population;
        this.schedule = schedule;
        ordinaryAds = new Zipf(population.ads(), population.skew());
        hugeAdvertiserAds = new Zipf(population.hugeAdvertiserAds(), population.skew());
        retry = new Dice(seed, "retry");
        retryAge = new Dice(seed, "retry age");
        retryTarget = new Dice(seed, "retry target");
        adKind = new Dice(seed, "ad kind");
        adRank = new Dice(seed, "ad rank");
        late = new Dice(seed, "late");
        delay = new Dice(seed, "delay");
        bid = new Dice(seed, "bid");
        price = new Dice(seed, "price");
        fraud = new Fraud(seed, schedule, voidDelaysMs);
    }

    public long seed() {
        return seed;
    }

    public long startMs() {
        return startMs;
    }

    public Population population() {
        return population;
    }

    public Schedule schedule() {
        return schedule;
    }

    public Fraud fraud() {
        return fraud;
    }

    /** The id of a seed's busiest advertiser. */
    public static long firstAdvertiserId(long seed, Numbering numbering) {
        return numbering.idOf(firstAdvertiserNumber(seed));
    }

    private static long firstAdvertiserNumber(long seed) {
        return (seed - 1) * ADVERTISER_IDS_PER_SEED + 1;
    }

    public long advertiserId(int advertiser) {
        return population.numbering().idOf(firstAdvertiserNumber(seed) + advertiser);
    }

    /** It lies outside the population if the id is not one of this run's. */
    public long advertiserOf(long advertiserId) {
        return population.numbering().numberOf(advertiserId) - firstAdvertiserNumber(seed);
    }

    public long adId(int ad) {
        return population.numbering().idOf(ad + 1L);
    }

    public int adOf(long adId) {
        return Math.toIntExact(population.numbering().numberOf(adId) - 1);
    }

    public boolean isNewClick(long index) {
        return retry.share(index) >= schedule.stretchOf(index).mix().retries().share()
                || index == schedule.firstIndexOfStretch(index);
    }

    /** The click that an attempt carries. */
    public Click attempt(long index) {
        return click(isNewClick(index) ? index : retried(index));
    }

    private long retried(long index) {
        Mix mix = schedule.stretchOf(index).mix();
        long maxAgeMs = retryAge.share(index) < mix.retries().oldShare() ? OLD_RETRY_MS : QUICK_RETRY_MS;
        long oldest = Math.min(index - 1, schedule.attemptsBefore(schedule.dueMs(index) - maxAgeMs));
        if (mix.idle().any()) {
            // Clicks of earlier stretches may belong to the partitions that are idle now.
            oldest = Math.max(oldest, schedule.firstIndexOfStretch(index));
        }
        long target = retryTarget.between(index, oldest, index);
        while (!isNewClick(target)) {
            target--;
        }
        return target;
    }

    public Click click(long index) {
        Mix mix = schedule.stretchOf(index).mix();
        int ad = ad(index, mix);
        Mix.Late lateness = mix.late();
        long delayMs = late.share(index) < lateness.share()
                ? delay.between(
                        index, lateness.least().toMillis(), lateness.most().toMillis())
                : delay.between(index, 0, USUAL_DELAY_MS);
        // Prices differ by single micros, so that a sum of costs is also a checksum of the clicks in it.
        long bidMicros = bid.between(ad, 50_000, 1_000_000);
        long costMicros = price.between(index, bidMicros / 2, bidMicros);
        return new Click(index, ad, startMs + schedule.dueMs(index) - delayMs, costMicros);
    }

    /** An ad, drawn as often as it is clicked. */
    public int ad(long index, Mix mix) {
        double kind = adKind.share(index);
        if (kind < mix.viral()) {
            return population.viralAd();
        }
        return kind < mix.viral() + mix.huge()
                ? population.hugeAdvertiserAd(hugeAdvertiserAds.rank(adRank.share(index)))
                : ordinaryAds.rank(adRank.share(index));
    }
}
