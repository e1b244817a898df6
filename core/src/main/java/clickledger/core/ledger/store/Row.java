package clickledger.core.ledger.store;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * One ledger entry, or a sum of several, under a key of advertiser, hour, ad and minute. The UTC hour comes before the
 * ad so that an advertiser's time range is one stretch of a run, however many ads it has.
 */
public final class Row extends Sum {
    public static final int HOUR_MINUTES = 60;
    public static final long MINUTE_MS = 60_000;

    public long advertiserId;
    public int hour;
    public long adId;
    /** Minutes since 1970. */
    public int minute;
    /** An entry's billing period. */
    public int period;

    public static int hourOf(int minute) {
        return minute / HOUR_MINUTES;
    }

    public void setWindow(long advertiserId, long adId, int minute) {
        setKey(advertiserId, hourOf(minute), adId, minute);
    }

    public void setKey(long advertiserId, int hour, long adId, int minute) {
        this.advertiserId = advertiserId;
        this.hour = hour;
        this.adId = adId;
        this.minute = minute;
    }

    public int compareKey(long otherAdvertiserId, int otherHour, long otherAdId, int otherMinute) {
        if (advertiserId != otherAdvertiserId) {
            return Long.compare(advertiserId, otherAdvertiserId);
        }
        if (hour != otherHour) {
            return Integer.compare(hour, otherHour);
        }
        return adId != otherAdId ? Long.compare(adId, otherAdId) : Integer.compare(minute, otherMinute);
    }

    /** Copies all of another row. */
    public void set(Row other) {
        setKey(other.advertiserId, other.hour, other.adId, other.minute);
        period = other.period;
        clicks = other.clicks;
        voided = other.voided;
        costHigh = other.costHigh;
        costLow = other.costLow;
        entries = other.entries;
        publish = other.publish;
        reason = other.reason;
    }

    public int compareKey(Row other) {
        return compareKey(other.advertiserId, other.hour, other.adId, other.minute);
    }

    /** A hash of all that an entry holds. The sum of these tells whether some entries came through a write unchanged. */
    public long fingerprint() {
        long key = HashCommon.mix(
                HashCommon.mix(HashCommon.mix(advertiserId) + adId) + ((long) minute << Integer.SIZE) + period);
        long figures = HashCommon.mix(HashCommon.mix(HashCommon.mix(clicks) + voided) + costLow) + costHigh;
        return HashCommon.mix(HashCommon.mix(key + publish * Byte.SIZE + reason) ^ figures);
    }

    public long windowStartMs() {
        return minute * MINUTE_MS;
    }
}
