package clickledger.cluster.backup;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.blob.Rereading;
import clickledger.cluster.blob.SmallBlob;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.files.NamedFile;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.backup.Snapshot;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.migration.Migration;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The backups of one cluster: numbered snapshots, and a folder for each shard with the files that they share. */
public record BackupFolder(BlobStore store) implements AutoCloseable {
    private static final int FORMAT = 2;
    private static final String SUFFIX = ".snapshot";
    private static final String ASKED_SUFFIX = ".asked";
    private static final String DROPPED_SUFFIX = ".dropped";
    private static final String HISTORY = "history";
    private static final Comparator<String> BY_NUMBER = Comparator.comparing(BigInteger::new);
    static final String LOCK = "lock";
    static final Pattern SHARD_FOLDER = Pattern.compile("(click|ledger|control)-\\d+");
    /** The root of a new disk has {@code lost+found}. */
    private static final Set<String> BEFORE_THE_FIRST_SNAPSHOT = Set.of(
            LOCK,
            HISTORY,
            KeptNumbers.KEY,
            BackedUpFiles.CANDIDATES,
            BackedUpFiles.SCRUBBED,
            "lost+found",
            "000001.snapshot.draft",
            "000001.asked",
            "000001.asked.draft");

    /** {@link Snapshot#askedAtMs} in a file of its own, as 0.3.0 wrote it for a cluster of format version 1. */
    @Format(value = "backup.asked", since = 2)
    private record Asked(long atMs) {}

    public BackupFolder(Path directory) {
        this(new LocalDisk(directory));
    }

    public BackupFolder(Disk disk) {
        this(new FolderBlobStore(disk, shard -> shard + "/.drafts"));
    }

    @Override
    public void close() {
        store.close();
    }

    /** An interrupted first backup has left files, and the next goes on from them. */
    void requireOwn() throws IOException {
        if (!snapshots().isEmpty()) {
            return;
        }
        for (String name : store.list("")) {
            boolean own = (SHARD_FOLDER.matcher(name).matches() && store.sizeBytes(name) < 0)
                    ? store.list(BackedUpFiles.CANDIDATES).contains(name)
                            || store.list(name).stream().allMatch(BackedUpFiles::isOwn)
                    : BEFORE_THE_FIRST_SNAPSHOT.contains(name);
            if (!own) {
                throw new ConfigException(describe() + " holds " + name
                        + ", which no backup wrote; give a new or empty folder, or one with this cluster's backups");
            }
        }
    }

    /** Some stores ignore the condition, and two backups could then both take a snapshot's number for their own. */
    void requireConditionalWrites() throws IOException {
        if (store.putIfAbsent(LOCK, new byte[] {1}) && store.putIfAbsent(LOCK, new byte[] {2})) {
            throw new ConfigException(describe() + " ignores conditional writes (If-None-Match), which backups need");
        }
    }

    /** Oldest first. */
    public List<String> snapshots() throws IOException {
        if (store.sizeBytes("") >= 0) {
            throw new ConfigException(describe() + " is a file, not a folder of backups");
        }
        return store.list("").stream()
                .filter(name -> name.matches("\\d{6,}\\" + SUFFIX))
                .map(name -> name.replace(SUFFIX, ""))
                .sorted(BY_NUMBER)
                .toList();
    }

    public String newest() throws IOException {
        List<String> snapshots = snapshots();
        if (snapshots.isEmpty()) {
            throw new ConfigException(describe() + " holds no finished backup");
        }
        return snapshots.getLast();
    }

    /** Zero before the first. */
    long newestNumber() throws IOException {
        List<String> snapshots = snapshots();
        return snapshots.isEmpty() ? 0 : Long.parseLong(snapshots.getLast());
    }

    /** Wrong bytes give a {@link DamagedFileException}, and a read that fails, which may pass, an {@link IOException}. */
    public Snapshot read(String name) throws IOException {
        Snapshot stored =
                read(name + SUFFIX, Snapshot.class).map(Migration::snapshot).orElse(null);
        if (stored == null) {
            throw new ConfigException(describe() + " has no snapshot " + name + "; it has " + snapshots());
        }
        try {
            return stored.askedAtMs() != 0
                    ? stored
                    : read(name + ASKED_SUFFIX, Asked.class)
                            .map(asked -> stored.askedAt(asked.atMs()))
                            .orElse(stored);
        } catch (DamagedFileException _) {
            return stored;
        }
    }

    private <T> Optional<T> read(String file, Class<T> type) throws IOException {
        return SmallBlob.read(store, file, FORMAT, type);
    }

