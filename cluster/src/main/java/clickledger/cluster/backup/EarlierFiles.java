package clickledger.cluster.backup;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.identity.EarlierFolders;
import clickledger.cluster.machine.Disk;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.ShardId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** One shard's files that earlier restores have left in a data folder. Each is read through before it is believed. For any thread. */
final class EarlierFiles {
    private final BlobStore data;
    private final List<String> folders;

    EarlierFiles(Disk data, ShardId shard) throws IOException {
        this.data = new FolderBlobStore(data, UnaryOperator.identity());
        folders = new ArrayList<>(EarlierFolders.of(data, shard));
        if (data.exists(ShardFolder.filesOf(shard))) {
            folders.add(ShardFolder.filesOf(shard));
        }
    }

    boolean has(FileRef file) {
        return soundPath(file).isPresent();
    }

    /** What a part names, if it is here. */
    Optional<List<FileRef>> namedBy(FileRef part) throws IOException {
        Optional<String> path = soundPath(part);
        if (path.isEmpty()) {
            return Optional.empty();
        }
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        data.download(path.get(), part, content);
        return Optional.of(CheckpointPart.namedIn(part.name(), content.toByteArray()));
    }

    /** Says no if there is no sound copy. A cold file is copied, since it lies in a folder that may be another cluster's. */
    boolean giveTo(Disk.Store store, FileRef file) throws IOException {
        Optional<String> path = soundPath(file);
        if (path.isPresent() && !store.link(file.name(), path.get())) {
            try (FileStore.Sink sink = store.create(file.name())) {
                data.download(path.get(), file, sink);
                sink.finish();
            }
        }
        return path.isPresent();
    }

    private Optional<String> soundPath(FileRef file) {
        return folders.stream()
                .map(folder -> folder + "/" + file.name())
                .filter(path -> isSound(path, file))
                .findFirst();
    }

    private boolean isSound(String path, FileRef file) {
        try {
            data.download(path, file, OutputStream.nullOutputStream());
            return true;
        } catch (IOException | DamagedFileException _) {
            return false;
        }
    }
}
