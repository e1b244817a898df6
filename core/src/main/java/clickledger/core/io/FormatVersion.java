package clickledger.core.io;

/**
 * The version of messages, log entries and checkpoints. One number covers them all, and a release that changes any of
 * them raises it. A release reads every version up to its newest.
 */
public final class FormatVersion {
    /** Older versions are only read. A cluster leaves them with all its nodes stopped. */
    public static final int OLDEST_WRITTEN = 4;

    private FormatVersion() {}

    /** Not a constant, which other classes would copy: a test builds a next release by replacing a few classes. */
    public static int newest() {
        return 5;
    }

    /** For a kind of file with a version of its own. */
    public static void require(String what, long stored, int readable) {
        if (stored != readable) {
            throw new FormatException(what + " has format " + stored + ", and this release reads " + readable);
        }
    }
}
