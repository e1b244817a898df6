package clickledger.cluster.log;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/**
 * The one block of a file that the disk can't give, as when its own checksum fails because the power went while it was written.
 *
 * @param file all its bytes, with garbage in place of that block. So {@link Sectors} judges it as any other tear
 */
record BadBlock(int offset, byte[] file, UnreadableException error) {
    private static final int TRIES = 3;
    private static final byte GARBAGE = 0x5A;

    /** Nothing unless one block fails every time and the others are read. Any other error may pass, or hide many syncs. */
    static Optional<BadBlock> find(Disk disk, String path, UnreadableException error) throws IOException {
        int blockBytes = disk.tearBytes();
        long sizeBytes = disk.sizeBytes(path);
        if (sizeBytes <= blockBytes) {
            return Optional.empty();
        }
        byte[] file = new byte[Math.toIntExact(sizeBytes)];
        Optional<BadBlock> found = Optional.empty();
        for (int at = 0; at < file.length; at += blockBytes) {
            Optional<byte[]> block = read(disk, path, at);
            if (block.isPresent()) {
                System.arraycopy(block.get(), 0, file, at, block.get().length);
            } else if (found.isPresent()) {
                return Optional.empty();
            } else {
                Arrays.fill(file, at, Math.min(file.length, at + blockBytes), GARBAGE);
                found = Optional.of(new BadBlock(at, file, error));
            }
        }
        return found;
    }

    private static Optional<byte[]> read(Disk disk, String path, int offset) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return Optional.of(disk.readUncached(path, offset, disk.tearBytes()));
            } catch (UnreadableException _) {
                if (tries == TRIES) {
                    return Optional.empty();
                }
            }
        }
    }
}
