package clickledger.cluster.backup;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.files.NamedFile;
import clickledger.cluster.files.Seeding;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.identity.DataFolder;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.cluster.members.RosterKeeper;
import clickledger.core.backup.GapKeeper;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.ClickShard;
import clickledger.core.control.ControlReplica;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.migration.Migration;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.TokenTable;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One snapshot on its way into a new cluster. */
public record Restore(BackupFolder folder, String name, Snapshot snapshot) {
    /** A bucket gives each download only a fraction of a network's speed. */
    private static final int FILES_AT_ONCE = 16;

    /** Says no if the backup has lost the file. */
    private interface Copy {
        boolean make(NamedFile named) throws IOException;
    }

    private interface Arrival {
        void take(NamedFile named, boolean copied) throws IOException;
    }

    /** Takes each file as soon as it is in its shard's store. */
    interface Placing {
        /** The checkpoint has {@code listed}, which is the file itself or the part that names it. */
        void place(ShardId shard, FileRef listed, FileRef file) throws IOException;
    }

    /** The named snapshot or else the newest, for a new cluster that is given these settings. */
    public static Restore of(BackupFolder folder, @Nullable String name, Map<String, String> settings)
            throws IOException {
        for (Setting<?> fixed : Setting.OF_CLUSTER) {
            if (settings.containsKey(fixed.name())
                    && !fixed.equals(Setting.REPLICAS)
                    && !fixed.equals(Setting.PURPOSE)) {
                throw new ConfigException("setting " + fixed.name() + " comes from the backup, and cannot change");
            }
        }
        String chosen = name == null ? folder.newest() : name;
        Snapshot snapshot = folder.read(chosen);
        Migration.requireRestorable(snapshot);
        Offloaded offloaded = ControlSnapshot.offloaded(snapshot.of(ShardId.CONTROL));
        if (!offloaded.isEmpty() && !settings.containsKey(Setting.OFFLOAD_URL.name())) {
            throw new ConfigException(
                    "the old days of snapshot " + chosen + " are in " + String.join(" and ", offloaded.stores())
                            + ", so the new nodes need the settings offload.url and offload.mirror");
        }
        return new Restore(folder, chosen, snapshot);
    }

    /** The snapshot that a node's cluster was defined from, so that all its nodes get the same. */
    public static Restore forNode(BackupFolder folder, NodeConfig config) throws IOException {
        ClusterDefinition.Origin origin = config.definition().origin();
        if (origin == null) {
            throw new ConfigException(config.configDir() + " was not written by init --from-backup");
        }
        Restore restore = of(folder, origin.snapshot(), config.settings().texts(Setting.OF_NODE));
        if (!restore.snapshot().spec().clusterId().equals(origin.clusterId())) {
            throw new ConfigException(folder.describe() + " holds the backups of another cluster");
        }
        if (origin.sha256() != null && !origin.sha256().equals(folder.sha256(restore.name()))) {
            throw new ConfigException(
                    "snapshot " + restore.name() + " in " + folder.describe()
                            + " is not the one that init chose; restore every node from the folder that init read, or a copy of it");
        }
        return restore;
    }

    /** The names of the tokens that worked at the snapshot. The new cluster suspends them. */
    public List<String> workingTokens() {
        return tokenNames(snapshot, false);
    }

    /** Those of them that the folder's newest snapshot shows to have been revoked since. */
    public List<String> revivedTokens() throws IOException {
        Set<String> revoked;
        try {
            revoked = Set.copyOf(tokenNames(folder.read(folder.newestSound().orElse(name)), true));
        } catch (DamagedFileException | UnreadableException _) {
            // That may be why an older snapshot was chosen.
            return List.of();
        }
        return workingTokens().stream().filter(revoked::contains).toList();
    }

    private List<String> tokenNames(Snapshot of, boolean revoked) {
        Map<String, Boolean> isRevoked = new TreeMap<>();
        ControlSnapshot.tokenChanges(of.of(ShardId.CONTROL), file -> fetchOfControl(of, file))
                .forEach(token -> isRevoked.put(token.name(), token.revoked() != null));
        return isRevoked.entrySet().stream()
                .filter(token -> token.getValue() == revoked)
                .map(Map.Entry::getKey)
                .toList();
    }

