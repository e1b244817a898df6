package clickledger.core.credits;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Hashes credit ids with the cluster's secret key, which a restore keeps. The function never changes. For one thread. */
final class IdKeys {
    private final MessageDigest digest = Sha256.newDigest();
    private final byte[] secret;

    IdKeys(long hashKey) {
        secret = ByteBuffer.allocate(Long.BYTES).putLong(hashKey).array();
    }

    /** Negative, and so no advertiser's id. */
    long of(String creditId) {
        digest.update(secret);
        return ByteBuffer.wrap(digest.digest(creditId.getBytes(UTF_8))).getLong() | Long.MIN_VALUE;
    }
}
