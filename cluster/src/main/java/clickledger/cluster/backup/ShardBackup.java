package clickledger.cluster.backup;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.files.NamedFile;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.offload.Offloaded;
import clickledger.core.replica.Checkpoint;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies the files that one shard's checkpoints need. It holds the names of one part at a time. For one thread at a time. */
final class ShardBackup {
    /** Past so many it notes only one for each day. The others are met again in their turn. */
    private static final int MAX_LACKING = 1000;

    private final BackupSource source;
    private final BackedUpFiles files;
    private final boolean recheck;

    /** Files of checkpoints that are in the folder, with all that they name. */
    private final Set<FileRef> whole = new HashSet<>();

    /** The files that it may have stored, but for those that are needed for ever. */
    private final Set<FileRef> added = new LinkedHashSet<>();

    private final Set<NamedFile> lacking = new LinkedHashSet<>();

    /** The nodes that turned out to have no sound copy of the file that was last asked for. */
    private final Set<Integer> without = new HashSet<>();

    private final Map<Integer, Integer> failuresByNode = new HashMap<>();
    private @Nullable LastSnapshot last;
    private @Nullable String problem;
    private Runnable onEachStep = () -> {};
    private String lastFailure = "";
    private Offloaded offloaded = Offloaded.NONE;
    private long copiedFiles;
    private long copiedBytes;

    ShardBackup(BackupSource source, BackedUpFiles files, boolean recheck) {
        this.source = source;
        this.files = files;
        this.recheck = recheck;
    }

    /** Takes a finished snapshot's word for its files, from the next {@link #copy} on. */
    void buildOn(Checkpoint snapshot, long number) {
        last = new LastSnapshot(files, snapshot.files(), number);
    }

    BackedUpFiles files() {
        return files;
    }

    /** A snapshot needs none of the files that its control shard knows to be in the buckets. */
    void leaveOut(Offloaded files) {
        offloaded = files;
        lacking.removeIf(this::leavesOut);
    }

    boolean leavesOut(NamedFile named) {
        return named.isInBuckets(offloaded, files.shard());
    }

