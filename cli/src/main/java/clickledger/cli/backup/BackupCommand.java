package clickledger.cli.backup;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupLocation;
import clickledger.cluster.config.ConfigException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Add a snapshot of the running cluster to a folder or a bucket, copying only what is new.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR|URL",
            description = "Where this cluster's backups are: a folder, or s3://BUCKET/PREFIX.")
    private BackupLocation location;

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
            Backup.Result result = location.write(
                    line -> output.progress("warning: %s", line),
                    folder -> new Backup(new HttpBackupSource(client), folder, line -> output.progress("%s", line))
                            .take(keep, recheck));
            output.report(
                    result,
                    done -> output.line(
                            "Snapshot %s in %s is complete up to %s. It took %,d new files, of %,d bytes.",
                            done.snapshot(), location, done.completeThrough(), done.copiedFiles(), done.copiedBytes()));
            String loss = result.loss(location).orElse(null);
            if (loss != null) {
                throw new IOException(loss);
            }
        }
        return 0;
    }
}
