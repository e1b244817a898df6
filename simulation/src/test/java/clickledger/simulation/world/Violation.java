package clickledger.simulation.world;

/** A broken {@link Invariant}. */
public final class Violation extends AssertionError {
    private final Invariant invariant;

    public Violation(Invariant invariant, String detail, Throwable cause) {
        super(invariant + ": " + detail, cause);
        this.invariant = invariant;
    }

    public Invariant invariant() {
        return invariant;
    }
}
