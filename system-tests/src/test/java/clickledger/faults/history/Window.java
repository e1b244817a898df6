package clickledger.faults.history;

/** One minute of one ad, or of all an advertiser's ads. */
public record Window(long advertiser, long ad, long startMs) {
    public static final long ALL_ADS = 0;

    public static Window of(Item.Click click) {
        return new Window(click.advertiser(), click.ad(), click.eventMs() - Math.floorMod(click.eventMs(), 60_000));
    }

    public Window overAllAds() {
        return new Window(advertiser, ALL_ADS, startMs);
    }
}
