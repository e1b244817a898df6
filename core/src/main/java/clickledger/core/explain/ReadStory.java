package clickledger.core.explain;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader, linearizably, what happened to a click id. It fails with {@code NOT_FOUND} if the shard knows
 * neither an attempt nor a verdict.
 *
 * @param eventTimeMs names the click as a void's time does, also past the horizon
 */
@Format("explain.read-story")
public record ReadStory(String clickId, @Nullable Long eventTimeMs) implements Request<ClickStory> {}
