package clickledger.core.io;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A piece of a checkpoint that will never change, kept in a file of its own so that checkpoints don't grow with history.
 * A checkpoint that names a part also needs the files that the part names. Parts don't name parts.
 */
@Format("checkpoint-part")
public record CheckpointPart(int version, byte[] state, List<FileRef> files) {
    public static final String SUFFIX = ".part";

    private static final int VERSION = 1;

    public static FileRef write(FileStore store, String name, byte[] state, List<FileRef> files) {
        if (!name.endsWith(SUFFIX)) {
            throw new IllegalArgumentException(name + " would not be known as a part");
        }
        try (CheckedFile.Writer writer = new CheckedFile.Writer(store, name)) {
            writer.write(Wire.pack(new CheckpointPart(VERSION, state, files)));
            FileRef written = writer.finish();
            CheckpointPart stored = read(store, written);
            // Copies and backups follow a part to its files, sooner than the replicas have compared it.
            if (!stored.files().equals(files) || !Arrays.equals(stored.state(), state)) {
                throw new IllegalStateException(name + " reads back as something else");
            }
            return written;
        }
    }

    public static CheckpointPart read(FileStore store, FileRef file) {
        CheckedFile stored = new CheckedFile(store, file);
        CheckpointPart part = Wire.unpack(stored.read(0, Math.toIntExact(stored.length())), CheckpointPart.class);
        FormatVersion.require(file.name(), part.version(), VERSION);
        return part;
    }

    public static boolean isPart(FileRef file) {
        return file.name().endsWith(SUFFIX);
    }

    /** The files that a part names, and none for any other file. */
    public static List<FileRef> namedBy(FileStore store, FileRef file) {
        return isPart(file) ? read(store, file).files() : List.of();
    }

    /** The files that a part names, for a reader that has its bytes and no store. */
    public static List<FileRef> namedIn(String name, byte[] content) {
        MemoryFileStore memory = new MemoryFileStore();
        try (FileStore.Sink sink = memory.create(name)) {
            sink.write(content);
            return namedBy(memory, sink.finish());
        }
    }

    /** As {@link #namedBy}, but empty if the part is missing or damaged: for those who repair it. */
    public static Optional<List<FileRef>> namedByIfSound(FileStore store, FileRef file) {
        try {
            return Optional.of(namedBy(store, file));
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    /** All that a checkpoint with these files needs. It reads each part as the stream reaches it. */
    public static Stream<FileRef> expand(FileStore store, List<FileRef> files) {
        return files.stream().flatMap(file -> Stream.concat(Stream.of(file), namedBy(store, file).stream()));
    }
}
