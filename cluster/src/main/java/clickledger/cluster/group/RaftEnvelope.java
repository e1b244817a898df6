package clickledger.cluster.group;

import clickledger.cluster.log.Mark;
import clickledger.core.replica.ShardId;
import clickledger.raft.Message;

/**
 * A Raft message between two members of a shard's group, and how its sender is doing.
 *
 * @param from the sender's incarnation; the connection says which node it is on
 * @param to the addressee's incarnation. No other reads the letter.
 */
record RaftEnvelope(ShardId shard, long from, long to, Mark mark, Fitness fitness, Message message) {
    RaftEnvelope with(Message other) {
        return new RaftEnvelope(shard, from, to, mark, fitness, other);
    }
}
