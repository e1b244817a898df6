package clickledger.cluster.group;

import clickledger.cluster.log.Mark;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Message;
import java.util.List;

/** Shows a checker what one member tells another. {@code from} and {@code to} are incarnations. */
public record OpenedLetter(ShardId shard, long from, long to, Mark mark, Message message) {
    /** None, unless it carries Raft messages. */
    public static List<OpenedLetter> allIn(Request<?> message) {
        return message instanceof RaftBatch letters
                ? letters.unpack().stream()
                        .map(letter -> new OpenedLetter(
                                letter.shard(), letter.from(), letter.to(), letter.mark(), letter.message()))
                        .toList()
                : List.of();
    }
}
