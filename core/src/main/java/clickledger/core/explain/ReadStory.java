package clickledger.core.explain;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader, linearizably, what happened to a click id. It fails with {@code NOT_FOUND} if the shard knows
 * neither an attempt nor a verdict.
 *
 * @param eventTimeMs names the click as a void's time does, also past the horizon
 * @param verdictsOnly leaves out attempts and click, and so never fails for their age or lack
 * @param withStates asks, with {@code verdictsOnly}, for the states of the voids too
 */
@Format("explain.read-story")
public record ReadStory(
        String clickId,
        @Nullable Long eventTimeMs,
        @Since(2) boolean verdictsOnly,
        @Since(3) boolean withStates) implements Request<ClickStory> {
    public ReadStory(String clickId, @Nullable Long eventTimeMs) {
        this(clickId, eventTimeMs, false, false);
    }
}
