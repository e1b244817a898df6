package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Format;
import java.io.IOException;
import java.util.Optional;

/**
 * How far a node has followed the token table, kept beside its configuration so that a restart undoes no revocation.
 *
 * @param version a replica that is behind this must not be believed
 */
@Format("tokens.seen")
public record SeenTokens(long version, Admin admin) {
    /** What a node knows of the token that creation made. */
    public enum Admin {
        VALID,
        REVOKED,
        UNKNOWN
    }

    private static final String FILE = "seen-tokens";
    private static final int FORMAT = 1;

    static final SeenTokens UNKNOWN = new SeenTokens(Long.MAX_VALUE, Admin.UNKNOWN);

    /** Makes a node honour no token until it has heard from the control shard's leader. It needs no free space. */
    public static void forget(Disk config) throws IOException {
        config.truncate(FILE);
    }

    static Optional<SeenTokens> read(Disk config) throws IOException {
        try {
            return SmallFile.read(config, FILE, FORMAT, SeenTokens.class);
        } catch (DamagedFileException _) {
            return Optional.of(UNKNOWN);
        }
    }

    void write(Disk config) throws IOException {
        SmallFile.write(config, FILE, FORMAT, this);
    }
}
