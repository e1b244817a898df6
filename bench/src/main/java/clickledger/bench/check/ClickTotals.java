package clickledger.bench.check;

import tools.jackson.databind.JsonNode;

/** Clicks and cost net of voids, and how many clicks are void. */
public record ClickTotals(long clicks, long voided, long costMicros) {
    static final ClickTotals ZERO = new ClickTotals(0, 0, 0);

    static ClickTotals ofWindow(JsonNode window) {
        return new ClickTotals(
                window.required("clicks").asLong(),
                window.required("voided").asLong(),
                window.required("cost_micros").asLong());
    }

    /** A period, an invoice or a line. These don't say how many clicks are void. */
    static ClickTotals ofBill(JsonNode bill) {
        return new ClickTotals(
                bill.required("clicks").asLong(),
                0,
                bill.required("cost_micros").asLong());
    }

    ClickTotals plus(ClickTotals other) {
        return new ClickTotals(clicks + other.clicks, voided + other.voided, costMicros + other.costMicros);
    }

    ClickTotals asBilled() {
        return new ClickTotals(clicks, 0, costMicros);
    }

    @Override
    public String toString() {
        return clicks + " clicks, " + (voided == 0 ? "" : voided + " voided, ") + costMicros + " micros";
    }
}
