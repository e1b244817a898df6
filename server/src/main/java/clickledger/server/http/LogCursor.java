package clickledger.server.http;

import clickledger.core.io.Cursors;
import clickledger.core.model.ClusterSpec;
import org.jspecify.annotations.Nullable;

/** A place in a list that goes through the click shards' logs, one after another. */
public record LogCursor(int shard, long position) {
    /** Where the call's page starts. */
    public static LogCursor of(Call call, ClusterSpec spec) {
        LogCursor given = call.cursor(LogCursor.class);
        if (given != null && (given.shard < 0 || given.shard >= spec.clickShards())) {
            throw Problem.invalid("cursor is not one that this list gave");
        }
        return given == null ? new LogCursor(0, 0) : given;
    }

    public LogCursor nextShard() {
        return new LogCursor(shard + 1, 0);
    }

    public boolean isEnd(ClusterSpec spec) {
        return shard == spec.clickShards();
    }

    /** As a page's {@code next_cursor}. */
    public @Nullable String encode(ClusterSpec spec) {
        return isEnd(spec) ? null : Cursors.encode(this);
    }
}
