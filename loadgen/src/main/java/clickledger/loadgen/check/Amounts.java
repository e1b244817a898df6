package clickledger.loadgen.check;

import tools.jackson.databind.JsonNode;

/** Clicks and cost net of voids, and how many clicks are void. */
public record Amounts(long clicks, long voided, long costMicros) {
    static final Amounts ZERO = new Amounts(0, 0, 0);

    static Amounts ofWindow(JsonNode window) {
        return new Amounts(
                window.required("clicks").asLong(),
                window.required("voided").asLong(),
                window.required("cost_micros").asLong());
    }

    /** A period, an invoice or a line. These don't say how many clicks are void. */
    static Amounts ofBill(JsonNode bill) {
        return new Amounts(
                bill.required("clicks").asLong(),
                0,
                bill.required("cost_micros").asLong());
    }

    Amounts plus(Amounts other) {
        return new Amounts(clicks + other.clicks, voided + other.voided, costMicros + other.costMicros);
    }

    Amounts asBilled() {
        return new Amounts(clicks, 0, costMicros);
    }

    @Override
    public String toString() {
        return clicks + " clicks, " + (voided == 0 ? "" : voided + " voided, ") + costMicros + " micros";
    }
}
