package clickledger.cluster.group;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;

/** Shows a checker which members speak in a message between nodes. */
public final class Senders {
    public record Incarnation(ShardId shard, long id) {}

    private Senders() {}

    /** None, unless it carries Raft messages. */
    public static List<Incarnation> of(Request<?> message) {
        return message instanceof Letters letters
                ? letters.unpack().stream()
                        .map(letter -> new Incarnation(letter.shard(), letter.from()))
                        .toList()
                : List.of();
    }
}
