package clickledger.bench.traffic;

/**
 * The advertisers and ads, each numbered from 0.
 *
 * <p>Ordinary ads come first, by popularity, and are dealt to the advertisers in turn, which gives those the same skew.
 * Then comes the viral ad, and then the ads of the huge advertiser, who is numbered last.
 */
public record Population(int advertisers, int ads, int hugeAdvertiserAds, double skew, Numbering numbering) {
    /** Leaves ids above for freshness probes, within the million ids that one seed owns. */
    private static final int MAX_ADVERTISERS = 900_000;

    private static final int VIRAL_OWNER = 16;

    public Population {
        if (advertisers < 1 || advertisers > MAX_ADVERTISERS || ads < advertisers || hugeAdvertiserAds < 1) {
            throw new IllegalArgumentException(
                    "there must be 1 to " + MAX_ADVERTISERS + " advertisers, each with an ad");
        }
        if (!(skew >= 0 && skew <= 4)) {
            throw new IllegalArgumentException("the skew must be from 0 to 4");
        }
    }

    /** At scale 1: 400,000 advertisers and 3 million ads. Larger scales only raise rates. */
    public static Population atScale(double scale, double skew, Numbering numbering) {
        double size = Math.min(1, scale);
        return new Population(scaled(400_000, size), scaled(3_000_000, size), scaled(250_000, size), skew, numbering);
    }

    private static int scaled(int fullSize, double scale) {
        return (int) Math.max(1, Math.round(fullSize * scale));
    }

    public int viralAd() {
        return ads;
    }

    public int hugeAdvertiser() {
        return advertisers;
    }

    public int hugeAdvertiserAd(int rank) {
        return ads + 1 + rank;
    }

    public int ownerOf(int ad) {
        if (ad < ads) {
            return ad % advertisers;
        }
        return ad == viralAd() ? VIRAL_OWNER % advertisers : hugeAdvertiser();
    }
}
