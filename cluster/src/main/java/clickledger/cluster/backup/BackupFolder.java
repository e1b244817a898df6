package clickledger.cluster.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.cluster.config.ConfigException;
import clickledger.core.backup.Snapshot;
import clickledger.core.migration.Migration;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The backups of one cluster: numbered snapshots, and a folder for each shard with the files that they share. */
public record BackupFolder(Path directory) {
    private static final int FORMAT = 2;
    private static final String SUFFIX = ".snapshot";
    private static final String LOCK = "lock";
    private static final Pattern SHARD_FOLDER = Pattern.compile("(click|ledger|control)-\\d+");
    /** The root of a new disk has {@code lost+found}. */
    private static final Set<String> BEFORE_THE_FIRST_SNAPSHOT = Set.of(LOCK, "lost+found", "000001.snapshot.draft");

    /**
     * Creates the folder if need be, readable by its owner alone, and keeps any other backup out until closed. It refuses
     * a folder that is in use for something else.
     */
    public Closeable lock() throws IOException {
        if (!Files.exists(directory)) {
            Durable.createDirectories(directory);
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        }
        if (snapshots().isEmpty()) {
            requireOnlyOwnFiles();
        }
        FileChannel channel = FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new ConfigException("another backup is writing to " + directory);
        }
        return channel;
    }

    /** Oldest first. */
    public List<String> snapshots() throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        return list(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches("\\d{6,}\\" + SUFFIX))
                .map(name -> name.replace(SUFFIX, ""))
                .sorted(Comparator.comparing(BigInteger::new))
                .toList();
    }

    public String newest() throws IOException {
        List<String> snapshots = snapshots();
        if (snapshots.isEmpty()) {
            throw new ConfigException(directory + " holds no finished backup");
        }
        return snapshots.getLast();
    }

    public Snapshot read(String name) throws IOException {
        return Durable.read(directory.resolve(name + SUFFIX), FORMAT, Snapshot.class)
                .map(Migration::snapshot)
                .orElseThrow(() -> new ConfigException(directory + " has no snapshot " + name));
    }

    /** Ends a backup, whose files must all be there, and returns its name. */
    public String add(Snapshot snapshot) throws IOException {
        String name = String.format(Locale.ROOT, "%06d", snapshots().isEmpty() ? 1 : Long.parseLong(newest()) + 1);
        Durable.write(directory.resolve(name + SUFFIX), FORMAT, snapshot);
        return name;
    }

    /** Deletes the snapshots that {@link Pruning} doesn't keep, and then the files that none of the others needs. */
    public void prune(int keep) throws IOException {
        List<String> names = snapshots();
        List<Snapshot> all = new ArrayList<>();
        for (String name : names) {
            all.add(read(name));
        }
        List<Pruning.Taken> taken = all.stream()
                .map(snapshot -> new Pruning.Taken(snapshot.completeThroughMs(), snapshot.leaptMs()))
                .toList();
        List<Snapshot> kept = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (Pruning.keeps(taken, i, keep)) {
                kept.add(all.get(i));
            } else {
                Files.delete(directory.resolve(names.get(i) + SUFFIX));
            }
        }
        Durable.syncDirectory(directory);
        for (ShardId shard : kept.getLast().spec().allShards()) {
            try (BackedUpFiles files = files(shard)) {
                files.keepOnly(kept.stream()
                        .flatMap(snapshot -> snapshot.of(shard).files().stream())
                        .distinct()
                        .toList());
            }
        }
    }

    /** An interrupted first backup has left files, and the next goes on from them. */
    private void requireOnlyOwnFiles() throws IOException {
        for (Path entry : list(directory)) {
            String name = entry.getFileName().toString();
            boolean own = (SHARD_FOLDER.matcher(name).matches() && Files.isDirectory(entry))
                    ? list(entry).stream()
                            .allMatch(file ->
                                    BackedUpFiles.isOwn(file.getFileName().toString()))
                    : BEFORE_THE_FIRST_SNAPSHOT.contains(name);
            if (!own) {
                throw new ConfigException(directory + " holds " + name
                        + ", which no backup wrote; give a new or empty folder, or one with this cluster's backups");
            }
        }
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }

    public BackedUpFiles files(ShardId shard) {
        return new BackedUpFiles(directory.resolve(shard.toString()));
    }
}
