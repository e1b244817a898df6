package clickledger.server.http;

import com.fasterxml.jackson.annotation.JsonValue;

/** An advertiser's or an ad's id in an answer. It goes out as a string, since JavaScript's numbers have 53 bits. */
public record Id(long value) {
    @JsonValue
    @Override
    public String toString() {
        return Long.toString(value);
    }
}