    private FileStore fetchOfControl(Snapshot of, FileRef file) {
        FileStore store = new MemoryFileStore();
        try {
            folder.files(of, ShardId.CONTROL).restore(file, store);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return store;
    }

    public ClusterDefinition define(ClusterDefinition fresh) throws IOException {
        return fresh.continuing(
                snapshot.specOfRestored(fresh.spec().clusterId()),
                new ClusterDefinition.Origin(
                        snapshot.spec().clusterId(),
                        name,
                        folder.sha256(name),
                        snapshot.spec().manualClock() ? null : snapshot.completeThroughMs()));
    }

    /**
     * Reads the shards' files through, and throws if one is damaged. A restore that this one replaces may be the only sound copy of
     * their content.
     */
    public void check(List<ShardId> shards) throws IOException {
        check(shards, null);
    }

    /** @param kept a data folder whose sound files will be kept, and so need not be read from the backup */
    private void check(List<ShardId> shards, @Nullable Disk kept) throws IOException {
        try {
            for (ShardId shard : shards) {
                readThrough(shard, kept == null ? Optional.empty() : Optional.of(new EarlierFiles(kept, shard)));
            }
        } catch (DamagedFileException | UnreadableException e) {
            requireKept();
            throw new IOException(
                    e.getMessage() + ". The earlier restore may have the only sound copy, so it was not replaced;"
                            + " to go on without that file, restore into an empty folder",
                    e);
        }
    }

    private Offloaded offloaded() {
        return ControlSnapshot.offloaded(snapshot.of(ShardId.CONTROL));
    }

    private static boolean mayNameNeededFiles(Offloaded offloaded, ShardId shard, FileRef listed) {
        return CheckpointPart.isPart(listed)
                && (!offloaded.covers(shard, listed)
                        || !offloaded.scrub().lost().isEmpty());
    }

    private static Stream<NamedFile> neededOf(FileRef part, List<FileRef> named, Offloaded offloaded, ShardId shard) {
        return named.stream()
                .map(file -> new NamedFile(file, part))
                .filter(file -> !file.isInBuckets(offloaded, shard));
    }

    private void readThrough(ShardId shard, Optional<EarlierFiles> kept) throws IOException {
        Offloaded offloaded = offloaded();
        BackedUpFiles backedUp = folder.files(snapshot, shard);
        for (FileRef listed : snapshot.of(shard).files()) {
            List<FileRef> needed = new ArrayList<>();
            if (!new NamedFile(listed, listed).isInBuckets(offloaded, shard)) {
                needed.add(listed);
            }
            if (mayNameNeededFiles(offloaded, shard, listed)) {
                Optional<List<FileRef>> named = kept.isPresent() ? kept.get().namedBy(listed) : Optional.empty();
                neededOf(listed, named.isPresent() ? named.get() : backedUp.namedBy(listed), offloaded, shard)
                        .map(NamedFile::file)
                        .forEach(needed::add);
            }
            for (FileRef file : needed) {
                if (kept.filter(earlier -> earlier.has(file)).isEmpty()) {
                    backedUp.check(file);
                }
            }
        }
    }

    /**
     * Copies and checks the files of the node's shards. It can be run again until the node has started, and keeps the sound
     * files that it needs of any earlier run.
     *
     * @param early what the node has recorded, if it was started before its restore
     */
    public void seed(NodeConfig config, @Nullable FirstDisks early, LostFiles lost) throws IOException {
        if (early != null && early.agreed()) {
            throw new ConfigException(
                    "the cluster has been founded with this node, so it is too late to restore it. If most"
                            + " nodes were restored, start it, and it copies from them. If not, run init --from-backup anew");
        }
        long diskId = early == null
                ? 0
                : early.of(config.nodeId()).map(MemberId::incarnation).orElse(0L);
        DataFolder.take(config, data -> {
                    Seeding seeding = new Seeding(config, data);
                    try (ColdSeeding cold = new ColdSeeding(seeding, snapshot)) {
                        seed(seeding, diskId, cold, lost, FILES_AT_ONCE);
                    }
                })
                .close();
    }

    /** Leaves every file on the given disk, and uses no other thread. */
    public void seed(Seeding seeding) throws IOException {
        seed(seeding, 0, (_, _, _) -> {}, new LostFiles(), 1);
    }

    private void seed(Seeding seeding, long diskId, Placing placing, LostFiles lost, int atOnce) throws IOException {
        if (seeding.replacesRestore(diskId)) {
            check(seeding.shards(), seeding.data());
        }
        seeding.begin(diskId);
        Offloaded offloaded = offloaded();
        OffloadTier.seed(seeding.data(), offloaded);
        SealedFiles sealed = new SealedFiles(snapshot);
        for (ShardId shard : seeding.shards()) {
            Checkpoint checkpoint = snapshot.of(shard);
            BackedUpFiles backedUp = folder.files(snapshot, shard);
            EarlierFiles earlier = new EarlierFiles(seeding.data(), shard);
            try (Disk.Store store = seeding.openStore(shard)) {
                Copy copy = named -> earlier.giveTo(store, named.file())
                        || copy(
                                backedUp,
                                named.file(),
                                store,
                                sealed.contains(shard, named) || ClickShard.canRebuild(named.file()));
                List<FileRef> parts = new ArrayList<>();
                Arrival arrival = (named, copied) -> {
                    if (!copied) {
                        lost.add(shard, named.file());
                        return;
                    }
                    placing.place(shard, named.listed(), named.file());
                    if (mayNameNeededFiles(offloaded, shard, named.file())) {
                        parts.add(named.file());
                    }
                };
                copyAll(
                        checkpoint.files().stream()
                                .map(listed -> new NamedFile(listed, listed))
                                .filter(named -> !named.isInBuckets(offloaded, shard)),
                        atOnce,
                        copy,
                        arrival);
                for (FileRef part : parts) {
                    copyAll(
                            neededOf(part, CheckpointPart.namedBy(store, part), offloaded, shard),
                            atOnce,
                            copy,
                            arrival);
                }
                copyAll(LostDays.filesOf(checkpoint, backedUp, store), atOnce, copy, arrival);
            }
            seeding.install(
                    shard, shard.equals(ShardId.CONTROL) ? controlState() : checkpoint.state(), checkpoint.files());
        }
    }

    /** The arrivals come in order, on the caller's thread. No copy outlives the call. */
    private static void copyAll(Stream<NamedFile> files, int atOnce, Copy copy, Arrival arrival) throws IOException {
        Deque<Map.Entry<NamedFile, FutureTask<Boolean>>> running = new ArrayDeque<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                atOnce, Thread.ofPlatform().name("restore-", 0).factory())) {
            Executor executor = atOnce == 1 ? Runnable::run : threads;
            for (Iterator<NamedFile> due = files.iterator(); due.hasNext() || !running.isEmpty(); ) {
                if (due.hasNext() && running.size() < atOnce) {
                    NamedFile next = due.next();
                    running.add(Map.entry(next, new FutureTask<>(() -> copy.make(next))));
                    executor.execute(running.getLast().getValue());
                } else {
                    var oldest = running.removeFirst();
                    arrival.take(oldest.getKey(), oldest.getValue().get());
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        }
    }

    private boolean copy(BackedUpFiles backedUp, FileRef file, FileStore into, boolean mayLack) throws IOException {
        try {
            backedUp.restore(file, into);
            return true;
        } catch (DamagedFileException | UnreadableException e) {
            requireKept();
            if (mayLack) {
                return false;
            }
            throw new IOException(
                    e.getMessage() + ". No cluster could go on without that file; put a sound copy in its"
                            + " place, or choose an older snapshot",
                    e);
        }
    }

    /** A file that went with its snapshot is not lost: a newer snapshot has its content. */
    private void requireKept() throws IOException {
        List<String> kept = folder.snapshots();
        if (!kept.contains(name)) {
            throw new IOException("a backup has deleted snapshot " + name + " during the restore. Stop the old cluster,"
                    + " or choose a snapshot that stays for longer; " + folder.describe() + " now has "
                    + String.join(", ", kept));
        }
    }

    /** Seals, tokens and the manual time carry over. The old cluster's nodes don't. */
    private byte[] controlState() {
        return ControlReplica.edit(snapshot.of(ShardId.CONTROL), concerns -> {
            concerns.remove(RosterKeeper.NAME);
            concerns.computeIfPresent(ControlReplica.TOKENS, (_, saved) -> TokenTable.restored(saved));
            concerns.put(GapKeeper.NAME, GapKeeper.restored(concerns.get(GapKeeper.NAME), snapshot));
        });
    }
}
