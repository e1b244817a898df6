package clickledger.server.http;

import clickledger.core.io.Cursors;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import org.jspecify.annotations.Nullable;

/** A place in a list that goes through the click shards' logs, in the order of their ids. */
public record LogCursor(int shard, long position) {
    /** Where the call's page starts. */
    public static LogCursor of(Call call, ShardMap map) {
        LogCursor given = call.cursor(LogCursor.class);
        if (given != null && given.isEnd(map)) {
            throw Problem.invalid("cursor is not one that this list gave");
        }
        return given == null ? new LogCursor(0, 0) : given;
    }

    public static LogCursor end(ShardMap map) {
        return new LogCursor(map.clickShards().getLast().index(), 0).nextShard();
    }

    public LogCursor nextShard() {
        return new LogCursor(shard + 1, 0);
    }

    public boolean isEnd(ShardMap map) {
        return !map.has(ShardId.click(shard));
    }

    /** As a page's {@code next_cursor}. */
    public @Nullable String encode(ShardMap map) {
        return isEnd(map) ? null : Cursors.encode(this);
    }
}
