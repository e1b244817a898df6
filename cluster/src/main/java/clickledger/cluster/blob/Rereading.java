package clickledger.cluster.blob;

import clickledger.core.io.DamagedFileException;
import java.io.IOException;

/** One answer of a store proves no damage: a bit may flip on the way, and a proxy may answer that nothing is there. */
public final class Rereading {
    private static final int READINGS = 3;

    /** Reads an object from its start, and checks it. */
    public interface Reading<T> {
        T make() throws IOException;
    }

    private Rereading() {}

    /** Throws {@link DamagedFileException} only if every reading does. */
    public static <T> T untilSound(Reading<T> reading) throws IOException {
        for (int made = 1; ; made++) {
            try {
                return reading.make();
            } catch (DamagedFileException e) {
                if (made == READINGS) {
                    throw e;
                }
            }
        }
    }
}
