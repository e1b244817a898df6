package clickledger.server.admin.auth;

import clickledger.cluster.machine.Disk;
import clickledger.server.admin.auth.SeenTokens.Admin;
import java.io.IOException;
import java.util.Optional;

/**
 * What a node may take from its notes as it starts. Notes that may be an old copy still refuse tokens, but honour them only to
 * diagnose: after a reboot with no quorum, an operator has no other way in.
 *
 * @param believedFrom see {@link TokenCopy#believedFrom}
 * @param admin of the token that the configuration names now
 * @param adminMayDiagnose while that is unknown
 */
record RecalledTokens(
        SeenTokens seen, long believedFrom, Admin admin, boolean adminMayDiagnose, SeenOperators operators) {
    static RecalledTokens read(Disk folder, Disk boot, String adminSha256) throws IOException {
        Optional<SeenTokens> saved = SeenTokens.read(folder);
        SeenTokens seen = saved.orElse(SeenTokens.UNKNOWN);
        SeenByRun stored = SeenByRun.read(folder);
        SeenByRun sinceBoot = SeenByRun.read(boot);

        boolean isLatest = stored.equals(sinceBoot) && stored.version() == seen.version();
        boolean isRevoked = stored.revokedAdmins().contains(adminSha256)
                || sinceBoot.revokedAdmins().contains(adminSha256);
        boolean adminMayDiagnose = switch (seen.admin()) {
            case VALID -> true;
            // A file of format version 3 or older doesn't say which one was.
            case REVOKED -> stored.version() >= seen.version();
            // A founder has no file yet. A node that lost the file looks the same.
            case UNKNOWN -> saved.isEmpty();
        };
        return new RecalledTokens(
                seen,
                isLatest ? seen.version() : Long.MAX_VALUE,
                isRevoked ? Admin.REVOKED : isLatest ? Admin.VALID : Admin.UNKNOWN,
                adminMayDiagnose,
                sinceBoot.version() > seen.version() ? SeenOperators.NONE : SeenOperators.read(folder, seen));
    }
}
