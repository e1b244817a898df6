package clickledger.core.io;

/**
 * The versions of messages, log entries and checkpoints that this release speaks. One number covers them all, and a
 * release that changes any of them raises it.
 */
public final class FormatVersion {
    private FormatVersion() {}

    /** A cluster must have finished its upgrade to this version before it runs this release. */
    public static int oldest() {
        return 1;
    }

    public static int newest() {
        return 1;
    }

    /** For a kind of file with a version of its own. */
    public static void require(String what, long stored, int readable) {
        if (stored != readable) {
            throw new FormatException(what + " has format " + stored + ", and this release reads " + readable);
        }
    }
}
