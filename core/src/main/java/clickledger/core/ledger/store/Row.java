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
        // Each factor is odd, so a change of any one part changes the result. The products don't wait for each other.
        return HashCommon.murmurHash3(advertiserId * 0x9E37_79B9_7F4A_7C15L
                + adId * 0xC2B2_AE3D_27D4_EB4FL
                + (((long) minute << Integer.SIZE) + period) * 0xD6E8_FEB8_6659_FD93L
                + clicks * 0xA076_1D64_78BD_642FL
                + voided * 0xE703_7ED1_A0B4_28DBL
                + costLow * 0x8EBC_6AF0_9C88_C6E3L
                + costHigh * 0x5899_65CC_7537_4CC3L
                + (publish * Byte.SIZE + reason) * 0x1D8E_4E27_C47D_124FL);
    }

    public long windowStartMs() {
        return minute * MINUTE_MS;
    }
}
