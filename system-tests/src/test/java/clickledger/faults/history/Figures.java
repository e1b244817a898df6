package clickledger.faults.history;

/** The three figures of a window, or a change to them. Clicks and cost are net of voids. */
public record Figures(long clicks, long voided, long costMicros) {
    public static final Figures ZERO = new Figures(0, 0, 0);

    public Figures plus(Figures other) {
        return new Figures(clicks + other.clicks, voided + other.voided, costMicros + other.costMicros);
    }

    public Figures negated() {
        return new Figures(-clicks, -voided, -costMicros);
    }

    /** Clicks whether void or not. Unlike the three figures, this never falls. */
    public long gross() {
        return clicks + voided;
    }
}
