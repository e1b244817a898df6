package clickledger.blocks;

/** A {@link PackedBody} of which no item can be trusted. */
public final class MalformedBodyException extends RuntimeException {
    private final boolean mayBeNewer;

    MalformedBodyException(String why, boolean mayBeNewer) {
        super(why);
        this.mayBeNewer = mayBeNewer;
    }

    static MalformedBodyException unknown(String what) {
        return new MalformedBodyException("it has " + what + ", which this release does not know", true);
    }

    static void require(boolean holds, String fault) {
        if (!holds) {
            throw new MalformedBodyException(fault, false);
        }
    }

    /** Whether a later release might read it. */
    public boolean mayBeNewer() {
        return mayBeNewer;
    }
}
