package clickledger.cluster.backup;

import clickledger.core.backup.Snapshot;
import java.io.IOException;

/** Stores a snapshot that a backup would have refused. */
public final class ForgedSnapshots {
    private ForgedSnapshots() {}

    public static String add(BackupFolder folder, Snapshot snapshot) throws IOException {
        return folder.add(snapshot, folder.newestNumber());
    }
}
