package clickledger.core.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.explain.Search.Burst;
import clickledger.core.io.Sha256;
import clickledger.core.model.Attempt;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Stands for a burst in 40 bytes, however long its source is: by its bucket, its minute, and 128 bits of a SHA-256 of the rest. */
record BurstKey(int bucket, long startMs, long high, long low) {
    static BurstKey of(Attempt click) {
        return of(Burst.of(click));
    }

    static BurstKey of(Burst burst) {
        String source = burst.source();
        MessageDigest digest = Sha256.newDigest();
        digest.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(burst.advertiserId())
                .putLong(burst.adId())
                .array());
        ByteBuffer hash = ByteBuffer.wrap(digest.digest((source == null ? "" : "=" + source).getBytes(UTF_8)));
        return new BurstKey(burst.bucket(), burst.startMs(), hash.getLong(), hash.getLong());
    }
}
