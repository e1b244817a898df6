package clickledger.cluster.host;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.Disk;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.io.FormatException;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/** What a stopped click replica holds, for the operator of a machine that may store nothing again. It waits for the disk. */
public final class Holdings {
    private Holdings() {}

    /** Nothing if there is no such replica. */
    public static Optional<String> of(Disk data, ShardId shard) throws IOException {
        LogFolder log = new LogFolder(data, shard + "/log");
        Optional<StoredCheckpoint> checkpoint = new ShardFolder(data, shard).beforeCopy();
        long index = checkpoint.map(StoredCheckpoint::index).orElse(-1L);
        int entries = log.commandsBeyond(index, Long.MAX_VALUE).size()
                + new RetiredLogs(data, shard)
                        .commandsBeyond(index, Long.MAX_VALUE)
                        .size();
        if (checkpoint.isEmpty() && entries == 0) {
            return Optional.empty();
        }
        String archived = checkpoint.map(Holdings::archivedIn).orElse("nothing");
        return Optional.of(data.describe(shard.toString()) + " has " + archived + " in its archive, and " + entries
                + " later entries in its log");
    }

    private static String archivedIn(StoredCheckpoint stored) {
        try {
            ClickProgress click = ClickProgress.of(stored.checkpoint());
            return click.rows() + " attempts and verdicts up to " + Instant.ofEpochMilli(click.stampMs());
        } catch (FormatException _) {
            return "the rows up to entry " + stored.index();
        }
    }
}
