package clickledger.cli.backup;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Add a snapshot of the running cluster to a folder, copying only what is new.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder of this cluster's backups.")
    private Path folder;

    @Option(names = "--keep", defaultValue = "3", paramLabel = "N", description = "How many snapshots to keep (3).")
    private int keep;

    @Option(names = "--recheck", description = "Read the files that the folder has, and copy damaged ones again.")
    private boolean recheck;

    @Override
    public Integer call() throws IOException {
        if (keep < 1) {
            throw new ConfigException("--keep must be at least 1");
        }
        try (ClickLedgerClient client = cluster.client().open()) {
            output.report(
                    take(new Backup(
                            new HttpBackupSource(client),
                            new BackupFolder(folder),
                            line -> output.progress("%s", line))),
                    done -> output.line(
                            "Snapshot %s in %s is complete up to %s. It took %,d new files, of %,d bytes.",
                            done.snapshot(), folder, done.completeThrough(), done.copiedFiles(), done.copiedBytes()));
        }
        return 0;
    }

    private Backup.Result take(Backup backup) throws IOException {
        try (Closeable _ = BackupFolder.lock(folder)) {
            return backup.take(keep, recheck);
        }
    }
}
