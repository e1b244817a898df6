package clickledger.cluster.backup;

import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's files in a backup. Each name starts with the file's size and checksum, because two replicas, or one at two
 * times, may use a name for different bytes.
 */
public final class BackedUpFiles implements AutoCloseable {
    /** Gives a file's bytes, or throws. */
    public interface Source {
        void writeTo(OutputStream out) throws IOException;
    }

    private static final Pattern OWN_NAME = Pattern.compile("\\d+-[0-9a-f]{8}-.+");

    private final Path directory;
    private @Nullable DiskFileStore opened;

    BackedUpFiles(Path directory) {
        this.directory = directory;
    }

    static boolean isOwn(String name) {
        return OWN_NAME.matcher(name).matches();
    }

    /** Without {@code readThrough} it trusts a file that has the right size. */
    public boolean has(FileRef file, boolean readThrough) {
        try {
            if (readThrough) {
                copyChecked(file, out -> Files.copy(path(file), out), OutputStream.nullOutputStream());
            }
            return Files.size(path(file)) == file.sizeBytes();
        } catch (IOException | DamagedFileException _) {
            return false;
        }
    }

    /** The file appears only if the source gives exactly its bytes. */
    public void add(FileRef file, Source source) throws IOException {
        try (FileStore.Sink sink = store().create(stored(file).name())) {
            copyChecked(file, source, sink);
            sink.finish();
        }
    }

    public void restore(FileRef file, FileStore into) {
        try (FileStore.Sink sink = into.create(file.name())) {
            copyChecked(file, out -> Files.copy(path(file), out), sink);
            sink.finish();
        } catch (NoSuchFileException _) {
            throw new DamagedFileException(path(file).toString(), "it is missing");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot restore " + path(file), e);
        }
    }

    /** The files that the given parts name. The parts must be here. */
    public List<FileRef> namedBy(List<FileRef> files) {
        return files.stream()
                .flatMap(file -> CheckpointPart.namedBy(store(), stored(file)).stream())
                .toList();
    }

    public void keepOnly(List<FileRef> files) {
        Set<String> needed = Stream.concat(files.stream(), namedBy(files).stream())
                .map(file -> stored(file).name())
                .collect(Collectors.toSet());
        store().list().stream()
                .filter(name -> isOwn(name) && !needed.contains(name))
                .forEach(store()::delete);
    }

    @Override
    public void close() {
        if (opened != null) {
            opened.close();
        }
    }

    /** Opening it discards drafts, which a restore must not do to a backup that runs meanwhile. */
    private DiskFileStore store() {
        if (opened == null) {
            opened = new DiskFileStore(directory);
        }
        return opened;
    }

    private void copyChecked(FileRef file, Source source, OutputStream out) throws IOException {
        CRC32C crc = new CRC32C();
        source.writeTo(new CheckedOutputStream(out, crc));
        if ((int) crc.getValue() != file.crc32c()) {
            throw new DamagedFileException(path(file).toString(), "it fails its checksum");
        }
    }

    private Path path(FileRef file) {
        return directory.resolve(stored(file).name());
    }

    private static FileRef stored(FileRef file) {
        String name = file.sizeBytes() + "-" + HexFormat.of().toHexDigits(file.crc32c()) + "-" + file.name();
        return new FileRef(name, file.sizeBytes(), file.crc32c());
    }
}
