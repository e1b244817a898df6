package clickledger.storage.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares out the files and sockets that the process may have open. Clients' connections and cached files each get a
 * part, so that the logs and the other nodes' connections always find some.
 */
public final class Descriptors {
    private static final long LIMIT =
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();

    public static final long FOR_CLIENTS = LIMIT / 2;

    /** Each takes some hundred bytes of heap. */
    static final long FOR_CACHED_FILES = Math.min(16_384, LIMIT / 3);

    private Descriptors() {}
}
