package clickledger.bench.rig;

import static clickledger.bench.rig.AgedBench.median;
import static clickledger.bench.rig.AgedBench.require;

import clickledger.cli.backup.HttpBackupSource;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.Polling;
import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.ColdProgress;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/** Measures the work that goes over all of a cluster's files: nightly backups, and scrubbing. */
record AgedUpkeep(AgedCluster aged) {
    private static final int NIGHTS = 3;
    private static final Duration IDLE = Duration.ofSeconds(20);
    private static final Duration MOVING = Duration.ofMinutes(5);

    /** The median of some backups, each after one more day and each pruning the last. */
    double nightlyBackupSeconds(IntConsumer sealDay) throws IOException {
        Path directory = aged.backups;
        BackupFolder folder = new BackupFolder(directory);
        BackupSource source = new HttpBackupSource(aged.client);
        linkPast(source, folder, directory);
        new Backup(source, folder, _ -> {}).take(1, false);
        List<Double> seconds = new ArrayList<>();
        for (int night = 0; night < NIGHTS; night++) {
            sealDay.accept(night);
            long startNs = System.nanoTime();
            Backup.Result result = new Backup(source, folder, _ -> {}).take(1, false);
            seconds.add((System.nanoTime() - startNs) / 1e9);
            require(result.copiedFiles() > 0, "a backup copied nothing of a new day");
        }
        return median(seconds);
    }

    /** The last days of a fabricated past leave it some files to move. */
    void awaitColdMover() {
        NodeConfig config = aged.cluster.node(1).config();
        long lastColdMs =
                aged.past.endMs() - config.settings().get(Setting.RETENTION_HOT).toMillis();
        int firstHot = config.spec().calendar().firstUncutPeriod(lastColdMs);
        ColdProgress progress = new ColdProgress(new LocalDisk(config.dataDir()), AgedCluster.CLICKS);
        require(
                Polling.until(MOVING, () -> nextToMove(progress) >= firstHot),
                "old files did not move to the cold folder");
    }

    private static int nextToMove(ColdProgress progress) {
        try {
            return progress.read().orElseThrow().nextPeriod();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An idle node does little else. */
    void measureScrubbing(Map<String, Double> rows) {
        LocalNode node = aged.cluster.node(1);
        ProcessHandle process = node.process().orElseThrow();
        long readBytes = Processes.readBytes(process);
        long cpuNs = Processes.cpuNs(process);
        long startNs = System.nanoTime();
        LockSupport.parkNanos(IDLE.toNanos());
        double tookNs = System.nanoTime() - startNs;
        double bytesPerSecond = (Processes.readBytes(process) - readBytes) * 1e9 / tookNs;
        rows.put(
                "idle reads, % of scrub.rate",
                100 * bytesPerSecond / node.config().settings().get(Setting.SCRUB_RATE));
        rows.put("idle CPU, % of a core", 100 * (Processes.cpuNs(process) - cpuNs) / tookNs);
    }

    /** Stands in for the hours of a first backup, with hard links to the node's own files. The oldest days' are there already. */
    private void linkPast(BackupSource source, BackupFolder folder, Path directory) throws IOException {
        NodeConfig config = aged.cluster.node(1).config();
        String firstRealPart = ArchiveNames.ofDay(aged.past.period(aged.past.firstRealDay()));
        for (ShardId shard : config.spec().initialMap().allShards()) {
            Path files = config.dataDir().resolve(shard + "/files");
            Files.createDirectories(directory.resolve(shard.toString()));
            for (FileRef listed :
                    source.checkpoint(shard, config.nodeId()).orElseThrow().files()) {
                Path own = files.resolve(listed.name());
                link(directory.resolve(folder.pathOf(shard, listed)), own);
                if (CheckpointPart.isPart(listed) && listed.name().compareTo(firstRealPart) >= 0) {
                    for (FileRef named : CheckpointPart.namedIn(listed.name(), Files.readAllBytes(own))) {
                        link(directory.resolve(folder.pathOf(shard, named)), files.resolve(named.name()));
                    }
                }
            }
        }
        Processes.syncFileSystem(directory);
    }

    private static void link(Path link, Path own) throws IOException {
        try {
            Files.createLink(link, Files.isSymbolicLink(own) ? own.resolveSibling(Files.readSymbolicLink(own)) : own);
        } catch (NoSuchFileException _) {
            // The node has merged it away meanwhile.
        }
    }
}
