package clickledger.server.admin.auth;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Format;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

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

    /** A founder that has heard nothing yet. Its admin token must work, to find out why there is no quorum. */
    private static final SeenTokens FOUNDER = new SeenTokens(Long.MAX_VALUE, Admin.VALID);

    private static final SeenTokens UNKNOWN = new SeenTokens(Long.MAX_VALUE, Admin.UNKNOWN);

    /** Makes a node honour no token until it has heard from the control shard's leader. It needs no free space. */
    public static void forget(Path configDir) throws IOException {
        Files.write(
                configDir.resolve(FILE),
                new byte[0],
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
    }

    static SeenTokens read(Path configDir) throws IOException {
        try {
            return Durable.read(configDir.resolve(FILE), FORMAT, SeenTokens.class)
                    .orElse(FOUNDER);
        } catch (DamagedFileException _) {
            return UNKNOWN;
        }
    }

    void write(Path configDir) throws IOException {
        Durable.write(configDir.resolve(FILE), FORMAT, this);
    }
}
