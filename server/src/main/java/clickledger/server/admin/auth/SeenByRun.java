package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import java.io.IOException;
import java.util.List;

/**
 * Which run of a node has last followed the token table. It is kept beside {@link SeenTokens} and in the boot folder, which no image
 * has. So the notes are known to be the latest only while both copies agree.
 *
 * @param revokedAdmins their hashes, since the configuration may come to name any of them again
 */
@Format(value = "tokens.seen-by-run", since = 4)
record SeenByRun(long run, long version, List<String> revokedAdmins) {
    static final SeenByRun NONE = new SeenByRun(0, -1, List.of());

    private static final String FILE = "seen-by-run";
    private static final int FORMAT = 1;

    static SeenByRun read(Disk folder) throws IOException {
        return SmallFile.readUnlessDamaged(folder, FILE, FORMAT, SeenByRun.class)
                .orElse(NONE);
    }

    /** It needs no free space. */
    static void forget(Disk folder) throws IOException {
        folder.truncate(FILE);
    }

    void write(Disk folder) throws IOException {
        SmallFile.write(folder, FILE, FORMAT, this);
    }
}
