package clickledger.server.http;

import com.fasterxml.jackson.annotation.JsonValue;

/** A campaign's id in an answer. It is like an {@link Id}, but may be 0. */
public record CampaignId(long value) {
    @JsonValue
    @Override
    public String toString() {
        return Long.toString(value);
    }
}
