package clickledger.client;

import java.util.concurrent.TimeUnit;

/** Whether a client packs its clicks now. It does unless a node of an earlier release, or a proxy, has lately refused that. Thread-safe. */
final class Packing {
    private static final long PAUSE_NS = TimeUnit.MINUTES.toNanos(1);

    private final boolean isWanted;
    private volatile long refusedNs = System.nanoTime() - PAUSE_NS;

    Packing(boolean isWanted) {
        this.isWanted = isWanted;
    }

    boolean isOn() {
        return isWanted && System.nanoTime() - refusedNs >= PAUSE_NS;
    }

    /** Takes the status of a packed request, and tells whether the same items may fare better as JSON. None was stored then. */
    boolean isRefusedBy(int status) {
        // A node says 415, or 400 if the body is not what its digest says. A firewall says 403 to a type that it
        // doesn't know.
        boolean isRefused = status == 415 || status == 400 || status == 403;
        if (isRefused) {
            refusedNs = System.nanoTime();
        }
        return isRefused;
    }
}