    /** The name of the newest that can be read and isn't damaged. It is empty only if all are known to be damaged. */
    Optional<String> newestSound() throws IOException {
        UnreadableException failure = null;
        for (String name : snapshots().reversed()) {
            try {
                if (readUnlessDamaged(name).isPresent()) {
                    return Optional.of(name);
                }
            } catch (UnreadableException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return Optional.empty();
    }

    /**
     * For when the store fails on the newest snapshot, which may be sound all the same. It gives the one before, or nothing if the
     * newest is the first. It throws the failure unless {@link #history} is the newest's, and so guards that against another history.
     */
    Optional<Snapshot> beforeNewest(IOException failure) throws IOException {
        List<String> names = snapshots();
        History history = SmallBlob.readUnlessDamaged(store, HISTORY, FORMAT, History.class)
                .orElseThrow(() -> failure);
        if (names.equals(List.of(nameOf(1)))) {
            return Optional.empty();
        }
        // The history of a pruned snapshot between the two would be past an earlier one too.
        String previous = names.isEmpty() ? "" : nameOf(Long.parseLong(names.getLast()) - 1);
        Optional<Snapshot> before = names.contains(previous) ? readUnlessDamaged(previous) : Optional.empty();
        if (before.isEmpty() || !history.isPast(History.of(before.get()))) {
            throw failure;
        }
        return before;
    }

    /** That of the newest snapshot, for when that can't be read. */
    History history() throws IOException {
        return SmallBlob.readUnlessDamaged(store, HISTORY, FORMAT, History.class)
                .orElseThrow(() -> new ConfigException("all snapshots in " + describe()
                        + " are damaged, and nothing tells whose backups it holds; give a new folder"));
    }

    private Optional<Snapshot> readUnlessDamaged(String name) throws IOException {
        try {
            return Optional.of(read(name));
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    String sha256(String name) throws IOException {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            store.get(name + ASKED_SUFFIX).ifPresent(digest::update);
            return HexFormat.of().formatHex(digest.digest(Rereading.untilSound(() -> checkedBytes(name + SUFFIX))));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private byte[] checkedBytes(String file) throws IOException {
        byte[] content =
                store.get(file).orElseThrow(() -> new DamagedFileException(store.describe(file), "it is missing"));
        Durable.decode(store.describe(file), content, FORMAT, Snapshot.class);
        return content;
    }

    /** Where it keeps a shard's file, unless it is a bucket. */
    public String pathOf(ShardId shard, FileRef file) {
        return files(shard).path(file);
    }

    String describe() {
        return store.describe("");
    }

    BackedUpFiles files(ShardId shard) {
        return new BackedUpFiles(store, shard);
    }

    /** Under the names that the snapshot has for them. */
    BackedUpFiles files(Snapshot snapshot, ShardId shard) {
        Map<FileRef, Long> numbers = snapshot.numbersOf(shard);
        return new BackedUpFiles(store, shard, file -> numbers.getOrDefault(file, 0L));
    }

    List<FileRef> storedFiles(Snapshot snapshot, ShardId shard) {
        return snapshot.of(shard).files().stream()
                .map(files(snapshot, shard)::stored)
                .toList();
    }

    /** Ends a backup, whose files must all be there, and returns its name. It fails unless the newest is still the one that the backup began after. */
    String add(Snapshot snapshot, long afterNumber) throws IOException {
        String name = nameOf(afterNumber + 1);
        if (newestNumber() != afterNumber
                || !store.putIfAbsent(name + SUFFIX, Durable.encode(FORMAT, snapshot))
                || KeptNumbers.in(store).wasFreed(afterNumber + 1, newestNumber())) {
            throw overtaken();
        }
        SmallBlob.write(store, HISTORY, FORMAT, History.of(snapshot));
        return name;
    }

    private static String nameOf(long number) {
        return String.format(Locale.ROOT, "%06d", number);
    }

    IOException overtaken() {
        return new IOException("another backup has added a snapshot to " + describe() + " meanwhile");
    }

    /**
     * Prunes before a backup, which a full disk would never let get to its end. A snapshot that can't be read now waits until
     * there is a new one. Returns those that seem damaged.
     */
    Set<String> makeRoom(int keep) throws IOException {
        Set<String> suspects = new HashSet<>();
        boolean hasReadAll = true;
        for (String name : snapshots()) {
            try {
                read(name);
            } catch (DamagedFileException | UnreadableException _) {
                suspects.add(name);
            } catch (IOException _) {
                hasReadAll = false;
            }
        }
        if (hasReadAll && suspects.isEmpty()) {
            prune(keep, suspects, _ -> {});
        }
        return suspects;
    }

    /**
     * Deletes the snapshots that {@link Pruning} doesn't keep, and then the files that none of the others needs. It holds one
     * snapshot at a time. A damaged one can't be restored, so it goes too, and isn't counted. It deletes nothing unless it can read them all,
     * the newest is sound, and the damaged ones were {@code suspects} before the backup already.
     */
    void prune(int keep, Set<String> suspects, Consumer<String> progress) throws IOException {
        Set<String> listed = new HashSet<>(snapshots());
        // One listing may miss a snapshot, whose files would then go.
        listed.addAll(snapshots());
        List<String> newestFirst = listed.stream().sorted(BY_NUMBER.reversed()).toList();
        long newest = newestFirst.isEmpty() ? 0 : Long.parseLong(newestFirst.getFirst());
        List<Pruning.Taken> later = new ArrayList<>();
        Map<ShardId, Set<FileRef>> kept = new LinkedHashMap<>();
        List<String> dropped = new ArrayList<>();
        List<String> damaged = new ArrayList<>();
        Map<ShardId, List<NamedFile>> lostToAllLater = new HashMap<>();
        KeptNumbers before = KeptNumbers.in(store);
        for (String name : newestFirst) {
            if (before.wasFreed(Long.parseLong(name), newest)) {
                dropped.addFirst(name);
                continue;
            }
            Snapshot snapshot = readToPrune(name, later.isEmpty()).orElse(null);
            if (snapshot == null) {
                if (!suspects.contains(name)) {
                    progress.accept("nothing was pruned, since snapshot " + name
                            + " seems damaged; the next backup reads it again");
                    return;
                }
                damaged.add(name);
                dropped.addFirst(name);
                continue;
            }
            later.addFirst(new Pruning.Taken(snapshot.stampMs(), snapshot.leaptMs(), snapshot.completeThroughMs()));
            if (doesWithoutSome(snapshot, lostToAllLater)
                    || Pruning.keeps(later, 0, keep)
                    || (store.isBucket() && Pruning.endsRecentDay(later, 0))) {
                for (ShardId shard : snapshot.shardMap().allShards()) {
                    kept.computeIfAbsent(shard, _ -> new HashSet<>()).addAll(storedFiles(snapshot, shard));
                }
            } else {
                dropped.addFirst(name);
            }
        }
        if (!damaged.isEmpty()) {
            progress.accept("deleting damaged snapshots: " + String.join(", ", damaged.reversed()));
            for (ShardId shard : kept.keySet()) {
                files(shard).allMayBecomeUnneeded();
            }
        }
        before.replaceBy(
                new KeptNumbers(newestFirst.stream()
                        .filter(Predicate.not(dropped::contains))
                        .map(Long::valueOf)
                        .toList()),
                store);
        delete(dropped, kept, newest);
    }

    private void delete(List<String> dropped, Map<ShardId, Set<FileRef>> kept, long newest) throws IOException {
        // Oldest first, or a crash could leave one that seems to be the last before a leap.
        for (String name : dropped) {
            // It lists what to delete, also after a crash, and renaming it takes no room.
            store.move(name + SUFFIX, name + DROPPED_SUFFIX);
        }
        for (String file : store.list("")) {
            if (file.matches("\\d{6,}\\" + DROPPED_SUFFIX)
                    && Long.parseLong(file.replace(DROPPED_SUFFIX, "")) < newest) {
                deleteDropped(file, kept);
            }
            if (file.matches("\\d{6,}\\" + ASKED_SUFFIX) && store.sizeBytes(file.replace(ASKED_SUFFIX, SUFFIX)) < 0) {
                store.delete(file);
            }
        }
        for (Map.Entry<ShardId, Set<FileRef>> shard : kept.entrySet()) {
            files(shard.getKey()).prune(shard.getValue(), newest);
        }
    }

    /**
     * The last snapshot that does without a lost file may hold the only copy of its content, in the files that it was made from.
     * This takes the snapshots newest first, and strikes off the lost files that each does without.
     */
    private boolean doesWithoutSome(Snapshot snapshot, Map<ShardId, List<NamedFile>> lostToAllLater)
            throws IOException {
        boolean found = false;
        for (ShardId shard : snapshot.shardMap().allShards()) {
            List<NamedFile> lost = lostToAllLater.get(shard);
            if (lost == null) {
                lost = new ArrayList<>(files(shard).scrubProgress().unrepaired());
                lostToAllLater.put(shard, lost);
            }
            Set<FileRef> listed = Set.copyOf(snapshot.of(shard).files());
            found |= lost.removeIf(named -> !named.isAmong(listed));
        }
        return found;
    }

    private Optional<Snapshot> readToPrune(String name, boolean isNewest) throws IOException {
        try {
            return isNewest ? Optional.of(read(name)) : readUnlessDamaged(name);
        } catch (BlobStore.ForbiddenException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(
                    "nothing was pruned, because " + e.getMessage()
                            + ". If that lasts, and only for this snapshot, put an empty file in its place",
                    e);
        }
    }

    private void deleteDropped(String file, Map<ShardId, Set<FileRef>> kept) throws IOException {
        Snapshot snapshot = SmallBlob.readUnlessDamaged(store, file, FORMAT, Snapshot.class)
                .map(Migration::snapshot)
                .orElse(null);
        if (snapshot != null) {
            for (Map.Entry<ShardId, Set<FileRef>> shard : kept.entrySet()) {
                if (snapshot.shardMap().has(shard.getKey())) {
                    files(shard.getKey()).deleteUnless(shard.getValue(), storedFiles(snapshot, shard.getKey()));
                }
            }
        }
        store.delete(file);
    }
}
