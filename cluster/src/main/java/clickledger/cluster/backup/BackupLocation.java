package clickledger.cluster.backup;

import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.BucketUrl;
import clickledger.cluster.config.FolderLock;
import clickledger.cluster.machine.LocalDisk;
import clickledger.storage.disk.Durable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Where an operator keeps backups: in a folder of this machine, or in a bucket. */
public sealed interface BackupLocation {
    /** Work that adds to the backups. */
    interface Writing<T> {
        T into(BackupFolder folder) throws IOException;
    }

    /** Any text that looks like a URL is taken for one, so that a mistyped one never becomes a local folder. */
    static BackupLocation of(String text) {
        return text.matches("(?s)[A-Za-z][A-Za-z0-9]+:/.*")
                ? new Bucket(BucketUrl.parse(text))
                : new Local(Path.of(text));
    }

    /** To read. */
    BackupFolder open() throws IOException;

    /** It refuses a place that is in use for something else. */
    <T> T write(Consumer<String> warn, Writing<T> work) throws IOException;

    /** A prefix of a bucket. Nothing keeps other backups out, and of two at once only one ends well. */
    record Bucket(BucketUrl url) implements BackupLocation {
        /** A restore may take days, so it waits for the bucket. A backup must not, since it holds the shards' batches. */
        private static final Duration READERS_PATIENCE = Duration.ofMinutes(10);

        @Override
        public BackupFolder open() throws IOException {
            return new BackupFolder(new S3BlobStore(url, READERS_PATIENCE));
        }

        @Override
        public <T> T write(Consumer<String> warn, Writing<T> work) throws IOException {
            try (BackupFolder folder = new BackupFolder(new S3BlobStore(url))) {
                folder.requireOwn();
                folder.requireConditionalWrites();
                return work.into(folder);
            }
        }

        @Override
        public String toString() {
            return url.toString();
        }
    }

    /** It is created if need be, and locked while it is written. */
    record Local(Path directory) implements BackupLocation {
        @Override
        public BackupFolder open() {
            return new BackupFolder(directory);
        }

        @Override
        public <T> T write(Consumer<String> warn, Writing<T> work) throws IOException {
            if (!Files.exists(directory)) {
                Durable.createDirectories(directory);
            }
            BackupFolder folder = open();
            folder.requireOwn();
            try (Closeable _ = FolderLock.take(
                    directory.resolve(BackupFolder.LOCK), "another backup is writing to " + directory)) {
                try {
                    return work.into(folder);
                } finally {
                    keepToOwner(warn);
                }
            }
        }

        /**
         * The folder itself may be another user's mount point, so it is the shards' folders that keep others out. On a share whose modes
         * are set by its mount, an open backup is still better than none.
         */
        private void keepToOwner(Consumer<String> warn) throws IOException {
            List<String> open = new ArrayList<>();
            for (String name : new LocalDisk(directory).list("")) {
                if (BackupFolder.SHARD_FOLDER.matcher(name).matches()) {
                    try {
                        Durable.keepToOwner(directory.resolve(name));
                    } catch (FileSystemException _) {
                        open.add(name);
                    }
                }
            }
            if (!open.isEmpty()) {
                warn.accept("other users may be able to read the clicks in " + directory + ", since the mode of "
                        + String.join(", ", open) + " can't be changed to 700; restrict the mount or the folder above");
            }
        }

        @Override
        public String toString() {
            return directory.toString();
        }
    }
}
