package clickledger.server.http;

import clickledger.core.io.Cursors;
import clickledger.core.io.Since;
import clickledger.core.model.Birth;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place in a list that goes through the click shards' logs, in the order of their ids.
 *
 * @param childStarts where the list starts in each shard that its map has had born; null if that has none
 */
public record LogCursor(
        int shard, long position, @Since(3) @Nullable List<Long> childStarts) {
    /** Where the call's page starts. */
    public static LogCursor of(Call call, ShardMap map) {
        LogCursor given = call.cursor(LogCursor.class);
        if (given != null && given.starts().size() > map.version()) {
            throw Problem.unavailable("this node has yet to hear of a new click shard");
        }
        if (given != null && given.isEnd(map)) {
            throw Problem.invalid("cursor is not one that this list gave");
        }
        return (given == null ? new LogCursor(0, 0, null) : given).on(map);
    }

    public static LogCursor end(ShardMap map) {
        return new LogCursor(map.clickShards().size(), 0, null);
    }

    public LogCursor movedTo(long nextPosition) {
        return new LogCursor(shard, nextPosition, childStarts);
    }

    public LogCursor nextShard(ShardMap map) {
        return new LogCursor(shard + 1, startOf(ShardId.click(shard + 1), map), childStarts);
    }

    public boolean isEnd(ShardMap map) {
        return !map.has(ShardId.click(shard));
    }

    /** As a page's {@code next_cursor}. */
    public @Nullable String encode(ShardMap map) {
        return isEnd(map) ? null : Cursors.encode(this);
    }

    /** A shard that was born meanwhile starts behind those of its inherited rows that its parent has listed. */
    LogCursor on(ShardMap map) {
        if (starts().size() == map.version()) {
            return this;
        }
        Birth next = map.births().get(starts().size());
        int parent = next.parent().index();
        long listedTo = parent < shard ? Long.MAX_VALUE : parent == shard ? position : startOf(next.parent(), map);
        List<Long> starts = Stream.concat(starts().stream(), Stream.of(Math.min(listedTo, next.position())))
                .toList();
        return new LogCursor(shard, position, starts).on(map);
    }

    private long startOf(ShardId later, ShardMap map) {
        int child = later.index() - (map.clickShards().size() - map.version());
        return child >= 0 && child < starts().size() ? starts().get(child) : 0;
    }

    private List<Long> starts() {
        return childStarts == null ? List.of() : childStarts;
    }
}
