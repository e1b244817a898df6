package clickledger.cluster.blob;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;

/** A program may write a key's id and its secret one after the other, so keys that are incomplete or just changed may yet come right. */
final class RenewableKeys implements AwsCredentialsProvider {
    private static final Duration RENEWAL = Duration.ofSeconds(30);

    private final AwsCredentialsProvider source;
    private @Nullable AwsCredentials last;
    private @Nullable Long changedNs;

    RenewableKeys(AwsCredentialsProvider source) {
        this.source = source;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        try {
            return note(source.resolveCredentials());
        } catch (IllegalArgumentException e) {
            throw SdkClientException.create("the credentials are incomplete: " + e.getMessage(), e);
        }
    }

    synchronized boolean haveJustChanged() {
        return changedNs != null && System.nanoTime() - changedNs < RENEWAL.toNanos();
    }

    private synchronized AwsCredentials note(AwsCredentials keys) {
        if (last != null && !last.equals(keys)) {
            changedNs = System.nanoTime();
        }
        last = keys;
        return keys;
    }
}
