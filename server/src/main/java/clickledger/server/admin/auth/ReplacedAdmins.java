package clickledger.server.admin.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.machine.Disk;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The hashes of the admin tokens that {@code token reset-admin} has replaced, one a line. A node that has the file puts each
 * into the token table as a revoked token, so that it ends on the nodes that missed the new definition too.
 */
public final class ReplacedAdmins {
    public static final String FILE = "replaced-admins";

    private static final String NAME_PREFIX = Token.ADMIN + ".replaced-";
    private static final int NAME_DIGITS = 8;
    private static final String AUTHOR = "file:" + FILE;

    /** No advertiser has this id, so the token can read none between its creation and its revocation. */
    private static final long NO_ADVERTISER = 0;

    private ReplacedAdmins() {}

    public static void add(Disk folder, byte[] sha256) throws IOException {
        List<String> hashes = new ArrayList<>(read(folder));
        hashes.add(HexFormat.of().formatHex(sha256));
        folder.replace(FILE, (String.join("\n", hashes) + "\n").getBytes(UTF_8));
    }

    public static List<String> read(Disk folder) throws IOException {
        List<String> hashes = new String(folder.read(FILE).orElse(new byte[0]), UTF_8)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (!hashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
            throw new ConfigException(folder.describe(FILE) + " is damaged; copy it from the admin folder again");
        }
        return hashes;
    }

    /** The table has one place for {@code admin}, and keeps the last operator's token, so these get names and a role of their own. */
    static TokenRequests.Create creation(String sha256) {
        return new TokenRequests.Create(nameOf(sha256), Role.ADVERTISER, NO_ADVERTISER, sha256, AUTHOR);
    }

    static TokenRequests.Revoke revocation(String sha256, String adminSha256) {
        return new TokenRequests.Revoke(nameOf(sha256), AUTHOR, adminSha256);
    }

    /** Whether some node's configuration may name a token of this name as its admin token. */
    static boolean isOrWasAdmin(String name) {
        return name.equals(Token.ADMIN) || name.startsWith(NAME_PREFIX);
    }

    private static String nameOf(String sha256) {
        return NAME_PREFIX + sha256.substring(0, NAME_DIGITS);
    }
}
