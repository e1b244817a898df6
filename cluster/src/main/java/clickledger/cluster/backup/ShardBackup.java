package clickledger.cluster.backup;

import clickledger.cluster.host.RemoteReplica;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Checkpoint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies the files that one shard's checkpoints need. It holds the names of one part at a time. For one thread at a time. */
final class ShardBackup {
    /** So that a file which was deleted from the folder comes back by itself: after at most 115 backups, at five years. */
    private static final int OLD_PARTS_LOOKED_AT = 16;

    private final BackupSource source;
    private final BackedUpFiles files;
    private final boolean recheck;

    /** Files of checkpoints that are in the folder, with all that they name. */
    private final Set<FileRef> whole = new HashSet<>();

    private final Map<Integer, Integer> failuresByNode = new HashMap<>();
    private @Nullable String problem;
    private long copiedFiles;
    private long copiedBytes;

    ShardBackup(BackupSource source, BackedUpFiles files, boolean recheck) {
        this.source = source;
        this.files = files;
        this.recheck = recheck;
    }

    /** Takes a finished snapshot's word for its parts, but for a few whose turn it is. */
    void buildOn(Checkpoint snapshot, long number) {
        List<FileRef> parts =
                snapshot.files().stream().filter(CheckpointPart::isPart).toList();
        for (int i = OLD_PARTS_LOOKED_AT; i < parts.size(); i++) {
            whole.add(parts.get((int) ((number * OLD_PARTS_LOOKED_AT + i) % parts.size())));
        }
    }

    /** It goes on past a file that it can't get, and says why it could not get the first. */
    Optional<String> copy(Checkpoint checkpoint) {
        problem = null;
        List<FileRef> wanted = checkpoint.files().stream()
                .filter(file -> !whole.contains(file))
                .toList();
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        try {
            FileStore store = files.openToAdd(checkpoint.files());
            // The replicas may drop any of these soon, but never what a part names.
            List<FileRef> present =
                    wanted.stream().filter(file -> get(file, store)).toList();
            for (FileRef listed : present) {
                long lacking = namedBy(listed, store).stream()
                        .filter(file -> !get(file, store))
                        .count();
                if (lacking == 0) {
                    whole.add(listed);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Optional.ofNullable(problem);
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
                download(node, file, content);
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

    long copiedFiles() {
        return copiedFiles;
    }

    long copiedBytes() {
        return copiedBytes;
    }

    private List<FileRef> namedBy(FileRef listed, FileStore store) throws IOException {
        try {
            return files.namedBy(listed);
        } catch (DamagedFileException damage) {
            if (!download(listed, store)) {
                throw damage;
            }
            return files.namedBy(listed);
        }
    }

    private boolean get(FileRef file, FileStore store) {
        return files.has(file, recheck) || download(file, store);
    }

    private boolean download(FileRef file, FileStore store) {
        String reason = "none is up";
        for (int node : nodes()) {
            try {
                files.add(store, file, out -> download(node, file, out));
                copiedFiles++;
                copiedBytes += file.sizeBytes();
                return true;
            } catch (IOException | DamagedFileException e) {
                failuresByNode.merge(node, 1, Integer::sum);
                reason = String.valueOf(e.getMessage());
            }
        }
        if (problem == null) {
            problem = givenByNone(file, reason);
        }
        return false;
    }

    private void download(int node, FileRef file, OutputStream out) throws IOException {
        for (long offset = 0; offset < file.sizeBytes(); offset += RemoteReplica.PIECE_BYTES) {
            out.write(source.piece(files.shard(), node, file, offset));
        }
    }
}
