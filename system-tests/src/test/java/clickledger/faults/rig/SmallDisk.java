package clickledger.faults.rig;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A real file system of a fixed size over a folder, in a mount namespace that needs no root. */
public final class SmallDisk implements AutoCloseable {
    private static final int BLOCK_BYTES = 4096;

    /** Keeps the namespace alive while its node restarts, and ends when its input closes. */
    private final Process holder;

    private final Path ballast;

    SmallDisk(Path folder, int sizeMib) throws IOException {
        String script = "mount -t tmpfs -o size=$1m small \"$0\" && mkdir \"$0/data\" && echo && exec cat";
        holder = new ProcessBuilder("unshare", "-Urm", "sh", "-c", script, folder.toString(), "" + sizeMib).start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("unshare could not mount a file system");
        }
        ballast = Path.of("/proc/" + holder.pid() + "/root" + folder, "ballast");
    }

    public static boolean isPossible(Path emptyFolder) {
        try (SmallDisk _ = new SmallDisk(emptyFolder, 1)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Takes room until only this much is free. With 0, until a write fails. */
    public void fill(long leftBytes) throws IOException {
        long takeBytes =
                leftBytes == 0 ? Long.MAX_VALUE : ballast.getParent().toFile().getUsableSpace() - leftBytes;
        try (OutputStream out = Files.newOutputStream(ballast, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (byte[] block = new byte[BLOCK_BYTES]; takeBytes > 0; takeBytes -= BLOCK_BYTES) {
                out.write(block);
            }
        } catch (IOException e) {
            if (leftBytes != 0 || !e.getMessage().contains("No space")) {
                throw e;
            }
        }
    }

    public void free() throws IOException {
        Files.delete(ballast);
    }

    /** What a command must follow to see this file system. */
    List<String> prefix() {
        return List.of("nsenter", "--target", "" + holder.pid(), "--user", "--mount", "--preserve-credentials");
    }

    @Override
    public void close() {
        holder.destroy();
    }
}
