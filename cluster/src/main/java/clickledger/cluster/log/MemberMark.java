package clickledger.cluster.log;

import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;

/** A mark, and whose log it is of. */
public record MemberMark(ShardId shard, MemberId member, Mark mark) {}
