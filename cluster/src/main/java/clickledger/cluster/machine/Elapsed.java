package clickledger.cluster.machine;

/** The time for timeouts and pauses. It has no set origin, and a step of the wall clock doesn't move it. */
public final class Elapsed {
    private Elapsed() {}

    public static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
