package clickledger.cluster.host;

import clickledger.cluster.machine.Headway;
import clickledger.core.replica.ShardId;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Notices a replica whose work off its loop hangs, while its log and its loop go on. It runs on the node's loop. */
final class HungWork {
    /** Far more than a disk may take, since such work runs on threads that give way to others. */
    private static final long HUNG_MS = 3000;

    private final Headway reading = new Headway(RaftHost.CHECK_MS);
    private final Headway applying = new Headway(RaftHost.CHECK_MS);
    private final ShardId shard;
    private final Incidents incidents;

    HungWork(ShardId shard, Incidents incidents) {
        this.shard = shard;
        this.incidents = incidents;
    }

    /** Call it at each check. Gives why the replica would be of no use as a leader. */
    @Nullable
    String look(@Nullable ReplicaRun run) {
        if (run == null || !run.isOpen()) {
            reading.look(0, 0);
            applying.look(0, 0);
            return null;
        }
        OptionalLong oldestRead = run.files.oldestRead();
        reading.look(oldestRead.orElse(Long.MAX_VALUE), Long.MAX_VALUE);
        // A leader that pauses only holds its senders back. One that has just won can't serve until it has applied all.
        applying.look(
                run.appliedIndex(), run.isLeading() ? -1 : run.member.log().commitIndex());
        incidents.setReadHangs(shard, reading.stalledMs() >= HUNG_MS);
        if (incidents.aReadHangs()) {
            return "a read of its node's files hangs";
        }
        return applying.stalledMs() >= HUNG_MS ? "it applies no entries" : null;
    }
}
