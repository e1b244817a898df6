package clickledger.core.ledger;

import java.util.Comparator;

/** One ad in one minute since 1970. Windows are ordered as the ledger stores them: by advertiser, UTC hour, ad and minute. */
public record WindowKey(long advertiserId, long adId, int minute) implements Comparable<WindowKey> {
    /** It comes before every window. */
    public static final WindowKey START = new WindowKey(0, 0, 0);

    private static final int HOUR_MINUTES = 60;
    private static final Comparator<WindowKey> ORDER = Comparator.comparingLong(WindowKey::advertiserId)
            .thenComparingInt(window -> window.minute / HOUR_MINUTES)
            .thenComparingLong(WindowKey::adId)
            .thenComparingInt(WindowKey::minute);

    @Override
    public int compareTo(WindowKey other) {
        return ORDER.compare(this, other);
    }
}
