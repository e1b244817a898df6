package clickledger.cluster.backup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.Seeding;
import clickledger.cluster.files.cold.ColdFolder;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.shard.LedgerFiles;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Seal;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves each restored file that is past {@code retention.hot} to the cold folder at once, as all may not fit on the data disk. */
final class ColdSeeding implements Restore.Placing, AutoCloseable {
    private final Seeding seeding;
    private final NodeConfig config;
    private final Set<String> oldDays;
    private final Map<ShardId, Set<FileRef>> oldLedgerFiles = new HashMap<>();
    private final Map<ShardId, ColdFolder> folders = new HashMap<>();

    ColdSeeding(Seeding seeding, Snapshot snapshot) {
        this.seeding = seeding;
        config = seeding.config();
        long hotMs = config.settings().get(Setting.RETENTION_HOT).toMillis();
        int first = snapshot.spec().firstPeriod();
        int through = Math.min(
                snapshot.spec().calendar().firstUncutPeriod(snapshot.stampMs() - hotMs) - 1,
                ControlSnapshot.lastSeal(snapshot.of(ShardId.CONTROL))
                        .map(Seal::period)
                        .orElse(first - 1));
        oldDays = IntStream.rangeClosed(first, through)
                .mapToObj(ArchiveNames::ofDay)
                .collect(Collectors.toSet());
        for (ShardId ledger : snapshot.shardMap().ledgerShards()) {
            oldLedgerFiles.put(ledger, LedgerFiles.through(through, snapshot.spec(), snapshot.of(ledger)));
        }
    }

    @Override
    public void place(ShardId shard, FileRef listed, FileRef file) throws IOException {
        boolean isOld = shard.kind() == ShardId.Kind.CLICK
                ? !file.equals(listed) && oldDays.contains(listed.name())
                : oldLedgerFiles.getOrDefault(shard, Set.of()).contains(file);
        if (isOld) {
            folderOf(shard).take(seeding.filesFolder(shard).resolve(file.name()), file);
        }
    }

    private ColdFolder folderOf(ShardId shard) throws IOException {
        ColdFolder folder = folders.get(shard);
        if (folder == null) {
            createForNode(config.coldDir());
            folder = new ColdFolder(
                    config.coldDir().resolve(shard.toString()),
                    config.dataDir().toAbsolutePath().normalize());
            folders.put(shard, folder);
        }
        return folder;
    }

    private void createForNode(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createForNode(parent);
            Durable.createDirectories(folder);
            giveToNode(folder);
        }
    }

    /** Root may restore. systemd then gives the data folder to the node's user, but no other. That user owns the configuration. */
    private void giveToNode(Path path) throws IOException {
        if ("root".equals(System.getProperty("user.name"))) {
            Files.getFileAttributeView(path, FileOwnerAttributeView.class, NOFOLLOW_LINKS)
                    .setOwner(Files.getOwner(config.configDir()));
        }
    }

    @Override
    public void close() throws IOException {

        if (!folders.isEmpty()) {
            try (Stream<Path> paths = Files.walk(config.coldDir())) {
                for (Path path : (Iterable<Path>) paths::iterator) {
                    giveToNode(path);
                }
            }
        }
    }
}
