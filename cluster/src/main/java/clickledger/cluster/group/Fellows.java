package clickledger.cluster.group;

import clickledger.raft.Testimony;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** What a member learns from the other nodes, besides letters. It is called on the node's loop, and answers there. */
public interface Fellows {
    /** Has every other node testify about the member's shard, and gives their number. No answer comes within the call. */
    int inquire(RaftMember asker, long fence, Consumer<Testimony> answers);

    /** Empty until this node has heard enough others since its start. */
    OptionalLong clusterTimeMs();

    /** The wall clock of most of the nodes that this one hears, or its own if that is later. */
    long wallTimeMs();
}