    /** It goes on past a file that it can't get. Unless the cluster has lost that too, it says why it could not get the first. */
    Optional<String> copy(Checkpoint checkpoint) {
        try {
            return copyAll(checkpoint);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The same, with something to do for each file and each piece of one. */
    Optional<String> copy(Checkpoint checkpoint, Runnable meanwhile) {
        onEachStep = meanwhile;
        try {
            return copy(checkpoint);
        } finally {
            onEachStep = () -> {};
        }
    }

    private Optional<String> copyAll(Checkpoint checkpoint) throws IOException {
        problem = null;
        if (last != null) {
            whole.addAll(last.whole(checkpoint.files(), this::leavesOut));
            last = null;
        }
        Set<FileRef> needed = Set.copyOf(checkpoint.files());
        lacking.removeIf(named -> !named.isAmong(needed));
        List<FileRef> wanted = checkpoint.files().stream()
                .filter(file -> !whole.contains(file))
                .toList();
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        files.mayBecomeUnneeded(checkpoint.files());
        // The replicas may drop any of these soon, but never what a part names.
        List<FileRef> present = wanted.stream()
                .filter(file -> get(new NamedFile(file, file)) && !lacking.contains(new NamedFile(file, file)))
                .toList();
        for (FileRef listed : present) {
            long failed = namedBy(listed).stream()
                    .filter(file -> !get(new NamedFile(file, listed)))
                    .count();
            if (failed == 0) {
                whole.add(listed);
            }
        }
        return Optional.ofNullable(problem);
    }

    /** Reads a file through, and copies it again if need be. Says whether the folder now has it. */
    boolean verify(NamedFile named) {
        boolean has = leavesOut(named) || files.has(named.file(), true) || download(named.file());
        if (has) {
            lacking.remove(named);
        } else {
            noteLacking(named);
        }
        return has;
    }

    /** The files of which neither the folder nor a replica has a sound copy. */
    List<NamedFile> lacking() {
        return List.copyOf(lacking);
    }

    /** The files that a part names. It adds nothing to the folder, which may be another history's. */
    List<FileRef> peek(FileRef part) {
        try {
            return files.namedBy(part);
        } catch (IOException | DamagedFileException _) {
            return CheckpointPart.namedBy(borrow(part), part);
        }
    }

    /** A store in memory with a replica's copy of the file. */
    FileStore borrow(FileRef file) {
        String reason = "none is up";
        for (int node : nodes()) {
            FileStore memory = new MemoryFileStore();
            try (FileStore.Sink sink = memory.create(file.name())) {
                ByteArrayOutputStream content = new ByteArrayOutputStream();
                BackupSource.download(source, files.shard(), node, file, content, onEachStep);
                sink.write(content.toByteArray());
                if (!sink.finish().equals(file)) {
                    throw new DamagedFileException(file.name(), "node " + node + " has other bytes in it");
                }
                return memory;
            } catch (IOException | DamagedFileException e) {
                failuresByNode.merge(node, 1, Integer::sum);
                reason = String.valueOf(e.getMessage());
            }
        }
        throw new UncheckedIOException(new IOException(givenByNone(file, reason)));
    }

    private String givenByNone(FileRef file, String reason) {
        return "no replica of " + files.shard() + " gives " + file.name() + ": " + reason;
    }

    /** Those that have failed least come first, since each try at a sick one costs a timeout. */
    List<Integer> nodes() {
        return source.nodes(files.shard()).stream()
                .sorted(Comparator.comparing(node -> failuresByNode.getOrDefault(node, 0)))
                .toList();
    }

    /** Backups that have overtaken this one may have used up its notes before it stored their files. */
    void noteAgain() throws IOException {
        if (!added.isEmpty()) {
            files.mayBecomeUnneeded(List.copyOf(added));
        }
    }

    long copiedFiles() {
        return copiedFiles;
    }

    long copiedBytes() {
        return copiedBytes;
    }

    /** Some stores fail for good on an object that has rotted, which a new copy mends. */
    private List<FileRef> namedBy(FileRef listed) throws IOException {
        try {
            return files.namedBy(listed);
        } catch (IOException | DamagedFileException failure) {
            if (failure instanceof BlobStore.ForbiddenException || !download(listed)) {
                throw failure;
            }
            return files.namedBy(listed);
        }
    }

    /** Says whether that is all that can be done for it. */
    private boolean get(NamedFile named) {
        onEachStep.run();
        if (leavesOut(named) || files.has(named.file(), recheck) || download(named.file())) {
            lacking.remove(named);
            return true;
        }
        // A replica that lacks an offloaded file asks the buckets, and can't say that it is lost while one is away.
        if (named.isIn(offloaded, files.shard()) || isLostOnAllReplicas(named)) {
            noteLacking(named);
            return true;
        }
        if (problem == null) {
            problem = givenByNone(named.file(), lastFailure);
        }
        return false;
    }

    /** Replicas also lack a file that they have just merged into another, but then their checkpoints no longer need it. */
    private boolean isLostOnAllReplicas(NamedFile named) {
        List<Integer> witnesses = without.isEmpty() ? List.of() : source.witnesses(files.shard());
        return !witnesses.isEmpty()
                && without.containsAll(witnesses)
                && witnesses.stream()
                        .allMatch(node -> source.checkpoint(files.shard(), node)
                                .filter(own -> own.files().contains(named.listed()))
                                .isPresent());
    }

    private void noteLacking(NamedFile named) {
        if (lacking.size() < MAX_LACKING
                || lacking.stream().noneMatch(known -> known.listed().equals(named.listed()))) {
            lacking.add(named);
        }
    }

    private boolean download(FileRef file) {
        lastFailure = "none is up";
        without.clear();
        for (int node : nodes()) {
            try {
                if (!file.name().endsWith(FileStore.ARCHIVE_SUFFIX)) {
                    added.add(file);
                }
                files.add(file, out -> BackupSource.download(source, files.shard(), node, file, out, onEachStep));
                copiedFiles++;
                copiedBytes += file.sizeBytes();
                return true;
            } catch (IOException | DamagedFileException e) {
                failuresByNode.merge(node, 1, Integer::sum);
                lastFailure = String.valueOf(e.getMessage());
                if (e instanceof FileNotFoundException || e instanceof DamagedFileException) {
                    without.add(node);
                }
            }
        }
        return false;
    }
}
