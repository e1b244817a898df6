package clickledger.cli.billing;

import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets a command with {@code --follow} wait out any time in which no node answers or serves. */
final class Outages {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final boolean follows;
    private final Output output;

    /** Until then no failure is waited out, so that a wrong address shows at once. */
    private boolean hasHadAnswer;

    Outages(boolean follows, Output output) {
        this.follows = follows;
        this.output = output;
    }

    <T> T outlast(Supplier<T> read) throws InterruptedException {
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                T answer = read.get();
                hasHadAnswer = true;
                return answer;
            } catch (ApiException failure) {
                if (!follows || !hasHadAnswer || !failure.isTemporary()) {
                    throw failure;
                }
                if (isFirstTry) {
                    output.progress("waiting for the cluster: %s", String.valueOf(failure.getMessage()));
                }
                Thread.sleep(PAUSE);
            }
        }
    }
}
