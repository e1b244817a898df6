package clickledger.cluster.host;

import clickledger.cluster.machine.StallTimer;
import clickledger.core.replica.ShardId;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Notices a replica whose work off its loop hangs, while its log and its loop go on. It runs on the node's loop. */
final class HungWork {
    /** Far more than a disk may take, since such work runs on threads that give way to others. */
    private static final long HUNG_MS = 3000;

    private final StallTimer reading = new StallTimer(RaftHost.CHECK_MS);
    private final StallTimer applying = new StallTimer(RaftHost.CHECK_MS);
    private final ShardId shard;
    private final Incidents incidents;

    HungWork(ShardId shard, Incidents incidents) {
        this.shard = shard;
        this.incidents = incidents;
    }

    /** Call it at each check. Gives why the replica would be of no use as a leader. */
    @Nullable
    String look(@Nullable ReplicaInstance instance) {
        if (instance == null || !instance.isOpen()) {
            reading.look(0, 0);
            applying.look(0, 0);
            return null;
        }
        OptionalLong oldestRead = instance.files.oldestRead();
        reading.look(oldestRead.orElse(Long.MAX_VALUE), Long.MAX_VALUE);
        // A leader that pauses only holds its senders back. One that has just won can't serve until it has applied all.
        applying.look(
                instance.appliedIndex(),
                instance.isLeading() ? -1 : instance.member.log().commitIndex());
        incidents.setReadHangs(shard, reading.stalledMs() >= HUNG_MS);
        if (incidents.aReadHangs()) {
            return "a read of its node's files hangs";
        }
        return applying.stalledMs() >= HUNG_MS ? "it applies no entries" : null;
    }
}
