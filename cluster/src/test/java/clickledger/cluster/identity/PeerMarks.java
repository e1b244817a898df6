package clickledger.cluster.identity;

import clickledger.cluster.log.Mark;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.io.IOException;

/** Shows a checker what a node has stored about the others' logs. */
public final class PeerMarks {
    private PeerMarks() {}

    /** Syncs the marks first, so that no power cut can take this one back. */
    public static Mark durable(SimulatedDisk config, ShardId shard, MemberId member) throws IOException {
        config.sync(MarkFile.PEERS);
        try (MarkFile marks = new MarkFile(config.copy(), MarkFile.PEERS)) {
            return marks.get(new MarkFile.Key(member.node(), shard, member.incarnation()));
        }
    }
}
