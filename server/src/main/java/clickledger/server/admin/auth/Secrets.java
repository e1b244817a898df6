package clickledger.server.admin.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import io.netty.util.concurrent.FastThreadLocal;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;

/** Makes and hashes the secret part of tokens: 192 random bits behind a prefix that secret scanners can look for. */
public final class Secrets {
    private static final String PREFIX = "cl_";
    private static final int RANDOM_BYTES = 24;
    private static final int LENGTH = PREFIX.length() + RANDOM_BYTES / 3 * 4;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final FastThreadLocal<MessageDigest> SHA_256 = new FastThreadLocal<>() {
        @Override
        protected MessageDigest initialValue() {
            return Sha256.newDigest();
        }
    };

    private Secrets() {}

    public static String create() {
        byte[] random = new byte[RANDOM_BYTES];
        RANDOM.nextBytes(random);
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
    }

    public static byte[] sha256(String secret) {
        return SHA_256.get().digest(secret.getBytes(UTF_8));
    }

    static boolean couldBeOne(String text) {
        return text.length() == LENGTH && text.startsWith(PREFIX);
    }
}
