package clickledger.cluster.host;

import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.identity.RetiredLogs;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.clicks.ClickProgress;
import clickledger.core.io.DamagedFileException;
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
        try {
            return read(data, shard);
        } catch (DamagedFileException | UnreadableException e) {
            return Optional.of(data.describe(shard.toString()) + " may have rows, but " + e.getMessage());
        }
    }

    private static Optional<String> read(Disk data, ShardId shard) throws IOException {
        Optional<StoredCheckpoint> checkpoint = new ShardFolder(data, shard).beforeCopy();
        long index = checkpoint.map(StoredCheckpoint::index).orElse(-1L);
        int entries = entriesAfter(index, new LogFolder(data, shard + "/log"));
        for (String retired : new RetiredLogs(data, shard).paths()) {
            entries += entriesAfter(index, new LogFolder(data, retired));
        }
        if (checkpoint.isEmpty() && entries == 0) {
            return Optional.empty();
        }
        String archived = checkpoint.map(Holdings::archivedIn).orElse("nothing");
        return Optional.of(data.describe(shard.toString()) + " has " + archived + " in its archive, and " + entries
                + " later entries in its log");
    }

    private static int entriesAfter(long index, LogFolder log) throws IOException {
        return log.commands().byIndex().tailMap(index + 1).size();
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
