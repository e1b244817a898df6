package clickledger.client;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A credit or a charge, for the advertiser's next invoice. Its id is taken for ever, so one with other content needs a new id.
 *
 * @param amountMicros by which it lowers the bill; negative for a charge
 * @param reason for staff only
 * @param publicReason what the advertiser is told
 * @param adId the ad that it concerns, if any
 * @param servicePeriod the day that it concerns, if any
 * @param currency if given, a cluster that bills in another rejects it
 */
public record Credit(
        String creditId,
        long advertiserId,
        long amountMicros,
        Kind kind,
        String reason,
        @Nullable String publicReason,
        @Nullable Long adId,
        @Nullable LocalDate servicePeriod,
        @Nullable String currency) {

    public Credit(String creditId, long advertiserId, long amountMicros, Kind kind, String reason) {
        this(creditId, advertiserId, amountMicros, kind, reason, null, null, null, null);
    }

    /** Why it is given. */
    public enum Kind {
        GOODWILL,
        PRICING,
        OVERDELIVERY,
        FRAUD
    }
}
