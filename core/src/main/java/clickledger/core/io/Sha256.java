package clickledger.core.io;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** The hash of files, entries, seals and tokens. The verifier has its own, so that it shares no code with what it checks. */
public final class Sha256 {
    private Sha256() {}

    public static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Of the parts one after another, in lower case. */
    public static String hex(List<byte[]> parts) {
        MessageDigest digest = newDigest();
        parts.forEach(digest::update);
        return HexFormat.of().formatHex(digest.digest());
    }
}
