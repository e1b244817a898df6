package clickledger.core.io;

/** Refuses what another release stored in another format. That is not damage, so nothing tries to repair it. */
public final class FormatVersion {
    private FormatVersion() {}

    public static void require(String what, long stored, int readable) {
        if (stored != readable) {
            throw new IllegalStateException(what + " has format " + stored + ", and this release reads " + readable);
        }
    }
}
