package clickledger.faults.history;

/** One minute of one ad, or of all an advertiser's ads. */
public record AdWindow(long advertiser, long ad, long startMs) {
    public static final long ALL_ADS = 0;

    public static AdWindow of(SentItem.Click click) {
        return new AdWindow(click.advertiser(), click.ad(), click.eventMs() - Math.floorMod(click.eventMs(), 60_000));
    }

    public AdWindow overAllAds() {
        return new AdWindow(advertiser, ALL_ADS, startMs);
    }
}
