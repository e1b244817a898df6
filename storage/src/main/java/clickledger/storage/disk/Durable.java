package clickledger.storage.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;

/** Changes to the file system that survive a power cut whole or not at all. */
public final class Durable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private static final Set<PosixFilePermission> OWNERS_FOLDER = PosixFilePermissions.fromString("rwx------");

    private Durable() {}

    /** Replaces a small file with a record, stored as a CRC-32C, a format version and CBOR. */
    public static void write(Path file, int version, Object value) throws IOException {
        replace(file, encode(version, value));
    }

    /** What {@link #write} stores. */
    public static byte[] encode(int version, Object value) {
        byte[] body = Wire.pack(value);
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length);
        content.putInt(0).putInt(version).put(body).putInt(0, checksum(content.array()));
        return content.array();
    }

    /**
     * Reads what {@link #write} stored, or nothing if there is no such file.
     *
     * @throws DamagedFileException if it fails its checksum
     * @throws IOException if its format is newer than {@code version}
     */
    public static <T> Optional<T> read(Path file, int version, Class<T> type) throws IOException {
        byte[] content;
        try {
            content = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
        return Optional.of(decode(file.toString(), content, version, type));
    }

    /** The record in the content of a file, as for {@link #read}. */
    public static <T> T decode(String file, byte[] content, int version, Class<T> type) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES || header.getInt() != checksum(content)) {
            throw new DamagedFileException(file, "it fails its checksum");
        }
        int stored = header.getInt();
        if (stored > version) {
            throw new IOException(file + " has format " + stored + ", which needs a newer clickledger");
        }
        return Wire.unpack(Arrays.copyOfRange(content, HEADER_BYTES, content.length), type);
    }

    /** Replaces a small file with one that only its owner can read, since some hold secrets. */
    public static void replace(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try (FileChannel channel = FileChannel.open(draft, Set.of(CREATE, WRITE, TRUNCATE_EXISTING), OWNER_ONLY)) {
            Channels.newOutputStream(channel).write(content);
            channel.force(false);
        }
        move(draft, file);
    }

    /** Renames within one disk. Only the new name is sure to survive a power cut. */
    public static void move(Path from, Path to) throws IOException {
        FileNames.alone(to, () -> Files.move(from, to, ATOMIC_MOVE));
        syncDirectory(to.toAbsolutePath().resolveSibling(""));
    }

    /** Only their owner can enter them, since they are for clicks, bills and keys. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            try {
                Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNERS_FOLDER));
            } catch (FileAlreadyExistsException e) {
                throw new FileSystemException(
                        e.getFile(), null, "must be a folder, but is a file or a link to nothing");
            }
            syncDirectory(parent);
        }
    }

    /** Takes all rights to a folder that exists from everyone but its owner. */
    public static void keepToOwner(Path directory) throws IOException {
        // Some file systems refuse every change of a mode, even to the same.
        if (!Files.getPosixFilePermissions(directory).equals(OWNERS_FOLDER)) {
            Files.setPosixFilePermissions(directory, OWNERS_FOLDER);
        }
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private static int checksum(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content, Integer.BYTES, content.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
