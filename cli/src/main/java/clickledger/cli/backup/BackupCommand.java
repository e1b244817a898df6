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
import java.util.List;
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

    @Option(
            names = "--recheck",
            description = "Read all the files that the folder has, not only a share, and copy damaged ones again.")
    private boolean recheck;

    @Override
    public Integer call() throws IOException {
        if (keep < 1) {
            throw new ConfigException("--keep must be at least 1");
        }
        try (ClickLedgerClient client = cluster.client().open()) {
            Backup.Result result = take(new Backup(
                    new HttpBackupSource(client), new BackupFolder(folder), line -> output.progress("%s", line)));
            output.report(
                    result,
                    done -> output.line(
                            "Snapshot %s in %s is complete up to %s. It took %,d new files, of %,d bytes.",
                            done.snapshot(), folder, done.completeThrough(), done.copiedFiles(), done.copiedBytes()));
            requireWhole(result);
        }
        return 0;
    }

    private void requireWhole(Backup.Result result) throws IOException {
        List<String> lost = result.lostFiles();
        if (!lost.isEmpty()) {
            throw new IOException("snapshot " + result.snapshot() + " was taken, but " + folder.resolve(lost.getFirst())
                    + " is missing or damaged, and no replica gives it"
                    + (lost.size() == 1 ? "" : ". So are " + (lost.size() - 1) + " more, which --json lists"));
        }
    }

    private Backup.Result take(Backup backup) throws IOException {
        try (Closeable _ = BackupFolder.lock(folder)) {
            try {
                return backup.take(keep, recheck);
            } finally {
                BackupFolder.keepToOwner(folder, line -> output.progress("warning: %s", line));
            }
        }
    }
}
